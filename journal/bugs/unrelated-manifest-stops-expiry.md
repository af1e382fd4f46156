# An unrelated `manifest.json` stopped expiry for good

Found by the tester of the known issues, a model.

**Symptom.** Eight bytes under the key `manifest.json` kept every object of a rule for `tmp/` at nine times its age.

**Cause.** A pass decided by the name alone, and a manifest that no rule covers never becomes due.

**Fix.** A pass reads such a manifest, and ignores it if it lists no file that a rule covers. `rm --recursive` shares that check. A manifest that a rule covers
still protects by its name, since it ends by itself, and so runs of other formats still lose their manifest first.

**Safety argument.** The read follows the fence, so it returns the fenced version or a later one, and the fenced one is then no longer current. A manifest that is committed
after the fence has renewed its files under an intent, so their conditional deletes fail as before. An error keeps the run.

**Cost.** One get per pass for each manifest above a rule's prefix. A manifest of another program no longer suspends a rule for one of its subdirectories.

**Tests.** `TestUncoveredManifestKeepsFilesOnlyIfItMayListOne`. It replaces the uncovered case of `TestFilesWaitForEveryEnclosingManifest`, whose manifest was not JSON.
