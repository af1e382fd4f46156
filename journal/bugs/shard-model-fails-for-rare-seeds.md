# The shard's model test fails for rare seeds

Found by CI.

**Symptom.** `TestShardAgreesWithModel` failed in about one of 1,500 generated cases, so in several percent of its runs.
v0.3.0 fails too.

**Cause.** The model was wrong in two places, and the shard right.

- It renewed the lease of a retained version with `ExtendRead` alone, which finds current and retired versions. The
  client first repeats its lookup by version ID (`locations.lookUpVersion`), and that finds a retained one.
- In a bucket whose policy had just stopped retaining, it let a delete remove the retained null version. Such a delete
  adds no marker, so nothing takes the null ID, and the row stays until the next tick.

**Fix.** The model renews as the client does, and keeps that row. It still requires that each live lease can be renewed
and returns the same stripes, and it still compares the whole listing. Seeds, counts and actions are unchanged.

**Cost.** None.

**Tests.** 36,000 cases pass (`-rapid.checks=6000`, six times).
