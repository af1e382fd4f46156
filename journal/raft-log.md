# The shared Raft log and snapshots

All groups of a server must share each fsync, an idle server must stay small, and recovery must tell a torn write from
damage. The layout is in [the format](../docs/internals/formats/raft.md). The alternatives below were reasoned about, not measured.

| Decision | Rejected | Reason |
|---|---|---|
| Own log | Entries in Pebble | Each entry would cost a memtable insertion, the largest item in the profile, and a compaction. |
| One frame per fsync | A checksum per record | A valid frame after an invalid one proves damage. Within one unsynced write, blocks persist in any order. |
| 4 MiB segments, zero-filled 256 KiB ahead, recycled while busy | Large preallocated files | Overwriting allocated blocks keeps `fdatasync` out of the file system's journal. Spare files are deleted 10 s after the last rotation. |
| First live segment in each frame header | Deleting in order with directory syncs | Obsolete files may reappear after a crash without harm, and a missing live segment is detected. |
| Entries leave memory once replicated and applied | A log held only in memory | At 80,000 commits/s, 256 MiB covers about 10 s, so every restart would need snapshots of all groups. |
| A snapshot restarts the group through the recovery code | Passing `MsgSnap` to Raft | There is one path that aligns log and state, and the crash tests exercise it. |

## Pitfalls found in the libraries' source

- Pebble may queue an ingestion behind the memtable, where only the WAL makes it durable. That is disabled.
- An excision also removes keys from open Pebble snapshots. A sender whose replica is removed meanwhile would send a
  truncated state, so it reads from one iterator.
- An excision that overlaps the memtable blocks all commits until the flush ends, so the flush comes first.
- `DB.Get` does not use the bloom filters of the last level.
- After a snapshot, new entries can directly follow stale ones in the log. Replay would join them, so a reset record
  separates them.

## Bugs found by reading

- A snapshot that takes longer than 1 GiB of log would be out of date on arrival, every time. A replica that is catching
  up now holds four times as much. At the peak rate that is about three minutes; a longer transfer still repeated, until
  the fix in [metadata-speed.md](metadata-speed.md).
- Truncation could pass an entry whose application Raft had not been told about yet.

## Known limit

Entries for a lagging follower are read from disk on the event loop, at most 256 KiB in flight per group. A hung read
stops the host's heartbeats, and its peers take over.
