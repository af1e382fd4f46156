# Pebble panicked after a failed manifest write

A test run under the race detector once panicked in `InitCompactingFileInfo`. `filesystem.GuardManifest` was
[written from Pebble's source](../bugs.md#closing-an-index-after-a-failed-manifest-write-could-end-the-server), without a reproduction.
It now has one, which confirms that cause.

Pebble renumbers the L0 intervals of its tables before it writes the manifest. If the write fails and `Fatalf` returns, it keeps the old
intervals with the new numbers. That needs two L0 tables, of which the failed change removes or splits the first:

| Failed change | Without the guard | With it |
|---|---|---|
| A compaction of the first table | With `-race`, its rollback panics in `InitCompactingFileInfo`: "out of sync with intervals". | The failure is reported, and the database closes. |
| An excision that splits it | In every build, the next compaction panics: "index out of range". | the same |

`TestManifestGuardPreventsPanicAfterFailedWrite` runs both cases with the guard, and without it in a child process that must panic.
`TestCloseAfterFailedManifestWriteDoesNotPanic` (the index, with `-race`) and `TestCompactionAfterFailedManifestWriteDoesNotPanic`
(the metadata store) panic if their database loses the guard. The product did not change.
