# Full metadata disks

Puts of 4,000 bytes live in the shards. They filled all replicas' disks at the same moment, every server exited on its first `ENOSPC`,
and none could start again, because opening Pebble writes a manifest.

## Options

| Option | Why not, or why |
|---|---|
| The leader checks its own disk | A smaller follower fills unnoticed, and a full leader blocks a shard whose quorum has space. |
| Fullness travels through the cluster map | It takes 2 s, and needs a write to the same disks. |
| A flag in Raft's batches (chosen) | It arrives within a tick and needs no write. A shard grows only while a quorum of its voters has space. |
| A full follower drops appends | It needs exceptions for elections and configuration changes. |
| Retry `ENOSPC` in the file system wrapper (chosen) | A full disk becomes a hung one, which Raft already tolerates. Reads need no write, so they continue. |
| A second threshold that refuses deletes | It would block the remedy when another program has taken the space. |

## The reserve

A fixed share is wrong at both ends. Deleting an inline object first copies it into a garbage row, and the compaction that drops both needs
room for its output. So a small store needs twice its size in reserve, while a large one compacts at most L0 and the base level at a time.
With the default sizes, the reserve is 256 MiB, plus the memtables, plus twice the store up to 4 GiB, plus 2% of the store.

Pebble compacts only in response to writes, which are being refused. A full server therefore compacts its groups in turn, in half of its time.

## A full disk is a hung one for hours

**Wrong guess:** that Raft already tolerated that. The first test filled one disk, or all three at the same moment.

- With two of three disks full, a leader handed over to the third server, whose election needed a vote that nobody could sync. In 8 of 10
  simulated schedules, 13 or 19 of 32 objects were unreadable. A transfer now needs a quorum that reports working disks. Those reports lag
  by 1.5 s, so a leader whose own disk hangs also waits for a commit.
- A hung follower kept a response for each retransmitted append, 20 a second in each group, without a limit.
