# Pebble changed its manifest after `Fatalf`

Found by reading the code against Pebble's source. No loss was shown.

**Cause.** Pebble calls `Fatalf` when an invariant fails, such as "already being compacted", and expects no return. The metadata store's
logger failed the host and returned, so a later flush or compaction still reached the manifest. `GuardManifest` reacted only to failed writes.

| Option | Result |
|---|---|
| Exit the process | Rejected: a storage server would lose its other disks, and a metadata server its quarantine. |
| Panic, or block the goroutine | Rejected: Pebble calls it from its own goroutines and with its mutex held, so `Close` would never return. |
| Treat it as a failed manifest change | Chosen. |

**Safety.** `ManifestGuard.Fail` reports the failure, and then discards manifest changes and refuses removals, before `Fatalf` returns.
So the files are those of a crash at that call, and the host takes no later flush for durable. The storage index was not affected: its `Fatalf`
ends the context that guards each write. The in-memory database of a backup uses Pebble's own `Fatalf`.

The same reading found that `queryCache` compared the cached pages with a range's length, although `cachestat` counts each page that the range
overlaps. An unaligned range passed without its last page, so a read that must not wait could start a device read.

**Tests.** `TestFlushAfterFatalfDoesNotReachTheManifest`, `TestIndexFilesDoNotChangeAfterFatalf`, `TestUnalignedRangeIsCachedOnlyWithItsLastPage`.
