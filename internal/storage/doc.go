// Package storage is the storage server. It serves the fragments of several disks, reclaims the space of those that
// no object references, and scrubs the rest. Package segment stores the fragments of one disk.
//
// # Slots, disks and goroutines
//
// A diskSlot is one configured directory, and a disk is one opening of the store in it. When a store fails, its slot
// opens a new disk; a request that holds the old one gets DISK_OFFLINE.
//
//   - Handlers start on a goroutine that reads many connections, so they must not block. A write is queued for the
//     store's committer, and a small read from the page cache is answered at once. Any other request gets a goroutine.
//   - Each slot has a supervisor that opens its disks (disk_open.go), and a watchdog that fails the requests of a hung
//     device (watchdog.go).
//   - Each disk has a collector, a scrubber and a probe of its files and free space (disk.go).
//   - The registrar reports the disks to the control group (registration.go).
//
// Server.mutex serializes changes of the slots and their disks. Requests read both through atomic pointers.
//
// # Reclamation
//
// Reclamation is the whole process that returns the space of unreferenced fragments. Its terms are:
//
//   - verdict: a shard leader's answer about one fragment on one disk. KEEP means that the shard references it, DEAD
//     that it never will again, PENDING that its attempt may still commit, and HELD that a recovery of the metadata
//     awaits confirmation.
//   - unconfirmed fragment: a stored fragment that awaits a KEEP or DEAD verdict. Every new fragment is one.
//   - orphan: a stored fragment that its shard does not reference.
//   - garbage: a superseded version or a replaced copy, which its shard retains until no read lease covers it.
//   - dead space: the pages of a deleted or moved fragment that the file system has not got back yet.
//
// It has three steps, each with one owner:
//
//  1. The shard (metadata/shard) decides that a fragment is dead, by applying a log entry: an abort, a refused commit,
//     or the tick at which garbage expires.
//  2. The fragment is deleted, by either of two paths. The deleter of the shard's leader (metadata/deleter.go) sends
//     DELETE_FRAGMENTS for the fragments whose disks the shard knows. The disk's collector fetches verdicts, and so
//     finds the others, such as those of a client that crashed before its commit.
//  3. The store (storage/segment) reclaims the dead space, by punching holes and unlinking segments.
//
// The collector runs in rounds, and each round has three parts:
//
//   - It queries the unconfirmed fragments, at doubling intervals of their age. For one that is still PENDING after
//     stage_timeout, it proposes an abort and queries again (collector.go, collector_round.go).
//   - The recent pass queries each recently issued fragment once after the store opens, because a disk that was
//     restored from an old copy has lost deletes (collector_pass.go).
//   - The digest pass compares all older fragments with the shards' references, a page at a time and without end. It
//     finds both leaked and missing fragments (digest_pass.go).
//
// # Invariants
//
//  1. Only a DEAD verdict or a node's DELETE_FRAGMENTS deletes a fragment. An age, a timeout, an error or the result
//     of proposing an abort never does.
//  2. A verdict applies only to the disk ID and store ID for which it was requested.
//  3. A KEEP verdict confirms only a fragment that was stored before the verdict was requested.
//  4. The store records which fragments are unconfirmed, so a restart of the collector forgets none.
package storage
