# A metadata server with a hung disk was never replaced

The tester of metadata, a model, froze the file system of one of five servers. It stayed active, and the later loss of another server
stopped 7 of 24 shards.

## Cause

Only missing heartbeats made a node lost, and heartbeats need no disk.

## Fix

The heartbeat reports for how long the log, the database or the event loop has been blocked. From 10 s on, the control leader treats
that as silence: the server is down, gets no replica, and is lost after `repair_delay`. The server counts the time itself, so a control
failover does not restart it. A disk whose space is exhausted counts as full, not as hung.
Consecutive long calls [count as one hang](stalling-disk-is-never-replaced.md).

Withholding the heartbeats was rejected, since they also carry the clock and the reports of the groups that the server still leads.
The replacement is an ordinary membership change, which is safe whatever the replaced server does.

## Cost

One heartbeat field, which older control leaders ignore.

## Tests

`TestServerWithHungDiskIsReplaced`.

`TestHealthWaitsForDrainButNotForBalance` kept a new server's replicas learners by blocking its log for 30 s, which now marks it down.
It blocks the server's snapshots instead, with the same durations and assertions.
