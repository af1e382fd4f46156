# `maintenance start` approved an outage of every shard

The operations tester, a model, found it on real processes. Three racks had one metadata server each, and 5, 2 and 2 storage servers.
The command accepted the first rack, and without it 0 of 12 gets succeeded. v0.3.0 has no generation lease, and served them.

**Cause.** The check counted replicas and fragments, but not the generation lease, which needs all metadata servers or half of the storage servers.

**Fix.** The command also refuses if a metadata server would be absent and fewer than half of the storage servers would remain. It counts the same witnesses as the lease, lost ones included.

**Cost.** Such a rack cannot be stopped as a whole without an outage. That limit is the lease's, and remains.

**Test.** `TestMaintenanceKeepsGenerationLease` fails without the fix. It also reads without a rack that has exactly half of the storage servers.
