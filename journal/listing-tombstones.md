# Listings after a mass deletion

After all but one of 400,000 keys were deleted, listing one key took 13 to 50 times as long as before, and stayed so. Pebble compacts
only in response to writes, and the [tombstone threshold](metadata-stalls.md) is high on purpose, so the tombstones stayed in the memtable and L0.

| Option | Verdict |
|---|---|
| Pebble's default tombstone threshold | It rewrote the base level after each flush, and does nothing for a memtable. |
| Compacting after a number of deletes | Not built. It costs the same whether or not anybody lists. |
| Range tombstones | Not built. They would change what a log entry writes, and need a revision. |
| Compacting where listings step over tombstones (kept) | The listing takes 1.3 ms afterwards, against 2.1 ms before the deletes (one run, through S3). |

An iterator's move of 32 or more internal steps records its key range. Once those steps add up to 100,000, the server compacts the ranges, in the
bounded steps that a full disk uses, and then pauses ten times as long as that took. Only the leader does so, so a new leader pays once more.
