# One full audit disk made a third of an audited bucket unreadable

Found by the tester of audited reads, a model.

**Symptom.** With the `audit_log_directory` of one of three metadata servers full, 10 of 24 gets and 1 of 4 publishes failed until an operator intervened.

**Cause.** The server refused the reads that it could not record, but kept leading its shards.

**Fix.** A failed or blocked log of reads makes the server [degraded](../../docs/internals/formats/raft.md#degraded-servers), so it hands over its leaderships. That is only a preference, and affects no safety rule.
The limit of a third of the servers applies, so log disks that fill together do not move every bucket's load to a few servers; the remaining ones still refuse: `TestKnownIssueSecondServerWithFailedLogKeepsItsShards`.
A gauge keeps the alert firing once no read reaches the server.

**Cost.** One mutex acquisition every 100 ms on each server, at any cluster size.

**Tests.** `TestReadsContinueWhileOneServersLogFails`.
