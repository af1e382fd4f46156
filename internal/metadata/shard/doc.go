// Package shard is the replicated state machine of one metadata shard. It decides whether a write commits, which
// version a key has, and which fragments may be deleted.
//
// # Ownership
//
// A shard owns the keys that protocol.ComputeShardID maps to it, with their versions, uploads and write outcomes.
// It also owns every fragment that was staged for those keys. An attempt is one staging of one stripe, and its ID
// contains the key's hash, so a storage server finds the shard from a fragment ID alone.
//
// The package uses no network and no clock. Package multiraft orders the log and commits the Pebble batches.
// Package metadata authorizes requests, confirms leadership before a query, proposes ticks and sends the queued
// deletes. Whatever a decision needs from the outside, such as the time or a bucket's settings, the leader copies
// into the protocol.Command.
//
// # Applying an entry
//
// [Shard.Apply] validates one command, runs it as a transaction on a batch, and returns its result. A refusal is a
// result, and may write rows too. An error means that the store has failed or that the entry needs a newer release.
// A command may have several members (batch.go), each of which runs as the command for its key.
// After the batch is committed, [Shard.Publish] makes the in-memory state visible to queries. That state only
// caches rows: [Shard.Load] rebuilds it after a restart or a snapshot.
//
// # Rows
//
// docs/internals/formats/shard.md has the encodings.
//
//	Row           One for each                                        File
//	version       key that exists: inline data, a stripe or parts     commit.go
//	retained      noncurrent version or delete marker                 retained.go, undelete.go
//	retirement    retained row, in the order of expiry                retention.go
//	reference     content that several rows share                     references.go
//	outcome       decided write ID                                    outcome.go
//	tombstone     deleted key of a write-once bucket                  immutable.go
//	attempt       accepted stripe, with its present locations         attempt.go, replace.go
//	dead attempt  stripe that can no longer be accepted               attempt.go
//	upload, part  upload in progress, and each of its parts           upload.go, part.go
//	run upload    unfinished publish, and each of its members         run_upload.go
//	garbage       superseded version or copy that readers may use     garbage.go
//	delete        batch of fragments that one disk must delete        disks.go
//	bucket        bucket: counters, and the seal of its deletion      bucket.go, seal.go
//	commit        recent entry that committed keys, for watches       commit_history.go
//	manifest      key that exists and has the name of a manifest      manifest_index.go
//	index run     group of fragments on one disk, for repair          index_write.go
//	state         shard: format version, clocks and queue cursors     tick.go, horizon.go
//
// # States of a fragment
//
//	pending --commit, attach or replace--> keep --superseded, and its read lease ends--> dead
//	pending --abort, refused commit or ID horizon--------------------------------------> dead
//
// A pending fragment has no row, so staging costs the shard nothing. Storage servers ask for these verdicts
// through [Shard.GetVerdicts], and delete only dead fragments.
//
// # Time
//
// Shard time advances only through Tick entries, so it stops without a quorum. It measures read leases, retention
// and idle uploads. The ID horizon is a wall-clock time that trails by write_id_retention and never decreases.
// Each tick does a bounded amount of the expiry that is due.
//
// # Invariants
//
//  1. Determinism. The result and the written bytes depend only on the rows and the entry. A new rule applies from
//     a protocol revision on, so replicas of two releases agree, and an old log replays as it first ran.
//  2. One commit point. A single entry checks the condition, records the outcome, installs the version and retires
//     the previous one. The version is that entry's log index, so it never repeats for a key.
//  3. One outcome. A write ID keeps its first outcome. Every command may be duplicated or delayed.
//  4. Dead is final. Verdicts change only along the arrows above, so the first of a commit and an abort wins.
//  5. Retention. The fragments of a version are kept while it is current or retained, and for a read lease after
//     that or after its last extension.
//  6. Safe expiry. Outcomes and dead attempts are removed only below the ID horizon, where every ID is refused.
//  7. Immutability. An immutable version is replaced only by the same bytes, which are immutable too, or by a
//     delete. A key of a write-once bucket never holds other bytes, even after a delete.
//
// With the build tag assertions, assertions.go checks the rows as entries are applied.
// TestShardAgreesWithModel checks the invariants under lost, delayed and duplicated commands.
package shard
