# Bugs found by reading the code

Each bug was confirmed by a test that failed before the fix. Other journal entries record the bugs found while building their topic.

## A Raft batch was accepted by a server that it was not sent to

A message carried only the sequence numbers of its two replicas, and the receiver added its own node ID. All replicas of the
genesis have sequence 1, and nodes share one credential. So when an address passed from one metadata server to another, as after
a restart with reassigned IP addresses, the new owner took the old one's messages for its own. A heartbeat's commit index is
valid only for the follower whose log the leader has matched, and a vote only for its candidate. In the test the receiver stopped
with `tocommit is out of range`; with a longer uncommitted suffix it would have applied entries that were never committed.

The batch header now names the receiving node. Test: `TestBatchForAnotherNodeIsRefused`.

## A cluster could create only 20,000 buckets in its lifetime

Deleted buckets stayed in the cluster map, so a test suite or a benchmark that creates a bucket per run would have made
`CreateBucket` fail for good. The map now drops old tombstones ([format](../docs/internals/formats/control.md#limits)). A shard still keeps
one row, and one entry in memory, per deleted bucket: that seal is what refuses a commit from a process with an old map.
Test: `TestDeletedBucketsDoNotExhaustTheMap`.

## An object with many parts could commit and then be unreadable

A whole read looks up every part. With 10,000 parts of 512 bytes of metadata each the response had 7.4 MB, and a message holds 4 MiB.
A part's metadata is now limited to 160 bytes; S3 stores one checksum there. Test: `TestLargestLookupFitsInOneMessage`.

## A superseded process hid the loss of its node

When a copy of a storage server registered at another address, requests went to the copy, but the original kept sending heartbeats
for the node. After the copy died the node was never marked lost, so its fragments were unreachable and nothing repaired them.
A process now sends no heartbeats while the map has another address for its node. Test: `TestSupersededProcessDoesNotHideALostNode`.

## A server that rejoined after a quarantine gave every shard the whole row cache

The budget was divided by the shard count of the genesis, which such a store lacks. With 256 shards the empty caches alone took
513 MiB, and each could grow to the 512 MiB meant for all of them. The count now comes from the cluster map.
Test: `TestRowCacheIsDividedAmongShardsWithoutGenesis`.

## An applier ignored every error with the code `UNAVAILABLE`

It tested for a stopped host with `errors.Is(err, errStopped)`, which compares only the codes of protocol errors. After such an error
of a state machine it would have discarded its batch and gone on to the next entries, so the replicas of all groups in that batch would
have diverged. No state machine was found to return that code. The applier now ignores an error only if the host's context has ended,
after which no task is applied. Test: `TestUnavailableErrorOfApplyFailsTheHost`.

# Bugs found by the fault harness

## An aborted fragment with a lost header stayed for a day

`misplaced-writes`, in simulation and on real processes: a few orphans outlived the reclamation limit. The collector learns of new
fragments by reading the segment headers. When a header never reached its place, the fragment was in the index but was never asked
about, until the daily full pass. A gap between headers now starts a full pass. On a large disk that pass takes longer than 15 minutes,
so this closes the leak but does not keep the limit there. Test: `TestCollectorFindsFragmentWithLostHeader`.

## A metadata server that started on a full disk spun for ever

`full-disk` with `total-power-loss`. Pebble creates empty write-ahead logs even with `DisableWAL`. `Open` flushes them, and retries a failed
flush without a pause or a limit, so the server used a core and neither started nor failed. The segment index already removed those logs
first; both stores now do. Test: `TestOpenReturnsWhenDiskFillsUp`.

## A failed open of the metadata database left a goroutine

The same faults, reported by `testing/synctest`. Pebble's default compaction scheduler outlives a failed `Open`, and its constructor is not
exported. The first fix wrapped the scheduler in the options, which is nil until `Open`, and so broke every start; it was reverted. Small
stores now use the scheduler without a goroutine. A large one still leaks one goroutine if it replaces a store that failed late in `Open`.
Test: `TestOpenReturnsWhenDiskFillsUp`.

## False alarms, fixed in the harness

- A failed simulated node was not closed, as a process would be by exiting. Its Pebble retried a compaction of a torn table without a pause,
  and simulated time stopped.
- Servers with a failed fsync stayed down until the end of the round, but counted as impaired only until the end of the fault.
- The refusal of a write ID from the future was not recognized through S3, whose XML escapes the apostrophe in the message.
- With `write_id_retention` at 48 s, a periodic pass resolved the writes in doubt. With 96 workers a pass took 20 s and gave each group of keys
  750 ms, so some IDs expired unresolved and the runs failed as undecided. Each such write now has its own resolver; the retention is unchanged.

## `fsck` was clean while an open upload was corrupt

Found by the fault harness: in 7 of 14 seven-minute runs on real processes a disk never finished draining. `fsck` checked current
versions only. Flipped bits accumulated unseen in the parts of abandoned multipart uploads, each time followed by a clean
verifying `fsck`, which allowed the next disk fault. In the end a stripe had lost more than m fragments, could not be rebuilt, and
kept its draining disk referenced until the upload was aborted. An operator who trusts `fsck` before pulling a disk would have done
the same to a live upload. Shorter and slower runs had not accumulated enough damage.

`fsck` now scans every stripe that a shard references, and inspects objects a second time only to name the unreadable ones.
Test: `TestCheckCoversOpenUploads`. The harness is unchanged.

## A late commit escaped the audit of a rolled-back disk

This was the first guess for the failure above, and wrong, but a test confirmed it as a bug of its own. The audit that follows a disk's
restart sees only accepted stripes. One that was staged before the rollback and committed after the audit stayed degraded until
the continuous audit reached it, which takes weeks on a large cluster. The audit now runs again after 1.5 × `stage_timeout`.
Test: `TestCommitAfterTheAuditOfARolledBackDiskIsRepaired`.

## A delayed verdict confirmed a duplicate write

One run on real processes left a single orphan, with no warning in any log. The collector applies a round's verdicts only after its
unreachable shards have timed out. In that time a kept fragment's lease ended, its delete ran, and a duplicate of its write restored it.
The old `keep` then confirmed the new copy, which only the daily pass would have found.

The first guesses, a damaged index and a rebalancing move, were wrong. A build that logged the race saw none in 17 ordinary runs. With
nine requests in ten duplicated, one run logged it twice and left two orphans; another logged none and left none. A verdict now
confirms only what was written before it was requested. Test: `TestDelayedKeepVerdictDoesNotConfirmLaterWrite`.

## A clock that was years behind stopped a server with TLS

In simulated seed 5034, a gateway restarted with its clock nine years behind and exited: the certificates, backdated by 30 days, were
not yet valid. A running server verifies them against the cluster's time, but it needs a connection to learn that time.

Retrying would have left the server down for as long as its clock was wrong. Verifying at no earlier than the CA's start would still
refuse the node certificates that a later `init` issues. The start date protects nothing in a private CA, so certificates now start at the
Unix epoch, and verification is unchanged. Test: `TestProcessesWithResetClocksConnectOverTLS`.

## A disk swap during the start made a storage server exit

On real processes, seed 7311 swapped a new server's only disk while its first open was creating the index. The open failed with
`ENOENT`, and a server exits at its start if none of its disks can be opened. That failure described the old disk. An attempt
whose directory changed is now repeated at once. Test: `TestServerStartsDespiteSwapAtEachOperationOfItsOnlyDisk`.

## Metadata servers kept writing into replaced files

[Tying open files to their paths](disk-identity.md) covered only storage servers. The first three runs of `copied-files` replaced the
directories of running metadata servers with exact copies, and all three ended with quarantined stores, up to a majority. The log
acknowledged frames in an unlinked segment. Pebble recorded its flushes in an unlinked manifest, while the obsolete segments were
removed from the copy by their paths: `group 0 has applied index 312 and commit index 531, but its log holds indexes 506 to 533`.

Each sync of the log, a table or the manifest is now followed by a `stat` of its path, and a mismatch stops the server. Checking only the
log would leave a compaction in progress free to remove its inputs from the copy. Test: `TestFrameInLostSegmentIsNotAcknowledged`.

## Closing an index after a failed manifest write could end the server

A test run under the race detector panicked in Pebble's `InitCompactingFileInfo`, while it rolled back a compaction. Pebble
updates its tables' L0 interval indexes before it writes the manifest, and calls `Logger.Fatalf` if the write fails. Our loggers
return from `Fatalf`, so that one disk cannot end the process, and Pebble then used the indexes of a version that it had not
installed. Without the race detector the same state can index past a slice.

Blocking in `Fatalf` would have made `Close` hang. `filesystem.GuardManifest` instead hides the failure from Pebble, reports it to
the owner, and discards later manifest changes and removals. Both the fragment index and the metadata store use it. Test:
`TestFailedManifestChangeIsReportedAndKeepsEarlierFlushes`. The panic was [reproduced later](bugs/manifest-write-panic.md).

## A test of forwarded lookups raced an election

`TestMinorityAnswersNoForwardedLookup` needs a commit at the new leader before the old one steps down, about 0.7 s after the partition. With three of five voters left, the first vote
splits in about 1 of 100 partitions, and the commit then takes 0.9 s. The test now checks the lookup after each partition, and repeats the partition until the old leader has outlasted the commit.
Another model has read it, and found it as strict as before.
