# With slow syncs, leaders handed over and no election completed

The tester of metadata, a model, delayed each sync of all three servers by about 2 s. At most 19 of 257 groups kept a leader.

## Cause

A host reported its disk as hung only after the first 1.5 s of each write, so leaders handed over to equally slow peers. A candidate
then began a new term before any voter had synced its vote.

## Fix

- A host also refuses transfers while its last write, if it ended within 5 s, took over 1.5 s.
- In a new term without a leader, no election timer runs, Raft's own included, until the replica's vote is synced and three of its
  log writes' durations have passed. It cannot know the voters' disks, so from the third such term the wait grows by 0.4 s, doubling up
  to 51 s. The failure or return of a replica ends the wait.

## Safety argument

Both changes only postpone transfers and campaigns. Raft's safety depends on no timer, and no read uses a lease.

## Cost

Repeated split votes take longer to resolve. An election that needs one slow voter takes several terms.

## Tests

`TestLeadersStayWhileAllSyncsAreSlow`, `TestElectionWaitsForSlowVotes`.
