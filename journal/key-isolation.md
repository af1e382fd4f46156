# Isolating access keys, and telling a stall from an overload

[Overload](../docs/operations/overload.md) describes the result, and [performance](../docs/reference/performance.md#noisy-clients-and-overload) has the
final figures. Unless stated, those here are single runs of 5 to 12 s, with all servers on 2 cores of a heavily loaded machine.

## Where a quiet client waits

| Noise, before the change | None | 2 puts | 4 | 16 | 64 | 2,048 | 2,048 from 128 clients | 32 listings |
|---|---|---|---|---|---|---|---|---|
| Its ops/s | | 928 | 1,320 | 2,074 | 2,677 | 4,425 | 3,104 | 8 |
| Quiet put p99, ms | 9 | 13 | 25 | 33 | 111 | 569 | 782 | 43 |
| Quiet get p99, ms | 8 | 9 | 19 | 23 | 105 | 348 | 453 | 51 |

A get enters no write queue and proposes nothing, yet suffers almost as much as a put. So a fair order of disk writes and proposals
cannot meet the target, and neither can priority for Raft within a process. The heavy key has to leave the CPU partly idle, which
costs it half of its throughput or more.

| Option | Verdict |
|---|---|
| A lower latency target in the heavy key's clients | Not built. 3,000 clients need windows far below 1, and a job that loads its own CPU would starve itself. |
| Lanes in the servers, for every request | Not built. A dashboard would cause refusals in a pipeline at its rated load. |
| Lanes for closed loops and overloaded keys | Chosen. |

## Steps

Quiet get p99 in ms; without noise it was 5 to 8. Other processes shared the cores during the first three rows and the table above.

| Step | 64 puts | 2,048 | From 128 clients |
|---|---|---|---|
| Lanes, with a target of twice the lowest mean. An open loop is one whose demand sets 4 records in 5 s | 31 | 541 | 153 |
| An open loop is one whose backlog grows; slowly starting goroutines had set records | 23 | 40 | 340 |
| That growth must be 25% plus 8, since 15 to 16 had counted; a target of 1.3 | 24 | 39 | 73 |
| Latency weighted by duration, limits down to 0.5, window growth spread over the answers | 20 | 26 | 54 |
| The same build, again | 13 | 40 | 39 |
| Limits down to 0.25, and verdicts in time slices | 12 | 16; later 33 and 74 | 170; later 35 |

- **The plain mean hides saturation.** With one slot, a pause of 20 ms is one sample, but it delays every arrival of an open loop.
- **On 2 cores the lowest limit binds**: the servers still use about 85% of them, so the target is missed there.
- **Staged puts that wait in a lane are not free.** With a `stage_timeout` of 5 s, queries about their fragments took 12% of the CPU.
- **Listings.** A pause of 1 ms per slice lowered the quiet get's p50 from 7.6 to 2.8 ms, and halved the pages per second.
- **Measuring the base latency again** every 4 s corrects a lane in the model (26 ms to at most 8). It was meant to cure the bad runs
  with 128 clients on 6 cores, but one of two remained. Their cause is unknown.
- **S3**, before that step, on 6 idle cores for 30 s: `peak` through the quiet client's gateway raised its put and get p99 from 5.6 and
  4.6 ms to 9.3 and 7.6.

## Stalls

After a stall the backlog grows for over 1.5 s, which was the sign of an open loop above the capacity. The arrival rate tells them apart.
Three more causes appeared:

- An expired window released its whole backlog. Behind a long queue, that made other windows expire. Doubling the limit instead,
  with a longer expiry, lowered the model's refusals from 1,192 to 40.
- A read lease counted from before the wait for admission, so a backlog caused renewals: 554 lookups for 400 gets.
- A paused caller catches up in a burst. A general allowance of 3 s of arrivals let a mild overload reach 6 s of latency, so the
  allowance applies only after a pause in the completions.

`BenchmarkStall` pauses one role for 2 s. The generator shares 4 cores with the servers, whose closed-loop rate was about 5,000 ops/s.
Refusals in 10 s:

| Paused | Before, 3,700 ops/s | After, 3,500 ops/s | After, 2,500 ops/s |
|---|---|---|---|
| the generator | 626 | 0; 0 | |
| all storage servers | 2,431 | 2,354; 53 | 0 |
| all metadata servers | 4,475 | 2,396; 4,255 | 0 |

At 70% load the generator starves when the servers resume, and goodput stays near the arrival rate for seconds. Windows are unlimited
until answers arrive, so all 7,000 operations of the pause are then in flight. Limiting them without an answer was not tried. Some gets
then outlast the benchmark's `read_lease` of 3 s and fail (6 before; 2 and 7 after).

## Overload

- **Hedging costs goodput.** On one core with 6,400 ops/s offered, three alternating pairs delivered 3,549, 3,421 and 3,450 ops/s, and
  with all hedging disabled 4,208, 3,696 and 4,035. Suspending it while a client's storage window is full was not tried.
- **Recovery on 4 idle cores**, put p99 in the third second after 30 s of overload: 15,270 ms before these changes, 15,204 ms with most
  of them, and 25 ms with all. No later change explains the difference, so the slow puts are probably not cured.
- **Isolated errors of overloaded runs.** One run had a single `verification/unavailable`: the generator's final reads could be refused
  while its clients were still shedding. They now wait.
