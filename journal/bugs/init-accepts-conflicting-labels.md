# `init` accepts labels that it promises to refuse

Found by the tester of operations, a model.

**Symptom.** `init` accepted `rack1` beside `rack-1`, and a server without `rack` on the machine of one that has it. One
rack then counted as two, or `maintenance start rack` omitted a server.

**Cause.** The comparison kept one separator between words, and skipped racks that came from the default.

**Fix.** `init` keeps a separator only between two digits, so `rack-1-11` and `rack-11-1` stay distinct, and it compares the
effective racks of a machine. The control group's own check is unchanged, since it decides log entries.

**Cost.** `init` refuses such an inventory of a running cluster until its labels are corrected.

**Tests.** `TestConflictingServersAreRefused`, `TestSeparatorBetweenDigitsDistinguishesLabels`.
