# A background put committed after Ctrl-C

Found by the tester of the command line, a model.

**Symptom.** In a script, SIGINT ended the get of `get KEY - | put - KEY --trust-eof &`, and the put committed an empty object.

**Cause.** A background job inherits SIGINT as ignored. `put -` stopped its handler so that a signal would terminate it, but that restored `SIG_IGN`.

**Fix.** In that case a channel keeps recording SIGINT, and the check before the commit reads it.

**Cost.** Such a put exits with 130 only when its input ends, not at once.

**Tests.** `TestInterruptedBackgroundPutCommitsNothing`.
