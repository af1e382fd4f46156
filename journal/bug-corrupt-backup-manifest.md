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
