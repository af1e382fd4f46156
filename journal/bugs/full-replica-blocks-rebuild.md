# Beside a full metadata server, an emptied one stopped all writes

Found by the tester of recorded histories with disk faults, a model. One of three servers was full, and another returned with a new
disk. No put or delete succeeded until the full server got space.

## Cause

A [full replica](metadata-disks-fill-for-good.md) dropped entries while the *hosts* of a quorum were live and had space. The emptied
host no longer had its replica, so nothing committed, not even the change that would replace it. A partition between the two
hosts with space had the same effect.

## Fix

The leader knows which replicas acknowledge. It sets `Reject` in a heartbeat to a full host unless the healthy voters with more space form
a quorum. The follower then logs, and may use its reserve for a snapshot, until a heartbeat clears the flag.

Watching the leader's commit index was rejected: a follower that lags cannot tell an idle group from a blocked one.

## Safety argument

The flag only decides whether a message is dropped, and the library ignores that field of a heartbeat. A voter that does not respond or
catch up stops being healthy within 1.5 s, and the next heartbeat resumes the full replica. A voter pauses only for voters with a strictly lower
level, so the healthy ones that do not pause include a quorum. A new leader sets no flag for 1 s, while it collects responses.

## Cost

A full disk uses its reserve while it is needed. Below revision 3 no replica pauses, as in v0.3.0, because an old leader sets no flag.

## Tests

`TestFullReplicaLogsWhileItsPeersCannotCommit`.
