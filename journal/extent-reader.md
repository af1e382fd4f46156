# One extent reader

`Read` had a queue of prefetches, and `ReadAt` a separate loop without read-ahead. So a [mount](mount.md) waited one round trip for each request of the kernel.
The stream had the opposite fault: it began with 1 MiB and grew by twice the delivered bytes, also for a gateway's response that samtools abandons after a few kilobytes.

## Design

An `extentReader` serves one **sequence** of reads from a sorted queue of extents. A Reader has one for `Read` and `WriteTo`, which the gateway uses, and up to 32 for `ReadAt`.
A call joins a sequence whose end is near: within half of its bytes, from 128 KiB to 1 MiB, since the kernel's requests arrive out of order. `readAheadWindow` is the only policy.

| Sequence | Read-ahead after n bytes, up to 32 MiB |
|---|---|
| A whole object, a range with a length, a remainder of up to 256 KiB, a file of a walk | 1 MiB + 2n |
| Speculative: `ReadAt`, an open-ended range, a whole GET of 32 MiB or more | None below 16 KiB; then n/2, and at least 256 KiB |

The first call of a speculative sequence fetches only its own chunks. A read-ahead there would save a region query one round trip, and triple the bytes of a mapping's random faults.
The exception is a sequence whose predecessor consumed at least 256 KiB: it fetches as much at once, up to 512 KiB. Each sequence predicts only the next one, so the waste stays below the bytes consumed.
[That saves a region query up to two of its three waits](run-speed.md#the-mount).

**Why it is safe.** An extent holds its own offset and verified bytes of the Reader's version, so the policy, the order of calls and a discard affect only the speed. Its buffers are released
when no call uses it. A stream hashes a whole extent before it delivers any of it. An extent that has failed before a call began is fetched again, so an old outage fails no later read.

It adds no message, so nothing changes at 1,000 servers. Read-ahead is reserved from the client's memory budget, and so is [what an idle sequence keeps](bugs/mount-memory-grew-with-open-files.md).

## Abandoned responses of the gateway

40 region queries of samtools 1.16 over TLS, with a local index, on a shared and loaded 32-core VM. samtools itself received 1 MB in a traced query.

| Version | Fetched, MB | Gateway and storage CPU, s |
|---|---|---|
| Before | 1,227–1,273 | 4.4–4.5 |
| Open-ended ranges start small | 978 | 3.8 |
| And `TCP_NOTSENT_LOWAT` for them | 559 | 2.5 |
| And both for a whole GET of a large object | 109 | 1.2–1.3 |

The first guess, a smaller window, gained little: the socket accepted 4 MiB at once, which counted as consumed. The second missed that the first request of samtools has no range.
`curl` of 2 GiB took 2.5 to 3.4 s afterwards and 3.4 to 4.3 before, which is noise, and the gateway's CPU time for it rose from 5.3 to 5.6 s.
