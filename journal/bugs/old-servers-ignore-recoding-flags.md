# Re-coding commands exited with 0 beside metadata servers of v0.4.0

Found by a tester (a model). `bucket update --coding` had no effect, and `settings --recode` skipped its checks.

**Cause.** Such a leader drops the first field and stores the second unchecked.

**Fix.** The client refuses both below revision 4.

**Test.** `TestClientRefusesRecodingBeforeRevision4`.

A reviewer (a model) has read the fix, and found no defect.
