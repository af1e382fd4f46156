# A recovery repeated a version that a later leader had acknowledged

The fault harness's `recover` (seed 7, `-lease 2s`) found one write ID with two versions. A deposed leader had logged the put at one index, and
its successor had committed the retry at the next. The deposed leader alone survived, and the recovery applied its whole log.

The same happens to different puts. In `TestRecoveryRepeatsNoVersionOfALaterLeader`, one version is acknowledged for one content and has another after the
recovery, in 3 of 3 runs. A put with that version as its condition would replace bytes that its writer never saw.

The term starts exclude such entries, but a leader saved them only before an abort, a failed condition or a delete. Under load one of those
usually comes first: only one of the first 16 simulated seeds, the one with 256 shards, showed the bug.

| Option | Verdict |
|---|---|
| Give the survivor's undecided entries versions of the new generation | Some were committed and acknowledged, and would change their versions. |
| Save before any reply to a command, and before any outcome | The first fix. A reader could still see a version during the save. |
| Also make reads wait | A read would need a write on the witnesses whenever a replica fails, also in a term that every replica has. |
| Save before a term's first entry counts as committed | Chosen. It also covers reads, and watches on followers. |
| Delay only the leader's establishment | Followers would apply the entries, and a watch would report their versions. |

**Safety.** A version is visible only after a replica has applied its entry, which needs a leader's commit index. Raft advances that only to an entry of its own term.
The tally gives Raft no acknowledgement of such an entry until every replica has one, and so no entry that the leader lacks, or the witnesses have the starts of this
and the earlier terms. The fence then skips each entry of an earlier term at or above a start. The save begins only once a quorum has the term's first entry, and
no rollback can undo that unnoticed. So every later leader has the entry, and a saved start excludes nothing that can commit. A delayed acknowledgement is safe in Raft.
`TestRecoveryRepeatsNoVersionThatOnlyAReaderHasSeen` makes the saves fail, and finds one version with two write IDs without the rule.

The checks before outcomes, verdicts and deletes remain. Until the witness group exists, they save again after a change of the storage servers.

**Cost.** While a replica is behind, the first reads of a term now wait for what its first replies already did: the save, and the poll for a recovery that follows it.
Each metadata server sends one batch for all its shards, whatever the number of storage servers.
At 1,000 servers with one metadata server down, that is one synced write and one poll on the eight witnesses for each batch of elections.

The poll is a second round trip, but no longer waits for the deletion guard's pacing of up to 40 ms. Carrying its check in the save's response was rejected:
the member in both the save's quorum and the recovery's second read need not be one that has the recovery's map, so the two could miss each other.

Three tests assumed that an election alone saves nothing. They keep their assertions and limits, and now arrange that state: by a shutdown
that hands the shards over, by leaving out an election that the test did not need, and by restoring the files as an election under v0.3.0 would leave them.

**Review.** A model that had not written the code found no wrong answer, and the three tests as strict as before (two have mutants, which still fail them). It found an outage: a full witness records counts but no term start, so after a failover reads now wait for space.

**A full witness.** The file now alternates between two preallocated inodes (`ReplaceFileFromSpare`), and `TestReadsContinueAfterFailoverWhileWitnessesAreFull` covers it.

| Option | Verdict |
|---|---|
| Two slots in one file, as for the counts | Damage to the later slot looks like a torn write, so the witness would lose a start and still report its set as complete. |
| A ballast file that is deleted on ENOSPC | The program that filled the disk can take the freed space first. |
| Overwrite a spare file, rename it, and keep the replaced inode as the next spare | Chosen. No block is freed or allocated, and the rename stays the commit point. |

The inode that is overwritten is never the current file, also after a crash: it gets the spare's name only after the directory's sync that made its successor current,
and a link that an interrupted call has left is removed, never reused. A save writes 80 KiB more than before, on eight servers whatever the cluster's size.

**Review.** A model that had not written the spare file traced a crash and an error after each step, and found no state in which the current file is overwritten. It tested no real power loss.
