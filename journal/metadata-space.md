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
- **A commit is no proof if the follower's disk is full.** Its log syncs until the last allocated block is used up, which can happen between that
  commit and its vote. Disks that filled one second apart left a shard without a leader in 8 of 800 runs of v0.2.0, and in 113 of 2,800 of a
  later build. A hung leader now does not count on full peers, and a host measures its space every tick while a peer is full. Both
  together gave 0 of 3,200. A disk that fills within about 100 ms before the vote can still cause it.
- A hung follower kept a response for each retransmitted append, 20 a second in each group, without a limit.

## Refused puts used up the reserve

A refused put had already staged its fragments, and their abort wrote a row that lasts for `write_id_retention`. 2,048 writers
exhausted a 25 MiB reserve within two minutes, and then deletes and reads failed.

| Option | Why not, or why |
|---|---|
| Clients stop staging after a refusal (built) | It saves the storage space, but every new process and every older client still stages once. It cannot bound the rows. |
| Refuse the aborts | The fragments would stay beyond 15 minutes. |
| One watermark below which attempts are dead | If most clocks are wrong at that moment, it lands in the future and the shard is read-only for good. |
| At most 8 aborted ranges of issue times, merging the closest (built) | Constant space. Times from a wrong clock form their own range. |

With the ranges alone, the same load left 21 of 25 MiB after two minutes. The client's memory of a refusal lasts one second, and
spares the stagings in between: 500 refused puts in a row left 3 fragments with it, and 1,500 without.
Ranges are used only while the disks are full: a range also aborts the
other pending attempts in it, which a client with a slow clock could otherwise cause at any time.

Resolves and deletes of absent keys also add a row and free nothing. They are refused once half of the slack is gone. Deletes of
objects, and retries of decided writes, never are.

## A manual compaction has no size limit

The reserve covers Pebble's automatic compactions, but `Compact` of a group's range rewrites all of its tables before it deletes any.
A pass now covers about 8 memtables of tables in each step. In the test, a 61 MiB group needs 2.6 MiB of extra space.
