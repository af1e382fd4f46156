# A lower replica count lost read sessions

Found by a tester (a model). After a leader's crash and a change from 5 to 3 replicas, 10 of 1,005 readers continued in another version.

**Cause.** A session on three of five replicas can be on one of the remaining three, or on none of one. A majority then lacked it, and no replica reported a loss.

**Fix.** Each replica tracks the highest number m of the shard's nodes. If a minority of m can be a majority of the present n, it reports a loss at that time, and sets m to n.

**Safety.** A query is right if its majority has a replica that holds the session or reports a loss. At most a minority of m did neither when the session was answered. That set never grows, since
a replica that joins or restarts fetches the sessions and the losses of all others, or reports a loss. So the query is right while a minority of m is no majority of n. Otherwise the leader, which takes part in
its own query and counts n from the same map, reports the loss. A move (3, 4, 3) never meets the condition, and neither does the first removal from 5.

**Cost.** No message. For an hour after the change, a reader without a session gets 412 for a continuation in a recently overwritten key, as after a restart of all servers.

**Rejected.** A new fetch after each removal. It would run for every move, and the removed replicas may have been the only holders.

**Limit.** A replica samples its map four times a second. If the leader and its majority have all missed the whole period of a higher count, none reports the loss.

**Test.** `TestLowerReplicaCountCountsAsLossOfSessions`.

**Review.** A model that had not written the change checked the argument against the change, and found no flaw.
