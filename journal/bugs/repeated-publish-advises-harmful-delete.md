# A repeated `publish` advised deleting a file of another run

Suspected by the tester of the client's fixes, a model, and reproduced in a simulated cluster. A file of a published run was deleted, and a nested run stored other content under its key.
Publishing the first run again advised deleting that object.

**Cause.** The check of a complete entry gave its own advice, without the fences and the reads of other manifests that precede the advice for an unpublished prefix.

**Fix.** Both use `checkOtherRuns`. The advice names the version to delete.

**Cost.** One fence and one lookup for each directory above the object, only when the command fails.

**Test.** `TestRepeatedPublishAdvisesNoDeleteOfAnotherRunsFile` fails without the fix.
