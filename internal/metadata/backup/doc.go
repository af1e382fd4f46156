// Package backup copies the shards and the control group of a running cluster to a directory, and reads them back.
//
// Each group's copy is a snapshot of its rows and the log entries that were committed after it, so it is the group's
// state at one log index. The package interprets neither rows nor entries: a [Reader] replays them through the
// group's state machine. docs/internals/formats/backup.md specifies the directory.
//
// # Invariants
//
//   - The manifest is the only commit point. It names only bytes that are synced, and those never change.
//   - A file is removed only after a durable manifest has ceased to name it.
//   - A copy includes every write that was acknowledged before its Group.Time.
//   - A directory holds the groups of one cluster, as identified by its genesis ID.
package backup
