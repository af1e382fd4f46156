# A replaced metadata server evicted its successor

Found by the tester of operations, a model. A machine that had been replaced under its name booted again. It quarantined its old store and
registered an empty one, so its successor did the same, every 2 s. With two such machines no shard had a leader again.

**Cause.** A replaced store was treated like a rolled-back one, and any store could take over a name.

**Fix.** [Rules 1 and 3](returned-disks-quarantined.md#rules): the old machine stays out, even while its successor is stopped.

Refusing a store while the present one sends heartbeats was rejected: a restart of the successor, or a control failover, would let the old machine in.

Test: `TestOtherMachineDoesNotTakeOverName`.
