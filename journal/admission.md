# Admission by measured saturation

The [second version](#the-second-version) is the present one, with a [new overload state](overload-state.md).

## Problem

v0.2.0 guessed each caller's type, and slowed any access key that was busier than another, even on idle servers. Gets and puts
shared one window, which had no limit until a slow answer arrived. [Benchmarks for the targets](target-benchmarks.md) has its
figures, and [overload](../docs/operations/overload.md) describes the result.

Lanes, load classes, shares and the stall classifier are gone. Those mechanisms and the windows had 1,376 lines and about 60 tuned
constants. Their replacement has about 800 and 22, plus 25 lines in the disk's write queue.

## The first version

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

### Its queue bound

A fixed wait cannot both absorb a pause of 2 s and recover within 2 s, and it refuses a large burst. So a queue may grow for a while, and
then keep its length. The constants were chosen so that the existing model in `limiter_test.go` passes, and the margin is thin.

| Variant, in that model | Effect |
|---|---|
| The same increase for every window | After a stall, the first clients to see fast answers took the capacity: 170 to 650 refusals. The increase now grows with the queue. |
| Whole slots only | Of 150 clients, those with a limit of 1.9 got half the rate of those with 2.0: 4.7 s of latency, against about 3.3. |
| Free growth for 4 or 5 s | Up to 15 s of latency in an overload, and still refusals in a stall. |
| A slack of a quarter; of a half | Refusals in a stall; 3.7 s of latency. It is a third. |

### Its proposal queue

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

It stayed, although it cost the busy key a third of its throughput while another key writes.

## The second version

```sh
TMPDIR=/dev/shm taskset -c CORES bin/latency --warmup 5s --keys 5000 --count 3 Target/NAME
```

Runs of 30 s on a 32-core VM that ran up to three of these benchmarks side by side. A star marks a run in which the VM waited
over a minute of CPU time for its host. Slow disks ran for 20 s on a busy machine. Runs of v0.2.0 alternated with the others.
The rows on writers and slow disks precede "Make lookups wait for a backlog of entries to apply".

| Benchmark | Cores | Figure | v0.2.0 | Now |
|---|---|---|---|---|
| Second key, closed loop | 12 | throughput, % | | 105; 105; 85* |
| Second key, 5,000 ops/s | 12 | worse p99 ratio | | 0.88; 0.92; 1.49* |
| 2,048 writers, one client | 10 | quiet put p99, ms | 21; 10; 10 | 50; 68; 55 |
| | | the writers' puts | 30,000–44,000 | 122,000–148,000 |
| | | leader changes | 20; 20; 29 | 0 in all layouts |
| 128 clients | 10 | quiet put p99, ms | 352; 309; 264 | 59; 66; 63 |
| Gradually | 10 | quiet put p99, ms | 103; 39; 27 | 52; 53; 39 |
| Slow disks | 8 | get p99, ms | 4,784; 4,456; 4,178 | 9; 6; 11 |
| | | slowest refusal, s | 11.2; 13.2; 12.8 | 1.8 in each |
| | | first refusal, s | 12; 16; 8 | 4; 5; 5 |
| | | p99 of successful puts, s | 14–15 | 15–16 |
| A storage server pauses | 8 | client CPU ratio, no refusal | | 1.00; 1.00*; 0.99 |
| A metadata server pauses | 8 | client CPU ratio, no refusal | | 1.11; 1.10*; 1.06 |
| Overload | 12 | goodput, % | 122 (one run) | 106; 76*; 116 |
| | | late refusals | 0 | 0; 0*; 0 |
| | | put p99 2 s afterwards, ms | 71 | 28; 404*; 32 |
| 500 conditional writers | 8 | rate, % | | 91; 106; 79* |

The second key, the pauses and the conditional writers were measured with "Bound the queues of reads and writes separately", which
acts only when operations queue for seconds.

On the busy machine, whose capacity varied twofold, 3 of 12 pause runs had refusals, as did 2 of 6 of v0.2.0. There, through S3
and in runs of 20 s, a second key left 100% and 93% of the throughput, and the p99 ratio was 1.0 and 2.2. In one run on slow disks,
S3 gets kept 0.92 times their p99, and puts had a p99 of 0.6 s from the tenth second. With only four server cores, 128 clients
of writers gave the quiet key a put p99 of 94 and 101 ms. One client with 10,000 concurrent puts had no refusal.

### Busy keys

Traces put a quiet key's tail in the commit, at one metadata server at a time. The delay of Go's scheduler was a weak signal, and
the slots grew whenever a proposal had waited for 300 ms. The wait for the Raft event loop is the signal now. Three runs of 15 s
with 128 clients:

| Target wait | Fewest slots | Quiet put p99, ms | The writers' puts, thousands |
|---|---|---|---|
| no queue | | 410; 408; 426 | 69; 100; 117 |
| 2 ms | 16 | 236; 176; 100 | 53; 73; 89 |
| 2 ms | 8 | 169; 79; 74 | 79; 87; 91 |
| 1 ms | 16 | 338; 93; 51 | 49; 63; 73 |
| **1 ms** | **8** | 82; 37; 72 | 63; 70; 77 |
| 0 | 8 | 57; 42; 50 | 55; 56; 63 |

- The garbage collector's proposals counted as another key. In one run, that cut a lone closed loop from about 6,300 to 4,300 ops/s.
- Three guards against needless throttling come from reasoning and have no measured gain: 64 open proposals, more slots for slow
  networks and disks, and 100 ms of limit for each request of another key. None has run on separate machines.
- An initial client window of 4 barely helped in the first second, and caused refusals in the model's stall.
- The earlier leader changes did not recur. They were probably transfers for load: a failed peer would move all of its 85 groups, not 9 to 44.

### Overload

- Windows shrank by half a slot per answer, and returned to 64 between two slow answers. A client with few answers never reached its
  target. They now fall at once. The bound's minimum of 12 is gone. These were not measured one by one.
- A timeout of 300 ms replaced the refusal on arrival. In the model with 150 clients at three times the capacity, the longest operation
  took 0.6 s instead of 3.0.
- A put could be refused at its second window, or when it staged again, long after its start. Neither is possible now.
- Lookups bypassed the appliers and took their processors: entries waited 0.5 to 1.1 s to be applied, and clients shed mostly puts.
  Goodput was 132 to 160%, with a put p99 of 12 to 18 s and 0, 1,143 and 575 late refusals. With lookups that wait for such a
  backlog, the put p99 is 5 to 8 s and no refusal is late.
- Separate bounds for reads and writes lost, in runs beside the present design: 0, 319 and 210 late refusals, and 86, 76 and 97% goodput.
- Goodput is only about 60% in the first 10 s of an overload of two server cores. The cause is not established.

### Distant clients

The base latency was at most 300 ms, so every step over a longer link counted as congested. In simulated time, with a round trip of
600 ms, 600 puts from 64 callers took 49 s with the first version's windows, and now take 18. A round trip that rises from 0 to 250 ms
during a run still counts as congestion, and got worse: 31 s instead of 25.

### Repeated on the finished code

[Performance](../docs/reference/performance.md#noisy-clients-and-overload) has three simultaneous runs on 10 cores each, where the overloaded servers have two cores instead
of three. They had 0, 7 and 1,514 late refusals, so the recovery is not reliable. In the worst run, gets that were sent over 2 s after the overload
had a p99 of 27 s; the cause is not known. 30 leader changes recurred in one run of nine, and the benchmark cannot tell elections from transfers.
500 conditional writers had 498 to 503 writes a second, against 771 to 790 for one.

## A stall lasts longer for the client

`TestStallBelowCapacityFailsNoOperation` limits each storage server to 15 packets a second for 3 s. It began to fail when the witness group added its requests, and its limit was raised to 18, which made it weaker.
It now has 15 again, and counts only the lease polls apart. A trace showed the cause: the stall leaves about 1.2 s of requests in the network, so the client's queue grows for 4.2 s, and the bound allowed 4.

| Variant, with the lease polls counted apart | Failed runs |
|---|---|
| No change; v0.4.0 for comparison | 5 of 80; 0 of 100 |
| No early pings for the witnesses' requests | 6 of 240 |
| That, and a deletion guard that pauses for its poll's latency | 6 of 180 |
| The periodic sync counts are counted apart too; with no early pings as well | 1 of 300; 4 of 300 |
| **The queue may grow for one more latency, 0.5 s at most** | 0 of 402 |

Less traffic only made the failure rarer. The chosen rule detects an overload up to 0.7 s later while steps are slow. The model's overload tests pass with it; the overload benchmark was not repeated.

**Review.** A model that had not written the code read the rule of one more latency, and found no defect.

**Review.** Another model found the tests at least as strict as before: one poll a second was added to the rate, and is now exempt only if it is sent. It did not repeat the runs.
