# One damaged bit in the control group's copy made the whole backup unusable

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** `recover --backup` failed with a checksum mismatch, although every shard's copy was valid and the storage servers had the map.
- **Cause.** The command read the backup's map first, to learn the genesis and the addresses, and failed on any error.
- **Fix.** A damaged or missing copy counts as absent. `backup.json` names the genesis, and the control group restarts from a survivor or from the
  cached maps. If no metadata server has one, the error asks for `--node`. The plan reports the damage.
- **Safety.** The map is then chosen as in a recovery without a backup, from a majority of the nodes. Shards whose copies are newer than that map were
  already possible, since the groups are copied seconds apart.
- **Cost.** None.
- **Test.** `TestShardsAreRestoredFromABackupWithADamagedControlGroup`.
