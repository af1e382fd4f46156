# `undelete --recursive` ignored the run above its prefix

Found by the tester of data protection, a model. In a directory of a current run, it restored an earlier run's keys and other content than was listed.

**Cause.** It read only the manifests below the prefix.

**Fix.** Each current manifest above the prefix that lists a file below it takes part in the plan. A deleted one does not: it would override a later
run that the user has named. If the access key may not read an existing manifest above the prefix, the command refuses before any write.

**Cost.** One lookup for each directory above the prefix. Below revision 3, an access key with a prefix grant cannot learn whether those manifests
exist, and is refused. A dry run proceeds without them if it cannot learn that.

**Test.** `TestUndeletePrefixFollowsEnclosingManifest`. The tester's script removed a directory of a published run with `rm --recursive`, which is
[now refused](../run-fence.md). A copy deletes that directory's only current key instead. A second reader has compared the two: both leave the same
versions, and the checks are unchanged. On real processes, the copy fails all three checks with v0.3.0, and passes them with the fix.
