# Slow commits nearly stopped shard time

The tester of metadata, a model, delayed each sync by 1.2 s. The space of a killed put had not returned after 30 minutes.

## Cause

A tick claimed only the time from the application of its predecessor to its own proposal.

## Fix

From revision 3, a tick also claims its predecessor's commit latency, in `commit_ms`, if that is at least 50 ms, and up to an eighth of
the shorter of `read_lease` and `stage_timeout`. The shard extends every timer by the highest sum of two consecutive claims.

Proposing ticks without waiting for their commits was rejected: those behind a stalled overwrite would use up its lease before it is visible.

## Safety argument

Let P(n) be the proposal of tick n, and A(n) the time at which the leader has seen it applied.

1. Tick n+1 claims at most P(n) to A(n) as `commit_ms`, and A(n) to P(n+1) as `elapsed_ms`. It claims the former only if this server led
   one term throughout, so no other leader's tick covers it. The claims are disjoint, and shard time does not outrun real time.
2. An entry between ticks n and n+1 is visible by A(n+1). The claims after its stamp that can precede this are one `elapsed_ms`, which the
   existing margin of 1 s covers, and the `commit_ms` of ticks n+1 and n+2. Each tick raises `commit_margin_ms` before it expires anything.
3. Leases, upload timers, retention, minimum ages and the ID horizon all subtract that margin.
4. The margin is at least the last claim, so a tick raises it by no more than its own claim. Shard time minus the margin thus never
   decreases, and `ExtendRead` cannot revive collected garbage.

## Cost

The margin never shrinks. A proposal fails after 10 s, so slow commits extend a shard's timers by up to about 20 s, for good.
Commits that take longer than that still do not count.

## Tests

`TestSlowCommitsNeitherShortenNorStopReadLease`, `TestClaimedCommitTimeShortensNoReadLease`.
