# Small gets of an unreadable stripe read gigabytes

Found by the tester of the known issues, a model.

**Symptom.** Eight gets of 100 bytes from a stripe with more than m corrupt fragments read 4.4 GiB from the disks and logged 8,800 warnings.

**Cause.** Each retry of a get reported the fragments again. The shard verified each report and tried a rebuild, and remembered no result.

**Fix.** A metadata server remembers the reported fragments that it found damaged and could not repair, and ignores their reports. It clears that set every minute. The first verdict has already made the disk suspect, so rounds retry the repair. An intact or repaired fragment is not remembered, so new damage is verified at once.

**Cost.** If a round repairs such a fragment on its disk and it is damaged again, its reports are ignored for up to a minute.

**Tests.** `TestRepeatedReportsOfUnrepairableFragmentAreNotVerified`: 500 reports caused 6,043 reads of segments before, and 25 to 33 now.
