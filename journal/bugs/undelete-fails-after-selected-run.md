# A plain `undelete --recursive` failed after `--version-id` had selected the run

Found by the tester of the client's fixes, a model. A run was restored with `--version-id` over a deleted nested run with other content, and then removed.
The next plain undelete exited with 4, and restored a file of the nested run.

**Cause.** An undeleted manifest keeps its original time, so the nested run counted as newer. Only the call with `--version-id` ruled it out.

**Fix.** A deleted nested run with other content also stays deleted if the enclosing manifest last became current after its deletion, unless that manifest is above the prefix.

**Cost.** If a plain undelete has reported the conflict of two deleted runs and restored the enclosing one, its repetition succeeds. An undelete of the nested prefix still names the conflict.

**Test.** `TestUndeletePrefixOmitsNestedRunThatSelectedRunHasReplaced` fails without the fix.
