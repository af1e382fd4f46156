# Hedging reads and writes

## Problem

A put waits for the slowest of k+m servers and a get for the slowest of up to k, so one paused server would stall a large share of all operations. A hedge cures that, but costs requests exactly when the cluster may be overloaded. It is worst for a range read, where decoding turns one request into k.

## Design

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
