# Manifests of 10 million files

v0.4.0 accepted 256 MiB of manifest, or about 1.2 million files. Its `publish` of a million empty files had a peak resident set of 2.2 GB, so ten times
as many would need over 20 GB. Every reader decoded the whole manifest, at about 7 µs for each file, also to fetch one of them.

All figures are from one machine with 32 AMD EPYC vCPUs, at a load average of 40 to 100 from other work, with `GOMAXPROCS=6`. So compare the times only with each other.
The cluster was `cpstore dev` with one metadata server and 64 shards. A directory had 1,000 files, with paths of 47 bytes. The empty files of one directory were hard links.

## What grew with the files

| Structure | Now |
|---|---|
| The JSON in one buffer, for each put | `manifestEncoder` is a reader that holds 32 KiB |
| A map of every path in the decoder, in `compareStructure`, in `selectEntries`, in a download's layout and in the warning about links | Searches of the sorted lists. Only escaped paths and directories have a map |
| `append` to the list of files, which holds two copies while it grows | The decoder extrapolates the count from the bytes. A scan collects the paths first |
| A clone of the entries for the upload, and a second scan beside the first | One list. `repeatScan` overwrites the states, and keeps only the differences |
| `verify`'s own scan | It repeats a scan of the manifest's entries |
| A state of 96 bytes | 64 |
| A `sync.Map` of the written versions | 8 bytes each |
| Keys, pack plans, renewals and commits of all files | Windows of 250,000 files, which is about one pack for each of 256 shards |
| `--in-place`: two maps of `ObjectInfo` | The entries, and 16 bytes each |
| `HasListedKey`, for `rm --recursive`, expiry and `fsck` | A visitor that keeps no entry. It omits the checks between entries, so a manifest that fails only those now protects its files |
| Garbage, up to the size of the live heap | The CLI lowers the percentage after each collection, to 384 MiB or 15% |

The [docs](../docs/reference/run-performance.md#memory) have the resulting peaks. A reader needs 128 bytes for a `ManifestFile` plus its path, or 1.8 GB, because `RunInfo` returns the list.
That is public since v0.1.0, so a more compact entry or a file on disk would break programs, or be converted at the end and save nothing. Spilling would also need a
temporary directory, which an instrument's PC may lack. The aim was 2 GB for every command, and `publish` misses it:

- It adds a state, a path's header, a hash slot and a written version, 96 bytes in all.
- A repeated `publish` holds the published entries beside the scanned ones. Decoding into the scan's list would save 1.3 GB, and was not built.
- A staged publish (`--until`, a create-only key, a write-once bucket) also has the tracker's state and entry, and the cache of members.
  Each window holds back its own small files, so up to 40 times as many wait for the marker.
- A failure lists every problem, and a write-once prefix with deleted keys copies the list once.

A fixed `GOMEMLIMIT` was rejected, since the live heap depends on the paths, and above the limit the collector takes half of the CPU. A ballast would cost every small command.

## Format version 3

It differs from version 2 only in its limits. v0.4.0 checks the size before the version, and so takes a manifest above 256 MiB for another program's file:
its `rm --recursive` and its expiry would delete files below it. So `publish` writes version 3 only in object layout 2, where no such server exists, and such a client
cannot read the manifest. With 10 million files, the `rm --recursive` of v0.4.0 below the run failed with the error that says to upgrade.

## Encoding and decoding

ns for each file, in three alternating runs of `go test -bench Manifest ./internal/client/runs`, and allocations for each file:

| | Encode | Decode | Allocations |
|---|---|---|---|
| `encoding/json`, as in v0.4.0 | 1,884; 2,643; 2,057 | 6,970; 7,443; 6,171 | 3; 4 |
| Streaming, with `encoding/json` for each entry | 2,316; 2,861; 1,910 | 7,679; 6,017; 6,822 | 4; 11 |
| Direct | 357; 275; 240 | 1,112; 815; 953 | below 0.01 |

The direct parser accepts only the field order and spelling that `publish` writes. It leaves any other entry to `encoding/json`, which therefore still defines the format.
Tests compare both directions with the library. The profile is now flat: the scan of a path's bytes, the time's format, hexadecimal digits and page faults.
`publish` encodes three times, for the limit, for the size and index, and for the put. That is under 1 µs, beside about 50 µs for the rest of an empty file.
Another JSON library was not tried: the parser is 150 lines, and also shares the allocations of the strings.

## The index

A manifest of 512 KiB or more has up to about 256 [segments](../docs/internals/formats/manifest.md#metadata) in its system metadata. A trailer in the JSON would survive a copy through S3,
but needs one more round trip, and an unknown field may have only 1 MiB. As plain JSON, 256 segments would exceed the 16 KiB of attributes, so the index is deflated, and thinned to 6 KiB.

It is only a hint. It names the checksum of its content, the selected entries are validated as a manifest of their own, and any invalid segment leads to a whole read.
A glob's fixed prefix is cut at the first byte that escaping could change. A property test compares the selection with that of the whole manifest.

The mount resolves a name through the index until those lookups have cost about as much as the whole manifest: one for each 512 KiB, and 128 at most.
Then it loads the tree, which listings, absent names and read-ahead need anyway. So it needs no cache of segments.

## A repeated publish

It read every file, to compare it with the manifest. Now the manifest's metadata has a fingerprint of the first scan: the host, the directory's path, and each file's path,
size, inode number, and modification and change times. If a later scan has the same one, no file is read.

**Why that is safe.** The first call read each file after the conclusive time of its state. If a file changed after that scan, its change time never returns, so the
fingerprint never matches. Equal states imply equal content, by the same contract on which a single `publish` relies between its two scans. Where that contract does not hold,
without a change time or with a possible mapping, there is no fingerprint. The host and the path keep clones of one machine apart. It does not detect a failing local disk; `verify` does.

The size and the modification time in the manifest would have needed no metadata, but `cp -p` restores both.
The call still scans twice, and looks up and renews each object, so its cost follows the number of files. Omitting the renewals below a manifest with `is_run_commit` may be safe,
but changes the [protocol](run-fence.md), and was not tried.

Seconds for 100,000 files of 8 KiB in the page cache, in three alternating runs. "Before" streams with `encoding/json`.

| | Before | After |
|---|---|---|
| `download --include` of 10 files | 0.71; 0.68; 0.91 | 0.09; 0.06; 0.29 |
| The first file of a new mount | 1.07; 0.89; 1.02 | 0.03; 0.08; 0.03 |
| A repeated `publish` | 5.8; 4.2; 5.3 | 3.5; 2.5; 3.6 |
| Its CPU time | 9.9; 9.3; 9.5 | 4.9; 4.9; 5.1 |

With 10 million files, in one run each: `--include` of one directory took 0.4 s, and of a name at any depth 13 s. The mount's first file took 0.2 s, and its first listing 13 s.
`publish` took 348 s, and its repetition 400 s, both with windows of 500,000. The manifest had 1.9 GB. One more file was refused after 21 s.
With 2.5 million files, `--until` committed 170 s after the marker, and `--in-place` took 100 s. Before its renewals were batched, it took 71 s for one million.
