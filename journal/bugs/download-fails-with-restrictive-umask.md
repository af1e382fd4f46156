# A download failed under a umask that removes a permission of the owner

- **Found by** the tester of runs, a model.
- **Symptom:** With the umask 0222, an unprivileged `download` exited with 1, "permission denied".
- **Cause:** Its directories were created under the umask, and got their modes only at the end.
- **Fix:** Each directory that it creates gets the owner's permissions at once, also the missing parents of the destination.
- **Cost:** None.
- **Test:** `TestUmaskNarrowsOnlyThePermissionsOfGroupAndOthers`.
