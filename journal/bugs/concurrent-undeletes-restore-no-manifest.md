# Two concurrent recursive undeletes restored no manifest

Found by the tester of runs, a model. Both commands exited with 4, and the run had all its files.

**Cause.** Each command lost the race for some file, took the failed condition for a conflict, and withheld the manifest.

**Fix.** After a failed condition, the command looks the key up. If the selected version is current, it renews that, as if the listing had shown it.
If the version to replace is gone, it restores on the condition that the key is absent. Any other content is still a conflict. Every write keeps
its condition, and the manifest's commit still renews and checks each file under its intent.

**Cost.** One lookup for each failed condition.

**Test.** `TestConcurrentUndeletePrefixCallsBothSucceed`.
