# A mounted run on a slow network

In the fleet's mixed burst, `diff -r` of a mounted run took 53 s in the median, and 17 s for 300 files once the listing queue was fixed. [The mount](mount.md) had been tuned on loopback.

The figures are single runs on a shared VM with 4 metadata servers, 8 storage servers and 256 shards. The kernel has no netem, so a test build delayed the client's writes.
The shapes are those of `tools/mainjob`. Each time includes `test -e RUN/manifest.json`. Counts of requests are those of one metadata server.

## Result

| `diff -r`, per-key hash | Before | After | `download`, with its handshakes |
|---|---|---|---|
| 20 ms: 301; 2,001; 20,001 files | 1.5; 3.2; 27.0 s | 0.5; 0.8; 3.9 s | |
| 100 ms | over 30 s each | 2.1; 2.6; 6.4 s | 1.4; 2.0; 2.5 s |
| 100 ms, object layout 3 | | 1.8; 2.4; 6.5 s | 1.4; 2.1; 2.7 s |
| 20 ms: batched lookups | 23; 74; 637 | 1; 2; 9 | 1; 2; 7 |
| 20 ms: listings | 4; 17; 121 | 3; 5; 46 | |
| No delay, 20,001 files: the mount's CPU time; its peak memory | 4.6 s; 91 MiB | 2.5 s; 217 MiB | |

In simulated time with 200 ms, a reader of 2,000 files in 200 directories waited for 13,074 round trips, and now for about 20.

## Causes and changes

| Cause | Change | Its own gain |
|---|---|---|
| The kernel's entries of `seq-1` and `seq-1/run` lasted 0.1 s. From 50 ms on, each expired during the other's lookup, so **each system call took five round trips** | The kernel keeps them for 25 ms, and the mount's shared observations last the other 175 ms. They are sent together, and refreshed while a reader uses them | With the next two rows, at 100 ms: from over 30 s to 3.3; 4.3; 10.8 s. Refreshing through a reader's wait for data, with smaller changes, then took 20,001 files at 0.3 s from 26 to 19 s |
| A walk was at most 128 files ahead, and grew by one file at a time | Each whole file permits 16 more, up to 64 MiB. A batch at least doubles the files ahead | 637 batched lookups became 16 |
| Each server returned 1,000 keys for a page of 1,000 | `ListBulkPage` has an upper bound, and keeps all entries up to the first truncated server's last | An unfinished publish of 20,001 files: 21 listings became 4, and 29 s at 100 ms became 4.8, or 1.6 with concurrent lookups and open connections |
| Each batch waited for the slowest metadata server | Files are located one round before they are read | With one server at 0.3 to 0.7 s, 20,001 files waited over 8 s for batches, and now about 1 s |
| The kernel sent an open, a read and a release for each file | A fetched file enters the page cache before the reply to its first open | 20,001 files: 3.3 s of CPU time became 2.8, and 5.1 s became 3.8 |
| A second reader, served by the page cache, waited for a lookup at each open | A close without a read advances a walk, which then only opens files | Two passes over 2,001 files at 20 ms: over 20 s before all changes, 1.2 s after |
| `cp` sorts directories by inode number, which was a hash | Listed directories are numbered in the manifest's order, and a walk keeps the files that it has skipped | 2,001 files at 20 ms: 15.2 s before all changes, 0.9 s after |

## Why it is safe

**The age of an answer.** `allowAge` keeps the 0.2 s from the start of a request for each division between the mount and the kernel, and likewise 0.3 s for other keys below a run.
The kernel does not cache listings, so those now get all of that. The kernel's timeout [counts from the start of the lookup](bugs/mount-cached-slow-lookups.md).
The figures above date from when [every answer had that period](bugs/mount-reused-slow-replies.md), so they are too low for listings of over 0.2 s.
An absent name outside of runs still needs requests that began during the call. `TestRefreshesDelayNoChange` checks these limits under a continuous reader, and passed before the change too.

**The order of states.** Only a load changes an observation's value, and a key has one load in flight. Refreshes overlap, so they only extend the times of an equal value.
A load that a refresh has overtaken may describe an earlier state, and is treated as a refresh.

**Locations.** A walk uses a lookup for at most 10 s or half a read lease, and each read still checks its lease and the manifest's checksum. A file that a batch does not deliver is opened by itself.

**The page cache.** `FUSE_NOTIFY_STORE` had been rejected because it can wait for a page that a read has locked. It now precedes the reply to every open of its node, so no read exists.
It is used [only from Linux 6.12](bugs/mount-stored-uninitialized-pages.md).

**Cost.** Nothing is refreshed while requests take under 10 ms. Otherwise each reader of a run adds up to 13 lookups a second for each directory of its path, for three round trips after its last call,
and at most two listings of each nearby segment for each directory that it lists. A key has at most 8 requests in flight. A listing asks every metadata server, and reads 2,250 keys in all.
So 3,000 readers on 256 shards send at most 10 listings a second each for one to three segments, and only while they list directories. An idle mount sends nothing more.

**Review.** A model that had not written the code read this argument, and found the two bugs that it links. In 30 replacements of a run under three readers of a real mount, none got bytes of another version.

## What failed, and what remains

| Idea | Outcome |
|---|---|
| No listing after a run's first open | It would hide later objects and nested runs, which appear within 0.3 s. With one server at 0.3 to 0.7 s, `diff` therefore still takes about 3.5 s for 301 files, 5.5 s for 2,001 and 34 s for 20,001, where `download` takes 1 to 4 s |
| A watch in place of the listings | Its empty reply is not confirmed by a quorum |
| Refreshing segments for three round trips, like lookups | 256 listings in place of 187, and hardly fewer waits |
| A `PackWindow` for the batches | With 300 KB/s on each connection, 60 MB took 84 to 92 s in place of 67. The mount took 43 s before all changes and object layout 3, and `download` takes 62 to 69. [A longer walk](bugs/mount-walk-left-slow-connections-idle.md) later closed that gap |
| More processors than go-fuse has readers, against the wake-ups of `sysmon` | No gain above the noise. Context switches remain a third of the mount's CPU time |
| A walk that ends 10 s after its last read | On a slow link it discarded the batch that its reader awaited, and fetched twice the bytes |

The first three files of a walk take two round trips each, since a reader of a few files must not fetch the run.
