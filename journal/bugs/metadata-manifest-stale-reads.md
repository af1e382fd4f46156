# One flipped bit in a metadata server's MANIFEST returned older versions

The tester of storage, a model, flipped one bit in the second record of `state/MANIFEST-*` on one server of three. The server started
without a warning, led shards again, and returned the previous content of 6 to 14 of 60 keys that were overwritten afterwards.

Pebble had restarted its sequence numbers. The database looked empty, the log was replayed, and later writes got lower numbers than
the old rows, which then won. The open now refuses such a database, and the server is quarantined and rejoins empty. The
[index's bug](index-manifest-loses-data.md) has the cause in full, the safety argument and the cost.

Test: `TestOpenReportsDamagedDatabaseAsCorrupt`.
