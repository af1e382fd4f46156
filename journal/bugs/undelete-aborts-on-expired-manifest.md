# `undelete --recursive` restored no run if one manifest expired meanwhile

Found by the tester of runs, a model. The retention of an unrelated run ended between the listing and the read of its manifest.

**Cause.** The failed read ended the whole plan, before any manifest was restored.

**Fix.** The command names that manifest, restores the other runs, and exits with 3.

**Test.** `TestUndeletePrefixContinuesAfterManifestExpires`.
