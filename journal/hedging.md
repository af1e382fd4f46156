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
