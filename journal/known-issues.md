# The known issues and their tests

**Problem.** Five open bugs had no test, and nothing compared the list with `make test-known`. Several wrong answers had a fix that had been rejected for its cost, or because it was partial.

**The list.** Each entry of [the page](../docs/known-issues.md) names its tests, or says why it has none, which nothing can check. `TestEntriesEqualExpectedFailureTests` compares those names with the source, the list of scenarios and the Makefile, in both directions.
It cannot tell whether a test shows what its entry says. These variants are argued, and have no test of their own: the two that need MinIO's lax conditions, a directory marker's put,
witnesses that resume from memory snapshots, a lost write and `--skip-existing` during a pause of all clocks, emptied or drained witnesses beside an old disk,
a share's longer cache, a failback beside a partly reclaimed object, and two of the three causes of a gap in the term starts.

**Markers.** A scenario that does not show its bug fails CI, so `scenarios.txt` has two markers that allow a pass. An `intermittent` one depends on a race or on the CPU's speed.
A `manual` one also runs only with `-manual`: it takes over about 150 s, saturates cores, builds or needs another program, or needs over 2 GB or another kernel. Nothing notices if such a scenario stops working.

| Wrong answer | Result |
|---|---|
| A recovery of a mirror's target forgot its removals | It was a lead, and a simulation confirmed it. [Fixed](mirror.md#absent-keys-in-a-cluster). |
| A mirror's delayed overwrite broke a run in an S3 store | [Fixed](mirror.md#uploads-as-the-intents-of-s3). |
| It survived a delete, and then replaced a later copy | Fixed where the store checks `If-Match`, and narrowed for MinIO. |
| A mirror's single put followed a delete | Narrowed to a minute plus the request's transit. |
| `watch --runs` trusted version numbers of an earlier copy | [Narrowed](bugs/watch-skips-earlier-runs.md) from one chance match to a majority. |
| `recover` trusted two old witnesses | Narrowed to a whole quorum; see below. |
| A pause of all clocks | No fix; see below. |

## Old copies of several witnesses

A save reaches a quorum. `recover` and the transfer assumed that at most one of its members was an old copy, so two old copies beside silent holders hid an abort.

| Option | Verdict |
|---|---|
| Assume two old copies | It only moves the limit by one, and refuses with m of 2m + 2 members down. |
| Refuse whenever a member is silent | Nearly every loss of a rack would need `--accept-unverified-writes`. |
| **Count each member that has had no transfer since its start** | Chosen. A directory can only be exchanged while its process is stopped. |
| Count those even if every member answers | Every recovery after a power failure would refuse, and the operator would have nothing to start. |

**Safety.** The change only adds refusals and marks of lost term starts. A member clears its flag when a transfer completes it. That transfer has applied the same rule to the members that it read,
so either their merge has every save, or the map records a possible loss. The flag is in memory only. One old copy is still assumed, for a machine that resumes from a memory snapshot.
With a silent or incomplete member, a save can thus be hidden only by two such machines. Without one, every holder must be an old copy.

**Cost.** One flag in two existing answers, and no request. After a power failure that leaves a witness down, `recover` needs that witness or the flag for a survivor with undecided writes.
If the control group survives such a failure, it marks the term starts as lost until every replica has caught up, with the same effect on `recover` and none on clients.

**Review.** A model that had not written this agrees. If every holder is an old copy, the servers have the state of a power failure without the abort, so only the last option could end the case.

## A lost put of a write-once key

After a restore, no server has a record of a put that followed the backup. A bucket that refused its key would have to refuse every absent key. The fragments of a stripe are no such record, since an inline object has none.
That argument is a reviewer's (a model). A second one agrees that no rule of `recover` can fix it.
It does not exclude a change of the commit, which could first record each write-once key on the storage servers. That costs a durable write for each such put, and was not tried.

## A pause of all clocks

The paused servers have the same state as servers that lost the witnesses a moment ago. Only a message from outside can tell them apart. The first option was [built and measured](bugs/suspended-server-keeps-lease.md#a-poll-for-each-answer), and the others were compared on paper.

| Option | Verdict |
|---|---|
| A poll of the witnesses for each round of reads and commits | Complete. But it doubled the fleet's median get, and failed two overload tests. |
| The same only while a voter is absent | A read would wait for the slowest voter to learn that, and a restore from a backup replaces all voters. |
| End the lease at the first failed poll | 3.5 s instead of 5 s, while one slow poll would stop a healthy cluster. |
| The client's time in each request, which forces a poll if it is beyond the lease | It covers clients with right clocks. But one client with a wrong clock then causes the load of the first option. |
