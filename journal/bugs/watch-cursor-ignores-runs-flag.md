# A watch of a suffix accepted the cursor of a watch of runs

Found by the tester of the command line, a model.

**Symptom.** `watch --suffix /manifest.json` resumed from the cursor of `watch --runs`, and never reported the keys which that had omitted.

**Cause.** The cursor recorded `RunsOnly` only as the suffix `/manifest.json`, although a watch of that suffix reports more keys.

**Fix.** The cursor has `runs_only`, and a watch without `RunsOnly` refuses it.

**Cost.** v0.3.0 does not write the field, so a cursor without it is accepted by both watches.

**Tests.** `TestSuffixWatchRefusesCursorOfRunsWatch`.
