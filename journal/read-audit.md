# A record of reads

## Problem

An access key downloaded a patient's file, fetched it by a presigned link, and was refused in another bucket. No log named it.
The [audit log](grants-and-audit-log.md) held only what a Raft entry had destroyed, and a read has no entry.

## Options

None of the rejected ones was built, so they have no measurements.

| Where a read is recorded | Verdict |
|---|---|
| In a Raft entry | Loses nothing in a crash, but makes each get a replicated write. `peak` has 15 gets for 4 puts, so commits would grow almost fivefold. |
| In a local log, synced before the reply | Adds a disk sync to each lookup, which today waits for none, and still loses the records of a lost disk. |
| On the storage servers | They know no object keys, and never see inline objects. |
| On the gateways for S3 | Has the HTTP status and range. But gateways would hold state, and a path that forgot its record would be invisible. |
| **In a local log of the metadata server that answers, synced every 250 ms** | Every content, location and encryption key passes there. A gateway that names no caller still appears, as `node`. |

The protocol gained a flag in the bucket and in the log entry, the caller in a lookup, and `REPORT_REFUSAL`.

Since v0.6.0 the record is [synced before the reply](bugs/crash-loses-read-records.md), and [each key keeps a share](bugs/reader-evicts-audit-records.md). The measurements below precede that.

## Decisions

- **The forwarder records, not the leader.** The leader sees merged lookups, without addresses. The forwarder removes the caller before it merges them.
- **No provisional replies.** They send a location before the result is known, and would need a second record.
- **Creates are recorded by every replica,** like deletes. The leader marks the entry, so a replay does not depend on a replica's map.
- **A failing log refuses reads.** Deletes can drop a record because two other replicas have it; a read has one copy. The failed batch is retried.
  Each try starts a new file, and with a failing sync those would evict the whole history, so a try first removes the files of the previous one.
- **Refusals have their own files.** Anyone can cause one through S3, and must evict no read.
- **A key without a grant never reaches a server,** because its map lacks the bucket. That was the refusal in the problem. The client now reports the name.
  The server records only a report that is true of the sender, and answers all alike, so it reveals no bucket.
- **No search command.** The files are JSON lines, and at scale they are in a log store anyway.

## Safety

The change only adds a step before a reply, which may replace it with a retryable error, and omits a hint. No path answers earlier or from other rows.
`audits_creates` and `caller` affect no result of an entry. `ExtendRead` is recorded after it has been applied; if that fails, a lease was extended for nobody.

These replies hold content or locations, and each queues its record first: `LOOKUP` in all three orders and at a forwarder, `LOOKUP_BATCH`, `ExtendRead`,
`LIST_PARTS` with a part ID, and both backup methods. `FORWARD_LOOKUPS` is for nodes only.

A server decides by its own map. `bucket update` therefore waits for the same confirmation as a revocation, which takes up to the 10 s between two saves of the map.

## Cost

The target is 5% of `peak`'s rate. These are alternating runs of one binary on a virtual machine of 32 cores that ran nothing else, by
`DEV_FLAGS=--tls scripts/bench-local.sh /dev/shm --workload peak --processes 8 --keep --keys 3000 --warmup 6s --duration 10s [--audit-reads]`.
Each has its operations a second, and the seconds for which its CPUs waited for the host's.

| Without | With |
|---|---|
| 25,356; 19 s | 20,862; 94 s |
| 27,459; 14 s | 23,644; 63 s |
| 23,945; 76 s | 24,188; 69 s |
| 24,495; 65 s | 24,332; 70 s |

The medians differ by 4.1%. The rate follows the waiting time: the five runs that waited 63 to 76 s average 24,220 without and 24,055 with the setting, 0.7% less.

The following runs alternated on 8 cores of a loaded machine, with TLS and tmpfs. Median (range).

| | Without | With |
|---|---|---|
| `peak`, CPU of all roles for each operation, µs, 3 runs | 1,050 (999–1,130) | 1,074 (934–1,156) |
| The same, metadata servers' CPU over the clients' | 0.555 (0.552–0.582) | 0.584 (0.576–0.586) |
| `download` of 100,000 files of 8 KiB, s, 5 runs | 1.84 (1.76–2.00) | 1.98 (1.78–2.07) |
| The same, metadata servers' CPU, s | 0.73 (0.59–0.85) | 1.07 (0.82–1.13) |
| `publish` of those files, s, 1 run | 5.10 | 4.95 |

So a record costs about 3.4 µs and 269 bytes. The five downloads left exactly 500,005 `read` records, and the publish 300,003 `create` records on three replicas.
Two keys that each sent 5,000 concurrent GETs of one object through one gateway left exactly 5,000 records each.

## Review

A model that had not written the code read the change, and ran it as separate processes. It found no path that serves content without queuing a record, and none that changes what a read returns.
A forwarder whose map lacks a new bucket refuses with `STALE_MAP`, and a bucket's ID and setting arrive together, so a re-created bucket has no unrecorded interval.

It compared the log with about 120 requests of the command line, boto3, links, forms and the mount. Then 14 readers, each with its own key, ran against five metadata servers:

| Fault | Successful gets | Without a record |
|---|---|---|
| None | 4,486 | 0 |
| SIGTERM of each metadata server | 11,052 | 0 |
| Two pauses of 4 s | 7,935 | 0 |
| SIGKILL of the gateway | 3,270 | 0 |
| SIGKILL of each metadata server | 12,932 | 74, fewer than the reads of 250 ms |

A full, a frozen and a removed log directory were tried too. Three defects are fixed: [lost records](bugs/stop-loses-read-records.md), [an outage](bugs/full-audit-disk-stops-reads.md) and
[missing refusals](bugs/refusal-without-grant-unrecorded.md). The reviewer wrote those fixes, and nobody else has read them.
It did not check power loss, partitions, TLS, a rolling upgrade, `recover`, the mirror, eviction at `audit_log_size`, or the cost. Its load was too low to start forwarding, which it only read.

## In the fault harness

Auditing every bucket would remove provisional replies from the histories. So even seeds audit the two buckets that get a fifth of the calls.
The harness ships each metadata server's log after each stop, so that it sees what a crash has left, and before a fault corrupts the files.

Each get, stat and wait that found a version needs a record of its own, with that action, key and version. Matching by time was rejected, since faults move the clocks.
A client does not know which server answered, so a loss on any server excuses a read. A surplus record, of a retry or an excused read, can hide a missing one of the same version.
Four simulated seeds checked 1,694 reads and excused 257, with no violation.

Working out what `copied-files` may lose found a defect. A log file that was replaced with a copy has the expected size, so the next batch went to the unlinked original, uncounted.
The writer now compares the file's identity too. A replacement during a batch can still lose that one. Test: `TestContinuesAfterItsFileIsReplacedWithACopy`.

## Not done

- The fault harness does not check the records of listings, absent keys, creates or refusals.

Another model read the fixes for a stopping server and for a failing log, and found no defect. It ran no test of its own.
