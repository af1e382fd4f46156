# The benchmark's method

The first release's figures came from runs of 2 to 4 s, mostly through one shared client whose process governed `GOMAXPROCS`. Reclamation had
hardly begun, and an overload queued in the generator, so no server ever saw it. [Performance](../docs/reference/performance.md) describes the present method.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Warm-up | Derived from the cluster's timers if they are at most a minute; otherwise a warning | Always waiting: 5 minutes of `peak` at 40,000 ops/s leave about 300 GiB unreclaimed (calculated) |
| An arrival at the concurrency limit | An error, at 12 times the former limit | A queue: it is admission control that no user's program has, and it delays the recovery |
| An open loop's rate | Operations that end within the window | Dividing by the time until the last one ends: one 30 s timeout halves the rate of a 30 s run |
| Connection setup | The rate ramps up during the warm-up | Dropping the warm-up's backlog, which needs a queue |
| Merging | Only the first generator reads the reports | Every generator reading all, which is quadratic |

## What a trial on 18 machines showed

3 generators and 12 storage servers of 2 cores, and 3 metadata servers of 4; 150 clients, TLS, Cubic; up to 40% of a machine's CPU time was stolen. One run each.

| Offered 3,000 ops/s | Delivered | Put; get p99, ms | Packets per operation |
|---|---|---|---|
| `netfloor`, 10 s | 3,007 | 45; 40 | 12.4 |
| `peak`, 30 s | 2,987 | 112; 58 | 14.8 |

**Wrong guess: `ErrUnavailable` without `context.DeadlineExceeded` is a refusal.** An overload reported 2,634 refusals, and the example of each kind was a
stripe transfer's 30 s timeout, which matches only `ErrUnavailable`. A failure that takes the whole request timeout now counts as a timeout.

**Without a queue, the generator can still be the limit.** At 1,000 ops/s a generator's machine used 1.2 of its 2 cores. With 14,000 ops/s scheduled, the three
started 2,400 to 7,000 a second, and the p99 of their own delay was 34 s. That run measured the generators. The result now warns of it.
