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

## Safety

[The read path](../docs/reads.md#why-every-path-is-linearizable) has the proof. Its lemmas never required that the leader collect the quorum, or that the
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
