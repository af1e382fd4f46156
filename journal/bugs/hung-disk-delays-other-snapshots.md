# Snapshots to a hung disk delayed those to healthy servers

Found by a tester (a model). `replica_count` rose from 3 to 5, and the file system of one new server froze during its first snapshots. The other new server got its snapshots a minute late.

**Cause.** A sender had eight slots for all receivers, and an unanswered chunk holds one for a minute. The slot was taken in Raft's `Snapshot` callback, which does not know the receiver.

**Fix.** The slot is taken when the message is sent. The eight are divided among the receivers that have a transfer, and each gets its share, at least one, even while another holds more. So a slow receiver is covered too, without a timer.
A group without a slot reports a failed snapshot to Raft, which asks again after the next heartbeat, with a new index.

**Safety.** A failed snapshot is an ordinary event for Raft: it returns the follower to probing, and changes no log or vote. Nothing is sent for it.

**Cost.** With n hung receivers, a sender holds up to 8 + 4 + 2 + ... transfers of two 1 MiB chunks each. A waiting group builds one small message for each heartbeat. Clients pay nothing.

**Test.** `TestHungReceiverDelaysNoOtherSnapshot`.

A reviewer (a model) has read the fix and Raft's handling of a failed snapshot, and found no fault.
