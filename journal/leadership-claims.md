# Lookups in one round trip

## Problem

A lookup took two round trips: the client's to the leader, and the leader's confirmation round inside it. The provisional reply hides the
round only for a get of at most 256 KiB, and only while fewer than 16 reads wait at the leader. A stat, a poll for a manifest, an inline object,
a large get and any get at a busy server paid for both. Leases are ruled out, because a paused process would trust one.

## Options

| Option | Round trips | Decision |
|---|---|---|
| The client asks the followers for their terms, beside its request to the leader | 1 | Kept |
| The client sends a nonce to a follower, which passes its confirmation to the leader | 1.5 | Not built. It would keep the quorum check in the servers. |
| The client always asks all followers | 1 | Not built. It doubles the extra requests; a hedge and a rotation of the first choice cover a slow follower. |

The leader's reply carries a *claim*: its term, the other voters with their stores, and the number of them that must agree.

## Result: the target is missed

The target was a get p99 of 0.8 of v0.4.0's at a round trip of 2 ms. `peak` with TLS on tmpfs at 2,500 ops/s from 32 clients, behind a TUN device that delays each packet by 1 ms;
32 idle cores, three alternating runs of 5 s. The new build had 9 s of warm-up, to pass the 10 s after which claims begin, and v0.4.0 had 2 s.

| | Get p50, ms | Get p99, ms | Put p99, ms |
|---|---|---|---|
| v0.4.0 | 5.9; 6.2; 6.0 | 9.2; 11.2; 9.7 | 11.6; 13.4; 11.8 |
| New | 5.7; 5.8; 5.8 | 8.4; 9.5; 8.6 | 12.5; 14.5; 12.6 |

The ratio is 0.89. The wrong guess was that v0.4.0 needs three round trips here. At this rate its provisional replies already make it two, which is the floor:
a traced get spends 0.03 ms in the leader and 0.04 ms in a storage server, and nearly all the rest in transit. A run at 20,000 ops/s was void, since both builds delivered only 6,000 through the relay.

Claims save their round trip where no provisional reply does. Medians in ms, on 7 cores of a loaded machine, whose p99 varied up to fivefold:

| Get | v0.4.0 | New |
|---|---|---|
| Inline objects of 1 KiB, at 2 ms | 5.6; 5.5; 5.7 | 3.0; 3.2; 3.2 |
| 8 KiB at 20 ms and 4,000 ops/s, so that over 16 reads wait at a leader | 68; 74; 71 | 45; 65; 47 |

In the second row, two of the new build's p99 were worse than v0.4.0's, for puts too. It was repeated against the same build without claims, with equal warm-ups:
the median was 82, 73 and 82 ms without them, and 42, 93 and 46 with them; the p99 95, 126 and 145 against 56, 165 and 62. In the worse run the machine was busiest
and the put p99 doubled too, but its cause was not established. On [separate machines](fleet-comparison.md#pairs) they take a third off the get p50.

## Safety

[The read path](../docs/internals/reads.md#why-every-path-is-linearizable) has the proof. Its lemmas never required that the leader collect the quorum, or that the
terms be read after the row. They need only that the terms, the configuration and the row are all read after the client's operation has begun.
The read lease already counted from that moment. The term-start barrier is untouched: a leader claims only once it has applied its term's first entry.

- **Unusual states fall back to the round**, instead of teaching clients their rules: joint configurations, a sole voter, unverified stores and interruptions.
  So a change of the replica count needs nothing of the client, whose map may be stale. It asks too few followers, hedges, and at worst repeats the lookup.
- **The reply has the span's key**, unlike a provisional one, or the client could not finish without a second reply. A deposed leader may so give
  a reader with a grant the key of a version that was overwritten moments ago. That reader could have held it for a whole read lease anyway.
- **A mistake that a test found.** The RPC layer copies only the error fields that it knows, so a "not found" first lost its claim and passed for confirmed.
  The client now trusts no refusal without a claim on this path.
- **Claims first shared the provisional reply's condition**, 64 slow rounds in a row. A profile of `peak` on a saturated machine then showed over half of
  the lookups' client CPU on this path, where no round trip is worth saving. They now also need 10 s without a fast round.
- The leader stops running rounds once its clients accept claims, and so would never notice that the network has become fast.
  One claim in 64 therefore starts a round that nobody waits for.

At 1,000 servers a claim costs what it costs at three: one request to a follower. With a metadata server down, clients skip it as soon as it is
unresponsive, and until then pay one hedge for each shard. Claimed lookups do not count as waiting reads, so they start the forwarding of a hot shard
only by its higher threshold.

**Review.** A model that had not written the code compared each check of a round with the claimed path, and traced joint configurations, changes of the replica count, transfers, old disks, the term-start barrier,
recoveries, forwarding and servers of v0.4.0. It found no wrong answer. One check has no counterpart: a follower no longer requires that its map lists the leader's store. A store is replaced in a group
only after an election or a recovery, which the terms and the generation lease reveal. It read the code only, and ran no model checker.
