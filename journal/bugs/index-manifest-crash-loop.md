# One flipped bit in an index's MANIFEST made a storage server panic at every start

The tester of storage, a model, found it by random damage. Every start after the first ended with
`pebble: invariant violation: c#10,SET and c#10,SET out of order`, which took all disks of the server down.

Pebble had restarted its sequence numbers, so the rebuild wrote a row with the key and the number of an old one, and a compaction met
both. The index is now discarded before anything is written to it. The [loss of data](index-manifest-loses-data.md) from the same
bit has the fix, the safety argument and the cost.

Test: `TestIndexWithoutLastSequenceNumberIsRebuilt`, which ends in that panic without the fix.
