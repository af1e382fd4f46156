# Publishing while the instrument writes

An upload could begin only when sequencing had ended: for 3 TB that is, by calculation, 55 minutes at 10 Gbit/s. Publishing between cycles committed a part of a run, and then refused the whole.
The manual is [publish-until.md](../docs/guide/publish-until.md). It builds on [the object format](object-format.md).

## Decisions

| Subject | Decision | Rejected |
|---|---|---|
| Invisible files | Members of a run upload, in their own table | *Visible objects that are replaced later* need a write grant, and show half-written files. *A multipart upload for each file* needs a renewal and a commit for each, and cannot share a pack |
| Identity | The prefix and the access key. The first command creates the row | *An upload ID,* as first designed, needs a search at each restart, an entry to create it in each shard, and closed rows. Those guard against duplicates, which cannot harm here |
| Lost members | Each reply has the ID of the shard's row. A higher one means that the earlier members are gone | *Member counts* race with staging. *Periodic listings* read every row |
| Large files | An ordinary upload that a member owns. Its parts keep their boundaries | *Fixed boundaries* upload the last part again after each append. *Content-defined ones* help only insertions, which instruments do not make |
| Deleting members | A field of the renewal | A `DropMembers` entry of its own |
| Small files | Held back until a pack has 8 files or 128 KiB for each shard, with changed files counted apart | *A pack for each cycle* makes 256 tiny ones. *A timer* adds nothing, since the files are local anyway |
| Renames | Uploaded again | The new key has another shard, and an attempt belongs to one log |
| Changes | Polling of size, times and inode number | *inotify* sees no write of another NFS client, and overflows |
| No change time | Every file is read again at the marker, unless the user passes `--trust-mtime` | *Trusting SMB:* Samba's `get_change_timespec` returns the modification time, so a restored time would publish stale bytes |
| An ordinary `publish` | Stages too, if its caller cannot delete | *Always staging* writes each row twice, and gains nothing for a caller that can delete a stale file |

## Why it is safe

**Nothing is visible early.** Only `CommitMembers` turns a member into a version. The publisher sends it after it has seen the marker, scanned, staged and scanned again, and while it holds the manifest's intent.
From there on it is an ordinary publish whose files were written after the intent, so [that argument](../docs/internals/formats/manifest.md#commit-and-removal) applies unchanged.

**A commit stores the content that the publisher has hashed.** Staging commands may be duplicated, delayed, or come from a second process with the same key, so the publisher's cache of members may be wrong.
It therefore names the size and the checksum, or the part IDs, and the shard refuses anything else. Each named part was either uploaded from bytes with the hashed checksum, or has that checksum.
After a refusal, the publisher puts the file in the ordinary way.

**That content is the file's.** The tracker keeps a checksum only if the read began after the conclusive time of the file's state, the open file still had that state after the read, and so did every later scan.
Any write after the conclusive time changes the state, under the manual's assumptions. A possible mapping is a part of the state, so its end causes another read, and the last scan reads what may still be mapped.
Two equal scans enclose every read of the last pass, so at some moment the directory held exactly the manifest. A marker that a scan sees proves nothing about the directories that it read earlier, so a new scan always follows.

**Space.** A span or an upload belongs to one member row, and the entry that deletes the row gives it to a version or releases it. No reader has its location, so it needs no lease.
A `StagePack` passes the abort fence, and its duplicate finds the pack accepted or dead, so it binds no span twice. Closing deletes the row in `U`, and a later run upload has another ID, so no commit finds a member that ticks are releasing.
A recovery closes every run upload, since a lost entry may have released a member's fragments.

**What remains.** The files of a run are in many shards, so their commit is not atomic. If the publisher dies within it, and a committed file then changes before the next try, a create grant cannot replace that file. [Commit records](commit-records.md) later solved that.

## At 1,000 servers, with one down

Calculated for 256 shards, 8+3 and 100 instruments.

| Mechanism | Cost | With one server down |
|---|---|---|
| Renewals | 256 entries in 5 minutes for each instrument: 85 a second in all | They wait for an election, and have 24 h |
| Staging | One entry for a pack. A large file costs one, and two for each part. A member's row has about 150 bytes and its key | Placement avoids the server. Staged stripes are repaired like any others |
| The marker | At most 64 MiB of small files in 512 packs, a lookup batch and a commit entry for each shard, and 256 aborts after the manifest | The slowest election delays the commit. A shard without a majority blocks it, as it blocks any large run |
| A start; `uploads list` | 256 queries | Likewise |

## Measurements

`runbench Instrument`: 10 GB in 31,000 files, 300 cycles of 0.2 s, 256 shards, 4+2, TLS, the cluster's data on tmpfs. **The 32 cores were shared with other jobs,** so the times mostly follow the load,
and single runs of different builds cannot be compared. Every run was verified against its directory.

| Build | Source | Load after the run | From the marker to the first byte through the mount, s | Publisher's CPU, s |
|---|---|---|---|---|
| First version | ext4 | 32 | 1.35 | 119 |
| A stat for an unchanged file, and longer pauses between scans | ext4 | 107 | 1.91 | 60 |
| One iterator for the members of a commit | ext4 | 62; 57; 58; 100; 98 | 1.64; 1.11; 1.60; 2.24; 2.54 | 63 to 75 |
| The same | tmpfs | 43 | 2.51 | 129 |
| One read of a file that may be mapped, 16 at a time | tmpfs | 50; 65 | 2.74; 1.69 | 108 |

The storage servers wrote 1.03 to 1.05 times the instrument's bytes, without parity. That includes their headers, padding and hedges, and seven rewritten parts of 16 MB, which are 0.011 of it.
`TestPublishUntilUploadsOnlyTheChangedPartsOfALargeFile` counts the bytes of each kind of change.

The run of 1.11 s, with timestamps added to the publisher:

| Phase | ms |
|---|---|
| Seeing the marker, and ending the current pass | 83 |
| The first scan; its validation and the claim | 105; 44 |
| Nested claims; the lookups for conflicts | 32; 41 |
| Staging the rest, with a read of the 200 MB file whose header had just changed | 278 |
| The second scan | 75 |
| `CommitMembers` | 325 |
| The lookups before the manifest; the manifest | 38; 42 |
| The mount's first read | 45 |

The commit was the largest phase, and two reads for each file were most of it. One iterator for the members, and one seek that finds all keys absent, took an entry of 120 files
from 2.4 ms to 1.1 or 1.2 (`BenchmarkCommitMembers`, two alternating runs). What remains is proportional to the number of files, so a run of millions takes far longer than a second.

## What went wrong

- A file's state had no inode number, so two files with equal timestamps could be confused after a rename of their directories. Windows and macOS had no change time at all.
- Go opens a file on Windows without `FILE_SHARE_DELETE`, so a scan could have failed the instrument's own rename.
- The tracker first kept a file's earliest state, to keep its conclusive time. That made the mutant for mappings survive, and prevented the cheaper stat. It now keeps only that time.
- A release that ticks queue while they process that queue could fall behind its cursor. A member's upload is therefore queued under the next index.
