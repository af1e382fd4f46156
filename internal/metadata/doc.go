// Package metadata is the metadata server. It hosts the shards and the control group on a
// multiraft.Host, answers clients for the shards it leads, and drives their ticks and deletes.
//
// Package shard decides what a log entry does. This package adds what is not deterministic: connections, access
// keys, clocks, queues and timers. Only the log decides a write's outcome.
//
// # Requests
//
//   - propose.go authorizes and validates a command, and spaceGuard refuses one that would use up the disk's
//     reserve. proposalScheduler queues it, and commandProposer stamps and proposes it.
//   - lookup.go reads a key once a majority has confirmed the leadership. waiters.go holds the lookups that wait for
//     a version, and lookup_forwarding.go batches those of a hot shard for its leader; see docs/internals/reads.md.
//   - list.go, watch.go and usage.go answer for several shards at once.
//   - backup_source.go serves snapshots and log ranges to package backup.
//
// Each replica also copies the changes that it applies to the change log, which watches read (watch_recorder.go),
// and to the audit log (audit_records.go).
//
// # Components
//
// Server connects components that own their state: shardTicker and fragmentDeleter maintain the led shards,
// generationLease, deletionGuard and termStartSaver fence a recovery, and linkMonitor and diskWatchdog detect this
// server's own faults.
//
// # Lifetime
//
// Start returns once the local store is open. Server.run then joins the cluster, and starts the control and repair
// services and the workers, such as runMaintenance for ticks and deletes. Only then does it register the handlers.
//
// Server.workers counts the workers and the running queries, which enter through beginQuery. To stop, run cancels
// Server.ctx, closes that gate and waits for it. Close closes the store only after run has returned.
package metadata
