# A publisher could make world-writable files on the downloading machine

- **Found by** the tester of known issues, a model.
- **Symptom:** Under the umask 022, `download` created a directory and a script with mode 777.
- **Cause:** It applied the recorded bits whatever the umask.
- **Fix:** The umask narrows the bits of the group and of others. A probe directory in the staging directory shows the umask,
  since no portable call reads it. Links stay as they are, as with tar and git, because stored runs have links that point outside.
- **Cost:** A group-writable run needs `umask 002` to stay so. `TestDownloadReproducesEveryEntry` now publishes modes within the
  umask.
- **Test:** `TestUmaskNarrowsOnlyThePermissionsOfGroupAndOthers`.
