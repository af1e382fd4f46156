# `undelete --recursive --version-id` deleted the current manifest and then failed

Found by the tester of runs, a model. The prefix was left without a run if the selected run listed an older version of a nested manifest
that lacked a file, or if its retention ended during the command.

**Cause.** The plan considered only the newest version of a nested manifest, so the dry run never saw the files of the listed one. And nothing
keeps the versions that the dry run has seen from expiring.

**Fix.** The plan takes the version of a nested manifest that the enclosing run lists. If the selected run still cannot be restored, and the prefix
has no manifest, the command rolls back: it deletes the nested manifests that it has restored, and restores the run whose manifest it has deleted.
That run's versions have their whole retention left. Both steps use the [run fence](../run-fence.md) like any other undelete, so no manifest is
current without its files. Rejected: a margin before the end of the retention, which a pause exceeds.

**Cost.** One listing of the key of each listed nested manifest. After a rollback, the later run's objects have new version numbers, watchers see its
manifest again, and keys that only the selected run has stay restored. An interrupted command does not roll back; it is to be repeated.

**Tests.** `TestUndeletePrefixChecksListedVersionOfNestedManifest` and `TestUndeletePrefixRestoresLaterRunIfSelectedRunLosesVersion`.
