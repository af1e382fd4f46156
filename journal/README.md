# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code
of its time, so a later one may supersede it. The [docs](../README.md#documentation) describe the present product.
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
- [Deleting a bucket and creating it again](bucket-deletion.md)
- [Driving ticks and deletes](ticks-and-deletes.md)
- [Where the collector keeps its unconfirmed fragments](unconfirmed-fragments.md)
- [Boundaries that could be removed](remaining-boundaries.md)

## Raft

- [The Raft event loop](raft-event-loop.md)
- [The shared Raft log and snapshots](raft-log.md)
- [Confirming reads](raft-reads.md)
- [Failover](raft-failover.md)
- [Membership changes](raft-membership.md)
- [A metadata server's packets](raft-packets.md)
- [Which shortcuts around the library stay](raft-shortcuts.md)
- [Comparing the replicas' state](raft-comparison.md)
- [Detecting an old metadata disk](rollback-check.md)
- [Recovery after a failed sync](failed-sync.md)

## Metadata servers

- [Rows of the shard state machine](shard-layout.md)
- [The metadata server's request paths](metadata-requests.md)
- [The metadata server's CPU](metadata-speed.md)
- [Stalls and the tail of the metadata servers](metadata-stalls.md)
- [Which mechanisms of the metadata servers pay](metadata-mechanisms.md)
- [Full metadata disks](metadata-space.md)
- [Hot shards, and the confirmation's round trip](hot-lookups.md)
- [Listings after a mass deletion](listing-tombstones.md)
- [Watching a prefix](watch.md)
- [Prefix grants, create grants and the audit log](grants-and-audit-log.md)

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
- [Finding and ordering repairs](repair.md)
- [An index by disk, and audits by digest](disk-index.md)
- [A cluster with 100 million objects](hundred-million.md)
- [Replaced disks and corrected labels](disk-replacement.md)
- [Refusing and cancelling drains](drain-cancellation.md)
- [Backing up the metadata](backup.md)
- [Losing a metadata majority](majority-loss.md)
- [Online recovery, and the cost of five replicas](online-recovery.md)
- [Running beside the previous release only](previous-release-only.md)

## The client

- [Client transfers: memory, pipelining and runs](client-transfers.md)
- [Large transfers](large-transfers.md)
- [Hedging reads and writes](hedging.md)
- [Hot objects](hot-objects.md)
- [What success means for publish, download and get](runs-and-local-files.md)
- [Ctrl-C against the end of the input](interrupted-input.md)
- [Running out of descriptors](descriptor-limit.md)

## S3

- [S3 gateway](s3-gateway.md)
- [S3 clients with their default options](s3-compatibility.md)
- [Recognizing a retried S3 write](s3-retries.md)
- [Mixed versions through S3](read-sessions.md)
- [Cheap requests on a saturated gateway](gateway-scheduling.md)
- [What a peer can hold without finishing a request](anonymous-connections.md)
- [The S3 tail at 2,000 operations a second per gateway](s3-tail.md)

## Transport, CPU and overload

- [RPC transport and routing](rpc.md)
- [A new client's first get](short-handshake.md)
- [TCP settings](tcp-settings.md)
- [One goroutine for many connections](shared-poller.md)
- [The processor governor on contended machines](processor-governor.md)
- [Small operations](small-operations.md)
- [CPU per operation, and the runtime's mechanisms](cpu-per-operation.md)
- [Overload control](overload.md)
- [Isolating access keys, and telling a stall from an overload](key-isolation.md)
- [Admission by measured saturation](admission.md)

## Monitoring

- [Tracing](tracing.md)
- [A status page for outages](status-page.md)
- [A blocked log](blocked-log.md)

## Testing

- [Fault testing](fault-testing.md)
- [How strict the recovery tests are](recovery-tests.md)
- [What the workload of the fault harness missed](fault-workload.md)
- [Faults during replica moves](faults-during-moves.md)
- [Checking watches and lost files in the fault harness](harness-files-and-watches.md)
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
- [One machine with v0.1.0 and v0.2.0](earlier-figures.md)
- [Bottlenecks on the way to 240 servers](fleet.md)
- [The fleet's rate, and the tail that remains](fleet-tail.md)
- [The full cluster with a key for each client](full-fleet.md)
- [Separate machines of two cores, before v0.2.0](earlier-fleet-figures.md)

## Bugs

- [An abandoned request reopened a key in mid-read](bugs/abandoned-open-reopens-key.md)
- [The map of a failed `recover` later replaced the live map](bugs/abandoned-recover-reverts-map.md)
- [An aborted write appeared after a recovery](bugs/aborted-write-appears.md)
- [An applied change of a bucket was reported as refused](bugs/applied-bucket-change-reported-as-refused.md)
- [A crash lost the audit records of acknowledged deletes](bugs/audit-log-loses-deletes.md)
- [`aws s3 cp` succeeded without downloading](bugs/aws-crt-download-skipped.md)
- [`aws s3 cp --no-overwrite` exited with 0 and stored nothing](bugs/aws-no-overwrite-silent-refusal.md)
- [A replaced generation served backups and denied new buckets](bugs/backup-copies-replaced-generation.md)
- [A backup succeeded with a history that the cluster had lost](bugs/backup-keeps-lost-history.md)
- [After a reused term, the backup kept the lost history](bugs/backup-misses-reused-term.md)
- [After lost commits, the backup joined two histories](bugs/backup-splices-histories.md)
- [The backup trusted a diverged replica again](bugs/backup-trusts-diverged-source-again.md)
- [One permanent bad sector made every start rebuild the index](bugs/bad-sector-repeats-index-rebuild.md)
- [Behind a TCP load balancer, one client closed the connections of others](bugs/balancer-shares-anonymous-budget.md)
- [An SDK's retry undid a later change of a bucket](bugs/bucket-retry-applied-twice.md)
- [Commands exited with 130 although their change took effect](bugs/bucket-update-commits-with-exit-130.md)
- [A cancelled `GetFile` or `PutFile` opened its FIFO later](bugs/cancelled-call-opens-fifo.md)
- [`status --wait` ignored a drain while a recovery was unconfirmed](bugs/check-ignores-drain-before-confirmation.md)
- [The health check passed before a restored disk was audited](bugs/check-passes-on-old-disk.md)
- [The health check passed while puts were refused](bugs/check-passes-while-puts-are-refused.md)
- [A step of a client's clock made its next writes fail](bugs/client-clock-step-refuses-writes.md)
- [Wrong clocks expired new objects for good](bugs/clock-jump-expires-objects.md)
- [Clocks that are ahead together leave shards read-only (open)](bugs/clock-jump-makes-shards-read-only.md)
- [`Client.Close` left a `PutCommand` running, and hid an unknown outcome](bugs/close-leaves-calls-running.md)
- [One slow put cut a client's conditional writes to a tenth for good](bugs/commit-window-never-regrows.md)
- [`CompleteUpload` stored unchecked checksums](bugs/completion-trusts-part-checksums.md)
- [Overlapping changes of one bucket got 412](bugs/concurrent-bucket-changes-get-412.md)
- [A run of `recover` acted on an outdated survey](bugs/concurrent-recover-deletes-shards.md)
- [Two runs of `recover` left the cluster down for good](bugs/concurrent-recover-splits-map.md)
- [Two concurrent recursive undeletes restored no manifest](bugs/concurrent-undeletes-restore-no-manifest.md)
- [Idle clients crashed all metadata servers at the descriptor limit](bugs/connections-crash-metadata-servers.md)
- [Conditional writers of one small object stalled when they shared a client](bugs/contended-small-object-stalls.md)
- [Control failovers postponed repair](bugs/control-failovers-postpone-repair.md)
- [A copy took a changed source for unmodified](bugs/copy-misses-modified-source.md)
- [Multipart copies of identical bytes were refused](bugs/copy-of-identical-bytes-refused.md)
- [A copy's retry got another refusal than its first try](bugs/copy-retry-other-result.md)
- [One damaged byte in `backup.json` made the whole backup unusable](bugs/corrupt-backup-manifest.md)
- [Other bytes with the same CRC replaced immutable content](bugs/crc-collision-replaces-immutable.md)
- [A create grant changed another key's upload](bugs/create-grant-alters-foreign-upload.md)
- [An administrator's completion got the 403 of another key](bugs/create-grant-refusal-replayed-to-admin.md)
- [CRLF line ends accumulated in certificates](bugs/crlf-breaks-certificates.md)
- [One damaged bit in the control group's copy made the whole backup unusable](bugs/damaged-control-copy.md)
- [Small gets of an unreadable stripe read gigabytes](bugs/damaged-stripe-verified-endlessly.md)
- [A get's deadline hid `ErrUnreadable`](bugs/deadline-hides-unreadable.md)
- [A delete during an opening request let a reader mix two contents](bugs/delete-during-reopen-mixes-ranges.md)
- [A replica that differed from all others kept leading](bugs/diverged-leader-keeps-serving.md)
- [A download that was killed during its moves could not be repeated on another host](bugs/download-cannot-restart-after-marker.md)
- [A download could not be repeated after two kills on different hosts](bugs/download-cannot-restart-after-two-kills.md)
- [A download deleted the staging directory of a running download](bugs/download-deletes-running-download.md)
- [At a low descriptor limit, a download failed at its end and deleted its files](bugs/download-discards-files-at-descriptor-limit.md)
- [A download discarded its progress after an expired lease, and within a retained file](bugs/download-discards-progress.md)
- [A download failed while its run was undeleted](bugs/download-fails-during-undelete.md)
- [A download failed under a umask that removes a permission of the owner](bugs/download-fails-with-restrictive-umask.md)
- [A publisher could make world-writable files on the downloading machine](bugs/download-trusts-links-and-modes.md)
- [Draining a sole metadata server with a bad sector deleted the shard's only copy](bugs/drain-discards-sole-replica.md)
- [A drain finished before a recovery was confirmed](bugs/drain-finishes-before-confirmation.md)
- [A server of an empty cluster voted in the original groups](bugs/empty-cluster-server-votes.md)
- [Versions outlived the acknowledged end of a retention](bugs/ended-retention-keeps-versions.md)
- [`--exclude` omitted files that its glob did not describe](bugs/exclude-omits-other-files.md)
- [A new lifecycle rule deleted the files of a successful `publish`](bugs/expiry-breaks-published-run.md)
- [A pass deleted the files of a restored run](bugs/expiry-breaks-undeleted-run.md)
- [A failed change of a bucket applied after a later one](bugs/failed-bucket-change-follows-later-one.md)
- [A cancelled or uncommitted deletion removed a bucket after CreateBucket](bugs/failed-deletion-follows-creation.md)
- [A put that got 503 replaced a later acknowledged put](bugs/failed-put-replaces-later-put.md)
- [A failed `recover` with a fast clock destroyed the recovered cluster](bugs/failed-recover-with-fast-clock.md)
- [A start on the wrong machine destroyed a healthy metadata store](bugs/failed-start-takes-over-name.md)
- [One failed `stat` at a start deleted the metadata database](bugs/failed-stat-deletes-database.md)
- [A publisher that succeeded left its claim](bugs/finished-publisher-leaves-claim.md)
- [With --follow-links, a run lacked a file whose target was inaccessible](bugs/follow-links-omits-inaccessible-target.md)
- [A form's field forged the audited address](bugs/form-field-forges-audit-address.md)
- [A frozen disk stopped serving reads at the first uncached segment](bugs/frozen-disk-cold-segment.md)
- [Disks whose writes hung counted as unreadable](bugs/frozen-disks-fsck.md)
- [A backup's own leftover files kept it from resuming](bugs/full-disk-blocks-resumption.md)
- [A test of full metadata disks raced with a compaction](bugs/full-disk-test-races-compaction.md)
- [One full rack refused every put and stopped all repair](bugs/full-rack.md)
- [Beside a full metadata server, an emptied one stopped all writes](bugs/full-replica-blocks-rebuild.md)
- [A shard that had just become full left puts with an unknown outcome](bugs/full-shard-refuses-retry.md)
- [A gateway read from and wrote to an empty cluster](bugs/gateway-uses-empty-cluster.md)
- [A get dropped the user attributes of a read-only file with an ACL](bugs/get-drops-user-attributes.md)
- [`GetTo` panicked if its writer returned -1](bugs/get-panics-on-invalid-count.md)
- [A class in a glob matched the separator](bugs/glob-class-matches-separator.md)
- [A replaced generation served after a partition healed](bugs/healed-partition-serves-old-generation.md)
- [One hung disk kept its server's hard disks from opening](bugs/hung-disk-blocks-start.md)
- [A hung disk could not be replaced](bugs/hung-disk-replacement.md)
- [A metadata server with a hung disk was never replaced](bugs/hung-metadata-disk-is-never-replaced.md)
- [A leader whose disk reads hung kept its shards](bugs/hung-reads-keep-leadership.md)
- [A hung metadata disk held requests that the next leader could answer](bugs/hung-metadata-disk-holds-requests.md)
- [The manual's advice failed for an `IdempotencyKey`](bugs/idempotency-key-advice.md)
- [Idle connections took all descriptors of a gateway](bugs/idle-connections-exhaust-descriptors.md)
- [An ignored open let a download mix two versions](bugs/ignored-open-mixes-versions.md)
- [Forms and links committed a body that failed its digest](bugs/ignored-upload-checksums.md)
- [Conditions of S3 writes were ignored](bugs/ignored-write-conditions.md)
- [One flipped bit in an index's MANIFEST made a storage server panic at every start](bugs/index-manifest-crash-loop.md)
- [One flipped bit in an index's MANIFEST destroyed live fragments](bugs/index-manifest-loses-data.md)
- [`init` accepts labels that it promises to refuse](bugs/init-accepts-conflicting-labels.md)
- [`init` discarded the only admin key](bugs/init-discards-admin-key.md)
- [`init` replaced a cluster's files with those of a new cluster](bugs/init-without-secrets.md)
- [Lowering `inline_limit` failed valid puts](bugs/inline-limit-change-aborts-put.md)
- [The manifest of an interrupted `publish` committed after the cleanup](bugs/interrupted-publish-commits-later.md)
- [An interrupted `undelete --recursive` restored manifests after a removal](bugs/interrupted-undelete-restores-manifest-late.md)
- [One IPv6 host made a gateway close every new connection](bugs/ipv6-host-locks-out-gateway.md)
- [A replaced generation deleted fragments behind a partition](bugs/isolated-generation-deletes-fragments.md)
- [Metadata servers that were cut off together renewed each other's lease](bugs/isolated-servers-renew-each-other.md)
- [Keys with one XXH3-64 shared their closed uploads](bugs/key-hash-collision-closes-upload.md)
- [Keys with one XXH3-64 shared their write outcomes](bugs/key-hash-collision-drops-delete.md)
- [A key's history was empty after a leader change](bugs/key-history-empty-after-leader-change.md)
- [A delayed change undid a confirmed bucket setting](bugs/late-change-undoes-confirmed-setting.md)
- [Late deletes of a removal damaged a later run](bugs/late-deletes-damage-republished-run.md)
- [A delayed manifest followed the delete that `publish` had advised](bugs/late-manifest-follows-advised-delete.md)
- [A leader's crash lost the reopen by a reader's own put](bugs/leader-crash-loses-own-reopen.md)
- [A leader's crash let downloads mix versions](bugs/leader-crash-mixes-ranges.md)
- [The generation lease refuses reads within the boundary of P1 (open)](bugs/lease-refuses-reads.md)
- [A starting metadata server could panic in its lease renewal](bugs/lease-renewal-panics.md)
- [A server that missed `recover` answered "bucket not found"](bugs/leftover-server-serves-empty-map.md)
- [A malformed lifecycle filter expired the whole bucket](bugs/lifecycle-filter-ignored.md)
- [A listing hides a lost read session (open)](bugs/listing-hides-lost-session.md)
- [The recovery of lost commits put objects into another bucket](bugs/lost-commit-recovery-mixes-buckets.md)
- [`key revoke` confirmed a revocation that a recovery had lost](bugs/lost-revocation-is-confirmed.md)
- [After a lost session, `mc mv` deleted a source that it had truncated](bugs/lost-session-lets-mc-delete-source.md)
- [The range guard misses a recreated key after a lost session (open)](bugs/lost-session-misses-recreated-key.md)
- [A checksum type in lower case was refused](bugs/lowercase-checksum-type-refused.md)
- [`maintenance start` ignored a lost server after a control failover](bugs/maintenance-after-control-failover.md)
- [`maintenance start` counted a diverged replica as usable](bugs/maintenance-counts-diverged-replica.md)
- [`maintenance start` accepted a rack that was being relabeled](bugs/maintenance-during-relabeling.md)
- [A maintenance raised `CpstoreDeletesStalled`](bugs/maintenance-raises-alert.md)
- [`maintenance start` ignored fragments that an online disk lacked](bugs/maintenance-with-degraded-stripes.md)
- [`MakeImmutable` took effect after `ErrUnavailable`](bugs/make-immutable-commits-after-unavailable.md)
- [`MakeImmutable` reported an existing key as absent](bugs/make-immutable-reports-absent-key.md)
- [Pebble panicked after a failed manifest write](bugs/manifest-write-panic.md)
- [A file that was written through a mapping was stored as a mixture, on overlayfs and tmpfs](bugs/mapped-write-stores-mixed-file.md)
- [`mc ls` lets `mc mv` delete a source that it has truncated (open)](bugs/mc-listing-lets-move-delete-source.md)
- [`mc mv` deleted a null version that it had truncated](bugs/mc-move-deletes-null-version.md)
- [`mc cp --checksum` sometimes sends an invalid signature](bugs/mc-signs-another-date.md)
- [`mc cp --attr K K` restored old content over a concurrent put](bugs/mc-self-copy-lost-write.md)
- [`mc cp` and `mc mirror` truncate an object that has grown (open)](bugs/mc-truncated-download.md)
- [Under another program name, `mc mv` deleted a source that it had truncated](bugs/mc-under-other-name-deletes-source.md)
- [Metadata disks filled to their last byte, and stayed full](bugs/metadata-disks-fill-for-good.md)
- [The health check passed with a metadata majority in one rack](bugs/metadata-majority-in-one-rack.md)
- [One flipped bit in a metadata server's MANIFEST returned older versions](bugs/metadata-manifest-stale-reads.md)
- [A truncated table kept a metadata server down](bugs/metadata-table-not-quarantined.md)
- [`/metrics` named buckets and their sizes without a login](bugs/metrics-name-buckets.md)
- [A recovery trusted a minority of the clocks](bugs/minority-clocks-block-puts-after-recovery.md)
- [Two wrong clocks among 11 machines expired new objects](bugs/minority-clocks-expire-objects.md)
- [Admin commands were silently weaker under leaders of v0.2.0](bugs/mixed-release-admin-commands.md)
- [A server-side move committed a truncated copy](bugs/multipart-copy-truncated.md)
- [A self-copy in parts restored old content](bugs/multipart-self-copy-lost-write.md)
- [The ETag of a native multipart object claimed one part](bugs/native-upload-etag-claims-one-part.md)
- [Publishers of nested write-once prefixes could block each other](bugs/nested-publishers-block-prefix.md)
- [A self-copy of the null version lost a concurrent put](bugs/null-version-self-copy-lost-write.md)
- [A replaced flash disk deleted the live index on its replacement](bugs/old-flash-deletes-new-index.md)
- [A gateway of v0.2.0 read and deleted the wrong version](bugs/old-gateway-ignores-version-id.md)
- [The `recover` of v0.3.0 fenced groups of upgraded servers, and then failed](bugs/old-recover-fences-groups.md)
- [Older clients could not put after disk replacements](bugs/old-writers-fail-after-replacements.md)
- [`sync.Once` around a request hung simulated tests](bugs/once-stops-simulated-time.md)
- [The first backlog of an overload waited for half a minute](bugs/overload-backlog-waits.md)
- [A download by part number continued in other parts](bugs/part-number-download-corrupt.md)
- [A partitioned gateway acknowledged a deleted bucket](bugs/partitioned-gateway-acknowledges-bucket.md)
- [A paused server expired objects under a removed rule](bugs/paused-expiry-outlives-rule.md)
- [A piped put committed a killed producer's partial output](bugs/pipe-commits-truncated-output.md)
- [polars and the Ruby SDK truncated an object that had grown](bugs/polars-and-ruby-truncated-download.md)
- [A presigned download mixed versions across a gateway's upgrade](bugs/presigned-read-across-upgrade.md)
- [Publish accepted a manifest that no watch reports](bugs/publish-accepts-manifest-without-content-type.md)
- [`publish` advised deleting the files of another run](bugs/publish-advises-deleting-published-files.md)
- [`publish` committed a manifest after a removal had deleted its files](bugs/publish-commits-manifest-after-rm.md)
- [Publish exited with 1 over another program's manifest.json](bugs/publish-exits-1-over-foreign-manifest.md)
- [`publish` exited with "object not found" during a removal](bugs/publish-exits-3-during-rm.md)
- [Publishing a run again left its unreadable files unreadable](bugs/publish-keeps-unreadable-files.md)
- [A conflict with a deleted key left a write-once prefix unusable](bugs/publish-misses-deleted-write-once-key.md)
- [After a restore, an upload committed parts whose fragments were gone](bugs/publish-resumes-reclaimed-upload.md)
- [Publish stored the remains of an unfinished download below the top level](bugs/publish-stores-unfinished-download.md)
- [`publish` timed out on a link of 7 MB/s](bugs/publish-times-out-on-slow-link.md)
- [PutCommand did not end with its context](bugs/put-command-outlives-context.md)
- [`PutCommand` outlasted its context on a stalled input](bugs/put-command-waits-for-input.md)
- [put --exec left its command running after the put had failed](bugs/put-exec-keeps-command-after-failure.md)
- [`Put` called an immutable version mutable](bugs/put-omits-inherited-immutability.md)
- [A pyarrow dataset truncated a small file](bugs/pyarrow-small-file-truncated.md)
- [A damaged metadata server could not rebuild its store on a disk over half full](bugs/quarantine-fills-metadata-disk.md)
- [Two racing publishers left a write-once prefix unusable](bugs/racing-publishers-block-prefix.md)
- [`TestRandomFaults` read a removed replica](bugs/raft-test-reads-removed-replica.md)
- [The range guard forgot readers](bugs/range-guard-lost-pairs.md)
- [A second rclone job let the first mix versions](bugs/rclone-sends-no-if-match.md)
- [Storage servers that started read-only accepted a rolled-back metadata store](bugs/read-only-witness-accepts-rollback.md)
- [Added metadata servers formed a second cluster](bugs/readded-initial-servers.md)
- [A reader kept an old size although it had reopened the key](bugs/reader-uses-old-size.md)
- [`recover` gave up a survivor that restarted, which then deleted its replicas](bugs/recover-gives-up-restarting-survivor.md)
- [`recover` ignored the state of damaged, diverged and replaced stores](bugs/recover-ignores-damaged-replicas.md)
- [`recover` without `--backup` lost writes that the backup had](bugs/recover-ignores-newer-backup.md)
- [A recovery turned off a retention that the bucket reported](bugs/recovery-disables-retention.md)
- [A read continued in the version that a recovery restored](bugs/recovery-mixes-ranges.md)
- [The recovery procedure left a manifest without its files](bugs/recovery-procedure-leaves-manifest.md)
- [A refused copy got 500 after a recovery](bugs/refused-copy-after-recovery.md)
- [A reload of `disk_classes` took the disk offline for 10 s](bugs/reload-takes-disk-offline.md)
- [`recover` panicked if a drained metadata server still ran](bugs/removed-server-is-target.md)
- [A repeated `publish` advised deleting a file of another run](bugs/repeated-publish-advises-harmful-delete.md)
- [A repeated `publish` succeeded without a manifest](bugs/repeated-publish-succeeds-without-manifest.md)
- [A repeated put printed metadata that was not stored](bugs/repeated-put-prints-unstored-metadata.md)
- [A repeated Go put returned metadata that was not stored](bugs/repeated-put-returns-unstored-metadata.md)
- [A replaced control leader could make a node call a valid key unknown](bugs/replaced-leader-denies-new-key.md)
- [A replaced metadata server evicted its successor](bugs/replaced-servers-boot-again.md)
- [Replacements with the old host names pass the check for running servers (open)](bugs/repointed-names-keep-old-generation.md)
- [The spelling of a rack or machine cannot be corrected](bugs/respelled-rack-is-refused.md)
- [A restaged `Put` stored a file that had changed](bugs/restaged-put-stores-changed-file.md)
- [A restarted whole GET bypassed the range guard](bugs/restarted-get-skips-range-guard.md)
- [The range guard forgot readers after a restart, and did not refuse](bugs/restarted-majority-loses-sessions.md)
- [An interrupted restore could not be continued](bugs/restore-waits-for-unenrolled-target.md)
- [A restored manifest lacked files](bugs/restored-manifest-lacks-files.md)
- [A server that resumed after its copy had run lost commits](bugs/resumed-server-loses-commits.md)
- [A resumed watch reported an older version of a key after a newer one](bugs/resumed-watch-reports-older-version.md)
- [A retention was accepted beside a gateway of v0.2.0](bugs/retention-beside-old-gateway.md)
- [A retransmitted open request reopened a key in mid-read](bugs/retransmitted-open-reopens-key.md)
- [A retried GET mixed two versions after a lost session](bugs/retried-get-after-lost-session.md)
- [A retried GET mixed two versions after the upgrade](bugs/retried-get-after-upgrade.md)
- [A retry after a cut body mixed two versions](bugs/retried-get-mixes-versions.md)
- [Replaced disks that returned together hid acknowledged puts](bugs/returned-disks-hide-puts.md)
- [Lost metadata disks were quarantined when they returned](bugs/returned-disks-quarantined.md)
- [A revoked key and a removed rule returned after a restore](bugs/revoked-key-and-rule-return.md)
- [A revoked key kept its S3 connections](bugs/revoked-key-keeps-connections.md)
- [`key revoke` succeeded while nodes still accepted the key](bugs/revoked-key-on-partitioned-gateway.md)
- [A removal that spanned a recovery left a manifest without its files](bugs/rm-continues-after-recovery.md)
- [A removal deleted the files of a new run before its manifest](bugs/rm-deletes-files-before-manifest.md)
- [`rm --recursive` ignored an enclosing manifest of an unknown version](bugs/rm-ignores-later-manifest.md)
- [`rm PREFIX` did not report the delete marker that it added](bugs/rm-of-prefix-omits-delete-marker.md)
- [A removal with a narrow grant left a manifest without its files](bugs/rm-with-narrow-grant-breaks-run.md)
- [The check of the runs kept a manifest above other multipart content](bugs/run-check-accepts-other-multipart-content.md)
- [The check of the runs kept a manifest above another run's files](bugs/run-check-keeps-manifest-above-other-run.md)
- [A recovery that lost nothing broke a complete run](bugs/run-check-renames-file-of-complete-run.md)
- [The check of the runs renamed manifests that had lost nothing](bugs/run-check-renames-intact-run.md)
- [The check of the runs skipped a manifest with a charset](bugs/run-check-skips-manifest-with-charset.md)
- [The check of the runs skipped a manifest without a content type](bugs/run-check-skips-untyped-manifest.md)
- [The check of the runs waited for each unreadable run](bugs/run-check-waits-for-each-unreadable-run.md)
- [`publish` still timed out at 6 MB/s, and with a high concurrency](bugs/run-window-never-shrinks.md)
- [`s3cmd mv` committed a truncated copy](bugs/s3cmd-move-truncated.md)
- [s3cmd could not copy in parts](bugs/s3cmd-multipart-copy-refused.md)
- [s3fs-fuse used the kernel's old size (open for appends)](bugs/s3fs-fuse-stale-size.md)
- [s3fs-fuse read a truncated new version](bugs/s3fs-fuse-truncated-read.md)
- [s3fs for Python mixed or truncated a download](bugs/s3fs-truncated-download.md)
- [With a damaged block in each replica, the salvages destroyed a whole shard](bugs/salvage-destroys-every-replica.md)
- [After `recover`, one flipped bit made the only survivor quarantine all its shards](bugs/recover-quarantines-only-survivor.md)
- [`recover` gave up a quarantined store without a refusal](bugs/recover-ignores-quarantined-store.md)
- [A salvage never finished if the `OPTIONS` file was unreadable too](bugs/salvage-reads-options-file.md)
- [Under sustained writes, the scrubber never returned to old data](bugs/scrub-never-wraps.md)
- [A reader lost its fragments while a deletion of its bucket was undecided](bugs/sealed-bucket-expires-reader.md)
- [A second loss of flash took the hard disks offline](bugs/second-flash-failure.md)
- [A second publisher of a nested directory released the first one's claim](bugs/second-publisher-releases-live-claim.md)
- [Nested publishers that started together waited for `stage_timeout`](bugs/nested-publishers-wait-for-stage-timeout.md)
- [A reused term hides lost commits](bugs/reused-term-joins-histories.md)
- [A part's checksum was labeled `FULL_OBJECT`](bugs/part-checksum-labeled-full-object.md)
- [A retried copy named a source version that it had not copied](bugs/retried-copy-names-other-source.md)
- [`chmod` through s3fs-fuse truncated an object](bugs/s3fs-fuse-chmod-truncates.md)
- [A second quarantine deleted the first](bugs/second-quarantine-deletes-first.md)
- [A self-copy reverted acknowledged tags](bugs/self-copy-reverts-tags.md)
- [A literal semicolon in a query got 400](bugs/semicolon-in-presigned-url.md)
- [Acknowledged tags were lost beside an overwrite](bugs/set-tags-lost-to-overwrite.md)
- [The retry of a settings change undid a later change](bugs/settings-retry-undoes-later-change.md)
- [The shard's model test fails for rare seeds](bugs/shard-model-fails-for-rare-seeds.md)
- [A short rollback loses commits that one replica still has](bugs/short-rollback-loses-commits.md)
- [Clock skew reversed the times of a key's versions](bugs/skewed-leader-reverses-version-times.md)
- [--skip-existing omitted a run that was published after the command had started](bugs/skip-existing-omits-later-run.md)
- [--skip-existing reported old runs after a restart](bugs/skip-existing-reports-old-runs.md)
- [Slow commits nearly stopped shard time](bugs/slow-commits-stop-shard-time.md)
- [On a slow link, a put that got 503 still replaced a later put](bugs/slow-link-put-replaces-later-put.md)
- [A slow retry committed a second time](bugs/slow-retry-commits-twice.md)
- [With slow syncs, leaders handed over and no election completed](bugs/slow-syncs-leave-no-leader.md)
- [An upload that outlasts `write_id_retention` fails (open)](bugs/slow-upload-expires-id.md)
- [One split or lost vote left a group without a leader for 51 s](bugs/split-vote-lasts-51-seconds.md)
- [`Commit` stored the metadata of a later `Stage`](bugs/stage-keeps-caller-maps.md)
- [If-Modified-Since got 304 for changed content](bugs/stale-not-modified.md)
- [A metadata disk on which each sync took 15 s was never replaced](bugs/stalling-disk-is-never-replaced.md)
- [SIGHUP to `cpstore start` killed every node of the machine](bugs/start-sighup.md)
- [A status page whose URL had a fragment never reloaded](bugs/status-page-never-reloads.md)
- [The status page showed wrong figures and conditions](bugs/status-page-wrong-figures.md)
- [A suffix range of an empty object got 416](bugs/suffix-of-empty-object-refused.md)
- [A suspended metadata server kept its generation lease](bugs/suspended-server-keeps-lease.md)
- [`aws s3 sync` misses an overwrite during its copy](bugs/sync-misses-overwrite-during-copy.md)
- [A retry of PutObjectTagging tagged a later version](bugs/tagging-retry-applied-twice.md)
- [A TLS key update failed an upload that had lasted 10 s](bugs/tls-key-update-fails-upload.md)
- [bcftools and pyarrow mishandle a refused range (open)](bugs/tools-mishandle-refused-range.md)
- [A transient read error during recovery destroyed intact data](bugs/transient-read-error-destroys-data.md)
- [A transient read error of a summary destroyed intact fragments](bugs/transient-summary-error-destroys-fragments.md)
- [An aborted write appeared after a recovery, if the log had been truncated](bugs/truncated-log-hides-term-start.md)
- [An aborted write appeared after a recovery, if a term start was missing](bugs/term-start-gap-commits-aborted-write.md)
- [An aborted write appeared after a recovery, if the storage servers had changed](bugs/term-starts-not-saved-again.md)
- [A lost file of term starts counted toward a recovery's quorum](bugs/lost-term-starts-count-toward-quorum.md)
- [A hard disk's rebuild removed a summary that alone located a small fragment](bugs/hard-disk-rebuild-removes-summary.md)
- [A returning metadata server deleted a shard's last copy](bugs/replaced-replica-deleted-as-last-copy.md)
- [A survivor waited for storage servers that had been drained](bugs/survivor-waits-for-drained-servers.md)
- [Two bit errors in different shards stopped nearly every shard](bugs/two-bit-errors-stop-all-shards.md)
- [A second process reopens a key for the first (open)](bugs/two-processes-mix-ranges.md)
- [An uncommitted put replaced a saved version](bugs/uncommitted-put-replaces-saved-version.md)
- [`undelete --recursive` restored no run if one manifest expired meanwhile](bugs/undelete-aborts-on-expired-manifest.md)
- [`undelete --recursive` destroyed the null version that it should restore](bugs/undelete-destroys-null-version.md)
- [A plain `undelete --recursive` failed after `--version-id` had selected the run](bugs/undelete-fails-after-selected-run.md)
- [`undelete --recursive` ignored the run above its prefix](bugs/undelete-ignores-enclosing-manifest.md)
- [An undelete of a manifest's key published a run without files](bugs/undelete-of-manifest-publishes-empty-run.md)
- [`undelete --recursive` succeeded without restoring a nested run](bugs/undelete-omits-nested-run.md)
- [`undelete --recursive` overwrote a current nested run](bugs/undelete-overwrites-current-nested-run.md)
- [`undelete --recursive` refused a run that holds a copy of a manifest](bugs/undelete-refuses-run-with-copied-manifest.md)
- [`undelete --recursive` replaced a current run's file by a multipart version](bugs/undelete-replaces-multipart-file-of-current-run.md)
- [`undelete --recursive` replaced a run that was published meanwhile](bugs/undelete-replaces-new-run.md)
- [`undelete --recursive` reported an outage as a missing version](bugs/undelete-reports-outage-as-not-found.md)
- [`undelete --recursive` restored a manifest above other bytes](bugs/undelete-restores-wrong-content.md)
- [An undelete changes the result of point-in-time reads (open)](bugs/undelete-rewrites-version-history.md)
- [`undelete --recursive --version-id` deleted the current manifest and then failed](bugs/undelete-version-fails-after-delete.md)
- [`undelete --recursive --version-id` still refused after the advised delete](bugs/undelete-version-refuses-after-advised-delete.md)
- [`undelete --recursive --version-id` left neither run published](bugs/undelete-version-unpublishes-both-runs.md)
- [A follower released fragments that its durable copy needed](bugs/unfinished-snapshot-releases-hold.md)
- [A server that only sent heartbeats counted as up](bugs/unreachable-server-counts-as-up.md)
- [Unread downloads made a gateway hold twice its transfer budget](bugs/unread-downloads-fill-gateway.md)
- [One bad sector stopped the backup of every group](bugs/unreadable-backup-file.md)
- [`recover` ended its check of the runs without the unreadable manifests](bugs/unreadable-manifest-skips-run-check.md)
- [An unreadable map was replaced by that of a cluster that had formed again](bugs/unreadable-map-adopts-other-genesis.md)
- [One unreadable sector failed gets, and stopped its server after every start](bugs/unreadable-metadata-sector.md)
- [One unreadable sector stopped a node at every start](bugs/unreadable-sector-stops-start.md)
- [A storage server did not start with a read-only data directory](bugs/read-only-data-directory-stops-start.md)
- [An unrelated `manifest.json` stopped expiry for good](bugs/unrelated-manifest-stops-expiry.md)
- [Removals of other directories made `publish` fail](bugs/unrelated-rm-fails-publish.md)
- [Verify succeeded for a directory that had changed during the call](bugs/verify-misses-late-changes.md)
- [Verify missed a write through a mapping during the call](bugs/verify-misses-mapped-change.md)
- [Verify did not compare a file whose modification time is the zero time](bugs/verify-skips-file-with-zero-time.md)
- [A listing from a deleted version's ID omitted versions](bugs/version-id-marker-skips-versions.md)
- [After a read error, a listing of versions succeeded without some keys](bugs/version-listing-omits-keys-after-read-error.md)
- [A paged listing omitted a version that was undeleted between two pages](bugs/version-listing-omits-undeleted.md)
- [A purge of versions made deleted runs current](bugs/version-purge-reports-deleted-runs.md)
- [Acknowledged tags of a named version were lost beside an undelete](bugs/version-tags-lost-to-undelete.md)
- [A Version 2 link to one version returned another](bugs/version2-link-drops-version-id.md)
- [A Version 2 link lasted ten years, and listed other prefixes](bugs/version2-link-exceeds-scope.md)
- [A change of versioning ended the retention that a recovery had kept](bugs/versioning-drops-kept-retention.md)
- [A bucket with versioning and no retention lost its earlier versions](bugs/versioning-expires-versions.md)
- [A virtual-host listing was empty](bugs/virtual-host-listing-is-empty.md)
- [A write reached another bucket than its host named](bugs/virtual-host-write-reaches-other-bucket.md)
- [The open `Wait` calls of a client made its puts fail](bugs/waits-block-puts.md)
- [A watch that started during an outage exited, and wait reported a timeout that was never set](bugs/watch-exits-when-started-in-outage.md)
- [A watch ignored SIGTERM while its pipe was full, and then repeated lines](bugs/watch-ignores-sigterm-on-full-pipe.md)
- [A watch lost lines at a power failure](bugs/watch-loses-lines-at-power-loss.md)
- [watch --runs never reported a run whose manifest was copied before its files](bugs/watch-misses-completed-copy.md)
- [watch --runs never reported a run with an empty prefix](bugs/watch-misses-run-without-prefix.md)
- [A watch that started in an outage outlived its reader](bugs/watch-outlives-reader-at-start.md)
- [watch --runs reported a run's own manifest.json](bugs/watch-reports-nested-manifest.md)
- [watch --runs reported an older manifest of a key after the newer one](bugs/watch-reports-older-manifest-last.md)
- [watch --runs reported a saved copy of another run's manifest](bugs/watch-reports-saved-manifest.md)
- [The metadata watchdog refused reads that no other replica could answer](bugs/watchdog-refuses-servable-reads.md)
- [A single metadata server did not start after all addresses had changed](bugs/address-change-stops-single-server.md)
- [A background put committed after Ctrl-C](bugs/background-put-ignores-interrupt.md)
- [The retry of a committed completion got 404 from a gateway of v0.3.0](bugs/completion-retry-across-releases.md)
- [`confirm-recovery` downloaded every multipart file of every run](bugs/confirmation-reads-multipart-files.md)
- [Expiry undid deletes under suspended versioning](bugs/expiry-removes-new-null-marker.md)
- [A full disk blocked the start of a server with replaced replicas](bugs/full-disk-blocks-fence.md)
- [The history IDs masked the mutant for appends](bugs/history-ids-mask-append-mutant.md)
- [An ignored backup of a later term was neither reported nor archived](bugs/ignored-backup-of-later-term.md)
- [A key whose secret was not printed stayed active](bugs/key-create-leaves-unprinted-key.md)
- [A listing ignored the first signal while its pipe was full](bugs/ls-ignores-signal-at-full-pipe.md)
- [`maintenance start` approved an outage of every shard](bugs/maintenance-stops-all-shards.md)
- [Gateways of v0.3.0 and v0.4.0 take mc for two readers](bugs/mc-reader-differs-across-releases.md)
- [Ranges with `versionId=null` mixed two versions after a plain HEAD](bugs/null-version-mixes-ranges.md)
- [A ranged read mixed two versions if the overwrite preceded revision 3](bugs/overwrite-before-upgrade-mixes-ranges.md)
- [The test of a busy Raft link's packets was flaky](bugs/packet-count-test.md)
- [A probe failed a put whose condition had become true](bugs/probe-fails-valid-put.md)
- [`publish` did not warn of a link whose target was excluded](bugs/publish-omits-warning-for-excluded-target.md)
- [A put stored a descriptor that its caller had not passed](bugs/put-stores-runtime-descriptor.md)
- [`recover` forgot the unusable replicas of a server that stopped](bugs/recover-forgets-unusable-replicas.md)
- [A repeated, refused `publish` makes the running one exit with 6 (open)](bugs/refused-publisher-fails-running-publisher.md)
- [A replaced disk took the node's state directory with it](bugs/replaced-disk-loses-state-directory.md)
- [A server that had missed a restore deleted the last copy of later writes](bugs/returning-server-deletes-later-commits.md)
- [The documented rollback destroyed single replicas](bugs/rollback-destroys-single-replicas.md)
- [The rolling restart's load was refused on shared cores](bugs/rolling-restart-refused-without-cpu.md)
- [A running metadata server deleted a shard's last copy](bugs/running-server-deletes-last-copy.md)
- [Publishers of different directories at one path left a write-once prefix unusable](bugs/same-path-publishers-block-prefix.md)
- [`recover` did not ask for a backup that its survivor had missed](bugs/survivor-misses-first-backup.md)
- [`undelete --dry-run --version-id` succeeded where the command exits with 4](bugs/undelete-dry-run-misses-refusal.md)
- [An undelete restored another `null` version than it had checked](bugs/undelete-restores-replaced-null-version.md)
- [`undelete --version-id` refuses a run if the later one holds a copy of a manifest (open)](bugs/undelete-version-refused-by-copied-manifest.md)
- [`verify --include` succeeded beside an unreadable directory](bugs/verify-include-skips-unreadable-directory.md)
- [`verify` reported "too many open files" as a difference](bugs/verify-reports-descriptor-limit-as-difference.md)
- [A watch of a suffix accepted the cursor of a watch of runs](bugs/watch-cursor-ignores-runs-flag.md)
- [A watch died of SIGPIPE](bugs/watch-dies-of-sigpipe.md)
- [A request timeout of 0 failed administrative commands](bugs/zero-request-timeout.md)
