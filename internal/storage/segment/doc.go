// Package segment stores the immutable fragments of one disk. docs/internals/formats/segment.md specifies the files.
//
// # Data
//
// Segments and delete logs are the only authoritative files. A write appends its fragment to an open segment. A
// delete appends a tombstone to a delete log; the fragment's pages are punched later, and an empty segment is
// unlinked. Summaries and the index are derived from those files, and can always be derived again.
//
// The index maps a fragment ID to its pages. It has three layers, which a lookup tries in order: the recent
// changes, the frozen changes that a checkpoint is writing, and a Pebble database. Only a checkpoint writes the
// database, so no request waits for a Pebble write. The database is on another device, in the store's directory or
// in memory, and a checkpoint can move it (index_location.go, index_move.go).
//
// # Lifecycle
//
// Open loads the last checkpoint and replays what follows it, which is everything if the index is lost
// (recovery.go). A store fails, once and for good, when a write or sync of its device fails, its index cannot be
// read, or a file is no longer at its path (file_check.go). It then refuses every request, and the caller closes it
// and opens another. A store with Options.IsReadOnly replays into memory, changes nothing in its directory, and
// starts none of the goroutines below.
//
// # Goroutines and ownership
//
//   - Callers run reads and scans themselves. They hold no lock during I/O on a segment; a read that may have raced
//     a hole repeats its lookup (index.removalCount).
//   - The commit loop owns the open segment, and appends a batch of queued writes with one write and one sync.
//     It adds index entries, and replaces those of the fragments that the maintainer is moving.
//   - The maintainer owns the delete log and the dead space lists. It runs deletes, confirmations, hole punching and
//     compaction, and begins checkpoints. It alone decides changes to existing entries, so nothing changes an entry
//     between its lookup and its update.
//   - The checkpoint goroutine, at most one at a time, owns the frozen changes, the database's writes and its
//     location. It may wait for space indefinitely, so the maintainer waits for it only in Close.
//   - The summarizer writes the summaries of sealed segments.
//
// # Lock order
//
// database.mutex is never acquired under index.mutex; it is held for reading
// during each Pebble call, and for writing only by close. A move holds those of both databases for reading.
// commitLoop.mutex, fileCache.mutex, corruptSet.mutex and Store.readAheadMutex are leaves.
//
// # Invariants
//
// They are numbered as in docs/internals/formats/segment.md. invariants.go checks 3 to 6.
//
//  1. A write or delete is acknowledged only after its file is synced and has then been found at its path.
//  2. A commit begins only after the previous one in its segment is synced, so only the last one can be torn.
//  3. A page that has held a visible fragment is never written again. It can only become a hole.
//  4. A header is punched only when none of its records is live.
//  5. A delete log is removed only after a checkpoint covers it and its holes and unlinks are synced.
//  6. Every commit that a checkpoint lacks lies after the checkpoint's position.
//  7. A later copy of a fragment has a greater position.
package segment
