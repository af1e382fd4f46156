# `recover` gave up a quarantined store without a refusal

Found by a model that read the code while it fixed [a related bug](recover-quarantines-only-survivor.md). Two of three metadata servers were lost, and
the third had a corrupt log, `MANIFEST` or membership record. It quarantined its store and answered the survey as an empty server. `recover` restored an
older backup, and never named the store. It also chose a lagging survivor beside such a store.

## Cause and fix

The survey had no field for a quarantine. `GET_REPLICAS` now reports each quarantined store's path, ID and last map epoch. `recover`, also with `--dry-run`,
names the store and refuses without `--discard-damaged-replicas` if, for a lost group:

- the map lists a replica on that store or, if its record is unreadable, on any former store of that server; or
- the store has followed the group's unconfirmed recovery, so it may have a passive replica, and its server has no usable replica now.

Tests: `TestRecoveryRefusesToDiscardQuarantinedSurvivor`, `TestRecoveryRefusesToDiscardQuarantinedSingleServer` and
`TestRecoveryRefusesLaggingSurvivorBesideQuarantinedStore` fail without the fix. `TestRecoveryIgnoresQuarantineOfRejoinedServer` and
`TestQuarantinedStoreMayHavePassiveReplica` test the bounds of the rule. Two tests in `quarantine_space_test.go` now pass the flag in their setup.

## Safety argument

1. The report only decides a refusal. It selects no source, target or index, and every step of a run repeats the check.
2. The map lists a replica until its group has committed its removal, which waits until each replacement has caught up. So a store that the map has dropped
   has no commit that the group's later members lacked.
3. A server deletes a quarantined store only if every group has a leader, and no recovery is unconfirmed or later than the store's map.
   So the store outlasts the refusal, the recovery and its confirmation.

## Cost and limits

- The store's log is not read, so the flag is needed even if the source is as recent. Its commits cannot be recovered.
- A silent server's quarantine is not seen. The plan lists that server as silent.
- A replaced store is not named even if all later members are lost and the backup predates it.
- An unlisted replica of an unconfirmed recovery is missed if the store's record is unreadable or predates that recovery.
