# The lag omitted an unread backlog

Found by a tester (a model). A follower worked through 200,000 keys, and the lag was a minute below the age of a run that the target lacked.

**Cause.** It counted only queued commits, but a watch has no order across shards or within a scan.

**Fix.** The probe fetches the end of each shard's log. Once the watch has passed that, every commit before the probe is queued. The start of the latest such probe counts toward the lag when it is over 12 s old. This replaces the separate term for an outage of the source.

**Test.** `TestLagCoversCommitThatIsNotRead`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change read the probe and the client's side of the watch, and found no commit that the bound omits. It did not read the server's scans.
