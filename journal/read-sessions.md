# Mixed versions through S3

With an overwrite before each request of ten real transfers in turn, v0.1.0 gave a wrong file and exit code 0 in 18 of 46
cases. Five of them were multipart copies, which committed the wrong object. [S3](../docs/reference/s3-consistency.md#the-range-guard)
states the rule that brought this to 0.

## Where the state is

Since v0.4.0, a reply [waits for a majority](bugs/range-guard-lost-pairs.md) of the copies. This section describes the earlier design.

| Option | Verdict |
|---|---|
| Serve the old version to the reader | A new process can look like the old one, so reads would be stale |
| In each gateway | One download's requests go to several gateways |
| In the shard's log | An entry for each of 150,000 gets a second |
| In the leader's memory only | Every rolling restart and rebalancing forgets all downloads |
| In the leader's memory, copied to the other replicas without waiting | Chosen. The lookup reaches the leader anyway |

The first version copied every session. CPU seconds for 5,000 puts and 40,000 gets of 1 KiB at 4,000 a second, in four
alternating runs on a 32-core machine with a load average of about 40:

| | Without sessions | Copy all | Without, second series | Copy only large objects, ranges and reopens |
|---|---|---|---|---|
| Gateway | 5.7–5.9 | 5.7–6.5 | 6.1–7.0 | 6.3–6.7 |
| Metadata servers, S3 gets | 6.4–7.3 | 7.0–8.2 | 5.9–7.2 | 5.8–7.0 |
| Metadata servers, native gets | 6.6–7.3 | 5.8–8.0 | 6.2–6.9 | 6.0–6.7 |

```sh
GOMAXPROCS=1 cpstore bench --workload peak --mix get=1 --size 1KiB --keys 5000 --rate 4000 --warmup 1s --duration 9s
```

A table update takes 0.46 µs (`go test -bench Update ./internal/readsession`). Tail latency varied fivefold between runs of
one build, so it shows nothing.

A leader also sends a shard's sessions when it loses the shard, since its successor may have just started. That was not
enough: in a graceful shutdown the server exited first, and the rolling-restart test failed 17 times in 100. The shutdown now
sends them before the handover, and the test passed 400 times.

## What opens a key

The first rule was: a HEAD, a whole GET, a suffix, a range from 0 or the reader's own write. Traces showed four flaws.

- `aws s3 sync` sends no HEAD, and parallel ranges arrive in any order. A second sync after an overwrite would be refused
  whenever another range overtook the first. So a listing opens its keys.
- For the same reason a late range from 0 would reopen the key in mid-download. pyarrow reads a whole file as the range
  from 0 to the size in its HEAD, and so truncates a longer version. For these tools a range never reopens.
- `aws s3 cp` uploading would reopen the key for `aws s3 cp` downloading on the same host. Known tools are readers of their own.
- If every range started a session, a script that reads only bytes 100 to 199 would be refused after each overwrite. A
  range that continues nothing starts no session, except for tools that always open first.

## Two processes that look alike

A second instance of the same tool, on the same host with the same key, reopens the key for the first. With one started
right after each overwrite, 16 of the 46 cases were mixed again. The requests of the two are identical, so the choice is
between this miss and refusing the new process. Not built:

- Refusing connections that are older than the overwrite. htslib 1.16 restarts its transfer at each seek, and a load balancer
  that pools connections would have new processes refused.
- Counting bytes, since a download reads each once. The process that finishes last would be refused, and that is usually the new one.

The AWS SDKs put `AWS_EXECUTION_ENV` in the User-Agent, so it became part of the reader. With a value for each process,
the 14 cases of the AWS CLI, s5cmd and pyarrow fell to 0. htslib does not send it.

## Other measurements

With concurrent requests, each delayed by up to 300 ms, and an overwrite in parallel, 20 runs of each transfer gave 83 whole
files, 117 failures and no mixed file. All 200 transfers that started afterwards succeeded. htslib 1.25 gave the same
results as 1.16 in the test's sweep.

## Multipart copies

A session can be lost, and a committed mixture is permanent. So each copied part also records its source's name, version
and content hash, and the completion compares them. The session adds only the case in which all parts come from a longer
version than the one whose size the client planned with.

## Corrections after v0.2.0

Other request sequences showed five ways to mix versions and three needless refusals. Each has a test that fails on v0.2.0.
The sweep with real tools gives the same counts as before.

| Fault | Cause | Fix | Rejected without a trial |
|---|---|---|---|
| A listing of other keys reopened a key | Each server recorded its own page, of which the client keeps only a part | Servers mark outdated entries, and the client reopens those that it returns, with lookups | A second pass with an upper bound doubles the cost of every listing |
| A listing in mid-read reopened the key | Every listing counted as the start of a download | It reopens only what a listing opened, or after a refusal, except for `aws s3` and rclone | Ignoring listings: a program that sends no HEAD would be unguarded, or refused for an hour |
| An abandoned HEAD reopened the key | A request can arrive after its retry | For a large or continued object the first lookup is refused, and only a waiting client repeats it | Comparing timestamps needs clocks. Repeating every reopen adds a round trip to gets of small hot keys |
| A new leader lacked sessions | Copies were one-way, and the full copy followed the transfer | Copies are acknowledged. A failure, a restart or a change of leader causes a full copy | Delaying transfers does not cover a crash after a partition |
| boto3 1.26 reopened with a late range from 0 | Its transfer manager sends no `If-Match` | Its ranges from 256 KiB continue | The same for every length or client refuses programs that read a file's header again |
| Identical bytes were refused | A multipart checksum depends on the part boundaries | Sessions also compare the [CRC](immutable-content.md), which makes them 40 bytes instead of 32 | Comparing only CRCs refuses identical bytes over older objects |
| A first range after a listing was refused | The listing fixed the content | The first range does, unless the tool uses listed sizes | |
| A new presigned URL was refused | All URLs of one signer were one reader | The query is part of the reader | |

The guard remains a heuristic. The exact protection is [immutable content](immutable-content.md), and a bucket can turn the guard off.
