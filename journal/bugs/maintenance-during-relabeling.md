# `maintenance start` accepted a rack that was being relabeled

Found by the tester of the operator's tools, a model.

**Symptom.** 31 of 600 objects became unreadable, and the verdict before was `healthy`.

**Cause.** The check assumed that every stripe obeys the present labels.

**Fix.** A relabeling node counts as a failure domain of its own. A stripe has at most one fragment on it under any labels. The verdict has a warning.

**Cost.** Such a maintenance waits for the moves.

**Tests.** `TestMaintenanceCountsRelabeledServerSeparately`.
