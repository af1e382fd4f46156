# Writers stored plaintext long after encryption was enabled

Found by a tester (a model). A put from a pipe, whose input came 20 s after `settings --object-layout 2`, stored it in plaintext. So did a client of v0.4.0.

**Cause.** Only the writer's own map decided, and a put decided for each stripe before it read that stripe's bytes. A shard merely counted plaintext stripes.

**Fix.** The servers enforce the layout, with `ATTEMPT_EXPIRED`:

- A storage server refuses a fragment that its writer declares as plaintext. So those bytes reach no disk. The writer refreshes its map, and [encodes the stripe again](upload-across-coding-change.md) from memory.
- A shard's leader refuses a commit or an attach of a plaintext stripe, whatever the writer's release. The counter of such stripes is gone.

**Safety.** The leader's refusal takes the path of every storage rule: it aborts the attempt in the log, and proposes the command nevertheless. So a retry of a write that had committed keeps its outcome.
No log entry changes.

**Rejected.** A refresh of the map before each plaintext stripe would make every put of such a cluster depend on the control group.

**Cost.** No request is added. A client of v0.4.0 can no longer write more than `inline_limit`. A stripe that was staged before the change and is committed after it is staged again, or fails if its source is a pipe or an S3 request.
So does a running upload of v0.5.0, whose refused fragments stay on the disks until `stage_timeout`.

**Tests.** `TestRunningPutEncryptsAfterTheChangeOfObjectLayout`, `TestShardRefusesNewPlaintextInObjectLayout2`.

**Review.** A model that had not written the change checked the argument against the code. Six running puts from pipes by v0.5.0 failed at the change, and stored no object.

## The command returned before the servers had the layout

A writer and its storage servers could all still lack the new map. For the same reason, a new client could get earlier settings from a follower.

**Fix.** With `--object-layout`, `settings` waits for the confirmation that a revocation uses: each node has saved a map with the change. It needs every node that is not removed, since a partitioned one may
still serve clients, and otherwise exits with 5 and names it. Other settings must be changeable during an outage and on full disks, so they wait until the metadata servers and gateways that are up have the map.

**Cost.** The command takes a heartbeat, about 1 s. Each node saves its map at once after a change of the settings.

**Limit.** A writer of v0.5.0 or v0.4.0 does not declare its plaintext. With an old map it can still stage a stripe, which no shard commits.

**Tests.** `TestNoPlaintextIsStagedAfterTheWaitForTheObjectLayout`, `TestOnlyTheObjectLayoutWaitsForASilentNode`.
Two tests that require a new client to encrypt now wait like the command. Without that, `TestUploadSpansTheChangeOfObjectLayout` failed 3 of 778 runs.

**Review.** A model that had not written the change saw both tests fail without the wait, and found no flaw. They pass without the immediate save of the map.

Another model has read the two tests that now wait. They keep every assertion, and the command promises encryption only after that wait.
