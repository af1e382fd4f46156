# A maintenance raised `CpstoreDeletesStalled`

Found by the tester of the operator's tools, a model.

**Symptom.** Deletes that waited for servers in maintenance fired the alert.

**Cause.** The rule lacked the exception for planned down nodes.

**Fix.** It has it.

**Cost.** Stalled deletes of another server raise no alert during a maintenance.

**Tests.** "a maintenance raises nothing" in `deploy/alerts_test.yml`.
