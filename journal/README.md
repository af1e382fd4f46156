# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code
of its time, so a later one may supersede it. The [docs](../docs/README.md) describe the present product.
Start with [the commit protocol](commit-protocol.md).

## Commit protocol and reclamation

- [The commit and reclamation protocol](commit-protocol.md)
- [Early rejection of conditions, and the inline limit](conditions-and-inlining.md)
- [Many conditional writers of one key](conditional-writers.md)
- [The ID horizon under wrong clocks](id-horizon.md)
- [Immutable content](immutable-content.md)
- [Retained versions and undelete](retained-versions.md)
- [S3 versioning and expiry](lifecycle-expiry.md)
- [Ordering a manifest's commit against the deletes of its files](run-fence.md)
- [One format for small files, encryption and re-coding](object-format.md)
- [Claims of publishers](publish-claims.md)
- [Splitting the client](client-packages.md)
- [Deleting a bucket and creating it again](bucket-deletion.md)
- [Driving ticks and deletes](ticks-and-deletes.md)
- [Where the collector keeps its unconfirmed fragments](unconfirmed-fragments.md)
- [Boundaries that could be removed](remaining-boundaries.md)
- [The known issues and their tests](known-issues.md)

## Raft

- [The Raft event loop](raft-event-loop.md)
- [The shared Raft log and snapshots](raft-log.md)
- [Confirming reads](raft-reads.md)
- [Lookups in one round trip](leadership-claims.md)
- [Failover](raft-failover.md)
- [Membership changes](raft-membership.md)
- [A metadata server's packets](raft-packets.md)
- [Which shortcuts around the library stay](raft-shortcuts.md)
- [Old metadata disks](old-disks.md)
- [Comparing the replicas' state](raft-comparison.md)
- [Detecting an old metadata disk](rollback-check.md)
- [Recovery after a failed sync](failed-sync.md)

## Metadata servers

- [Rows of the shard state machine](shard-layout.md)
- [The metadata server's request paths](metadata-requests.md)
- [The metadata server's CPU](metadata-speed.md)
- [Stalls and the tail of the metadata servers](metadata-stalls.md)
- [Which mechanisms of the metadata servers pay](metadata-mechanisms.md)
- [The levels of the metadata database, and snapshots](metadata-levels.md)
- [Full metadata disks](metadata-space.md)
- [Hot shards, and the confirmation's round trip](hot-lookups.md)
- [Listings after a mass deletion](listing-tombstones.md)
- [Watching a prefix](watch.md)
- [Runs times watchers](watch-cost.md)
- [Publishing while the instrument writes](publish-until.md)
- [A manifest equals the directory at one instant](stable-scans.md)
- [Triggers, runs from S3, and visible digests](triggers-and-in-place.md)
- [Prefix grants, create grants and the audit log](grants-and-audit-log.md)
- [A record of reads](read-audit.md)
- [Expiring keys](derived-keys.md)
- [Bucket quotas](bucket-quotas.md)

## Storage servers

- [Segment store: layout, index and recovery](segment-store.md)
- [Segment write path: buffering, preallocation and group commit](write-path.md)
- [Parallel commits within one disk](parallel-commits.md)
- [Returning space: hole punching against compaction](space-reclamation.md)
- [Rebuilding the index from summaries](segment-summaries.md)
- [Flash beside hard disks](disk-classes.md)
- [Opening, retrying and watching each disk](disk-lifecycle.md)
- [Tying open files to the disk at the path](disk-identity.md)
- [The index as a cache, and disks that cannot be written](index-as-cache.md)

## Cluster control and repair

- [The control group replicates deltas, not requests](control-group.md)
- [Forming a cluster exactly once](genesis.md)
- [Failure detection and replica balancing](failure-detection.md)
- [Placing leaders and replicas by load](placement-by-load.md)
- [A metadata server that loses packets](gray-failures.md)
- [The life of a pack: deaths, rewrites and adoption](pack-rewrite.md)
- [Finding and ordering repairs](repair.md)
- [Repair and audits with and without the index by disk](repair-figures.md)
- [An index by disk, and audits by digest](disk-index.md)
- [A cluster with 100 million objects](hundred-million.md)
- [Replaced disks and corrected labels](disk-replacement.md)
- [Refusing and cancelling drains](drain-cancellation.md)
- [Backing up the metadata](backup.md)
- [Losing a metadata majority](majority-loss.md)
- [Online recovery, and the cost of five replicas](online-recovery.md)
- [One small witness group](witness-group.md)
- [Which outages the witnesses cannot avoid](witness-limits.md)
- [Zones, and the choice of witnesses](zones.md)
- [Running beside the previous release only](previous-release-only.md)
- [Refusing releases before v0.4.0](minimum-release.md)

## The client

- [The mount](mount.md)
- [A mounted run on a slow network](mount-round-trips.md)
- [Mirroring to a second site](mirror.md)
- [One extent reader](extent-reader.md)
- [Client transfers: memory, pipelining and runs](client-transfers.md)
- [Large transfers](large-transfers.md)
- [Hedging reads and writes](hedging.md)
- [Hot objects](hot-objects.md)
- [Batches, and publishing small files in packs](packs.md)
- [A run in one shard, against packs per shard](run-commit.md)
- [Numbered siblings share a shard](sibling-groups.md)
- [Reading and removing a run in batches](batched-reads.md)
- [The cost of a row in a batch](batch-row-cost.md)
- [The round trips of a removal, and the CPU time of a run's rows](removal-and-row-cost.md)
- [The round trips, log entries and memory of a publish](publish-round-trips.md)
- [Commit records](commit-records.md)
- [Following the bottleneck of a run](run-speed.md)
- [What a download costs, and a fragment on its server](download-cost.md)
- [Manifests of 10 million files](manifests.md)
- [What success means for publish, download and get](runs-and-local-files.md)
- [Ctrl-C against the end of the input](interrupted-input.md)
- [Running out of descriptors](descriptor-limit.md)

## S3

- [S3 gateway](s3-gateway.md)
- [S3 clients with their default options](s3-compatibility.md)
- [The cases of ceph/s3-tests that fail, and why](s3-tests-results.md)
- [Recognizing a retried S3 write](s3-retries.md)
- [Mixed versions through S3](read-sessions.md)
- [The limits of the range guard, and why its rules are frozen](range-guard-limits.md)
- [A reader's first request for a key](first-open.md)
- [The gateway's CPU time per operation](gateway-cpu.md)
- [Cheap requests on a saturated gateway](gateway-scheduling.md)
- [What a peer can hold without finishing a request](anonymous-connections.md)
- [The S3 tail at 2,000 operations a second per gateway](s3-tail.md)

## Transport, CPU and overload

- [RPC transport and routing](rpc.md)
- [Payloads outside the TLS records](detached-payloads.md)
- [Reaching a leader through a replica](tunnels.md)
- [A new client's first get](short-handshake.md)
- [Thousands of clients that start together](new-clients.md)
- [Connections by the size of a run](connections-by-size.md)
- [TCP settings](tcp-settings.md)
- [One goroutine for many connections](shared-poller.md)
- [The processor governor on contended machines](processor-governor.md)
- [Small operations](small-operations.md)
- [CPU per operation, and the runtime's mechanisms](cpu-per-operation.md)
- [The servers' CPU under `peak`, and fixed replica sets](server-cpu.md)
- [The cost of a small get](small-gets.md)
- [Overload control](overload.md)
- [Isolating access keys, and telling a stall from an overload](key-isolation.md)
- [Admission by measured saturation](admission.md)
- [Ending an overload, and what saturation adds to a run](overload-state.md)

## Monitoring

- [Tracing](tracing.md)
- [A status page for outages](status-page.md)
- [A blocked log](blocked-log.md)

## Testing

- [The schedule of CI](ci-schedule.md)
- [Fault testing](fault-testing.md)
- [Runs of the fault harness, and the mutants that it detects](fault-harness-runs.md)
- [How strict the recovery tests are](recovery-tests.md)
- [Tests that were loosened](loosened-tests.md)
- [What the workload of the fault harness missed](fault-workload.md)
- [Faults during replica moves](faults-during-moves.md)
- [Checking watches and lost files in the fault harness](harness-files-and-watches.md)
- [Runs, rollbacks and recoveries in the fault harness](harness-runs-and-recovery.md)
- [An independent check of the promises for v0.5.0](promise-check.md)
- [Bugs found by reading the code](bugs.md)

## Measurements

- [The benchmark's method](benchmark-method.md)
- [Benchmarks for the targets](target-benchmarks.md)
- [The baseline](baseline.md)
- [v0.2.0 against v0.1.0 on one machine](steady-state-runs.md)
- [`peak` on disk: the bound, and a CPU regression](disk-bound.md)
- [Expired leases and intermittent pauses](pauses.md)
- [The slowest requests and the background work](tail-latency.md)
- [v0.3.0 against v0.2.0 on one machine](release-runs.md)
- [Figures of v0.1.0 to v0.3.0](earlier-figures.md)
- [Bottlenecks on the way to 240 servers](fleet.md)
- [The fleet's rate, and the tail that remains](fleet-tail.md)
- [The full cluster with a key for each client](full-fleet.md)
- [The fleet's tail: three releases on the same machines](fleet-comparison.md)
- [Where the time of the main job goes on a fleet](time-of-a-run.md)
- [The main job at full size, with watchers](main-job-at-full-size.md)
- [Bringing the main job near the limit](main-job-speed.md)
- [What the fixes of v0.6.0 cost](cost-of-fixes.md)
- [Costs that are products, on the way to 24,000 disks](thousand-servers.md)
- [A compact map, cached on disk](client-map.md)
- [Changing the coding, the rack rule and the replica count online](online-settings.md)
- [Re-coding a full stripe to a lower k](recoded-fragment-size.md)
- [Separate machines of two cores, before v0.2.0](earlier-fleet-figures.md)
- [MinIO and SeaweedFS on separate machines](peers-on-separate-machines.md)

## Bugs

- [One entry per bug, indexed by mechanism](bugs/README.md)
