# Which outages the witnesses cannot avoid

**Problem.** Reads must work with m fragments lost and a metadata minority down. They must also be right after one metadata server and one witness have returned with
old disks. [Two racks](bugs/two-racks-lose-witness-quorum.md) could have both. These layouts cannot, and keep the right answer.

## The bound

**If two sets of servers S and T must each serve reads alone, they share a server that is not an old copy.**

Suppose that all shared servers may be old copies. Follow one put step by step, where a step changes one server. Take the first step after which one of the sets alone,
say S, would return the new version, and let it do so. Now stop S, and start T with the shared servers rolled back to before that step. T sees exactly the state
before the step, in which it must serve, and returns the old version. That is not linearizable.

The argument does not depend on witnesses, and also excludes a mode that serves only reads. It leaves one way out: both sets may serve until a shared server restarts.
Below, each of S and T lacks another one of three voters, so they share one.

| Case | Storage servers of S | Of T | They also share |
|---|---|---|---|
| A metadata server restarts while either of two racks is lost | one rack | the other rack | nothing |
| The primary rack has m + 1 storage machines | that rack | all but m of that rack | one witness |
| Half of the witnesses fail at once, or all of the primary rack's | those that remain | those that have failed | nothing |
| m of at most 2m machines are down, and a metadata server restarts | all but m | only servers among those m | nothing |
| A dead server leaves 2m + 1 machines | m + 1 of them | the other m, and one of S | one witness |
| Rack b fails as rack c returns, and a and b have m + 1 machines each | b, and one of a: c is still down | a and c | one witness |
| No witness can write | all | all | servers that no step changes |

The [half quorum](../docs/internals/witnesses.md#the-half-quorum) takes that way out for two racks. Its price is that a restart and a change of members need both halves, so it is not used where that is worse:

- With three racks, the loss of any one would then prevent both. Today it prevents neither.
- With a primary rack, the loss of the secondary one would, for the sake of the rarer loss of only the primary one's storage servers.
- With 2m + 2 members, m failures would. With m = 1, no dead member could be replaced.

In the second and the fifth case, quorums that share one member would serve. But one snapshot of a machine with both roles would then lose acknowledged puts, which
[has happened](witness-group.md#the-group-must-not-shrink-with-its-failures). A drain of the dead server is the operator's way to accept that.

**Not tried.** An interruption of 1 s makes a store unverified like a restart, and so stops a cluster whose half quorum lacks a rack. The bound does not require that:
a copy that has run meanwhile has fenced the store, which any basic quorum shows. A lighter check would, however, no longer detect a machine that resumes from an old memory image.

A reviewer (a model) has checked the bound and each row, and found no error. One layout has no proof: with a single storage machine in a third rack, the group has no half quorum, and needs the primary rack.

## Old copies beyond the bound

The bound also covers two known losses. This section is a reviewer's (a model), who has checked the bound again. A second one agrees with both cases. The first is a choice between that loss and an outage, and no impossibility.

- **One old machine among at most 2m + 1.** Two sets that each lack m machines can share just one, or none. If that has both roles and is an old copy, one of the sets loses a commit or must not serve after its restart.
  The latter is a fix, but it stops a cluster that has m machines down after a power failure. It was not tried.
- **An old metadata server and several old witnesses.** Two sets that each lack m of n witnesses can share just n − 2m. A larger group tolerates more old copies, and none tolerates all.

## With all metadata servers up

Commits are then unanimous, and only the generation lease needs the witnesses. Its quorum must intersect that of `recover`, which may restore a backup on other machines
while the old ones still run. So a smaller quorum for the lease is a larger one for every ballot, and for every change of members.

| A lease from | Would require |
|---|---|
| one of three witnesses, for 1+2 | all three for `recover` and for a change, so that one dead server could never be replaced |
| any half of the witnesses | two more for `recover` and for a change, as the half quorum does |
| all metadata servers, as in v0.4.0 | nothing, but [two generations then serve](bugs/repointed-names-keep-old-generation.md) |
| two of the three that are left, for 2+1 on four machines with a dead one | exactly those three for `recover` and for a change, or else one old copy lets two generations serve |

The first is safe, and was not built, since it exchanges an outage after two failures for a permanent fault after one.

The last makes the same exchange. Let B, C and D be left, and let B and C give a lease. If A returns and B fails, only one machine is down, and `recover` must work with A, C and D. It shares only C with that lease.
The cluster cannot know that A is dead and not just down. A drain of A states that. A reviewer (a model) agrees.

## What the operator sees

`init` and `status` name the one rack or zone that the cluster needs. They also say when the witnesses tolerate fewer machines than the stripes, or just as many with no
restart of a metadata server.
