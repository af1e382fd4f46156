# A derived key with many grants exhausted the metadata servers' CPU

Found by the tester of expiring keys, a model. A parent had 64 prefix grants. The table has the CPU time of three metadata servers for `publish` and `verify` of 10,000 small files,
on a loaded 32-core machine. The builds ran one after the other.

| Key | Before, s | After, s |
|---|---|---|
| the parent | 3.7, 3.9 | 3.9, 4.1, 3.8 |
| derived, 2 grants | 10.1, 10.0 | 3.2, 3.3, 3.9 |
| derived, 20 grants | 130, and the second run failed | 10.7, 11.0, 11.1 |

**Cause.** Each authorization resolves the key anew, several times for each file. For each of its grants and each permission, that built the parent's whole scope: 3,039 allocations.

**Fix.** Only the parent's grants whose prefix begins that of the derived grant enter the scope: 319 allocations. Omitting a grant can only refuse a key,
and `TestDerivedKeyNeverExceedsItsParent` shows that no valid pair is refused. A cache of resolved keys would remove the remaining cost, but needs a bound and an eviction rule. It was not built.

**Test.** `TestUnrelatedParentGrantsAddNoAllocations`, and `BenchmarkAuthorizeDerivedKey`.
