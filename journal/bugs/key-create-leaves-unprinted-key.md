# A key whose secret was not printed stayed active

Found by the tester of the command line, a model.

**Symptom.** `key create NAME --admin >/dev/full` exited with 1, and left an active key that it did not name.

**Cause.** Only a failure of `--output` revoked the new key. A failure of the standard output left it active.

**Fix.** That failure revokes it too. The command ignores SIGPIPE, which would end it before the revocation.

**Cost.** None.

**Tests.** `TestKeyWhoseSecretIsNotPrintedIsRevoked`.
