# Admission by measured saturation

## Problem

v0.2.0 guessed each caller's type, and slowed any access key that was busier than another, even on idle servers. Gets and puts
shared one window, which had no limit until a slow answer arrived. [Benchmarks for the targets](target-benchmarks.md) has its
figures, and [overload](../docs/overload.md) describes the result.

Lanes, load classes, shares and the stall classifier are gone. Those mechanisms and the windows had 1,376 lines and about 60 tuned
constants. Their replacement has about 800 and 22, plus 25 lines in the disk's write queue.

## Measurements

```sh
TMPDIR=/dev/shm bin/latency --warmup 2s --keys 2000 --duration 15s Target/NAME
```

These are single exploratory runs of 6 to 15 s, on 8 cores of a machine with a load average of 25 to 60. The closed loop's rate varied
twofold between them, so only large differences mean something. S3 was not measured, nor each change's own gain.

| Benchmark | Result | Target |
|---|---|---|
| Second key, closed loop | 89.7% | undecided |
| Second key, open loop | p99 3.4 times higher. No mechanism reacts to a key that only reads, so this is probably noise | undecided |
| 2,048 writers: one client; 128; gradually | no leader change; the quiet key's put p99 is 211; 508; 383 ms, its get p99 123; 249; 206 | missed |
| Slow disks | get p99 1.3 times normal; refusals from the fifth second, none slower than 1.5 s; put p99 11.7 s | met in this short run only: in [runs of 30 s](release-runs.md), refusals took up to 28 s |
| One server pauses | no refusal or error; client CPU 0.97 (storage) and 1.09 (metadata) times normal | met |
| Overload from 900 clients | goodput 101% and 125%, no error; 494 and 688 late refusals; put p99 14 to 16 s two seconds afterwards | missed |
| 500 conditional writers | 115% | met |

The cause of the slow recovery is not established. Each of those clients completes only 4 operations a second, so the 12 that it
always accepts are 3 s of work, and a window that halves once per round trip shrinks slowly. One overload of 30 s agrees with that: it had 5 late
refusals, and two seconds afterwards the p99 was 85 ms for gets and 3.8 s for puts.

## The queue bound

A fixed wait cannot both absorb a pause of 2 s and recover within 2 s, and it refuses a large burst. So a queue may grow for a while, and
then keep its length. The constants were chosen so that the existing model in `limiter_test.go` passes, and the margin is thin.

| Variant, in that model | Effect |
|---|---|
| The same increase for every window | After a stall, the first clients to see fast answers took the capacity: 170 to 650 refusals. The increase now grows with the queue. |
| Whole slots only | Of 150 clients, those with a limit of 1.9 got half the rate of those with 2.0: 4.7 s of latency, against about 3.3. |
| Free growth for 4 or 5 s | Up to 15 s of latency in an overload, and still refusals in a stall. |
| A slack of a quarter; of a half | Refusals in a stall; 3.7 s of latency. It is a third. |

## The proposal queue

- **The first version held every key to 32 slots** on saturated processors. Lookups pass no queue, so in an overload they starved the
  commits: 32,340 puts expired. Now only a busy key waits, beside another writer, and the slots grow after 300 ms.
- **That version also missed the quiet key's target**, with a put p99 of 128 to 180 ms. With 8 slots it was 188 ms, and with disk commits
  of 256 KiB as well 155 ms. v0.2.0's lanes met the target for one client by leaving the processors partly idle.
- **On 30 separate servers, the first version also hurt at the normal load.** With a key per client, it added 34 ms to the slowest 1% of the puts
  of one run, and 388 ms at twice the load, where the put p99 was 610 ms. With the present version the traces show 0.02 ms, and that p99 is 208 ms.
  In three alternating pairs, the first version had a put p99 of 83, 112 and 177 ms against v0.2.0's 64, 55 and 65. The last two of those tails were
  network time of one generator machine, which the later runs excluded. Whether the build contributed to that is not known.

Its own gain, in three alternating runs of 8 s (`Target/ManyWriters`):

| Writers | Queue | Quiet put p99, ms | Quiet get p99, ms | The writers' puts |
|---|---|---|---|---|
| One client | with | 74; 88; 91 | 48; 83; 62 | 37,000–40,000 |
| | without | 348; 266; 383 | 146; 134; 128 | 57,000–61,000 |
| 128 clients | with | 225; 155; 144 | 96; 84; 100 | 27,000–32,000 |
| | without | 983; 424; 606 | 251; 169; 206 | 37,000–50,000 |

It stays, although it costs the busy key a third of its throughput while another key writes.
