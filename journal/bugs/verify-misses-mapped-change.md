# Verify missed a write through a mapping during the call

- **Found by** the tester of the fixes to the command line, a model.
- **Symptom:** Exit code 0 for a file that changed after its comparison.
- **Cause:** The second scan ignored `MayBeMapped`.
- **Fix:** Such files are compared again.
- **Cost:** A second read of them, which is every file on tmpfs and overlayfs. No check sees a write after the last comparison.
- **Test:** `TestVerifyReportsAWriteThroughAMappingDuringTheCall`.
