# A read continued in the version that a recovery restored

- **Found by** a model that worked on recovery. It was reproduced in the simulated cluster only.
- **Symptom.** A reader opened a version that `recover` then lost. Its next range was served from the older version.
- **Cause.** Without a session, the guard refuses only a key whose row shows an overwrite, and that row was lost too.
  A survivor could also keep an outdated session that matched the restored version.
- **Fix.** `Recovery.unix_ms` is part of every session ID of the shard, so no earlier session is found, on any replica or in a late copy.
  For an hour after it, a continuation needs a session with a version.
- **Safety.** The old generation's lease ends before the recovery, so its sessions end within that hour. A session with the new ID
  holds content that the new generation has shown to the reader.
- **Cost.** In that hour, a reader that only sends later ranges gets 412 for every key of the shard.
- **Remains.** A recovery before revision 3 sets no time, since earlier servers would compute other IDs.
- **Tests.** `TestReadOfVersionLostByRecoveryIsNotContinued`, `TestSurvivorDropsSessionsFromBeforeRecovery`,
  `TestRecoveryRefusesUnknownReaderUntilListingOrTimeout`.
