# A status page for outages

## Problem

The page showed what the control leader knew. With storage servers paused for 400 ms in every 500, it was green and showed
the 2 ms of a metadata commit while clients waited 401 ms. Without a control leader it was one line. A drain showed
"0 of 12 shards" until it ended.

## Latency at the clients

| Option | Result |
|---|---|
| A probe that puts and gets | Not built. It needs a hidden bucket, leaves garbage, and touches 6 of 240 servers per try. |
| The gateways' heartbeats | Not built. Native clients would be missing. |
| Each client reports a histogram every 5 s | Chosen. It measures real requests, and an idle cluster does nothing. |

On `cpstore dev` with that pause and `bench --workload peak --keys 500 --size 65536 --clients 4 --rate 200 --duration 35s`,
the page showed a p99 of 405.5 ms for puts and 401.4 ms for gets. The benchmark measured 403.5 and 401.4 ms. One run.

`BenchmarkActivityOfPut` costs 225 to 229 ns per put, without allocations, on a shared machine. Eight goroutines that do
nothing else reach 2.4 to 2.8 million puts/s, so the mutex was not sharded. The end-to-end cost was not measured.

The first version started its timer at the first operation after a report. Its period drifted, a sample went without a
report, and the page showed 140 operations/s for a load of 202. Reports now keep their phase.

A get's whole duration was rejected as its latency, since it ends when the caller closes the reader, perhaps hours later.

## No control leader

The leader already polled every server for a status. That poll moved to `admin`, and `GET_HEARTBEAT` now accepts
administrators, so the page and the command run it themselves without a new method. The command took 2.0 s with two of three
metadata servers killed. With `--json` it keeps the whole request timeout, because programs may rely on those retries.

## Drains

A disk's stored bytes do not show progress, because a moved fragment stays for the read lease. The shards' counts already
scan the index of a draining disk, so they now report its fragments that are not retired. The index has no sizes, so the
bytes are an estimate.

## Bucket usage

Each shard already has a row of counters per bucket. Heartbeats would carry shards times buckets entries every second, so
the page reads the rows on demand. It first read those of the first 50 names, which hid the largest buckets. It now scans each shard's rows
once, in requests of 1,000 buckets, and shows the 50 largest. That is at most one row per bucket and shard; the time was measured at no large size.

## Reloading

The page first reloaded through a `Refresh` header, without any script. A browser keeps showing the old page while that request hangs, so a tab stayed
"healthy" for ever, and each reload erased the search field.

| Option | Result |
|---|---|
| A CSS animation that hides the verdict after a delay | Not built. It changes neither the tab's title nor the loss of input. |
| The status in a frame, below a static form | Not built. The frame can hang too, and links and `curl` would need a second URL. |
| One inline script, allowed by its hash | Chosen. It replaces everything but the form, and shows "unknown" after a failure or 10 s. |

With a node paused by SIGSTOP, Chromium showed "unknown" within 26 s. `TestPageOfAHungNodeShowsNoVerdictAndKeepsItsInput` covers both faults.
