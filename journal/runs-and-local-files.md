# What success means for publish, download and get

A review of `9c4cb00` found that `publish` exited with 0 over a truncated file, a deleted object or an empty directory, and that
`download` and `get` replaced their destination's inode, and with it its access rights. An instrument deletes its copy after a
successful publish, so exit code 0 must mean that the store holds the directory.

## Checking again before the commit

`publish` looks up every object again, and then scans the directory again.

| Evidence of a change | Verdict |
|---|---|
| Size and modification time | Misses a writer that restores the time, as `cp -p` does |
| Those and the inode's change time | A `chmod` or a backup's hard link would fail hours of upload |
| Hashing every file again | Reads the run twice |
| **Size and modification time; a hash if only the change time differs** | Chosen |

The scan opens each file, since NFS revalidates cached attributes on open. That was not tried on NFS. To pay for the second lookup, small
files skip the lookup before their upload until one key is found to exist.

A failed publish leaves the truncated object, which blocks the next attempt until someone deletes it. Deleting it automatically was
rejected: a publisher of an identical copy may have accepted that object and be about to succeed, and no condition spans two keys.
Fencing a shared write ID of the manifest would not stop a v0.1.0 publisher. So the retry names all such objects at once, with the
commands that delete them. It used to stop at the first, and advised a delete even in a write-once bucket, where that loses the key.

## Content instead of versions

A restored or copied object has a new version. Rewriting the manifest would wake pipelines twice and is impossible in a write-once
bucket, so readers compare size and checksum. `aws s3 sync` copies a 20 MiB file in parts, which gives another stored checksum, so
multipart objects are hashed while they are read.

## An existing destination directory

| Option | Verdict |
|---|---|
| Replace it by a rename, with its attributes copied | Atomic, but impossible for a mount point. It detaches other shells and bind mounts, which cannot be detected, and drops what is not an attribute, such as an encryption policy |
| **Stage inside it, then move the top-level entries** | Chosen. The moves are not atomic, so a marker exists during them and admits one writer |

An absent destination still appears by one rename.

## Time

Seconds, as median (range) of 8 alternating runs, with the client's CPU seconds. The dev cluster was on tmpfs, the files on ext4, and the client
had `GOMAXPROCS=4`. The load average was 34 to 63 on 32 cores, so the ranges overlap. All files were in one directory.

| | `9c4cb00` | Now |
|---|---|---|
| 10,000 × 64 KiB: publish | 1.84 (1.44–2.49); 3.0 | 1.50 (1.27–3.40); 3.3 |
| publish again | 0.42 (0.33–0.49); 1.0 | 0.52 (0.43–0.83); 1.4 |
| download, absent directory | 2.38 (1.99–2.68); 7.1 | 1.79 (1.52–3.53); 5.7 |
| download, existing directory | 2.19 (1.80–3.90); 6.7 | 2.71 (1.75–3.43); 7.3 |
| 4 × 256 MiB: publish | 0.71 (0.58–1.49); 1.2 | 0.66 (0.58–1.15); 1.2 |
| download, absent directory | 1.24 (0.51–1.63); 3.0 | 0.70 (0.59–1.73); 1.8 |
| download, existing directory | 1.46 (0.52–1.76); 5.2 | 1.57 (0.58–1.89); 5.2 |

Two costs are real: a repeated publish now looks up each object, and an existing directory costs one rename per top-level entry
(0.34 to 0.56 s for 10,000, measured alone).

## Manifest decoding

`json.Unmarshal` built 44 million entries from 132 MB of `{},` before the first was validated: 6,742 MiB and 39 s. Validating each entry as it is
decoded takes 26 MiB and 0.03 s. The worst input found is 2 million valid entries and then an invalid one: 469 MiB and 3.6 s, from 733 MiB and 3.0 s.

## Writes that change no timestamp

With whole-second timestamps, most puts of a file that was being rewritten stored a mixture: the put assumed a resolution of 20 ms.

| Option | Verdict |
|---|---|
| Sleep until the timestamp is older than its resolution | Costs a job on Lustre 1 to 2 s for each file that it has just written, and fails if the server's clock is slow |
| Sleep for the resolution after the first `stat` | Needs no clock, but delays every put. Chosen for `publish`, where it is paid once per run |
| Read every file twice | Doubles the I/O for files that exceed the page cache |
| **Read again only what was read within one resolution of the first `stat`** | Chosen for a put. Those bytes are in the page cache |

A store through a mapping updates the timestamps only if its page was clean. Linux refuses a read lease while any process has the file open
or mapped for writing, so two `fcntl` calls show whether a whole second read is needed. NFS and SMB also refuse a lease without a delegation,
which would have doubled every read there; they fall back to the timestamp's age. The tests use FUSE and ext4; Lustre, NFS and SMB were not run.

## Syncing a download

Syncing each file after all were written, through a new descriptor, lost a writeback error once the inode was evicted. The times are for
200,000 files of 0.5 to 16 kB on ext4 without a journal, alternately, with 512 in flight, on 8 cores of a machine with a load average near 80.

| Option | Seconds | System CPU seconds |
|---|---|---|
| `fsync` before each close | 31, 47, 47 | 120 to 250 |
| **One `syncfs`, through a descriptor that was opened before the first write** | 17, 14, 19 | 27 to 34 |

Linux 5.8 records writeback errors in the superblock, where eviction cannot lose them, and later versions also return those of the file system's
own sync. A download of 2,400 files with an injected writeback error and an evicted inode failed, as it must. FUSE and network file systems need not
implement `syncfs`, and a small run should not wait for other programs, so those keep one `fsync` per file.

## Files in flight

Single runs on the same files and machine, with the cluster on the same disk, in seconds. The bytes in flight stay at 64 MiB.

| Files in flight | `publish` | `verify` | `download`, with one `fsync` per file |
|---|---|---|---|
| 64 | 39.5 | 16.8 | 32.2 |
| **512** | 16.5 | 6.8 | 19.3 |

A fixed 512 was wrong for slow links: at a simulated 10 Mbit/s, files of 128 KiB waited for each other until the 30 s timeout, where 64 succeeded.
So the number starts at 16, and grows while files take less than 2 s.

At 512, the kernel's creation of files is 46% of a download's CPU time, and path resolution by `os.Root` is 7%.

## Resuming within a file

| Option for `publish` | Verdict |
|---|---|
| An S3 multipart upload | It can be found for 24 hours, but so long a dead publisher's space would stay, against the promised 15 minutes. The object's checksum would not be that of its content, so each comparison would read it |
| The upload's ID in a local file | Leaves litter, and needs a writable directory |
| **An ordinary put's upload, in parts, found by listing the key's shard** | Chosen. The log already accepted such a commit, so no revision is needed. The cost is that parts last only for `stage_timeout` |

A download keeps no record of its progress, since a crash could leave that record ahead of the data. It hashes what the staged file holds,
after a sync and an eviction from the page cache, and appends the rest. A staging directory is taken over only on the same host: `flock` on a
directory need not reach other clients of a network file system. A command that starts while the killed one is still exiting finds the lock held,
and starts afresh.

## Links and names

Storing both a link and its target's content would have kept old readers working, but it uploads whatever a link names, and leaves open which
of the two a download creates. Links are therefore stored as `tar` stores them, and `--follow-links` gives the earlier behavior.

Escaping every `%` would have changed the keys of ordinary names. Escaping only invalid bytes lets `5\xb5l` collide with a file named `5%B5l`.
So a valid name is escaped exactly if it is the escaped form of a name that needs it, which a test checks for all short names over 11 pieces.

## A removed run in a write-once bucket

Its files can be put again, but a new manifest lists new versions, so it never has the deleted one's bytes.

| Option | Verdict |
|---|---|
| Omit the versions in such buckets | v0.2.0 refuses that manifest |
| Record a constant version | A program that passes it as `IfVersion` would fail, in every such run |
| **Refuse, and name the cause** | Chosen. A lookup now detects the deleted manifest. Before, every file was uploaded first, and stayed without a manifest |

## A killed get

A fixed temporary name with a lock would be cleaned up only by a second attempt. `O_TMPFILE` leaves nothing, where it exists. The file
is linked before its last sync, because a file system without a journal need not persist the link count with the directory.

## Separate machines

Six servers and a client of 8 vCPUs had links of 30 to 360 MB/s (iperf3), too slow to repeat 20 GB files. One run of 200,000 files of 8 KiB
took 30 s to publish, 15 to download, 8.1 to verify, 3.1 to list, 1.4 to watch and 8.1 to delete. s5cmd on MinIO took 326 s to upload, and its download
failed when the client ran out of ports. On a client link that is the bottleneck, `publish` sends 1.5 times the bytes of an S3 client
with 4+2 coding, so large files cannot be faster there.
