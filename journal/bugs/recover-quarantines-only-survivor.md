# After `recover`, one flipped bit made the only survivor quarantine all its shards

Found by the tester of backup and recovery, a model. Two of three metadata servers were lost, and the survivor had an unread bit error.
The run check read it, and the server quarantined its store. The repeated `recover` restored all 8 shards from an older backup without a
refusal, and 100 of 100 later puts were lost.

## Cause and fix

| Defect | Fix | Test |
|---|---|---|
| A store with a [sole copy](drain-discards-sole-replica.md) was quarantined instead of salvaged, and a survey sees no quarantine. `recover` makes each source a sole copy, as does `replica_count = 1`. | From revision 3 on, every checksum error in a table is salvaged. | `TestBitErrorOfOnlySurvivorCostsOnlyItsShard`, `TestBitErrorOfSingleServerCostsOnlyItsShard` |
| The survey omitted a damaged replica whose log is empty, as that of a passive or idle one is. It could also be activated. | It reports the highest log position, and its activation is refused. | `TestDamagedReplicaWithEmptyLogIsReportedAndNotActivated` |
| If the fence met the damage, the next start replaced the damaged source by an empty replica, which no survey reports. | The source is kept, and ignores its generation. | `read_by_fence` of the first test, `TestFencedDamagedReplicaIsNotRestored` |

So only the shards of the damaged block are affected, and `recover` gives up their later writes only with `--discard-damaged-replicas`.

`TestSoleVoterWithBitErrorKeepsItsRowsDuringDrain` replaces a test that required the quarantine. It requires that every other row stays on the disk.

## Safety argument

1. The rule for sole copies predates the [retained tables](salvage-destroys-every-replica.md). A salvage now deletes no row of a damaged
   replica until a snapshot restores it or the map removes it.
2. A damaged sole voter runs no Raft node, so its group has no leader and serves nothing. The copied replicas restart as after a crash.
3. A damaged replica's position only decides the refusal. It never selects a source or a generation's first index.
4. A fenced damaged replica keeps its old ID, but requests no snapshot, accepts none, and confirms no read. That flag is in memory: the map is
   saved before the fence, and each start applies it before the host receives messages. The fence and a snapshot's installation take the same lock.

## Cost

`recover` needs the flag for a damaged replica with an empty log even if the source is as recent, since nothing shows that.

## Not changed

- A corrupt log or manifest still quarantines the store, as does a table's checksum error below revision 3. `recover` [then refuses](recover-ignores-quarantined-store.md).
- A store with a sole copy and an unreadable sector is not salvaged. It changes no file, but a fence that needs the sector cannot finish.
