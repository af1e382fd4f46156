# One damaged byte in `backup.json` made the whole backup unusable

- **Found by** the backup tester, a model, as a lead.
- **Symptom.** `recover --backup` and every later `backup` failed with a checksum mismatch, although the manual says that a restart repairs damage.
- **Cause.** Only the manifest has the committed sizes, the indexes and the cluster's identity, and it was stored once.
- **Fix.** Each write of it is followed by one of `backup.mirror.json`. A reader uses that if the primary file is damaged or unreadable.
  `--verify` reports damage in either, and each start of a backup rewrites both. If neither is valid, the backup refuses the directory
  and changes nothing, since it cannot tell which cluster the files belong to.
- **Safety.** A copy is reported to the shards, and its predecessor removed, only after both writes. A mirror that a crash or v0.3.0 has left behind
  describes an earlier state with its own time, and its checksums refuse any file that has changed since.
- **Cost.** A second small file and two more syncs per manifest, which a follower writes at most once a second.
- **Test.** `TestDamagedManifestFileIsToleratedReportedAndRepaired`.

## An outdated mirror was used without notice

- **Found by** a tester of backups, a model, as a lead. It was reproduced on real processes, with the program of v0.3.0.
- **Symptom.** v0.3.0 extended a backup that had a mirror, and `backup.json` was then damaged. `recover` restored the earlier state, without 10 puts
  that the backup had reported. It printed the earlier time, but not the damage.
- **Cause.** v0.3.0 does not write the mirror, and an extended log still matches the checksum of its prefix.
- **Fix.** An empty file with the name of a record file follows the mirror. v0.3.0 removes it at its start. Without it the mirror is refused,
  and the error says how to accept its state.
- **Safety argument.** The removal precedes v0.3.0's first manifest, whose sync of the directory covers it. The file is created only after a current mirror.
- **Rejected.** To refuse a mirror whose logs have grown also refuses that of any follower that was killed under load.
- **Cost.** One file, and one `stat` per manifest.
- **Test.** `TestMirrorThatAnEarlierReleaseHasOutdatedIsRefused` fails without the fix.
