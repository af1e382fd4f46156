# `fsck` named intact objects as unreadable

- **Found by** a tester (a model), on disks with the timing of hard disks.
- **Symptom.** `fsck --verify-data` counted every object of a healthy cluster as unreadable. The manual says to remove such objects.
- **Cause.** 32 shards each asked a disk to read 64 fragments within 30 s, and a fragment without an answer counted as missing.
- **Fix.** A fragment is missing only if its disk says so, or the map has that disk as unreachable. Any other is unchecked, which is a separate count and exit code 6.
  The command repeats such a page for 10 s, within which the map records a failure. A client of v0.5.0 gets an error instead of a page that it would take for clean.
  A request verifies 4 fragments, so the check of hard disks finishes.
- **Also.** To name the objects of one unreadable stripe, the check read each pack of the shard again for each of its files: 59 GB for 88 MiB. It now inspects each stripe of a page once,
  and reads no data again, since the disks have recorded their findings.
- **Cost.** One request for each 4 verified fragments instead of 64.
- **Tests.** `TestCheckOfSlowDisksVerifiesEveryStripe`, `TestCheckReportsUnansweredFragmentsAsUnchecked`, `TestCheckInspectsAPackOnceToNameUnreadableObjects`.

**Review.** A model that had not written the change saw the test of the pack fail without the fix. By its reading, one gap remains, which it has not reproduced: a disk that rebuilds its index,
or that was offline only during the scan of the stripes, has recorded no finding. The stripe then counts as degraded, but its objects may not be named.
