# An uncommitted put replaced a saved version

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** Only a leader logged an overwrite, and its client never resolved it. The other two servers reclaimed its fragments, and were then lost.
  After `recover`, the key had the overwrite, which was unreadable.
- **Cause.** A leader saved its [term starts](aborted-write-appears.md) only before it told a client of an abort. Reclamation depends on the same fact,
  that an overwritten entry never commits.
- **Fix.** It also saves them before a `dead` verdict and before it sends a queued delete. If that fails, the verdict is `held` and the delete waits.
- **Safety argument.** Fragments are deleted only through those two paths. Each reads the shard's state first, and then requires that every replica has an entry of the
  leader's term, or that the starts up to that term are saved. An entry that would commit a dead fragment is not in that leader's log, or is refused there. So the
  replica that has it is behind, and the saved starts exclude it.
- **Cost.** While a replica is behind, most shards now write one file on the storage servers in each term.
- **Test.** Both cases of `TestRecoveryCommitsNoWriteWhoseFragmentsWereReclaimed` fail without the fix, and `upload` fails with only the save before verdicts.
