# S3 gateway

Measurements are from a 32-core AMD EPYC VM that other builds and tests were loading (load average
25 to 150), so they show direction and rough size only.

## A thin front end on net/http

The gateway has to control each request up to its commit: verify checksums between staging and
commit, pass the condition into the commit, and choose the write ID. Existing Go S3 front ends put
a storage interface in that place. So the gateway is an `http.Handler`, and owns signature and
chunk parsing. Both are fuzzed, and compared with the AWS SDK's signer and with the published
chunk examples.

## Allow lists, not deny lists

The dangerous failure is a request that succeeds with part of its meaning dropped: `PUT ?tagging`
taken for a put, or an encryption header ignored. Each operation in `operations.go` lists the query
parameters and the `x-amz-*` and conditional headers it obeys; anything else is 501.

The cost showed on the first run with real clients. AWS CLI 2.36 sends
`x-amz-object-annotation-directive` with every CopyObject, so every copy failed. It is harmless
where no object has annotations, and is now listed. A future SDK default can break the same way; the
error names the header, and the fix is one line.

A review considered ignoring unknown `x-amz-*` headers on reads only, and kept the rule. Reads have
such headers too (`x-amz-expected-bucket-owner`, customer-provided keys), and the one observed
break was a write. Headers outside `x-amz-*`, `x-cpstore-*`, `If-*` and `Content-Range` are ignored, which covers
the SDKs' tracing and retry headers. The cost remains: run `make test-clients` before upgrading clients.
[More clients](s3-compatibility.md) later reversed this decision for reads.

## Write IDs

- `amz-sdk-invocation-id`, scoped by key and operation, becomes the idempotency key, [for some SDKs](s3-retries.md).
- A write with such a key is never resolved by the gateway: resolving records an abort, which
  would refuse the SDK's next try. Only writes with a generated ID are resolved after an unknown outcome.
- CompleteMultipartUpload uses a digest of the upload ID and the request, because a repetition from
  another SDK call must also return the first result, when the upload no longer exists. The ETag is
  computed from the request, so it survives an overwrite.
- A retried copy may find its source changed or gone. It then reads the recorded outcome.
- The signed date stands in for the ID's timestamp, but not for a presigned URL: one that is
  older than `write_id_retention` would be refused as expired.

## Speed

In a profile of `peak` at about 16,000 operations/s, the gateway process used 310 µs of CPU per
operation. System calls were 28%, MD5 6.5%, copies 5%, parsing HTTP 4% and authentication 3%. No
part of the S3 layer is large, so each change gains little.

| Change | Without | With | Command |
|---|---|---|---|
| Cached signing keys | 10.6–11.0 µs | 4.8–5.0 µs | `go test -bench Verify ./internal/s3/sigv4` |
| MD5, CRC64NVME and SHA-256 of 8 MiB on separate goroutines | 18.3–19.3 ms | 13.6 ms, the time of MD5 alone | `go test -bench Pipeline ./internal/s3/digest` |
| One write per 64 KiB response, CPU of both ends | 52–71 µs | 45–65 µs | a benchmark that was removed with `http.Server` |
| The same with TLS | 111–149 µs | 116–133 µs | |

One write per response gained less than expected. It won three of four alternating runs, with and
without TLS, by about a tenth. Without `-cpu 1`, one serial client saw no gain without TLS and
higher latency with it (345 against 305 µs), probably because the receiver no longer decrypts
while the sender encrypts. Under `peak` it cut the gateway's write calls per operation from 4.0–5.0 to
2.5–3.1 (with TLS from 5.6–6.1 to 2.3–3.1), but CPU per operation was within the noise: 289–403 µs
without and 301–363 µs with. It stays for the saved system calls.

### A connection loop instead of http.Server

The loop is in `9c4cb00` and has since been removed: see [anonymous connections](anonymous-connections.md).

For every request, `http.Server` starts a goroutine and a read to detect a disconnect, cancels that
read with two deadline changes, and clones the response header. None of that can be turned off.
`internal/s3/http1` keeps net/http's parser and header writer and replaces the loop: it watches a
connection only once a handler has run for 100 ms, and sends the header and the last piece of a body
with one `writev`. The price is about 650 lines on an exposed port, so their framing rules have tests and a fuzz target.

CPU per operation in µs, from each process's own counter; ranges over four alternating runs, three with TLS:

| Cumulative change | Gateway | Generator | Gateway, TLS | Generator, TLS |
|---|---|---|---|---|
| `http.Server` and `http.Transport` | 220–241 | 143–152 | 282–307 | 185–199 |
| The connection loop | 198–209 | 140–146 | | |
| Reused HMAC state, and a generator that sends on the caller's goroutine | 177–205 | 94–109 | 266–286 | 150–159 |

```sh
GOMAXPROCS=2 scripts/bench-local.sh /dev/shm --workload peak --keys 2000 --warmup 1s --duration 5s --s3-endpoints 127.0.0.1:7403
```

The gateway's figure is the growth of `process_cpu_seconds_total` over that of `cpstore_gateway_requests_total`.
The HMAC change alone takes verification from 4.3–4.7 to 3.2–3.3 µs, and from 13 allocations to 3. The generator's
change applies to every store that `cpstore bench` measures. None of these was timed on an idle machine.

What did not work, or was not built:

- A comparison at a fixed 4,000 operations/s with 32 threads per process showed nothing: the same
  build ranged from 355 to 692 µs on the loaded machine.
- MD5 is 7% of the gateway, about 90 µs per 64 KiB put. Multi-buffer MD5 needs many puts at one
  instant and a hand-over between goroutines for each, so it was not tried.
- The rest of the S3 layer is flat: socket reads and writes about 17%, parsing 3.5%, authentication 3.6%
  and writing headers 2%. Most of the remainder is the native client and the runtime.

A first version admitted large uploads through a memory semaphore and answered `SlowDown` after a
wait. It was removed: the client already shrinks its stripes when its budget is spent, and htslib
aborts an upload on one 503. Hash pipelines now fall back to inline hashing instead of waiting.

### Batched writes below TLS

Back on `http.Server`, a response of 64 KiB took three writes, and six with TLS. A buffer below TLS now joins them. Three
alternating runs of 8 s on four cores, with the gateway's own CPU time per operation:

| Load | Write calls | Without | With |
|---|---|---|---|
| `peak`, closed loop | 4.2, then 2.6 | 266; 267; 276 µs | 257; 254; 253 µs |
| `peak` at 2,000 ops/s | 6.0, then 4.5 | 464; 459; 462 µs | 432; 450; 445 µs |
| `peak` with TLS, closed loop | 5.9, then 2.7 | 346; 360; 374 µs | 339; 356; 338 µs |
| Gets of 16 MiB with TLS | 1,078, then 178 | 32.2; 31.4; 29.5 ms | 28.9; 25.4; 26.2 ms |

| Not kept | Why |
|---|---|
| A heap floor of 96 MiB | A sixth of the collections, but 506; 519; 513 µs against 514; 522; 538, and the same p99 |
| One router for the node and its client | The node's own router carries only heartbeats and the map, and is absent from the profile |
| A cache of stripes in the gateway | Four gateways would hit for most gets of `peak` (calculated), but the method allows no cache in a client |

## Memory at the limits

Each limit bounded one request, but several did not bound a gateway. Resident memory, from about 110 MiB when idle:

| Load | Before | Change | After |
|---|---|---|---|
| 1,000 unfinished headers of 4,500 short lines, with no credential | 616 MiB | 300 lines per header | 176 MiB |
| Downloads that are never read | 2,522 MiB for 1,000, growing with the count | 2,048 large transfers | 4,299 MiB for 3,000 |
| 1,000 uploads that stall after 1,000 KiB | 1,109 MiB | the same limit | not measured |
| 4 MiB XML bodies on every connection; one tag with 800,000 attributes | not measured | a shared 32 MiB; 8 KiB per tag | |

The transfer limit is far above the earlier semaphore's, and a request waits 10 s before it is refused.
The native listener had the same flaw: a 4 MiB request holds two million empty parts, which were
allocated before any validation. `rpc.checkExpansion` now counts elements in the encoding first.

A test that sent the secret as the key ID to every listener found it in the RPC server's log and
in the client's error. Both now omit an unknown ID.

## Found with real clients

| Symptom | Cause |
|---|---|
| s5cmd could not copy a key with a space | It writes the space as `+` in `x-amz-copy-source`, which was decoded as a path |
| s3fs raised a plain `OSError`, not `FileExpired`, for an overwritten file | It looks for the word "pre-conditions" in the 412 message |
| A second `aws s3 sync` uploaded some files again | `LastModified` has whole seconds, so a file written in the second of its upload looks newer. Kept, so that listings agree with HEAD; the test now backdates its files |
| samtools 1.16 could not write over TLS | Its multipart writer ignores `CURL_CA_BUNDLE`. The test mounts the CA over the system bundle in a private mount namespace |
| One ceph/s3-tests case failed because of an earlier one | The gateway had created a bucket named `192.168.5.123`. It now refuses the names that S3 forbids |

A test of truncated chunked uploads at first passed its small cases for the wrong reason: its requests
were signed wrongly and refused. It now waits for `100 Continue` before it truncates.
