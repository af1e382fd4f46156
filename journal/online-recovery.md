# Online recovery

The [offline command](majority-loss.md) stopped every client, and needed one machine that holds all metadata. At 10 billion
objects none does. [docs/internals/recovery.md](../docs/internals/recovery.md) describes the result. The options were reasoned, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| How a survivor continues | Forcing a one-voter configuration keeps the old replica IDs valid. Copying the rows to a new replica costs a shard's size in time and space. | The replica is renamed in place, so the cost is its unapplied log. |
| What is fenced | Quarantining the lost stores would also discard their replicas of healthy groups. | Single groups, through the map. |
| When the best survivor is chosen | Only before the fence: a returning replica can still commit with a survivor after that. | Before and after the fence. |
| Where the control state comes from | The survivor or the backup alone lose buckets, keys and drains that every storage server has cached. | The latest cached map of a majority. That removed `--retired`, and the repetition of lost drains. |
| How a backup's log is replayed | In a scratch database of the coordinator, which needs disk space and writes each row twice. | On the target, through the snapshot path and one new method. |
| Empty servers that form a new cluster | A start flag, which a unit file makes awkward and an operator forgets. | `recover` dissolves that cluster if it has no bucket. |
| Lost node and disk IDs | A minimum ID in the map. Repair and placement would each need a case for a disk that does not exist. | Tombstones, which they handle already. |
| A retry of a possibly lost write | Refusing it, which would fail every put that waited through the outage. | It commits. Only `resolve` says unknown. |

## Faults found on the way

- A replica ID ended in the lower 32 bits of the epoch, and a recovered epoch is the Unix time × 2^21. Two recoveries a multiple of
  2,048 s apart gave the same IDs. The sequence now jumps by 2^21 only.
- With a current map and an old shard, stripes reference removed disks, which repair assumed impossible. The offline command made those disks
  draining again, but that also revives their nodes as witnesses. Now each leader of a recovered cluster counts the removed disks once.
- A majority that keeps running behind a partition deletes the fragments of the new generation as soon as it reaches the storage servers, and
  follows only its own map. `TestPartitionedMajorityDeletesNothingAfterRecovery` fails without either the epoch in deletes or the poll of the witnesses.
- A server first reported the map as applied before it served snapshots, and an import failed now and then.
- `confirm-recovery` failed at random on real processes, because a leader that has moved counts again. It now waits for the count.
- Comparing a survivor and the backup by log index alone lost data twice. A deposed leader's uncommitted entries outranked acknowledged
  writes, so the backup now records a term. A damaged copy was imported over the only survivor, so such a copy is now verified first.
- A second run could assign an import to a server whose replica the first run had just activated, which deleted that replica.
  The assignment now bounds the index of the replica that it may replace.
- The first server to leave an empty cluster could register its new store with that cluster, and then exited because the restored
  map did not list it. A registration now names its genesis.

## Times

One exploratory run on a loaded machine: `cpstore dev --metadata-nodes 5`, with 22,000 striped objects.

| Loss | `recover` | Until no shard searches |
|---|---|---|
| 2 servers, 5 of 12 shards, from survivors | 0.9 s | 1.2 s |
| all servers, from a backup that predates a drain | 1.4 s | 3.6 s |

## Five replicas

With 16 metadata servers and three replicas, the loss of two can cost shards their majority. Five replicas survive any two.

`cpstore bench --workload peak --size 8KiB --keys 3000 --clients 32 --rate R --duration 12s`, with 16 shards per metadata server, six
storage servers, `read_lease` 2 s and tmpfs, all on eight cores of a busy machine. The runs are short and exploratory. The figures
are the ranges of three alternating runs. CPU time and TCP segments (`ss -ti`, in and out) are sums over the metadata servers, per operation.

| Servers, R | Replicas | Operations/s | CPU, µs | Segments between metadata servers | All their segments |
|---|---|---|---|---|---|
| 5, 20,000 (saturated) | 3 | 5,534 to 6,829 | 667 to 864 | 3.0 to 3.4 | 4.3 to 5.0 |
| | 5 | 3,171 to 3,559, with errors | 1,469 to 1,627 | 7.7 to 8.2 | 10.0 to 10.3 |
| 16, 1,500 | 3 | 1,491 to 1,495 | 2,422 to 2,534 | 22.8 to 23.1 | 26.8 to 27.2 |
| | 5 | 1,484 to 1,490 | 3,169 to 3,294 | 45.8 to 48.2 | 49.9 to 52.5 |

Each commit and each round of read confirmations goes to four peers instead of two, so the packets double at both loads. They are what
limits a fleet's metadata machines. That cost is not small, so **the default stays at three**. A double loss now stops only the affected shards, until
an operator runs `recover`, and loses their last moments. A site that cannot accept that sets `replica_count = 5`.
