# Hedging reads and writes

## Problem

A put waits for the slowest of k+m servers and a get for the slowest of up to k, so one paused server would stall a large share of all operations. A hedge cures that, but costs requests exactly when the cluster may be overloaded. It is worst for a range read, where decoding turns one request into k.

## First design

`internal/stripeio` keeps these per process, separately for reads and writes.

| Mechanism | Value | Reason |
|---|---|---|
| Hedge delay | 2 × mean + 4 × deviation of the recent latency, per size class; at least 3 ms (read) or 10 ms (write) | It rises with general load. `tail-latency.md` compares floors. |
| Budget | One hedged request per 20 successful ones; a burst of 32 | It bounds amplification while the delay adapts. |
| Outside the budget | The server is a suspect or down, or the request is older than 4 delays and 250 ms | A pause catches more requests than any budget covers. |
| Writes only | A budgeted hedge needs half of the fragments to be durable | Otherwise the cause is more likely the client's own link. |
| Suspects | Avoided for 20 ms, doubling to 2 s; a prompt answer resets it | See below. |
| Failed writes | Replaced at once; backoff after more than k+m failures | Under overload a put would otherwise try every server. |

A hedged write sends the same fragment ID to a second disk, and the descriptor names the winner. The alternative, a new attempt, would resend all k+m fragments, because the checksums are seeded with the attempt ID. The loser's copy gets the verdict "accepted without this copy" and is collected.

Only the factors in the table were tried. The figures below are from floors of 10 and 25 ms.

## What went wrong

The counts come from `go test -v ./internal/stripeio`, with mock servers in simulated time.

**Any lost hedge made its server a suspect.** With all eight servers going from 1 ms to 110–180 ms, 1,000 puts and 1,000 gets sent 6,600–6,730 requests instead of 6,000: 11% more, against a budget of 5%. Hedges against suspects bypass the budget, and each one produced further suspects. A server is now a suspect only if its request had taken twice as long as the slowest successful one. The same run sends 6,101–6,106.

**A suspicion lasted a fixed second.** A CPU profile of `peak` on a saturated machine showed that `startDecodingReads` cost almost as much as all fragment requests together, although no server had failed. Reproduced with one request in 200 stalling for 100 ms, on whichever server:

| Suspicion | Requests for 4,000 one-block reads, k = 4 | Requests for 1,500 puts and gets with one slow and one paused server | Their put p99; max |
|---|---|---|---|
| Fixed 1 s | 8,510–9,159 | 9,033–9,044 | 26 ms; 26 ms |
| 20 ms, doubling | 4,197–4,219 | 9,113–9,122 | 26 ms; 26–51 ms |

The wrong guess was that a lost hedge says something about the next second. Mostly it does not. Doubling pays for that with about 1% more requests while a server is really slow.

## On real processes

One run of `cpstore bench --workload peak --rate 8000` for 6 s, on tmpfs with 4+2 coding, with two of eight storage servers stopped by SIGSTOP in the middle: no error; get p99 3.5 ms and max 15 ms; put p99 26 ms and max 52 ms.

## Second design: the median, and a delay that follows the budget

Two slow servers of eight raised the mean until the delay exceeded their latency. Nothing was hedged, so nothing became a
suspect. And a suspicion of 20 ms is useless to a client that contacts a server every 2 s.

| Mechanism | Value | Reason |
|---|---|---|
| Hedge delay | 1.5 × the median of the last 64 requests to all servers (3 × for bulk), rising 8-fold as the budget drains | A minority cannot move a median. The budget goes to the slowest requests. |
| Penalty | Two more hedges, for a hedge that the original outran and for `OVERLOADED` | Futile hedging falls below 2% of the requests. |
| Slowness | Per server, a moving average of the logarithm of the relative latency | Small reads rank their sources by it. Above 3 × a server is avoided, unless that narrows a stripe's spread over racks. |
| Suspects | Only after a failure | Slowness replaces the lost hedge. |
| Outside the budget | Only once another server has answered, or after 2 s | A client that stalled for 1 s sent 40% more requests; now 4%. |

Counting the age of a lost request as a latency was a mistake: the delay then fed its own median, and with most
servers paused a read took 4.7 s.

One client at 63 operations a second, 240 mock servers with medians of 7 to 14 ms, simulated time, three runs; p99 in ms:

| Latency | Get, before; after | Staging, before; after | Extra requests, before; after |
|---|---|---|---|
| Lognormal, σ = 0.8 | 78–79; 61 | 93–97; 70–72 | 0.5%; 2.6% |
| σ = 0.4, and 1% take 200 ms more | 54–56; 37–38 | 64–67; 42–46 | 1.1%; 2.4% |
| σ = 0.4, and 5% of the servers are 6 × slower | 67–73; 30–31 | 100–120; 43–45 | 1.8%; 2.0% |

Real processes on 4 cores, `peak` at 2,000 ops/s for 10 s, two of eight servers running for 10 ms of every 100; p99 in ms:

| Clients | Get, before | Get, after | Put, before | Put, after |
|---|---|---|---|---|
| 1 | 10, 9, 8 | 6, 8, 5 | 98, 100, 98 | 13, 13, 12 |
| 32 | 63, 15, 66 | 9, 34, 4 | 100, 101, 97 | 12, 46, 6 |

**Cost**, together with reads of any k fragments (`16859f9`): `peak` at 25,000 ops/s on 32 cores took 790 and 799 µs per operation,
against 780 and 790 µs, at the same p99. In a third pair the host withheld over 100 CPU seconds from each run. The old code then had a get
p99 of 137 ms, and the new code collapsed to 11 s, with errors. The cause was not established.

Under overload on 4 cores (14,000 ops/s offered for 5 s), the old code delivered 12,435, 13,895 and 8,394 ops/s, and the new code
11,080, 10,337 and 7,895. Four more pairs at 16,000 varied sixfold with the host's load, so a loss is neither shown nor excluded.
Hedges do not explain one: the old code hedged 7 to 11% of its first 40,000 requests and 1 to 12% later, the new code 6 to 9% and 1 to 2%.

## Two bursts of needless hedges

Both showed as rare failures of simulated tests.

- **Every concurrent write probed a slow server.** When its slowness decayed below the threshold, all puts of the next 10 ms chose it, and their
  hedges raised the hedge delay. One write now probes it while the others keep avoiding it. In `TestTwoSlowServersOfEightAreAvoided` the put p99
  exceeded 20 ms in 17 of 400 runs; it is now 1 ms in 355 of 360 runs, and 12 ms at most.
- **The first answer after a client's stall made every other request overdue.** An answer now counts as evidence against a silent server
  only once it is `minHedgeDelay` old. `TestClientSideStallIsNotAmplified` sent up to 67 hedges, and now at most 35 in 360 runs.

## Third design: one budget without a bypass

The second design hedged a request outside the budget once it was 250 ms old and another server had answered. At the start of an
overload the median is stale and that holds for most requests, so with 900 clients hedges cost 40 to 55% of the goodput. A stalled
transfer also checked its requests every 3 ms.

The bypass existed because a pause catches more requests than a fixed burst covers. Two rules replace it;
[the architecture](../docs/internals/architecture.md#hedging) has the values.

- **A hedge that wins clearly is refunded**, and the refund wakes a refused operation. Requests leave a paused server as fast as the
  other servers answer. In a general overload few hedges win clearly, so the budget binds.
- **The debt limit is logarithmic in the operation's age.** A fixed burst of 32 is 28,800 requests for 900 clients, spent on whichever
  requests are late first. The limit is now 4 at the hedge delay and 40 at 1,000 times that.

Exempting unresponsive servers was rejected without a measurement: a congested client takes healthy servers for unresponsive, so it
is another bypass. One hedge a second is always granted, or a client whose only requests wait for a hung disk would never repay its debt.

Mock servers in simulated time, `go test -v ./internal/stripe/stripeio`; one run before and four after:

| Test | Before | After |
|---|---|---|
| Latencies jump from 1 ms to between 0 and 1 s: extra requests | 49% | 3.8–4.3% |
| 600 concurrent operations, two of eight servers paused: the slowest | 331 ms | 45–62 ms |
| Wake-ups of one read and one write that stall for 2 s | 750 | 22 |
| Requests of one put that every server refuses with `OVERLOADED` | 177 | 85–95 |
| 2% of the requests stall: put p99; get p99; extra requests | 19 ms; 18 ms; 2.6% | 17–18 ms; 20–21 ms; 3.6–4.1% |

Real processes, `bin/latency` on 8 cores of a heavily loaded machine, tmpfs, alternating, before the client windows were rewritten.
These runs of 5 to 8 s are exploratory. All but `Target/Overload` had `--capacity 6000`.

| Benchmark | Before | After |
|---|---|---|
| `Target/Overload`: ops/s | 2,179; 2,387; 4,166 | 4,204; 5,327; the third run exceeded the time limit of the series |
| `Target/Overload`: goodput (target 90%) | 37%; 39%; 64% | 81%; 80% |
| `Stall/storage`: client CPU relative to normal (target 1.1) | 2.02; 2.13; 2.25 | 1.45; 1.41; 1.46 |
| `Target/Pause/storage`: the same | 1.05; 1.06; 1.09 | 1.07; 1.23; 1.01 |
| `SlowServer/storage`, 16 clients: put p99, ms | 3.3; 4.4; 3.5 | 3.6; 4.4; 4.7 |
| `SlowServer/storage`, 256 clients: put p99, ms | 76; 91; 71 | 88; 86; 86 |
| `Failover/pause`, 16 clients: slowest operation, ms | 449; 453; 475 | 465; 444; 465 |

With 256 clients each makes only about a dozen puts, so the initial hedge delay of 200 ms probably sets the put p99.

**The repayment rate is a trade-off.** Eight mock servers with lognormal latencies (median 10 ms, σ = 0.8), 3,000 puts and gets, three runs:

| Budget | Extra requests | Put p99, ms | Get p99, ms |
|---|---|---|---|
| Second design | 2.5–2.6% | 67–70 | 61–66 |
| One hedge per 64 requests | 2.5–2.8% | 72–75 | 64–68 |
| One per 32 (chosen) | 4.7–4.8% | 64–69 | 58–62 |

At σ = 0.4 the three have the same p99, and 1.8%, 1.6% and 3.3% extra requests. 32 also repays the debt of a general stall twice as fast.

**Suspects are removed.** A failure now counts in the server's moving average like a lost request. Beside a server that fails every
request, 3,600 requests became 3,610 with suspects, and 3,610 or 3,611 without. One full disk of many on a server is no longer avoided
until the map shows it; each write to it is replaced at once. The two changes remove 29 lines and 8 of 32 constants; the shared
backoff function adds one constant.

### Tried and not adopted

- **No hedges for bulk reads.** Eight simulated FIFO disks at 20 to 36 ms a request, four runs, in reads a second with and without
  hedges: 42–44 and 42–43 with 2 readers, 53–57 and 50–55 with 8, and 58–63 and 58–66 with 32. No gain exceeds the noise. Two pairs
  with `bin/harddisks` were void: the machine's CPU limited them, with the disks about 15% busy.
- **No round-trip estimate in the failure detector.** A server that answers after 350 ms was then pinged during 40 of 40 calls instead
  of at most 8, and the ping budget of 5 a second does not bind for such a sparse client. `Target/Overload` gave 4,811 and 3,603 ops/s,
  against 4,204 and 5,327 with the estimate.
