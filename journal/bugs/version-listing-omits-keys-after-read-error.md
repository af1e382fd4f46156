# After a read error, a listing of versions succeeded without some keys

The tester of metadata, a model, made one sector of a leader's table unreadable. `ls --versions` exited with 0 and omitted 171 of 602 keys.

A seek clears the error of a Pebble iterator, so `Close` reports only the errors since the last one. The listing took a failed move
for the end of one of its two iterators, and later moved it with a seek. `listingIterator` now keeps its first error.

A review of every use of Pebble against its source found two more such reads, and a test showed each:

| Read | Result of an I/O error | Fix |
|---|---|---|
| The scan by disk, for repair, audits, drains and demotion | The block's stripes were skipped. | The error is recorded before the next seek. |
| `Get` on a snapshot, of a row that has since been replaced | An empty row: a table keeps replaced values in other blocks, and `Get` reports their errors only through its closer. | The closer's error is recorded. |

Safety argument: a query's result is used only if its reader has no error, and now every failed read sets one. The other iterators
(range scans, the index, snapshots, exports, the control group's rows and the state comparison) check their error before any second
seek, and `Next` keeps an error. The other calls of `Get` read the newest value, which is stored with its key. Errors of flushes and
compactions reach the event listener, which stops the host or the store.

The fix costs nothing. Tests: `TestVersionListingKeepsReadErrorAcrossSeeks`, `TestDiskScanKeepsReadErrorAcrossSeeks` and
`TestSnapshotReadReturnsErrorOfReplacedValue` fail each read of their query in turn.
