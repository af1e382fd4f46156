# SIGHUP to `cpstore start` killed every node of the machine

Found by the tester of the operator's tools, a model.

**Symptom.** The documented reload signal ended `start`, and its nodes got SIGKILL.

**Cause.** `start` did not handle the signal.

**Fix.** It forwards the signal to its nodes. They start with the signal ignored, since the tester of these fixes killed one in its first 20 ms. `dev` still ends with its terminal.

**Cost.** None.

**Tests.** `TestDeployWithOneCommandPerMachine`.
