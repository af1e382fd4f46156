# One flipped bit in an index's MANIFEST destroyed live fragments

The tester of storage, a model, found it by random damage of derived files. After one bit flipped in the second record of
`index/MANIFEST-*` and two restarts, the store punched holes over 100 of 130 live fragments, while `status` and `fsck` stayed clean.

## Cause

Pebble takes an invalid record for the end of its manifest. The first record lists the tables, but only later ones hold the last
sequence number, so the database numbered its writes from 10 again. Its rows were invisible, and the store rebuilt into it. As the
number grew, the old rows reappeared and hid newer ones, among them the checkpoint's position. Replay from that position found each
fragment in the index already, and queued this "previous copy" for punching, although it was the same location.

## Fix

`filesystem.OpenDatabase` opens a database for reading first, and refuses it if a table has a sequence number that would be assigned
again. A check after the writable open would race with the compactions that it starts.

Independently, the store no longer trusts derived state when it returns space (`references.go`, `replay.go`):

| Space is returned by | Check | On a contradiction |
|---|---|---|
| replay, for pages that no record uses | the index has nothing at or after its position | rebuild |
| a hole for a deleted, moved or replaced copy | the fragment's row names another location | rebuild |
| a hole for a tombstone that the index does not confirm | no record in those pages is indexed | the pages are kept |
| an unlink, when a segment's count is 0 | no record of the segment is indexed | rebuild |

## Safety argument

1. Pebble applies a prefix of the manifest's records. Each record is one atomic change, and a manifest becomes current only after
   its second record is synced. So a prefix of two or more records is a state that a crash could have left, with a valid sequence
   number. Pebble checks that its tables exist with their sizes.
2. Without any record, the open fails or the database is new. With only the first, the tables are those of an earlier flush. If all
   their sequence numbers are below the next one, as after a compaction has zeroed them, all rows are visible and every later write
   wins, so this is an earlier state too. Otherwise it is refused.
3. Both owners already handle an earlier state. The index replays its segments and delete logs, and is rebuilt if `CHECKPOINT` shows
   that a log is gone. The metadata store replays its Raft log, and is quarantined if that begins too late.
4. Only the maintainer removes a row or returns space, and a new copy always gets new pages. So a location that the index does not
   reference at the check cannot become referenced before the hole.
5. A location that came from a row belongs to that fragment alone, so looking up its ID is exact. A tombstone may be older than a
   reuse of its segment's number, and a count names no fragment, so for those the records come from the summary or the headers.
6. A rebuild derives rows and counts from the segments alone, so it cannot meet the same contradiction. An outdated tombstone would
   survive it, which is why that case keeps the pages instead.

Limits: step 5 misses a record whose header is unreadable in a segment without a summary. A database that v0.3.0 opened with this
damage, and has since written past its old sequence numbers, passes the open; the checks above and the
[state comparison](../../docs/internals/formats/raft.md#state-comparison) remain for it.

## Cost

A second, read-only open at each start; one index lookup for each hole; one read of the summary, or a scan of the headers, and one
lookup for each record before an unlink. None was measured. No format changes.

## Tests

`TestDamagedDatabaseIsRefusedOrOpensAtEarlierFlush` flips a bit in every byte of a manifest and truncates it at every length.
`TestIndexWithoutLastSequenceNumberIsRebuilt`, `TestIndexWithFragmentsAfterItsPositionIsRebuilt`,
`TestIndexedFragmentInDeadSpaceIsNotPunched`, `TestSegmentWithWrongCountIsNotUnlinked` and
`TestOutdatedDeleteLogPunchesNothingInReusedSegment` each fail without their check.
