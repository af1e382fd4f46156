# Bugs by mechanism

Each entry records one bug: its cause, the options that were tried, and the fix. Read a section before you change its mechanism.
List a new entry under the mechanism that failed. [Smaller bugs](../bugs.md), found by reading the code or by the fault harness, share one file.

## Retries, conditions and immutable content

- [Conditional writers of one small object stalled when they shared a client](contended-small-object-stalls.md)
- [Multipart copies of identical bytes were refused](copy-of-identical-bytes-refused.md)
- [A copy's retry got another refusal than its first try](copy-retry-other-result.md)
- [Other bytes with the same CRC replaced immutable content](crc-collision-replaces-immutable.md)
- [A put that got 503 replaced a later acknowledged put](failed-put-replaces-later-put.md)
- [The manual's advice failed for an `IdempotencyKey`](idempotency-key-advice.md)
- [Lowering `inline_limit` failed valid puts](inline-limit-change-aborts-put.md)
- [Keys with one XXH3-64 shared their closed uploads](key-hash-collision-closes-upload.md)
- [Keys with one XXH3-64 shared their write outcomes](key-hash-collision-drops-delete.md)
- [`MakeImmutable` took effect after `ErrUnavailable`](make-immutable-commits-after-unavailable.md)
- [`MakeImmutable` reported an existing key as absent](make-immutable-reports-absent-key.md)
- [A new completion got the 412 of an earlier call](new-completion-gets-old-refusal.md)
- [A retry committed twice after a pause of its gateway](paused-retry-commits-twice.md)
- [A probe failed a put whose condition had become true](probe-fails-valid-put.md)
- [`Put` called an immutable version mutable](put-omits-inherited-immutability.md)
- [A repeated put printed metadata that was not stored](repeated-put-prints-unstored-metadata.md)
- [A repeated Go put returned metadata that was not stored](repeated-put-returns-unstored-metadata.md)
- [A retried copy named a source version that it had not copied](retried-copy-names-other-source.md)
- [On a slow link, a put that got 503 still replaced a later put](slow-link-put-replaces-later-put.md)
- [A slow retry committed a second time](slow-retry-commits-twice.md)
- [A retry of PutObjectTagging tagged a later version](tagging-retry-applied-twice.md)

## Clocks and the ID horizon

- [After a suspension, a leader accepted a put past its deadline](suspended-leader-accepts-late-put.md)
- [A step of a client's clock made its next writes fail](client-clock-step-refuses-writes.md)
- [Wrong clocks expired new objects for good](clock-jump-expires-objects.md)
- [Clocks that are ahead together leave shards read-only (open)](clock-jump-makes-shards-read-only.md)
- [A recovery trusted a minority of the clocks](minority-clocks-block-puts-after-recovery.md)
- [Two wrong clocks among 11 machines expired new objects](minority-clocks-expire-objects.md)
- [Clock skew reversed the times of a key's versions](skewed-leader-reverses-version-times.md)
- [Slow commits nearly stopped shard time](slow-commits-stop-shard-time.md)
- [An upload that outlasts `write_id_retention` failed](slow-upload-expires-id.md)
- [Two wrong clocks set a cluster's time while two metadata servers were down](two-clocks-decide-poll.md)

## Retention, versions and expiry

- [DeleteObjects of two versions needed a read grant](delete-objects-needs-read-grant.md)
- [Versions outlived the acknowledged end of a retention](ended-retention-keeps-versions.md)
- [A new lifecycle rule deleted the files of a successful `publish`](expiry-breaks-published-run.md)
- [Expiry undid deletes under suspended versioning](expiry-removes-new-null-marker.md)
- [A key's history was empty after a leader change](key-history-empty-after-leader-change.md)
- [A malformed lifecycle filter expired the whole bucket](lifecycle-filter-ignored.md)
- [A paused server expired objects under a removed rule](paused-expiry-outlives-rule.md)
- [A recovery turned off a retention that the bucket reported](recovery-disables-retention.md)
- [A refused purge made deleted runs current again](refused-purge-restores-versions.md)
- [A shorter retention destroyed retained runs without a warning](shorter-retention-destroys-runs.md)
- [A shorter retention without `--force` destroyed a run that was removed meanwhile](shorter-retention-races-with-removal.md)
- [An uncommitted put replaced a saved version](uncommitted-put-replaces-saved-version.md)
- [An unrelated `manifest.json` stopped expiry for good](unrelated-manifest-stops-expiry.md)
- [A listing from a deleted version's ID omitted versions](version-id-marker-skips-versions.md)
- [After a read error, a listing of versions succeeded without some keys](version-listing-omits-keys-after-read-error.md)
- [A change of versioning ended the retention that a recovery had kept](versioning-drops-kept-retention.md)
- [A bucket with versioning and no retention lost its earlier versions](versioning-expires-versions.md)
- [GetBucketVersioning reported a status that some shard did not apply](versioning-reported-before-shards.md)

## Undelete

- [`undelete --recursive` succeeded for a part of a run](undelete-succeeds-without-manifest.md)
- [Two concurrent recursive undeletes restored no manifest](concurrent-undeletes-restore-no-manifest.md)
- [A download failed while its run was undeleted](download-fails-during-undelete.md)
- [A pass deleted the files of a restored run](expiry-breaks-undeleted-run.md)
- [An interrupted `undelete --recursive` restored manifests after a removal](interrupted-undelete-restores-manifest-late.md)
- [`undelete --recursive` restored no run if one manifest expired meanwhile](undelete-aborts-on-expired-manifest.md)
- [`undelete --recursive` destroyed the null version that it should restore](undelete-destroys-null-version.md)
- [`undelete --dry-run --version-id` succeeded where the command exits with 4](undelete-dry-run-misses-refusal.md)
- [A plain `undelete --recursive` failed after `--version-id` had selected the run](undelete-fails-after-selected-run.md)
- [`undelete --recursive` ignored the run above its prefix](undelete-ignores-enclosing-manifest.md)
- [An undelete of a manifest's key published a run without files](undelete-of-manifest-publishes-empty-run.md)
- [`undelete --recursive` succeeded without restoring a nested run](undelete-omits-nested-run.md)
- [`undelete --recursive` overwrote a current nested run](undelete-overwrites-current-nested-run.md)
- [`undelete --recursive` refused a run that holds a copy of a manifest](undelete-refuses-run-with-copied-manifest.md)
- [`undelete --recursive` replaced a current run's file by a multipart version](undelete-replaces-multipart-file-of-current-run.md)
- [`undelete --recursive` replaced a run that was published meanwhile](undelete-replaces-new-run.md)
- [`undelete --recursive` reported an outage as a missing version](undelete-reports-outage-as-not-found.md)
- [An undelete restored another `null` version than it had checked](undelete-restores-replaced-null-version.md)
- [`undelete --recursive` restored a manifest above other bytes](undelete-restores-wrong-content.md)
- [An undelete changed the result of point-in-time reads](undelete-rewrites-version-history.md)
- [`undelete --recursive --version-id` deleted the current manifest and then failed](undelete-version-fails-after-delete.md)
- [`undelete --version-id` refuses a run if the later one holds a copy of a manifest](undelete-version-refused-by-copied-manifest.md)
- [`undelete --recursive --version-id` still refused after the advised delete](undelete-version-refuses-after-advised-delete.md)
- [`undelete --recursive --version-id` left neither run published](undelete-version-unpublishes-both-runs.md)
- [A paged listing omitted a version that was undeleted between two pages](version-listing-omits-undeleted.md)
- [Acknowledged tags of a named version were lost beside an undelete](version-tags-lost-to-undelete.md)
- [`undelete` replaced an immutable file by other bytes with its CRC](undelete-trusts-crc.md)
- [`undelete` beside `rm --recursive` left a manifest without its files](undelete-of-untyped-manifest-has-no-intent.md)
- [`undelete --recursive` took two sequential round trips for each run](undelete-reads-manifests-serially.md)

## Publishing and its claims

- [Replicas diverged after a restart beside a commit record](commit-record-count-not-saved.md)
- [A run of 16,384 directories could not be published](run-of-16384-directories-refused.md)
- [One slow put cut a client's conditional writes to a tenth for good](commit-window-never-regrows.md)
- [Two publishers of one directory replaced each other's uploads](concurrent-publishers-replace-uploads.md)
- [`confirm-recovery` downloaded every multipart file of every run](confirmation-reads-multipart-files.md)
- [`--exclude` omitted files that its glob did not describe](exclude-omits-other-files.md)
- [A publisher that succeeded left its claim](finished-publisher-leaves-claim.md)
- [With --follow-links, a run lacked a file whose target was inaccessible](follow-links-omits-inaccessible-target.md)
- [A class in a glob matched the separator](glob-class-matches-separator.md)
- [The manifest of an interrupted `publish` committed after the cleanup](interrupted-publish-commits-later.md)
- [Publishers of nested write-once prefixes could block each other](nested-publishers-block-prefix.md)
- [Nested publishers that started together waited for `stage_timeout`](nested-publishers-wait-for-stage-timeout.md)
- [Publish accepted a manifest that no watch reports](publish-accepts-manifest-without-content-type.md)
- [`publish` advised deleting the files of another run](publish-advises-deleting-published-files.md)
- [`publish` committed a manifest after a removal had deleted its files](publish-commits-manifest-after-rm.md)
- [Publish exited with 1 over another program's manifest.json](publish-exits-1-over-foreign-manifest.md)
- [`publish` exited with "object not found" during a removal](publish-exits-3-during-rm.md)
- [Publishing a run again left its unreadable files unreadable](publish-keeps-unreadable-files.md)
- [A conflict with a deleted key left a write-once prefix unusable](publish-misses-deleted-write-once-key.md)
- [`publish` did not warn of a link whose target was excluded](publish-omits-warning-for-excluded-target.md)
- [After a restore, an upload committed parts whose fragments were gone](publish-resumes-reclaimed-upload.md)
- [Publish stored the remains of an unfinished download below the top level](publish-stores-unfinished-download.md)
- [`publish` timed out on a link of 7 MB/s](publish-times-out-on-slow-link.md)
- [Two racing publishers left a write-once prefix unusable](racing-publishers-block-prefix.md)
- [A repeated, refused `publish` makes the running one exit with 6](refused-publisher-fails-running-publisher.md)
- [A repeated `publish` advised deleting a file of another run](repeated-publish-advises-harmful-delete.md)
- [A repeated `publish` succeeded without a manifest](repeated-publish-succeeds-without-manifest.md)
- [`publish` still timed out at 6 MB/s, and with a high concurrency](run-window-never-shrinks.md)
- [Publishers of different directories at one path left a write-once prefix unusable](same-path-publishers-block-prefix.md)
- [A second publisher of a nested directory released the first one's claim](second-publisher-releases-live-claim.md)
- [`Publish` with `Until` reported a refusal after it had committed](until-forgets-unanswered-commit.md)
- [A publish waited for the quota that its own removed files held](obsolete-members-fill-quota.md)
- [`publish` and `verify` omitted a file that was replaced during each listing](publish-omits-replaced-file.md)
- [`--follow-links` omitted the files of a linked directory](follow-links-omits-directories.md)
- [A link in a followed directory dangled without a warning](link-in-followed-directory-dangles.md)
- [The manual's command for digests printed escaped keys](digest-recipe-prints-keys.md)
- [After a restore, `publish` rewrote 16 files in each timeout](publish-waits-for-each-unreadable-file.md)
- [`uploads` stopped at the first item that its key may not use](uploads-fails-for-limited-key.md)
- [A publisher that was killed during its commit blocked a write-once prefix](killed-commit-blocks-prefix.md)
- [A killed commit kept its space, and then blocked a write-once prefix](killed-commit-needed-its-publisher.md)
- [In an outage of storage servers, a retry refused or discarded a commit record](outage-discards-commit-record.md)
- [A retry committed the manifest, and then exited with 6](retry-denies-finished-commit.md)
- [`resolve` reported an abort, and the cluster then published the run](resolve-denies-finished-commit.md)
- [A publisher waited for drained disks without end](record-waits-for-drained-disks.md)
- [A commit record could take more of a server's memory than its size allowed](commit-record-exceeds-its-budget.md)
- [A killed commit that was removed was published later](removed-commit-is-published-later.md)
- [A publish that had failed for certain was finished by the next one](failed-publish-is-finished-later.md)
- [A killed `publish` with a create grant kept its space for a day](killed-publish-keeps-space.md)
- [A publisher that stalled past its claim made both publishers fail](stalled-publisher-fails-both.md)
- [`publish` read a slow source three files at a time](publish-reads-slow-source-serially.md)
- [A name that was listed twice broke a manifest, and ended `publish --until`](listing-repeats-name.md)
- [`publish --until` omitted the last files of a share with cached listings](until-omits-files-of-cached-share.md)
- [`publish --until` recorded a mode that the file no longer had](until-omits-chmod.md)
- [`verify` missed a write within the resolution of a timestamp](verify-misses-write-within-timestamp.md)
- [`publish` refused an unchanged directory on a share without lasting inode numbers](publish-fails-for-unstable-inode-numbers.md)
- [The publisher's file leases failed or blocked the instrument's opens](publisher-lease-blocks-instrument.md)
- [`publish --until` published the instrument's next run](until-publishes-next-run.md)
- [`publish --until` committed while rsync was still copying the run](until-commits-during-rsync.md)
- [`publish --until` waited for its own output file](until-waits-for-its-own-output.md)
- [Excluded entries in many directories failed `publish`](excluded-entries-fail-publish.md)
- [`publish` waited 30 s on bindfs, whatever its options](bindfs-gets-default-cache-lifetime.md)
- [`publish --in-place` succeeded for a file that was replaced just before its commit](in-place-accepts-replaced-file.md)
- [`publish --until` committed staged files that had been lost](until-commits-lost-members.md)
- [A multipart upload completed with a part that had been lost](completion-accepts-lost-part.md)
- [After an outage during its commit, `publish --until` refused its own files](until-conflicts-with-itself.md)
- [`publish` accepted files that a restore had made unreadable during the call](publish-accepts-files-lost-by-restore.md)
- [`publish --in-place` committed the files of a killed `publish`](in-place-commits-interrupted-publish.md)
- [`publish` exited with 130 or 6 after the commit of its manifest](publish-denies-committed-manifest.md)
- [A stalled `publish` exited with 1 instead of 6](expired-member-part-exit-code.md)
- [`publish --until` exited if its share failed after the marker](until-exits-at-share-outage.md)
- [`publish --until` missed a marker below a trailing `**`](until-misses-marker-below-trailing-glob.md)
- [`publish` panicked for an empty directory argument](publish-panics-for-empty-directory.md)
- [`publish` began to upload a file above 1 TiB](publish-accepts-oversized-file.md)

## The run check and removal of runs

- [Late deletes of a removal damaged a later run](late-deletes-damage-republished-run.md)
- [A delayed manifest followed the delete that `publish` had advised](late-manifest-follows-advised-delete.md)
- [The recovery procedure left a manifest without its files](recovery-procedure-leaves-manifest.md)
- [A restored manifest lacked files](restored-manifest-lacks-files.md)
- [A removal that spanned a recovery left a manifest without its files](rm-continues-after-recovery.md)
- [A removal deleted the files of a new run before its manifest](rm-deletes-files-before-manifest.md)
- [`rm --recursive` ignored an enclosing manifest of an unknown version](rm-ignores-later-manifest.md)
- [`rm PREFIX` did not report the delete marker that it added](rm-of-prefix-omits-delete-marker.md)
- [A removal with a narrow grant left a manifest without its files](rm-with-narrow-grant-breaks-run.md)
- [The check of the runs kept a manifest above other multipart content](run-check-accepts-other-multipart-content.md)
- [The check of the runs kept a manifest above another run's files](run-check-keeps-manifest-above-other-run.md)
- [A recovery that lost nothing broke a complete run](run-check-renames-file-of-complete-run.md)
- [The check of the runs renamed manifests that had lost nothing](run-check-renames-intact-run.md)
- [The check of the runs skipped a manifest with a charset](run-check-skips-manifest-with-charset.md)
- [The check of the runs skipped a manifest without a content type](run-check-skips-untyped-manifest.md)
- [The check of the runs waited for each unreadable run](run-check-waits-for-each-unreadable-run.md)
- [`recover` ended its check of the runs without the unreadable manifests](unreadable-manifest-skips-run-check.md)
- [Removals of other directories made `publish` fail](unrelated-rm-fails-publish.md)
- [A purge of versions made deleted runs current](version-purge-reports-deleted-runs.md)

## Download and verify

- [A download that was killed during its moves could not be repeated on another host](download-cannot-restart-after-marker.md)
- [A download could not be repeated after two kills on different hosts](download-cannot-restart-after-two-kills.md)
- [A download deleted the staging directory of a running download](download-deletes-running-download.md)
- [At a low descriptor limit, a download failed at its end and deleted its files](download-discards-files-at-descriptor-limit.md)
- [A download discarded its progress after an expired lease, and within a retained file](download-discards-progress.md)
- [A download failed under a umask that removes a permission of the owner](download-fails-with-restrictive-umask.md)
- [A publisher could make world-writable files on the downloading machine](download-trusts-links-and-modes.md)
- [A backup's own leftover files kept it from resuming](full-disk-blocks-resumption.md)
- [A job in the mount of one run read files of two](mount-root-mixes-runs.md)
- [publish --until committed a directory without its marker](until-commits-without-marker.md)
- [A repeated publish missed a write through a mapping](slow-writeback-hides-mapped-write.md)
- [--skip-existing omitted a run that was published after the command had started](skip-existing-omits-later-run.md)
- [--skip-existing reported old runs after a restart](skip-existing-reports-old-runs.md)
- [`verify --include` succeeded beside an unreadable directory](verify-include-skips-unreadable-directory.md)
- [Verify succeeded for a directory that had changed during the call](verify-misses-late-changes.md)
- [Verify missed a write through a mapping during the call](verify-misses-mapped-change.md)
- [`verify` reported "too many open files" as a difference](verify-reports-descriptor-limit-as-difference.md)
- [Verify did not compare a file whose modification time is the zero time](verify-skips-file-with-zero-time.md)

## Watch

- [A trigger outlived the reader of its output](trigger-ignores-end-of-reader.md)
- [The log of a trigger quoted a malformed response](trigger-logs-webhook-response.md)
- [One key with a NUL blocked a trigger](nul-key-blocks-trigger.md)
- [Watch, the mount, the mirror and undelete disagreed on what a run is](run-has-seven-definitions.md)
- [A trigger started a pipeline for a run without its files](trigger-delivers-incomplete-run.md)
- [A resumed watch reported an older version of a key after a newer one](resumed-watch-reports-older-version.md)
- [A watch of a suffix accepted the cursor of a watch of runs](watch-cursor-ignores-runs-flag.md)
- [Watchers cost watchers times objects](watchers-times-objects.md)
- [`--skip-existing` omitted a run after a suspension](skip-existing-after-suspension.md)
- [A watch died of SIGPIPE](watch-dies-of-sigpipe.md)
- [A watch that started during an outage exited, and wait reported a timeout that was never set](watch-exits-when-started-in-outage.md)
- [A watch ignored SIGTERM while its pipe was full, and then repeated lines](watch-ignores-sigterm-on-full-pipe.md)
- [A watch lost lines at a power failure](watch-loses-lines-at-power-loss.md)
- [watch --runs never reported a run whose manifest was copied before its files](watch-misses-completed-copy.md)
- [watch --runs never reported a run with an empty prefix](watch-misses-run-without-prefix.md)
- [A watch that started in an outage outlived its reader](watch-outlives-reader-at-start.md)
- [watch --runs reported a run's own manifest.json](watch-reports-nested-manifest.md)
- [watch --runs reported an older manifest of a key after the newer one](watch-reports-older-manifest-last.md)
- [watch --runs reported a saved copy of another run's manifest](watch-reports-saved-manifest.md)
- [watch --runs reported a copy whose files were missing or wrong](watch-trusts-version-numbers.md)
- [watch --runs skipped a run from before the upgrade that had lost a file](watch-skips-earlier-runs.md)
- [A printing watch moved a trigger's cursor past an undelivered run](printing-watch-takes-no-lock.md)
- [A watch could poll its output after the command had returned](watch-polls-closed-output.md)
- [A webhook dropped `Host`, sent comments, and retried on a dead connection](webhook-drops-host.md)
- [The children of a trigger outlived `--try-timeout`](trigger-child-outlives-timeout.md)

## Old metadata disks and lost commits

- [A bucket got the ID of a lost one, and showed its objects](bucket-id-is-assigned-twice.md)
- [Emptied witnesses let an old metadata disk pass its check](emptied-witnesses-pass-old-disk.md)
- [An emptied witness stayed incomplete, and the next restart stopped the cluster](emptied-witness-stays-incomplete.md)
- [Neither `status` nor a log said that the witnesses had lost their state](unverified-server-hides-cause.md)
- [A replica that differed from all others kept leading](diverged-leader-keeps-serving.md)
- [A server of an empty cluster voted in the original groups](empty-cluster-server-votes.md)
- [A restore stopped at the quarantined store of an empty cluster](recovery-refuses-for-store-of-empty-cluster.md)
- [The recovery of lost commits put objects into another bucket](lost-commit-recovery-mixes-buckets.md)
- [`key revoke` confirmed a revocation that a recovery had lost](lost-revocation-is-confirmed.md)
- [A lost file of term starts counted toward a recovery's quorum](lost-term-starts-count-toward-quorum.md)
- [`maintenance start` counted a diverged replica as usable](maintenance-counts-diverged-replica.md)
- [Storage servers that started read-only accepted a rolled-back metadata store](read-only-witness-accepts-rollback.md)
- [A server that resumed after its copy had run lost commits](resumed-server-loses-commits.md)
- [Replaced disks that returned together hid acknowledged puts](returned-disks-hide-puts.md)
- [Lost metadata disks were quarantined when they returned](returned-disks-quarantined.md)
- [A reused term hides lost commits](reused-term-joins-histories.md)
- [The documented rollback destroyed single replicas](rollback-destroys-single-replicas.md)
- [A short rollback loses commits that one replica still has](short-rollback-loses-commits.md)
- [An aborted write appeared after a recovery, if a term start was missing](term-start-gap-commits-aborted-write.md)
- [An aborted write appeared after a recovery, if the storage servers had changed](term-starts-not-saved-again.md)
- [An aborted write appeared after a recovery, if the log had been truncated](truncated-log-hides-term-start.md)
- [A recovery repeated a version that a later leader had acknowledged](recovery-repeats-version.md)
- [A sole voter answered reads after a copy of it had committed](sole-voter-reads-after-its-copy.md)
- [A recovery hung when a new server joined before the witnesses were complete](sole-voter-deadlocks-on-emptied-witnesses.md)

## Generations and their leases

- [`recover` replaced a majority that was still acknowledging puts](recover-replaces-live-majority.md)
- [A leader without the generation lease kept its shards](leader-without-lease-keeps-shards.md)
- [A gateway read from and wrote to an empty cluster](gateway-uses-empty-cluster.md)
- [A replaced generation served after a partition healed](healed-partition-serves-old-generation.md)
- [A replaced generation deleted fragments behind a partition](isolated-generation-deletes-fragments.md)
- [Metadata servers that were cut off together renewed each other's lease](isolated-servers-renew-each-other.md)
- [The generation lease refuses reads within the boundary of P1 (open)](lease-refuses-reads.md)
- [An accepted maintenance stopped every request beside failed links](lease-needs-direct-links.md)
- [A starting metadata server could panic in its lease renewal](lease-renewal-panics.md)
- [A server that missed `recover` answered "bucket not found"](leftover-server-serves-empty-map.md)
- [Added metadata servers formed a second cluster](readded-initial-servers.md)
- [A replaced control leader could make a node call a valid key unknown](replaced-leader-denies-new-key.md)
- [A replaced metadata server evicted its successor](replaced-servers-boot-again.md)
- [Replacements with the old host names pass the check for running servers](repointed-names-keep-old-generation.md)
- [A leader that resumes from an old memory image reuses log indexes](memory-image-reuses-log-indexes.md)
- [A suspended metadata server kept its generation lease](suspended-server-keeps-lease.md)
- [An outage of the witnesses reclaimed versions that were in use](witness-outage-expires-leases.md)

## Recovery from a lost majority

- [A gateway stayed lost after a restore onto new addresses](gateway-stays-lost-after-restore.md)
- [`recover` kept refusing after a silent witness had returned](recover-refuses-after-witness-returns.md)
- [The map of a failed `recover` later replaced the live map](abandoned-recover-reverts-map.md)
- [An aborted write appeared after a recovery](aborted-write-appears.md)
- [An adoption dropped a live file whose servers were only stopped](adoption-drops-file-of-stopped-servers.md)
- [A later recovery hid what an earlier one had omitted](recovery-hides-its-predecessor.md)
- [A restore disabled encryption](restore-disables-encryption.md)
- [`recover` unpublished runs of shards that it had not recovered](run-check-renames-unaffected-run.md)
- [`fsck` named intact objects as unreadable](fsck-names-intact-objects.md)
- [A recovery waited for work that it had suspended](adoption-needs-free-space.md)
- [An adoption preferred a stripe of an omitted history, and lost a live file](adoption-prefers-omitted-history.md)
- [`status --wait` ignored a drain while a recovery was unconfirmed](check-ignores-drain-before-confirmation.md)
- [A run of `recover` acted on an outdated survey](concurrent-recover-deletes-shards.md)
- [Two runs of `recover` left the cluster down for good](concurrent-recover-splits-map.md)
- [A drain finished before a recovery was confirmed](drain-finishes-before-confirmation.md)
- [A failed `recover` with a fast clock destroyed the recovered cluster](failed-recover-with-fast-clock.md)
- [`status` was healthy, and a recovery could be confirmed, while files were unreadable](lost-spans-count-as-healthy.md)
- [`recover` forgot the unusable replicas of a server that stopped](recover-forgets-unusable-replicas.md)
- [`recover` gave up a survivor that restarted, which then deleted its replicas](recover-gives-up-restarting-survivor.md)
- [`recover` ignored the state of damaged, diverged and replaced stores](recover-ignores-damaged-replicas.md)
- [`recover` gave up a quarantined store without a refusal](recover-ignores-quarantined-store.md)
- [After `recover`, one flipped bit made the only survivor quarantine all its shards](recover-quarantines-only-survivor.md)
- [A refused copy got 500 after a recovery](refused-copy-after-recovery.md)
- [A returning metadata server deleted a shard's last copy](replaced-replica-deleted-as-last-copy.md)
- [An interrupted restore could not be continued](restore-waits-for-unenrolled-target.md)
- [A server that had missed a restore deleted the last copy of later writes](returning-server-deletes-later-commits.md)
- [A running metadata server deleted a shard's last copy](running-server-deletes-last-copy.md)
- [With one replica, a returning server's later commits were deleted](single-replica-commits-deleted.md)
- [A survivor waited for storage servers that had been drained](survivor-waits-for-drained-servers.md)
- [An unreadable map was replaced by that of a cluster that had formed again](unreadable-map-adopts-other-genesis.md)
- [A storage server with a slow disk joined a cluster that had formed again](slow-disk-joins-empty-cluster.md)

## Backup

- [A replaced generation served backups and denied new buckets](backup-copies-replaced-generation.md)
- [A backup succeeded with a history that the cluster had lost](backup-keeps-lost-history.md)
- [After a reused term, the backup kept the lost history](backup-misses-reused-term.md)
- [After lost commits, the backup joined two histories](backup-splices-histories.md)
- [The backup trusted a diverged replica again](backup-trusts-diverged-source-again.md)
- [One damaged byte in `backup.json` made the whole backup unusable](corrupt-backup-manifest.md)
- [An ignored backup of a later term was neither reported nor archived](ignored-backup-of-later-term.md)
- [`recover` without `--backup` lost writes that the backup had](recover-ignores-newer-backup.md)
- [`recover` did not ask for a backup that its survivor had missed](survivor-misses-first-backup.md)
- [One bad sector stopped the backup of every group](unreadable-backup-file.md)

## Damaged, full and hung metadata disks

- [One damaged bit in the control group's copy made the whole backup unusable](damaged-control-copy.md)
- [One failed `stat` at a start deleted the metadata database](failed-stat-deletes-database.md)
- [A full disk blocked the start of a server with replaced replicas](full-disk-blocks-fence.md)
- [Beside a full metadata server, an emptied one stopped all writes](full-replica-blocks-rebuild.md)
- [A shard that had just become full left puts with an unknown outcome](full-shard-refuses-retry.md)
- [A slow metadata server kept the groups of a degraded one](slow-server-keeps-degraded-groups.md)
- [Beside busy peers, a lossy metadata server kept its leaderships for 20 s](busy-peers-delay-handover.md)
- [A hung metadata disk held requests that the next leader could answer](hung-metadata-disk-holds-requests.md)
- [A metadata server with a hung disk was never replaced](hung-metadata-disk-is-never-replaced.md)
- [Snapshots to a hung disk delayed those to healthy servers](hung-disk-delays-other-snapshots.md)
- [A leader whose disk reads hung kept its shards](hung-reads-keep-leadership.md)
- [Metadata disks filled to their last byte, and stayed full](metadata-disks-fill-for-good.md)
- [One flipped bit in a metadata server's MANIFEST returned older versions](metadata-manifest-stale-reads.md)
- [A truncated table kept a metadata server down](metadata-table-not-quarantined.md)
- [A damaged metadata server could not rebuild its store on a disk over half full](quarantine-fills-metadata-disk.md)
- [With a damaged block in each replica, the salvages destroyed a whole shard](salvage-destroys-every-replica.md)
- [A salvage never finished if the `OPTIONS` file was unreadable too](salvage-reads-options-file.md)
- [A second quarantine deleted the first](second-quarantine-deletes-first.md)
- [Two bit errors in different shards stopped nearly every shard](two-bit-errors-stop-all-shards.md)
- [A follower released fragments that its durable copy needed](unfinished-snapshot-releases-hold.md)
- [One unreadable sector failed gets, and stopped its server after every start](unreadable-metadata-sector.md)
- [Pebble changed its manifest after `Fatalf`](pebble-continues-after-fatalf.md)

## Elections and membership

- [No leader while the voter with the longest log reached no witness](longest-log-lacks-witnesses.md)
- [Full witness disks stopped the failover of 4,096 shards](full-witness-disks-stop-failover.md)
- [A single metadata server did not start after all addresses had changed](address-change-stops-single-server.md)
- [A moved metadata server found no moved witness](moved-witnesses-miss-moved-server.md)
- [The loss of one of two racks stopped every call](two-racks-lose-witness-quorum.md)
- [Draining a sole metadata server with a bad sector deleted the shard's only copy](drain-discards-sole-replica.md)
- [A start on the wrong machine destroyed a healthy metadata store](failed-start-takes-over-name.md)
- [`init` accepts labels that it promises to refuse](init-accepts-conflicting-labels.md)
- [`init` discarded the only admin key](init-discards-admin-key.md)
- [`init` replaced a cluster's files with those of a new cluster](init-without-secrets.md)
- [The health check passed with a metadata majority in one rack](metadata-majority-in-one-rack.md)
- [`recover` panicked if a drained metadata server still ran](removed-server-is-target.md)
- [With slow syncs, leaders handed over and no election completed](slow-syncs-leave-no-leader.md)
- [A metadata server that lost half of its packets never became degraded](heavy-loss-hides-degradation.md)
- [A second slow metadata server kept its leaderships for 4 minutes](second-slow-server-waits-for-mark.md)
- [One split or lost vote left a group without a leader for 51 s](split-vote-lasts-51-seconds.md)

## Health, maintenance and repair

- [An accepted drain or re-coding never ended on disks with other files](reserve-counts-foreign-files.md)
- [The status page omitted lines of `status`, and cut long names](status-page-omits-lines.md)
- [A re-coding or the rebuild of a zone filled the disks](background-work-fills-cluster.md)
- [One failed link kept aborted space, and stopped repairs](failed-link-keeps-aborted-space.md)
- [A repair kept the space of a packed file that never committed](repair-delays-aborted-pack-member.md)
- [A packed file that never committed keeps its space while too few machines are up (open)](aborted-pack-member-needs-stripe-of-machines.md)
- [A leader that restarted every two minutes never compacted a pack](restarts-postpone-compaction.md)
- [A drain moved replicas onto servers in maintenance](drain-moves-replicas-into-maintenance.md)
- [The control leader's own faults marked healthy servers as lost](one-view-marks-servers-down.md)
- [Repair retried a full disk for ever](repair-retries-full-disk.md)
- [The health check passed before a restored disk was audited](check-passes-on-old-disk.md)
- [The health check passed while puts were refused](check-passes-while-puts-are-refused.md)
- [Control failovers postponed repair](control-failovers-postpone-repair.md)
- [Small gets of an unreadable stripe read gigabytes](damaged-stripe-verified-endlessly.md)
- [A put waited 5 s for a paused rack](paused-rack-stalls-put.md)
- [One full rack refused every put and stopped all repair](full-rack.md)
- [`maintenance start` ignored a lost server after a control failover](maintenance-after-control-failover.md)
- [`maintenance start` accepted a rack that was being relabeled](maintenance-during-relabeling.md)
- [A maintenance raised `CpstoreDeletesStalled`](maintenance-raises-alert.md)
- [`maintenance start` approved an outage of every shard](maintenance-stops-all-shards.md)
- [`maintenance start` ignored fragments that an online disk lacked](maintenance-with-degraded-stripes.md)
- [`/metrics` named buckets and their sizes without a login](metrics-name-buckets.md)
- [Older clients could not put after disk replacements](old-writers-fail-after-replacements.md)
- [The spelling of a rack or machine cannot be corrected](respelled-rack-is-refused.md)
- [The rolling restart's load was refused on shared cores](rolling-restart-refused-without-cpu.md)
- [A status page whose URL had a fragment never reloaded](status-page-never-reloads.md)
- [Status overstated the tolerance, and missed a failing record of reads](status-overstates-tolerance.md)
- [The status page showed wrong figures and conditions](status-page-wrong-figures.md)
- [A server that only sent heartbeats counted as up](unreachable-server-counts-as-up.md)
- [The verdict was healthy while calls failed, and an outage while they succeeded](verdict-trusts-any-leader.md)

## Storage disks and their index

- [One permanent bad sector made every start rebuild the index](bad-sector-repeats-index-rebuild.md)
- [A frozen disk stopped serving reads at the first uncached segment](frozen-disk-cold-segment.md)
- [Disks whose writes hung counted as unreadable](frozen-disks-fsck.md)
- [A hard disk's rebuild removed a summary that alone located a small fragment](hard-disk-rebuild-removes-summary.md)
- [One hung disk kept its server's hard disks from opening](hung-disk-blocks-start.md)
- [A hung disk could not be replaced](hung-disk-replacement.md)
- [One flipped bit in an index's MANIFEST made a storage server panic at every start](index-manifest-crash-loop.md)
- [One flipped bit in an index's MANIFEST destroyed live fragments](index-manifest-loses-data.md)
- [A replaced flash disk deleted the live index on its replacement](old-flash-deletes-new-index.md)
- [A storage server did not start with a read-only data directory](read-only-data-directory-stops-start.md)
- [A reload of `disk_classes` took the disk offline for 10 s](reload-takes-disk-offline.md)
- [A replaced disk took the node's state directory with it](replaced-disk-loses-state-directory.md)
- [Under sustained writes, the scrubber never returned to old data](scrub-never-wraps.md)
- [A second loss of flash took the hard disks offline](second-flash-failure.md)
- [A slow server made puts exceed the limit on provisional disks](slow-server-exceeds-provisional-limit.md)
- [A metadata disk on which each sync took 15 s was never replaced](stalling-disk-is-never-replaced.md)
- [A transient read error during recovery destroyed intact data](transient-read-error-destroys-data.md)
- [A transient read error of a summary destroyed intact fragments](transient-summary-error-destroys-fragments.md)
- [One unreadable sector stopped a node at every start](unreadable-sector-stops-start.md)
- [A server with a full disk that had missed a restore never joined](full-disk-blocks-join-after-restore.md)
- [A command of repair cost an idle shard up to 7 s of its time](repair-bypasses-skipped-tick.md)
- [The metadata watchdog refused reads that no other replica could answer](watchdog-refuses-servable-reads.md)
- [A data directory that was mounted again stayed unlocked](returned-data-directory-unlocked.md)

## Bucket changes and settings

- [An applied change of a bucket was reported as refused](applied-bucket-change-reported-as-refused.md)
- [A bucket's retry was applied twice after 1,024 later changes](bucket-retry-after-eviction.md)
- [An SDK's retry undid a later change of a bucket](bucket-retry-applied-twice.md)
- [Commands exited with 130 although their change took effect](bucket-update-commits-with-exit-130.md)
- [Overlapping changes of one bucket got 412](concurrent-bucket-changes-get-412.md)
- [A failed change of a bucket applied after a later one](failed-bucket-change-follows-later-one.md)
- [A cancelled or uncommitted deletion removed a bucket after CreateBucket](failed-deletion-follows-creation.md)
- [A delayed change undid a confirmed bucket setting](late-change-undoes-confirmed-setting.md)
- [A partitioned gateway acknowledged a deleted bucket](partitioned-gateway-acknowledges-bucket.md)
- [Writers stored plaintext long after encryption was enabled](plaintext-after-layout-change.md)
- [A reader lost its fragments while a deletion of its bucket was undecided](sealed-bucket-expires-reader.md)
- [The retry of a settings change undid a later change](settings-retry-undoes-later-change.md)
- [A put during a change of the coding got a stripe of neither coding](upload-across-coding-change.md)
- [A bucket that was created again had the creation time of its predecessor](recreated-bucket-has-same-creation-time.md)

## Zones and racks

- [A drain that needs `--force` was accepted while its server rebooted](drain-of-rebooting-server.md)
- [A late commit ended the survival of a zone that `status` had promised](zone-survival-omits-staged-put.md)
- [One stall of a distant zone concentrated all later stripes](distant-zone-stays-silent.md)
- [Status overstated the survival of a rack that was changing its zone](rack-in-two-zones.md)
- [A change of the replica count did not survive the loss of a zone](replica-count-passes-through-four.md)
- [A restore undid a rack rule, and status did not notice](restore-undoes-rack-rule.md)
- [Commands ended the survival of a zone, and status overstated it](survival-computed-twenty-times.md)

## Keys, grants and the audit log

- [A crash lost the audit records of acknowledged deletes](audit-log-loses-deletes.md)
- [The audit log recorded changes that never committed](fence-logs-uncommitted-changes.md)
- [Stopping a server with a full audit disk lost records of served reads](stop-loses-read-records.md)
- [A crash lost the audit records of answered reads](crash-loses-read-records.md)
- [One reader evicted the audit records of all others](reader-evicts-audit-records.md)
- [A full disk stopped the eviction of audit records, and so the audited reads](full-disk-stops-audit-eviction.md)
- [Audit records named the wrong access key](audit-records-name-wrong-key.md)
- [One full audit disk made a third of an audited bucket unreadable](full-audit-disk-stops-reads.md)
- [A key without a grant could try to watch or delete an audited bucket without a record](refusal-without-grant-unrecorded.md)
- [A create grant changed another key's upload](create-grant-alters-foreign-upload.md)
- [An administrator's completion got the 403 of another key](create-grant-refusal-replayed-to-admin.md)
- [CRLF line ends accumulated in certificates](crlf-breaks-certificates.md)
- [A storage server that restarted without the control group refused derived keys](derived-key-needs-control-group.md)
- [A derived key with many grants exhausted the metadata servers' CPU](derived-key-check-is-quadratic.md)
- [A form's field forged the audited address](form-field-forges-audit-address.md)
- [One IPv6 host made a gateway close every new connection](ipv6-host-locks-out-gateway.md)
- [A key whose secret was not printed stayed active](key-create-leaves-unprinted-key.md)
- [A revoked key and a removed rule returned after a restore](revoked-key-and-rule-return.md)
- [A revoked key kept its S3 connections](revoked-key-keeps-connections.md)
- [`key revoke` succeeded while nodes still accepted the key](revoked-key-on-partitioned-gateway.md)
- [A literal semicolon in a query got 400](semicolon-in-presigned-url.md)
- [A Version 2 link to one version returned another](version2-link-drops-version-id.md)
- [A Version 2 link lasted ten years, and listed other prefixes](version2-link-exceeds-scope.md)
- [A recovery ended the reads of a deleted bucket](recovery-restamps-access-keys.md)

## The range guard and read sessions

- [An abandoned request reopened a key in mid-read](abandoned-open-reopens-key.md)
- [New pyarrow scans got 412 long after an overwrite](dataset-scan-refused-after-overwrite.md)
- [A delete during an opening request let a reader mix two contents](delete-during-reopen-mixes-ranges.md)
- [During an upgrade, a repeated GET continued in a recreated key](first-open-misses-unrecorded-delete.md)
- [An ignored open let a download mix two versions](ignored-open-mixes-versions.md)
- [A leader's crash lost the reopen by a reader's own put](leader-crash-loses-own-reopen.md)
- [A leader's crash let downloads mix versions](leader-crash-mixes-ranges.md)
- [A listing hid a lost read session](listing-hides-lost-session.md)
- [After a lost session, `mc mv` deleted a source that it had truncated](lost-session-lets-mc-delete-source.md)
- [The range guard missed a recreated key after a lost session](lost-session-misses-recreated-key.md)
- [A lower replica count lost read sessions](lower-replica-count-loses-sessions.md)
- [Ranges with `versionId=null` mixed two versions after a plain HEAD](null-version-mixes-ranges.md)
- [The range guard forgot readers](range-guard-lost-pairs.md)
- [A second rclone job let the first mix versions](rclone-sends-no-if-match.md)
- [A reader kept an old size although it had reopened the key](reader-uses-old-size.md)
- [A read continued in the version that a recovery restored](recovery-mixes-ranges.md)
- [A restarted whole GET bypassed the range guard](restarted-get-skips-range-guard.md)
- [The range guard forgot readers after a restart, and did not refuse](restarted-majority-loses-sessions.md)
- [A retransmitted open request reopened a key in mid-read](retransmitted-open-reopens-key.md)
- [A retried GET mixed two versions after a lost session](retried-get-after-lost-session.md)
- [A retry after a cut body mixed two versions](retried-get-mixes-versions.md)
- [bcftools and pyarrow mishandle a refused range (open)](tools-mishandle-refused-range.md)
- [A second process reopens a key for the first (open)](two-processes-mix-ranges.md)

## Particular S3 tools

- [`mc watch` got a signature error instead of 501](mc-watch-gets-signature-error.md)
- [`aws s3 cp` succeeded without downloading](aws-crt-download-skipped.md)
- [`aws s3 cp --no-overwrite` exited with 0 and stored nothing](aws-no-overwrite-silent-refusal.md)
- [`mc ls` lets `mc mv` delete a source that it has truncated (open)](mc-listing-lets-move-delete-source.md)
- [`mc mv` deleted a null version that it had truncated](mc-move-deletes-null-version.md)
- [`mc cp --attr K K` restored the version of its HEAD](mc-self-copy-after-overwrite.md)
- [`mc cp --attr K K` restored old content over a concurrent put](mc-self-copy-lost-write.md)
- [`mc cp --checksum` sometimes sends an invalid signature](mc-signs-another-date.md)
- [`mc cp` and `mc mirror` truncate an object that has grown (open)](mc-truncated-download.md)
- [Under another program name, `mc mv` deleted a source that it had truncated](mc-under-other-name-deletes-source.md)
- [polars and the Ruby SDK truncated an object that had grown](polars-and-ruby-truncated-download.md)
- [A pyarrow dataset truncated a small file](pyarrow-small-file-truncated.md)
- [`s3cmd mv` committed a truncated copy](s3cmd-move-truncated.md)
- [s3cmd could not copy in parts](s3cmd-multipart-copy-refused.md)
- [`chmod` through s3fs-fuse truncated an object](s3fs-fuse-chmod-truncates.md)
- [s3fs-fuse used the kernel's old size (open for appends)](s3fs-fuse-stale-size.md)
- [s3fs-fuse read a truncated new version](s3fs-fuse-truncated-read.md)
- [s3fs for Python mixed or truncated a download](s3fs-truncated-download.md)
- [`aws s3 sync` misses an overwrite during its copy](sync-misses-overwrite-during-copy.md)
- [An unrecognized `mc mv` deleted a source that it had truncated](unrecognized-mc-deletes-source.md)
- [Valid XML that differed from Amazon's broke three clients](xml-differs-from-amazon.md)

## The S3 API: copies, checksums, tags and hosts

- [`CompleteUpload` stored unchecked checksums](completion-trusts-part-checksums.md)
- [A copy took a changed source for unmodified](copy-misses-modified-source.md)
- [A get dropped the user attributes of a read-only file with an ACL](get-drops-user-attributes.md)
- [Forms and links committed a body that failed its digest](ignored-upload-checksums.md)
- [Conditions of S3 writes were ignored](ignored-write-conditions.md)
- [A checksum type in lower case was refused](lowercase-checksum-type-refused.md)
- [A server-side move committed a truncated copy](multipart-copy-truncated.md)
- [A self-copy in parts restored old content](multipart-self-copy-lost-write.md)
- [The ETag of a native multipart object claimed one part](native-upload-etag-claims-one-part.md)
- [A self-copy of the null version lost a concurrent put](null-version-self-copy-lost-write.md)
- [A part's checksum was labeled `FULL_OBJECT`](part-checksum-labeled-full-object.md)
- [A download by part number continued in other parts](part-number-download-corrupt.md)
- [A self-copy reverted acknowledged tags](self-copy-reverts-tags.md)
- [Acknowledged tags were lost beside an overwrite](set-tags-lost-to-overwrite.md)
- [If-Modified-Since got 304 for changed content](stale-not-modified.md)
- [A suffix range of an empty object got 416](suffix-of-empty-object-refused.md)
- [A virtual-host listing was empty](virtual-host-listing-is-empty.md)
- [A write reached another bucket than its host named](virtual-host-write-reaches-other-bucket.md)

## Connections and overload

- [A single `get` timed out on a link that kept delivering bytes](get-times-out-on-slow-link.md)
- [A nearly full bucket slowed the other buckets of its gateway](quota-wait-shrinks-windows.md)
- [Behind a TCP load balancer, one client closed the connections of others](balancer-shares-anonymous-budget.md)
- [A put waited 5 s for a paused server after its hedge had failed](failed-hedge-stalls-put.md)
- [Idle clients crashed all metadata servers at the descriptor limit](connections-crash-metadata-servers.md)
- [Idle connections took all descriptors of a gateway](idle-connections-exhaust-descriptors.md)
- [The first backlog of an overload waited for half a minute](overload-backlog-waits.md)
- [Run commands failed in the listing queue](run-commands-fail-in-listing-queue.md)
- [A cancelled watch added a slot to the scan queues](cancelled-watch-adds-scan-slot.md)
- [A TLS key update failed an upload that had lasted 10 s](tls-key-update-fails-upload.md)
- [Unread downloads made a gateway hold twice its transfer budget](unread-downloads-fill-gateway.md)
- [The open `Wait` calls of a client made its puts fail](waits-block-puts.md)
- [Clients avoided healthy servers, and overloaded the others](avoided-servers-overload-the-others.md)
- [A client that detected an overload sent its old backlog at once](overload-releases-backlog.md)
- [A client refuses its ordinary load for good after one overload](overload-never-ends.md)
- [A run failed on a slow link, or at overloaded storage servers](stripe-timeout-ignores-queue.md)
- [Commands on runs timed out on a link that kept delivering bytes](slow-link-counts-as-no-progress.md)
- [Slow replies to other calls postponed the timeout of a hung call](slow-replies-hide-hung-call.md)
- [After an overload of 8 s, a client refuses its normal load for 8 s more](short-overload-recovers-slowly.md) (open)
- [Each tick of each shard visited every bucket with a retention](idle-ticks-visit-every-bucket.md)
- [A stripe retried at the same overloaded server](retry-draws-overloaded-disk.md)
- [A process past its descriptor limit stalled long after a spike](descriptor-limit-stalls-process.md)
- [At the descriptor limit, dials to servers that were down delayed all others](probes-take-handshake-slots.md)

## The native client: local files, pipes and signals

- [A size with a decimal comma was read as ten times its value](decimal-comma-multiplies-size.md)
- [A file could not be replaced where chmod is refused](trigger-stops-without-chmod.md)
- [A get failed on a file system with `O_TMPFILE` and without `link`](get-fails-without-link.md)
- [SIGTERM to a detached mount unmounted its successor](sigterm-unmounts-successor.md)
- [A call in a mount failed with another job's timeout](late-call-inherits-timeout.md)
- [The mount showed a removed run after a slow lookup](mount-cached-slow-lookups.md)
- [A directory's time in a mount hid a new run](mount-directory-time-was-constant.md)
- [A mount gave an unchanged directory a new time](mount-unchanged-directory-got-new-time.md)
- [A mount's inode numbers collided as doubles](mount-inode-numbers-collide.md)
- [A mount's listings saturated a slow link](mount-listings-saturated-link.md)
- [A mount's memory grew with open files and directories](mount-memory-grew-with-open-files.md)
- [The mount reused slow replies beyond its guarantees](mount-reused-slow-replies.md)
- [A mount's inputs were newer than new outputs, and three costs were too high](mount-review-of-times-and-costs.md)
- [A mapped file could show uninitialized memory on an old kernel](mount-stored-uninitialized-pages.md)
- [A mount's jobs waited in turn, survived SIGKILL, and lost their directories](mount-waits-in-an-outage.md)
- [A mount's read-ahead left slow connections idle](mount-walk-left-slow-connections-idle.md)
- [A background put committed after Ctrl-C](background-put-ignores-interrupt.md)
- [A cancelled `GetFile` or `PutFile` opened its FIFO later](cancelled-call-opens-fifo.md)
- [`Client.Close` left a `PutCommand` running, and hid an unknown outcome](close-leaves-calls-running.md)
- [A get's deadline hid `ErrUnreadable`](deadline-hides-unreadable.md)
- [A put panicked in Go's FIPS-only mode](put-panics-in-fips-only-mode.md)
- [`GetTo` panicked if its writer returned -1](get-panics-on-invalid-count.md)
- [A listing ignored the first signal while its pipe was full](ls-ignores-signal-at-full-pipe.md)
- [Pebble panicked after a failed manifest write](manifest-write-panic.md)
- [A file that was written through a mapping was stored as a mixture, on overlayfs and tmpfs](mapped-write-stores-mixed-file.md)
- [A piped put committed a killed producer's partial output](pipe-commits-truncated-output.md)
- [PutCommand did not end with its context](put-command-outlives-context.md)
- [`PutCommand` outlasted its context on a stalled input](put-command-waits-for-input.md)
- [put --exec left its command running after the put had failed](put-exec-keeps-command-after-failure.md)
- [A put stored a descriptor that its caller had not passed](put-stores-runtime-descriptor.md)
- [A restaged `Put` stored a file that had changed](restaged-put-stores-changed-file.md)
- [`Commit` stored the metadata of a later `Stage`](stage-keeps-caller-maps.md)
- [SIGHUP to `cpstore start` killed every node of the machine](start-sighup.md)
- [A request timeout of 0 failed administrative commands](zero-request-timeout.md)
- [A closed standard output advanced a cursor, and lost a secret](closed-output-loses-cursor-and-secret.md)
- [The map cache deleted its user's files](map-cache-deletes-other-files.md)

## Mirroring

- [The mirror's stamp exceeds the limit on metadata](mirror-stamp-exceeds-metadata-limit.md)
- [A mirror to S3 failed on a slow link, or with 1,024 descriptors](mirror-opens-too-many-connections.md)
- [A run was never mirrored to MinIO beside one with a longer name](minio-listing-ends-early.md)
- [A mirror replaced the only copy of a version that a recovery had lost](mirror-overwrites-lost-version.md)
- [A run that was failed back was never deleted or replaced](mirror-keeps-failed-back-run.md)
- [A failback wrote a manifest beside unreadable files](mirror-manifest-precedes-reclaimed-files.md)
- [A failback after lost commits restored deleted objects](failback-restores-deleted-after-lost-commits.md)
- [A failback set only the tags of an unreadable object](failback-tags-unreadable-original.md)
- [A failback waited 30 s for each 192 unreadable objects](failback-waits-for-each-unreadable-object.md)
- [A key of an S3 target went back to an older version](mirror-rewrite-keeps-etag.md)
- [A sweep deleted a current copy in MinIO](mirror-sweep-deletes-newer-copy.md)
- [A delayed overwrite broke a run in an S3 store](mirror-late-overwrite-breaks-run.md)
- [A late batch erased the conflict or failure of a key](mirror-late-batch-erases-failure.md)
- [The manual's failover left a permanent conflict](mirror-failover-leaves-conflict.md)
- [An enclosing run destroyed the only copy of a nested run](mirror-enclosing-run-destroys-nested-run.md)
- [A sweep emptied a write-once target](mirror-sweep-empties-write-once-target.md)
- [An overwrite broke a copied run in a cluster](mirror-overwrite-breaks-copied-run.md)
- [A sweep unpublished runs after a partial recovery](mirror-sweep-unpublishes-run-after-recovery.md)
- [A paused sweep deleted a run that was published again](mirror-late-delete-of-republished-run.md)
- [A mirror with a narrow grant broke an enclosing run](mirror-narrow-grant-breaks-enclosing-run.md)
- [A sweep deleted a run 0.6 s after its removal](mirror-deletes-before-delay.md)
- [A failback discarded metadata of the second site](mirror-failback-discards-metadata.md)
- [An undeleted version kept its stamp](mirror-undelete-keeps-stamp.md)
- [A removed nested run appeared without its files](mirror-removed-nested-run-appears.md)
- [A failback wrote a nested manifest without its file](mirror-nested-manifest-lacks-file.md)
- [A rewritten copy kept its stamp in a cluster](mirror-rewritten-copy-keeps-stamp.md)
- [A failback kept versions that a recovery had left unreadable](mirror-failback-keeps-unreadable-version.md)
- [A create grant hid changed tags and metadata](mirror-create-grant-hides-changes.md)
- [A changed copy in an S3 store counted as mirrored](mirror-accepts-changed-s3-copy.md)
- [A failback restored deleted objects](mirror-failback-restores-deleted-object.md)
- [A restart reset the lag](mirror-restart-resets-lag.md)
- [A paused mirror wrote a deleted key again after a recovery of its target](mirror-revives-key-after-target-recovery.md)
- [The lag omitted an unread backlog](mirror-lag-omits-backlog.md)
- [A mirror to an S3 store dropped `Expires`](mirror-drops-expires-header.md)
- [Another program's `manifest.json` blocked a run](mirror-foreign-manifest-blocks-run.md)
- [A nested run that was published twice blocked its enclosing run](mirror-republished-nested-run-blocks-run.md)
- [A manifest that lists itself hung the mirror](mirror-self-listing-manifest-hangs.md)
- [A run with over 100,000 changed files was never replaced](mirror-large-run-is-never-replaced.md)
- [One key blocked its batch to an S3 store](mirror-key-blocks-s3-batch.md)
- [A stalled S3 store hung the command](mirror-stalled-s3-store-hangs.md)
- [A throttled S3 store was never compared](mirror-throttled-s3-store.md)

## Mixed releases

- [Re-coding commands exited with 0 beside metadata servers of v0.4.0](old-servers-ignore-recoding-flags.md)
- [The retry of a committed completion got 404 from a gateway of v0.3.0](completion-retry-across-releases.md)
- [Gateways of v0.3.0 and v0.4.0 take mc for two readers](mc-reader-differs-across-releases.md)
- [Admin commands were silently weaker under leaders of v0.2.0](mixed-release-admin-commands.md)
- [A gateway of v0.2.0 read and deleted the wrong version](old-gateway-ignores-version-id.md)
- [The `recover` of v0.3.0 fenced groups of upgraded servers, and then failed](old-recover-fences-groups.md)
- [The `recover` of v0.5.0 bypassed this release's refusals](earlier-recover-bypasses-refusals.md)
- [A ranged read mixed two versions if the overwrite preceded revision 3](overwrite-before-upgrade-mixes-ranges.md)
- [A presigned download mixed versions across a gateway's upgrade](presigned-read-across-upgrade.md)
- [A retention was accepted beside a gateway of v0.2.0](retention-beside-old-gateway.md)
- [A retried GET mixed two versions after the upgrade](retried-get-after-upgrade.md)

## Tests and the fault harness

- [The test of the AWS CLI's CRT client failed once on a busy machine](aws-crt-race-fails-client-test.md)
- [A test of full metadata disks raced with a compaction](full-disk-test-races-compaction.md)
- [The history IDs masked the mutant for appends](history-ids-mask-append-mutant.md)
- [`sync.Once` around a request hung simulated tests](once-stops-simulated-time.md)
- [The orphan check took a rebalance for a leak](orphan-check-counts-rebalancing.md)
- [The test of a busy Raft link's packets was flaky](packet-count-test.md)
- [`TestRandomFaults` read a removed replica](raft-test-reads-removed-replica.md)
- [The shard's model test fails for rare seeds](shard-model-fails-for-rare-seeds.md)
