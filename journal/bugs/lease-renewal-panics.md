# A starting metadata server could panic in its lease renewal

Found by a run of `test/metadata` on a loaded machine, which ended with a nil dereference in `renewLease`. No release has this lease.

**Cause.** The function read the lease twice. If the other worker confirmed it for the first time in between, the second read found it
young, and the first, which was nil, gave the time to sleep.

**Fix.** It reads the lease once. There is no cost.

**Test.** `TestLeaseRenewalToleratesConcurrentFirstConfirmation` panicked in 3 of 4 runs without the fix.
