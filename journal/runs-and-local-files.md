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
had `GOMAXPROCS=4`. Other work kept the load average at 34 to 63 on 32 cores, so the ranges overlap. All files were in one directory.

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
