# The levels of the metadata database, and snapshots

## Problem

Loading 100 million objects wrote 5,900 bytes per put and replica, to store 284. Replacing a server ran at 65 to 140 MB/s.
No measurement had a database that was larger than memory.

## Method

Every size of the database is a multiple of its memtable, so a small `cache_size` gives the shape of a large store with few keys.
`bin/metadataload LargeStore` uses that. The options were compared with the tables evicted from the page cache every 100 ms; [the final figures](../docs/reference/scale.md#metadata-larger-than-memory) are from a memory cgroup.
The machine's 32 cores had a load of 20 to 90, so bytes are reliable, CPU times are rough, and latencies are mostly noise.

To compare options, the batches of one server (24 shards, 1+2 stripes, 1,000 key prefixes) were recorded, and replayed into Pebble with a memtable
of 512 KiB. That corresponds to 29 million objects on a server. The figures are for the second half, in one run each, and compactions always keep up.

## Where the bytes went

| Bytes per put | |
|---|---|
| rows, before compression: `v`; `a`; `o`; `b` | 250; 99; 74; 18 |
| flushes | 440 |
| L0 into the base level | **3,386** |
| the base level into the last | 1,014 |
| the log | its entry, and about one page for each sync |

Each flush spans all groups, so each compaction of L0 rewrote the whole base level, which was seven times as large and not compressed.
Compactions were not attributed to tables; they rewrite all rows of their range alike.

**Two measurements mislead.** A saturated server lets L0 grow, and merges more at once: v0.4.0 wrote 2,396 bytes of tables per put
when saturated, and 4,211 at 6,000 puts a second. And `write_bytes` in `/proc/PID/io` counts whole folios. A synced write of 3,000 bytes into a
zero-filled segment counted as 230 to 265 KB, while a loop device received 7,090 bytes. Zero-filling in pages corrects the counter and saves
no write, so it was not done.

## Options

Sizes are in memtables. Each row adds to the previous one.

| Change | Table bytes per put | CPU of the replay, µs | Tables | Sorted runs that a read may visit |
|---|---|---|---|---|
| Before: base level of 32, 8 sublevels, only the last level compressed | 4,841 | 49 | 423 | 6.4 |
| Base level of 6 | 3,423 | 35 | 285 | 6.6 |
| All levels compressed | 2,800 | 41 | 248 | 6.6 |
| Tables of 1/4 in the base level | 2,660 | 42 | 480 | 7.1 |
| Also in the next level; multiplier 6; 12 sublevels | 2,110 | 37 | 864 | 9.1 |
| 16 sublevels (kept) | 1,981 | 36 | 823 | 11.1 |
| Before, at 96 million objects | 5,191 | 60 | 1,156 | 7.5 |
| Kept, at 96 million | 2,344 | 54 | 2,136 | 12.1 |

| Rejected | Result |
|---|---|
| Compression alone | 4,546 against 4,761: the base level holds more rows, and is rewritten as often |
| Value separation from 48 bytes | 3,998 against 4,761. Values were still written six times, and a listing would read scattered blocks |
| A table boundary at `a`, `o` and `v` of each group (`SpanPolicyFunc`) | 1,645, the best result, with five times the files. Small tables then move to the last level unmerged, and each flush syncs three files for each group |
| A base level of 2; a multiplier of 3 or 4 | 2,410; 2,034 and 2,204, against 2,001 with 4 and 6. More levels cost what smaller steps save |
| No multi-level compactions | 2,682 against 2,660 |
| Shorter rows | Not built. About 200 of the 310 stored bytes are random: keys, IDs and checksums |

## Reads

Nothing collapsed without the page cache at the measured size. But a filter is read whole, and grows with its table. One read of a table with 100,000 rows
loaded 174 KB of filter, index and data, and now loads under 16. By arithmetic, the filters of the second to last level of 1.8 TB would exceed the cache, so each put would load one.
The last two levels therefore lost their filters (`Get` never used that of the last), and index blocks have 4 KiB instead of 64.

**The cost is CPU in reads that miss the row cache.** With a block cache of 4% of the data:

| Replay, µs | Present key | Absent key |
|---|---|---|
| Before | 29 | 19 |
| 12 sublevels, filters above the last level | 35 | 24 |
| 16 sublevels | 36 | 26 |
| No filter in the last two levels (kept for large stores; measured with index blocks of 16 KiB) | 41 | 30 |
| Blocks of 16 KiB in the last level (rejected, although a snapshot took a quarter less CPU) | 48 | 29 |

A paced put gains about as much in compactions as it loses in its read: 193 µs of a server's CPU against 191 with v0.4.0.
`peak` at 3,000 ops/s took 77 to 80 s of the metadata servers' CPU with the new levels, and 76 to 83 with the old ones, in three alternating runs of 40 s.
Its put p99 was 6.5 to 15.6 ms against 5.9 to 6.6, under a varying load of other processes. Those runs are too short to fill L0.

### Filters while they fit

The missing filter also cost stores whose filters would stay cached. The second to last level now has one while the database is at most 128 times `cache_size`.
Pebble's policy of a level is fixed, so a larger database writes a filter of 69 bytes in which every bit is set. The cost does not depend on the number of servers.

This replay has 800,000 synthetic puts of three rows, a memtable of 1 MiB and a cache of 8 MiB. Each row is one run on a loaded machine; repeated runs differed by 3%.

| | Table bytes per put | Present key, µs | Absent key |
|---|---|---|---|
| About v0.4.0's options, with tables four times as large | 3,839 | 27 | 26 |
| No filter in the last two levels | 1,844 | 52 | 54 |
| A filter in the second to last (kept) | 1,903; 1,857 | 44; 43 | 43; 43 |
| Also 24 sublevels, and a base level of 8 | 1,712 | 50 | 47 |
| Instead a multiplier of 4 | 1,590 | 44 | 44 |
| Instead tables of 1/8 in six levels | 1,741 | 47 | 44 |
| Instead Snappy | 2,025 | 43 | 41 |
| Instead twice the memtable | 1,563 | 40 | 41 |

The filter returns a third of the loss. The rest is the price of the writes: a `Get` opens an iterator in each sorted run before it probes that run's filter, which was 31% of its profile.
The lower multiplier probably gained because its new level was still filling; it lost in the first replay, and Pebble raises it in a large store anyway.
Twice the memtable is better in both respects, but its allocation [blocks all commits](metadata-stalls.md), so it was not taken.

## Snapshots

A stream read a chunk, sent it, and waited for the receiver to write it. CPU time for 175 MB of tables, which are 252 MB of chunks:

| | Sender | Receiver |
|---|---|---|
| Before | 0.88 s | 2.52 s |
| Writes of 256 KiB instead of 4; rows of the state machine skip the checks for Raft's own keys | 0.82 s | 1.69 s |

The sender now also reads the next chunk while one is in flight, so a stream takes the longer of the two times instead of their sum.
The receiver starts writeback every MiB, so that a sync of its log does not wait behind a whole table. That was not measured by itself.

Not built: sending table files, which avoids decoding but needs an atomic installation of overlapping levels; and compressed chunks.

Whole replacements of 800,000 objects ran at 314 and 331 MB/s, against 226 and 219 with v0.4.0, whose rows are a fifth smaller. The disk takes 2,100 MB/s.
Eight streams for each sender instead of four gave 334 against 237, so they were dropped. These transfers last under a second. The likely reason for both results is
that each group starts at its next heartbeat, within 500 ms; that was not verified.

With 4 million objects and the default cache, on 32 idle cores, the streams were the limit. So a sender now has eight. Each row is three successive replacements from two senders:

| | MB/s | Transfer, s | Put p99, ms |
|---|---|---|---|
| v0.4.0 | 311; 235; 373 | 3.1; 4.0; 2.6 | 22; 25; 50 |
| Four streams | 294; 546; 584 | 4.0; 2.2; 2.0 | 22; 16; 15 |
| Eight streams (kept) | 780; 770; 762 | 1.5; 1.5; 1.6 | 65; 26; 24 |

A receiver still accepts 16, so a fleet with four or more senders gains nothing from this. A refused stream is repeated, as before.

## Under a memory limit

With 512 MiB for three servers, the rows that lookups read still fitted in the page cache: a lookup took 39 µs against 30 with v0.4.0. Saturated puts reached 7,387 a second against 12,429,
but 8,230 against 7,813 with 320 MiB, so runs of 3 s on a shared disk do not rank them. With 320 MiB, a lookup read twice the bytes of v0.4.0, whose rows are a seventh smaller. The cause was not isolated.
Half the total writes would need about 1,550 bytes of tables per put. Only a larger memtable, more sublevels with slower reads, or table boundaries in each group come near that.

## Safety

- No format changes. v0.4.0 reads every table that these options produce: compression, block sizes and filters are recorded in each table. So nothing depends on the revision.
- A filter can hide a row only by a false negative. The constant one has no clear bit, and a test reads it with Pebble's own policy, as v0.4.0 does. Each table chooses once, when its writer is created.
- The disk's reserve assumes that L0 and the base level have under 64 memtables. They had 8 + 32, and now have 16 + 6.
- A stream still reads from one iterator, has one chunk in flight, and checks its leadership before it sends each chunk.
  It returns only after the last reply, so Raft learns of a snapshot only once it is installed. Two buffers alternate, and none is reused after an error.
- The receiver checks the order and range of every row, as before. The skipped checks match only keys with tag 0. Each table is synced before its ingestion.

**Review.** A model that had not written the code read the levels, without the optional filter, and the pipelined stream against these points, and found no defect.
Another model compared the constant filter with Pebble's `MayContain`: one line of 64 set bytes matches every hash, the policy keeps Pebble's name, and the store's size is initialized before
the database opens. It found no defect. It did not open such a store with the v0.4.0 binary, or check the measurements.
