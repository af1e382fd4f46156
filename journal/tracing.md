# Tracing

**Problem.** Servers reported 2 ms while clients saw 400 ms, and nothing said which step or server was responsible.

## Dividing the time

| Option | Verdict |
|---|---|
| A list of spans | Not built: a 20 GB get has 20,000 reads, and overlapping spans do not add up. |
| Summed span durations | Not built: a pipelined transfer would report many times its elapsed time. |
| Open spans share the elapsed time equally | Chosen: one virtual clock, constant work per span, and the rows add up. |

A step counts for the server of its longest request, including cancelled ones. The last server to answer would be the
wrong choice: after a hedge, that is the healthy replacement. With one server paused, a 1 MiB put gave it 403 of 416 ms,
and a 1 GiB put 119 of 597 ms, against at most 39 ms for any other storage server.

The timing in answers is a trailer that the client asks for in its handshake. An extra protobuf field needs no
negotiation, but v0.2.0 keeps unknown fields, and would encode them again.

## Cost

`cpstore bench --workload peak --keys 2000 --clients 16 --cpu-profile FILE` ran for 6 s (12 s in the first row) on a
`cpstore dev` cluster in memory. The table gives the profile's samples under the client's and the generator's tracing
functions. It omits garbage collection, and the servers' clock reads and histograms.

| Version | Of the generator's CPU time | Of generator and servers |
|---|---|---|
| Every operation; a slice that grew, and was cloned | 6.0% | not measured |
| Stages stored in the recorder: 5 allocations per put, not 8 | 5.2, 5.0, 5.7% | 2.1, 2.3, 2.6% |
| `bench` samples one operation in five | 2.1, 2.1, 2.1% | 0.8, 0.8, 0.8% |

In the second row, recording alone, which is all that a gateway's slow-request log needs, was 2.6 to 3.0% of the generator
and 1.1 to 1.4% of the whole. `BenchmarkTraceOfPut` takes 3 µs, a quarter of the cost in the real process, so the
microbenchmark alone would have misled.

Six alternating pairs of runs, without tracing and with the first version, could not resolve the difference in throughput:
11,066 to 18,464 ops/s against 12,312 to 15,794, with other load on the machine. The generator's mean CPU time per
operation was 186 against 201 µs.
