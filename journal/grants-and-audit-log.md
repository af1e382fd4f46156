# Prefix grants, create grants and the audit log

Any instrument's key could erase its whole bucket, and nothing recorded who had done so.

## Grants

| Question | Choice | Rejected, without building it |
|---|---|---|
| What does `runs/seq1` cover? | The key `seq1` and `seq1/...`; a final `*` makes it a plain prefix. | A plain prefix by default gives `seq10/` away. |
| How does v0.2.0 read a narrow grant? | Its permissions are in a nested message, so v0.2.0 sees none. | A `prefix` field beside `can_write` would be ignored, which grants the bucket. |
| Where is an overwrite refused? | In the commit, by a flag that the leader sets. The refusal is a recorded outcome. | Adding `if_absent` changes the write's fingerprint, and gives S3 a 412 instead of a 403. |
| How does a gateway enforce grants? | It checks the request, and names its client to the metadata server, which filters listings and sets the flag. | Filtering in the gateway scans the keys that it hides. |
| What does a storage server check? | Any grant in the bucket. The 80 random bits of a fragment ID are the capability. | Sending the key proves nothing, since an ID holds only a 32-bit hash of it. Signed tokens add a round trip to each put. |

`ExtendRead` found a replaced version by the XXH3 of its key. That hash is not collision-resistant, so it cannot separate prefixes;
garbage rows now hold the key too. Outcomes, closed uploads and read sessions still use hashes, but combine them with an ID
that the holder of another prefix cannot read.

A recursive listing of a bucket with 60,305 keys, 303 of them granted, took 39 ms. An administrator's listing of that prefix took 47 ms,
and of the bucket 824 ms (one run each of `cpstore ls --recursive`, on a busy machine).

## Audit log

| Option | Verdict |
|---|---|
| The leader logs when it replies | Not built: a crash between the commit and the reply loses the record. |
| Records as shard rows, exported and trimmed later | Not built: no record could be lost, but each overwrite would write and delete one more row on every replica. |
| Every replica logs what it applies | Chosen. It adds about 40 bytes to an entry and no row, but writes one copy per replica. |

Overwrites have their own files and limit: at 40,000 a second on 16 servers with three replicas, they fill 1 GiB in about
seven minutes, and would evict every delete. The usual rotation libraries cannot use the injected file system.

`scripts/bench-local.sh DIR --workload peak --duration 30s`, on tmpfs and 8 reserved cores of an otherwise overloaded machine, in the
order without, with, with, without, twice. The build without the log also omits the caller from entries.

| | operations/s | mean | put p99, ms |
|---|---|---|---|
| without the log | 9,372; 11,274; 9,836; 10,290 | 10,193 | 62, 55, 62, 58 |
| with it | 9,088; 9,681; 10,458; 11,178 | 10,101 | 64, 63, 58, 54 |

The difference of 1% is within the spread of 10%. tmpfs hides any effect of the log's fsyncs on the Raft log's.
`BenchmarkRecord` takes 3.8 to 4.2 µs per record on a disk, fsync included.

Later runs of `peak` on 32 cores, with and without a backup, showed [no difference beyond the noise](../docs/reference/performance.md#small-objects), which was about 20%.
