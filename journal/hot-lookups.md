# Hot shards, and the confirmation's round trip

`docs/internals/reads.md` has the design and its proof.

## The problem

At the fleet's peak, the hottest key gives its shard 21,000 lookups and 3,000 commits a second, each in packets of its own.
A metadata machine saturates at 15,000 to 20,000 requests a second, and also has about 6,000 for other shards.

| Option | Busiest of 32 servers, requests/s, calculated |
|---|---|
| The leader alone | 30,000 |
| Its three replicas | 14,000, and more where the replicas of two hot keys meet |
| Every server, at random | 31 forwarders send the leader up to 15,000 batches, of 1.4 lookups each |
| The least busy sqrt(rate / 300) servers, chosen by the leader (kept) | below 9,500 (`TestRoutesLevelZipfLoad`) |

The third row resembles the relay that gained nothing in `fleet.md`. Choosing by the latency that clients observe was not built:
a client has two samples a second of each server. Followers do not read rows, because they apply up to 200 ms late.

## Method

Each metadata server ran in its own network namespace. A user-space relay between TUN devices added 0.75 ms each way and limited each
of them to 12,000 packets a second, in and out together. Everything shared six cores with background load, so only large
differences count. The runs alternated and took 10 s, without TLS, on tmpfs; they are not steady states. None had an error or a violation.

## Forwarding

Eight servers, 400 clients in a closed loop, `peak` with objects of 1 KiB.

| Load | Variant | ops/s | Get p99, ms |
|---|---|---|---|
| One key, 1 put : 15 gets | before (`b0cba47`) | 3,422; 3,370; 3,386 | 184; 189; 186 |
| | forwarding (`0b59c27`) | 12,744; 12,564; 15,158 | 124; 91; 60 |
| | the same without attestations | 15,086; 13,790; 13,850 | 97; 47; 126 |
| | adapted to congestion, one later run | 17,493 | 42 |
| 20 Zipf keys, 4 : 15 | no routes | 6,814; 6,703; 6,798 | 252; 221; 264 |
| | fixed thresholds (`6e033b1`) | 7,374; 7,144; 7,906 | 291; 224; 218 |
| the same, second series | fixed thresholds | 7,297; 6,982; 7,149 | 215; 268; 213 |
| | adapted to congestion | 10,262; 12,858; 10,404 | 112; 83; 158 |

- **Wrong guess: fixed minimum rates.** These servers saturate near the 3,000 requests a second below which nothing was routed.
  A leader whose rounds queue now has lower minimums, and batches grow with its latency. The two were measured only together.
- **Attestations gain no throughput**, because the leader runs rounds for its other forwarders anyway. They stay for the latency: a lookup through
  a follower takes two round trips instead of three (`TestOnlyFollowerOfThreeReplicasSavesTheRound`).

## Provisional replies

Four servers, 200 clients, 1,000 uniform keys of 8 KiB, 1 put : 15 gets.

| | Without | With |
|---|---|---|
| Get p50 at 1,500 ops/s, ms | 7.42; 7.55; 7.29 | 5.60; 5.70; 5.79 |
| Get p99, ms | 11.1; 13.4; 12.4 | 9.4; 10.6; 11.5 |
| Packets/s of the busiest server | 4,971; 4,973; 5,183 | 5,557; 5,549; 5,588 |
| Client CPU per operation, µs | 333; 341; 295 | 423; 399; 415 |
| Closed loop, first version, ops/s | 10,966; 11,369; 10,008 | 10,335; 10,140; 9,241 |
| Closed loop, final version, ops/s | 11,825; 9,778; 11,986 | 11,252; 10,966; 12,447 |

**The first version lowered the ceiling.** One fast round ended the congested state, so a third of the lookups at saturation still got two
replies. The state now lasts a second, and fewer than 0.3% do. `early_fetch` gained the same round trip with a second request, at any load.

The final reply repeats the row that was read before the round. Reading it again would waste nearly every prefetch of a key that changes every 0.3 ms.

## One machine

Servers on one host get no routes. `cpstore dev` on an idle 32-core machine, tmpfs, 256 clients, 12 s, shows no loss:

| CPU per operation, µs | `b0cba47` | `0b59c27` |
|---|---|---|
| `peak` | 641; 609; 592 | 620; 570; 576 |
| `peak-cold`, 20,000 keys | 696; 614; 605 | 608; 587; 615 |

## What tests found

- A forwarded lookup waited until the forwarder found a dead leader unresponsive, which takes 2 s after a slow pong. It now also ends
  when a new leader is announced.
- `isolate-leader` did not find the mutant that accepts any attestation, since it delays forwarded lookups as much as the Raft
  messages that depose the leader. `depose-leader` drops only the latter.
- Twelve runs with `delay` missed the mutant in which a lookup joins a batch in flight. That fault delays only requests, so the leader
  read the row after the lookup had joined. `hot-key` now also delays the replies between metadata servers. That alone found the mutant in
  1 of 3 simulated runs and in 0 of 2 on real processes, whose servers share a host and so publish no routes. With random paths for a
  quarter of a surge's lookups, it was 2 of 3 and 3 of 3.
