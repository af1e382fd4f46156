# The gateway's CPU time per operation

## Problem

The target is 0.67 of v0.4.0's CPU time for a `peak` operation, counted in the gateway alone. Encryption of objects had since raised it, to 451 µs against 399 in one exploring run.

## Result: the target is missed

`scripts/bench-gateway-cpu.sh /dev/shm --workload peak` with TLS, sampled for 7 s. An idle machine of 32 cores ran two clusters at a time, on 16 cores each. µs per operation in three runs:

| Variant | µs | Ratio of the medians |
|---|---|---|
| v0.4.0 | 445; 419; 439 | 1 |
| With detached payloads and the client's lean small read, but no shared fetches | 446; 430; 449 | 1.02 |
| And shared fetches: the present code | 425; 415; 421 | 0.96 |
| And a minimal loop in place of `http.Server` | 380; 361; 368 | 0.84 |
| Or multi-buffer MD5 | 867; 867; 1,003 | 1.97 |

The present code is within the noise of v0.4.0. The last two are in commit `6597db78`, which the next one removes.

## Where the time goes

Shares of one profile of that load before these changes, on 8 cores of a loaded machine:

| Cost | Share | Why it stays |
|---|---|---|
| System calls | 17% | Half is the client's socket. A response is already one write |
| AES-GCM | 17% | Each byte passes it three times: for the client's TLS, as an object, and on the way to or from the storage servers |
| MD5 | 5% | The ETag needs it |
| Copies | 5% | Mostly inside `crypto/tls` and the RPC layer |
| Parsing and verifying the signature | 1.7% | Signing keys are cached. This load does not sign its payloads |
| net/http's parser, header copies, deadlines and disconnect check | about 11% | See the loop below |
| Allocation | 6% | No call site has 0.3% |

The first four rows are 200 of 451 µs, and the target is 267. So it needs the removal of three quarters of everything else, which is the native client, net/http and the runtime. No function of cpstore has 1%.

## Shared fetches

A popular key's GETs overlap: under `peak`, one key gets a seventh of them. A GET that finds a fetch of the same bytes in flight now waits for it.

**Safety.** Each GET does its own lookup, grant check and range guard step, and sends the headers of its own row. It shares only a fetch for the same access key, bucket, key, version,
write ID, checksum and range, and those name fixed bytes. The owner's reader verifies them as for any get, and they are handed over only if it ends without an error. Otherwise each waiter reads
with its own reader and lease. The handover precedes the owner's write to its socket, so a slow client delays nobody. A revoked key is checked before each write, as before.

**Cost.** A map entry for each small GET, and one copy if somebody has joined. It is local to a gateway, so nothing changes at 1,000 servers. A stalled fetch delays its waiters by at most 1 s.

**Gain.** 6% in this closed loop. With uniform keys or a light load, few GETs overlap and it gains nothing. A cache would gain more, but the [method](../docs/internals/benchmarking.md#method) allows none in a client of the storage servers.

**Review.** A model that had not written the code read the key of a shared fetch, the buffer's lifetime and the paths after a failure or a timeout, and found no defect. It added no test.

## What lost

| Idea | Result |
|---|---|
| `minio/md5-simd`, with 16 lanes of AVX-512 | `peak` fell from 15,800 to 2,700 ops/s, with a put p99 of 600 ms. Every block passes through the library's one server goroutine, which yields while its lanes are not full; on a saturated gateway that is the likely cause. Even a free MD5 would gain 5% |
| A connection loop of our own | 13% less CPU, as an upper bound: the prototype has no deadline, limit or disconnect check. A complete one gained a tenth and [was removed](anonymous-connections.md), since it let a client without credentials hold gigabytes. It would not reach the target either |
| `http.Server` with no deadlines and no disconnect check | 442; 402; 417 µs against 464; 432; 433, side by side on 8 cores of a loaded machine. So lazy ones could gain at most 5%, and would depend on net/http's internals. The commit is "Prototype a gateway connection without deadlines or a disconnect check" |
| `bytes.ReplaceAll` for the quotation marks of a listing | 4.2 to 4.4 ms for a page of 1,000 keys, against 3.3 to 5.2, on a loaded machine. s5cmd needs ten times that to parse the page |

## Region queries

400 commands `samtools view -c` with a local index, 8 at a time, each for 10,000 bases of a BAM of 333 MB. The machine and the layout are those of the first table. Both releases returned the same number of records.

| CPU seconds in three runs | v0.4.0 | Now |
|---|---|---|
| Gateway | 12.3; 11.8; 11.5 | 3.9; 3.8; 3.7 |
| Storage servers | 10.1; 10.0; 9.6 | 1.5; 1.4; 1.4 |
| Metadata servers, with their idle time | 2.5; 2.0; 1.9 | 2.3; 2.1; 2.0 |

The ratio of the sums is 0.31 in each run, from the [extent reader](extent-reader.md). A query now makes the gateway fetch 1.9 MB, for three abandoned responses, and needs three TLS handshakes.
With one query at a time on a loaded machine, the ratio was 0.33 to 0.35 without the metadata servers, and 0.49 to 0.53 with them: their idle time then dominates.

## Real tools on a published run

30,000 packed files of 8 KiB, and one object of 1 GiB; TLS, tmpfs, 8 cores of a loaded machine, one run each before these changes.

| Job | Native, s | Through S3, s | CPU of the tool; the gateway, s |
|---|---|---|---|
| List the run | 0.3 | s5cmd 1.5; rclone 1.3 | 1.5; 0.4 and 1.1; 0.4 |
| HEAD 3,750 files in turn | | rclone 7.5 | 4.4; 2.6 |
| Download the run | 0.7 | s5cmd 16.7 | 47; 26 |
| Put 1 GiB | 1.3 | curl 2.2; s5cmd 3.0 | 1.6; 5.9 and 3.8; 6.3 |
| Get 1 GiB | 1.0 | curl 1.3; s5cmd 1.3 | 1.1; 2.8 and 2.0; 2.2 |

Small files are the worst gap, and the tools spend most of it. TLS handshakes are 41% of the gateway's time under s5cmd, which keeps only a few idle connections: 38 files took 2 connections with 2 workers, and 14 with 8.
The servers' part was their serial round trips, which the [first open](first-open.md) cuts. One large put is bound by MD5, at 1.9 s for 1 GiB.
