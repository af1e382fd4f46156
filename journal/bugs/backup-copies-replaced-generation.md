# A replaced generation served backups and denied new buckets

Found by the tester of backup and recovery, a model.

**Symptom.** A machine that reached two replaced metadata servers overwrote its backup with their state, and exited with 0. Half of its new clients got "bucket not found" for a saved object.

**Cause.** Neither a backup's requests nor `GET_MAP` checked the [generation lease](healed-partition-serves-old-generation.md).

**Fix.** A backup point needs the lease. `GET_MAP` still answers, since nodes and administrators need the map while most servers are lost, but says that the leader lacks the lease.
The client package repeats such a refresh until its timeout, so it concludes nothing from that map. Both changes only add refusals.

**Cost.** Without the lease, calls on buckets and backups fail too. Older clients ignore the flag.

**Tests.** `TestReplacedGenerationAnswersNoClient` fails without either change.
