# A manifest equals the directory at one instant

`publish`, `publish --until` and `verify` each had a loop that took two equal scans for the directory's state. Six bugs showed that they are not:
a listing omits or repeats an entry that changes during it, FUSE answers from caches, and only `publish` waited for its timestamps.
One `scanUntilStable` replaces the three loops.

## The rule

The first scan is only a hypothesis. A later scan confirms it, and reads each directory's own state **after** its listing.

1. `settleStates` waits until a write to any file or directory would get another timestamp. All reads follow that.
2. The next scan begins once every cache that the reads or the earlier scan may have used has expired.
3. A file or directory with the same state in both scans was unchanged from step 1 until its second observation. Its reads, or its second listing, lie in that interval,
   so POSIX makes that listing exact. All intervals contain the start of the second scan, which is the instant.
4. A file whose state has changed is read again, and the loop repeats, at most 8 times. A file whose state proves nothing, through a mapping or a new inode number, is read on each side of the instant.

**Excluded entries** also change their directory's state, and the manual lets them. Such directories are listed together before the next scan: under an inotify watch that reports no selected name,
or, on a share, between two equal and conclusive states. That listing is the instant, and the scan after it confirms all the rest.

The manifest takes its modes and directory times from the confirming scan, and passes the decoder's checks before it is staged.

## What it assumes

- The assumptions of the [manual](../docs/reference/runs.md#how-changes-are-detected) about timestamps and cache lifetimes.
- A cache's attributes of a directory are no older than its listing. Otherwise a wrong first listing, and a change in the last cache lifetime that makes the second one wrong in the same way, can pass.
  A third scan would exclude that, for a second wait of the lifetime in every command.
- A file that is written through a mapping on tmpfs does not return to the same bytes between two reads.

## Rejected

| Option | Why |
|---|---|
| Repeat each listing until its directory is unchanged around it | It misses a file that moves between two directories, never ends beside a busy excluded file, and waits 2 s for each directory where timestamps are coarse |
| One `getdents` with a buffer for the whole directory | Btrfs fixes the last index at the open, a signal ends the call early, and a share has no such lock |
| A watch on every directory, in every command | A user has as few as 8,192, which other programs need. It is the [fallback](bugs/excluded-entries-fail-publish.md) |
| One cache lifetime for all FUSE file systems | rclone's default is 5 minutes, and bindfs has 1 s |

## Cost

One `open`, `fstat` and `fstatfs` for each directory instead of an `lstat`, and a map entry. No request to the cluster. On a share with caches, each command waits once for their lifetime, and again after each change.
On a share, an excluded entry that changes more often than one listing plus that wait now fails the command, since nothing shows which entry it was.

That refusal cannot be lifted where a daemon caches, as sshfs and rclone do. If the changes are closer than the cache's lifetime, each listing may have been fetched during one of them.
A selected file that is replaced at those moments is then missing from every listing, and the client sees the same listings and timestamps as if only an excluded entry had changed.
The refusal is also the lesser bug: with the rule of v0.5.0, `verify DIR && rm -r DIR` could delete the only copy of the omitted file.

| Option | Why not |
|---|---|
| Accept several equal listings, as v0.5.0 did with two | It only lowers the probability of an omitted file. The model below has such a file |
| Compare the directory's change time with the time of the listing | Any process may have filled the cache, so that time is known only to within its lifetime |
| inotify | It sees no change by another host |
| `AT_STATX_FORCE_SYNC` | It bypasses only the kernel's cache. It could shorten the quiet period of SMB on Linux from `actimeo`, 1 s by default, to one listing. It was not built, since no SMB was available to test it |

## Test

`TestManifestEqualsTheDirectoryAtOneInstant` mounts a model through FUSE. It omits and repeats the names that change during a listing, has timestamps of up to 2 s with a skewed clock, caches, and unstable inode numbers,
and records each state that it has had. Every accepted manifest must be one of those, and an unchanged directory must be accepted. Two mutants, without the directory's state and without the wait for caches, fail it.

**Review.** A model that had not written the change found the rule correct under its assumptions. Beside renames, writes with restored times and stores through mappings, on ext4, Btrfs, tmpfs, overlayfs and bindfs, all 478 runs that were published held a state of their directory.
It found that [excluded entries](bugs/excluded-entries-fail-publish.md) could fail the command, and that no test covered the watch. It ran no NFS or SMB.
