# A run of 16,384 directories could not be published

**Found by** a tester (a model).

**Symptom.** `publish` exited with 1, "command has 65601 bytes besides its parts, the limit is 65536", whenever the directories down to one depth numbered 16,368 to 16,384.
A Zarr array of 2¹⁴ chunks is such a run. A larger one worked, since its intent omits the deeper levels.

**Cause.** An intent holds up to 16,384 hashes of 4 bytes, and `checkCommandSize` allowed 64 KiB for the whole command. The set was tested at its limit only below that check.

**Fix.** The limit of an `OpenIntent` has room for the largest set, as that of a batch has for its members. Only the leader checks the size, so replicas of v0.5.0 apply such an entry.
A smaller set in the client would also have worked with a leader of v0.5.0, but not with clients of v0.5.0, and would have left two limits that contradict each other.

**Tests.** `TestLargestIntentFitsInACommand` fails without the fix. `TestBatchesOfTheLongestKeysFitTheirLimits` found no other such limit in packs, member lists, drops, commits, lookups and removals.

**Cost.** None.
