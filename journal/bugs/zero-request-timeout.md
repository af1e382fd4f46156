# A request timeout of 0 failed administrative commands

Found by the tester of the command line, a model.

**Symptom.** `--request-timeout 0` worked for `put`, but failed `key list` at once.

**Cause.** The client replaces a timeout of 0 by its default, whereas administrative commands used it as their deadline.

**Fix.** The command line replaces it for every command.

**Cost.** None.

**Tests.** `TestZeroRequestTimeoutSelectsTheDefault`.
