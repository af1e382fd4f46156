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
| Save before any reply to a command, and before any outcome | Chosen. It removes the distinction between outcomes. |
| Also make reads wait | A read would need a write on the witnesses whenever a replica fails, also in a term that every replica has. |
| Save before a term's first entry counts as committed | It would cover reads too, and make the checks of replies, verdicts and deletes needless. It changes the Raft host's tally, and was not built. |

**Safety.** A version is acknowledged only by a reply to a command or by an outcome. Before either, every replica has an entry of the leader's term, and so no
entry that the leader lacks, or the witnesses have the term's start. The fence then skips each entry of an earlier term at or above that index.
A reader can still see a version during the save that its own put has started.
`TestKnownIssueRecoveryRepeatsVersionThatOnlyAReaderHasSeen` makes the saves fail, which keeps that interval open, and finds one version with two write IDs.

**Cost.** The first replies of a term wait for one more round of the witnesses while a replica is behind, as do those after a change of the storage servers.
Each metadata server sends one batch for all its shards, whatever the number of storage servers. It was not measured.

## An unfinished fix for readers

The commit "Withhold a term's commits until its start is saved" builds the last option, and its successor removes it. The tally withholds a term's acknowledgements until every replica has its
first entry, or the witnesses have its start. It closes the gap, and its mutant is detected. It still needs:

- One round of the witnesses instead of two after a failover. The save's response could carry the check for a recovery.
- Equally strict replacements for `TestRecoveryRefusesWriteThatIsAbortedAfterItsAssignment`, `TestRecoveryRefusesSurvivorThatHasBeenDownSinceTheGroupFormed` and
  `TestTermStartsOfAllShardsShareOneSave`. They fail, apparently because they assume that an election alone saves no term start.
- A full run of `test/metadata`, and an independent reader.

The checks of replies, verdicts and deletes stay until then. Before the witness group exists, they also save again after a change of the storage servers.
