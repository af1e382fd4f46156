# A truncated table kept a metadata server down

The tester of storage, a model, truncated a table in `store/raft/state/`. The server exited at every start with "object size
mismatch", instead of being quarantined. So it did after the loss of a table, the manifest or the format marker.

Pebble does not mark these errors as corruption. `filesystem.OpenDatabase` now does. It matches only errors that prove damage: were
every failure to count, a lack of descriptors or a later format could quarantine all servers at once. Pebble has no type for the size
mismatch, so its text is matched, and a test holds that. The `OPTIONS` file has no checksum and nothing that we need, so it is
removed before the open, which writes it again. The fix has no other cost.

Tests: `TestOpenReportsDamagedDatabaseAsCorrupt`, `TestDamagedDatabaseIsRefusedOrOpensAtEarlierFlush`,
`TestFailedReadAtOpenIsNotCorruption`.
