# Run commands failed in the listing queue

**Found by** a tester (a model), on 240 storage servers.

**Symptom.** With 2,816 publishers, 2,175 `publish` commands and 422 downloads exited with 6, on half-idle machines and without a fault.
With an access key for each of 2,500 listing clients, a metadata server passed its memory bound, and nearly all listings timed out together.

**Cause.** Batched lookups, member lists, listings and watch scans shared one queue, which had been built for background work.

1. It slept for 1 ms after each slice of 0.5 ms, while it held one of its two slots.
2. It started a request for every key, and served them in slices. So all requests slowed down together, each with its iterators open.
3. A command sent it hundreds of requests, and the first one that took 30 s ended the command.
4. A move of one shard's leadership failed the whole request, after its wait.

Behind that queue, the same load found two more causes.

5. A client abandoned a request after 300 ms of silence, which a saturated server often has. The server still ran it, and the client's next one started at the end of the queue.
6. A committed proposal timed out after 10 s in the apply backlog, and was still applied. Its retry lengthened the backlog, until no proposal of a shard succeeded.

## Fix

[Scan queues](../../docs/internals/scan-queues.md) describes the result. The rule is the same at each level: admitted work finishes, the excess waits outside, and a client waits while its server reports progress.

| Cause | Change | Test that fails without it |
|---|---|---|
| 1, 2 | `admission.Scheduler`: four classes share the slots by weight, and each bounds its started jobs by count and memory | `TestStartedJobsAreBoundedAcrossKeysAndUseEverySlot`, `TestGoodputStaysAtCapacityUnderOverload` |
| 3 | One request for each server. Progress reports restart a step's timeout | `TestRunCommandsSendFewScansToEachServer`, `TestRunCommandsWaitWhileTheirServerMakesProgress`, `TestStepsOfARunWaitWhileTheirShardCommits` |
| 4 | The reply redirects only the moved shards | `TestLeadershipMoveFailsNoQueuedRead`, `TestQueryOfOneShardOutlastsSeveralLeadershipMoves` |
| 5 | `CANCEL_CALL`, and a request with a report outlasts a silence | `TestQueuedListingOutlastsASilenceAndEndsWithItsCaller` |
| 6 | No timeout behind a backlog that the appliers work off | `TestRequestsBehindAMovingApplyBacklogDoNotTimeOut` and the two after it |

| Option | Verdict |
|---|---|
| More slots, or a longer timeout | Not built. Each moves the limit, and all started requests would still end together. |
| A FIFO queue with deadlines | Kept only for callers that have one. In a long queue every job starts just before its deadline, so a job with too little time left is refused. A listing needs every server, and the servers refuse different ones. |
| Refuse early, and count any refusal as progress | Not built. A hung disk refuses too, and a refused request loses its position. |
| Count any answer of the server as progress | Not built. A mount's request for a dead shard would wait for as long as other jobs read. |
| Count a shard's applied index as progress | Not built. It also advances while every request fails after its entry. |
| Count only a shard's successful proposals | Built first. With cause 6 a shard had none for 30 s. |
| End a listing at two failures of any kind, a timeout apart | Built first. Abandoned requests and moved leaderships then ended commands. |
| A pause off the slot for long listings | Not built; see the cost. |

## Counts

Requests in the scan queues for one command, with one server that leads 256 shards. A client of v0.5.0 gave the first figure, against the same server. Commits and log entries did not change.

| Files | `publish`, write grant | `publish`, create grant | `verify` | `rm --recursive` |
|---|---|---|---|---|
| 300 | 88; 3 | 181; 5 | 2; 2 | 1; 1 |
| 2,000 | 257; 3 | 259; 5 | 3; 3 | 257; 1 |
| 20,000 | 262; 11 | 267; 13 | 7; 7 | 257; 3 |

All of the following ran on four cores of a machine with a load average above 100. Half of the commands publish 2,000 files, and half remove as many.

| Load | Build | Failed |
|---|---|---|
| 240 commands, one metadata server | v0.5.0; now | 0; 0 |
| 480 commands | v0.5.0; now | 475; 0 in each of 5 runs |
| 960 commands, three servers | without reports for commits | 7 |
| | with them, and cause 6 | 97, at least 14 of them on a full test disk |
| | without cause 6, but two moves ended a query | 12 |
| | now | 0, in one run |

With a key for each of 2,500 listing clients, the largest server had 613 MiB, and 2,573 listings succeeded without an error, against 2,556 with one key.
With 5,000 it had 888 MiB, and 3,821 succeeded against 4,901. Then 1,634 and 406 timed out: the generator is one process, which needs more than its 20,000 descriptors once it opens tunnels.
With one key and the generator on other cores, none failed in seven runs. Their listings a second were 194 with 1,000 clients, 163 with 2,000, 187 with 2,500, 124 with 4,000, and 119, 75 and 141 with 5,000.
The load average moved between 80 and 370 meanwhile, so this does not show whether goodput falls; in simulated time it stays above 90%. The servers still received about 1.5 requests for each listing, since a client abandons one that meets a silence before its first report.

## Safety

- **Reads.** A request confirms its shards after its arrival, and reads later, as before. It answers for a shard only if the server has led it from the confirmation to the end of the read.
  Otherwise it discards all results, and reads the other shards again. A listing checks its grant again after the wait. A read lease still counts from before the request.
- **Pages.** A removal's page ends at the lowest last key of any server with further keys. If a later request to a server fails or redirects, that server counts as truncated at its last received key.
- **Commits.** A report changes only when a client gives up. A proposal without a deadline on the wire is not skipped, which equals a delay in the network. The gateway's writes keep their deadlines, which their proof needs.
- **Raft.** A proposal that does not expire gets its true result, and a read still completes only once its index is applied. No vote, quorum or log rule reads the new fields.
- **Mixed releases.** A server of v0.5.0 ignores the flag for reports and `CANCEL_CALL`, and caps a page at 1,000 entries. Clients use deadlines, and a member list for each shard, until revision 5.

**Review.** A model that had not written the change checked the points on reads, pages and mixed releases against the code, and found no gap in them. It found that [a cancelled watch added a slot](cancelled-watch-adds-scan-slot.md).
On real processes, 260 clients published, listed, verified and removed a run each without an error, across 19 restarts of a metadata server. With a majority paused or killed, each command ended within 10 s, at a timeout of 8 s.

## Cost

- A waiting request costs one frame a second: with 3,000 clients and 16 commits of each at a server, up to 48,000. A request that ends within a second costs one timer.
- Listings can now use all of their half of the processors. Beside 32 listers, a quiet client's get p99 was 22, 35 and 33 ms, against 10, 57 and 58 in alternating runs of v0.5.0. The machine's noise exceeds any difference.
  Several metadata servers that share few cores have lost the protection of the pause.
- A queued request waits up to 5 s for a silent leader, instead of 0.3 s.
- A publish looks up its packed files before the first upload. It no longer skips those that a concurrent publisher stores later.
- One stripe must still be written or read within the timeout. A batch that has waited longer than `read_lease` falls back to single gets.

## Why leaderships moved 184 times in 30 s

This is reasoned from the code and the fleet's figures. No server became degraded in the loads above whose logs were read, since their servers are starved alike.

A server's probes measure its own pauses too, so one with 50% steal time is an outlier, and [hands over](../../docs/internals/formats/raft.md#degraded-servers) its 16 leaderships. A third of the servers may do so.
Without its load it looks healthy, and takes them back after 15 s. One such cycle of five servers is 160 moves, and the mark for slow servers can add more. The period doubles at each recurrence.
In a simulation, a leader whose own proposals congested its links handed over in the same way.

The detector was left as it is: a server that is paused half of the time should not lead. The harm was cause 4.
