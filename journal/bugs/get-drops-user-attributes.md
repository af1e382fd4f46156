# A get dropped the user attributes of a read-only file with an ACL

- **Found by** the tester of runs, a model.
- **Symptom:** `get` replaced such a file, exited with 0, and kept only the ACL.
- **Cause:** Setting the ACL made the new file read-only, so the kernel refused the attribute. A umask such as 0222 did the same.
- **Fix:** The file is made writable first, and gets the ACL last.
- **Cost:** One `fchmod`.
- **Test:** `TestReadOnlyFileWithACLKeepsItsUserAttributes`.
