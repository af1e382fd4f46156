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
| Slow disks | get p99 1.3 times normal; refusals from the fifth second, none slower than 1.5 s; put p99 11.7 s | met |
| One server pauses | no refusal or error; client CPU 0.97 (storage) and 1.09 (metadata) times normal | met |
| Overload from 900 clients | goodput 101% and 125%, no error; 494 and 688 late refusals; put p99 14 to 16 s two seconds afterwards | missed |
| 500 conditional writers | 115% | met |

The cause of the slow recovery is not established. Each of those clients completes only 4 operations a second, so the 12 that it
always accepts are 3 s of work, and a window that halves once per round trip shrinks slowly.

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
- Its gain over no queue at all was not measured in these runs.
