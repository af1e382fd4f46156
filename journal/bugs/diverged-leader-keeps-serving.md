# A replica that differed from all others kept leading

The tester of known issues, a model, changed one bit of a key on one server of three, under a valid block checksum. 45 s after `status`
had reported the divergence, that leader still answered 404 for the key, and accepted `If-None-Match: *` for it.

Followers compared their checksums with the leader's only, and recorded a difference. Nobody learned which side was wrong.

From revision 3 on, all replicas exchange their checksums, and one that differs from an agreeing quorum
[resigns for good](../../docs/internals/formats/raft.md#the-minority). That also keeps a diverged follower from becoming the leader. Discarding its
state was rejected: two replicas can share an error through a snapshot.

## Safety argument

- Raft is unaffected. The new message never reaches the library. The replica transfers its leadership or steps down, and loses its
  pre-vote requests and `MsgTimeoutNow`, all of which Raft tolerates. It logs and votes as before, so no quorum shrinks.
- A correct replica is not excluded by a minority of wrong ones: checksums count only at the same log index, and only if a quorum
  agrees on one other value.
- The verdict is flushed in the same database as the rows, and names the replica. A snapshot replaces both together. A recovery gives
  the survivor a new ID, so it can lead again. A crash before the flush loses the verdict, until a comparison repeats it.

## Cost

One message for each pair of replicas every 10 s, and one new row, both from revision 3 on. If one replica of three is in the
minority and a second is down, the third may lack the end of the first one's log, and the group then has no leader until the second returns.

A leader still answers from a wrong row until the comparison reaches it, which takes up to 3 hours per GiB of its shard. A replica
of the control group in the minority still uses its own copy of the map.

Tests: `TestDivergedLeaderStopsServing`, and those in `multiraft/minority_test.go`.
