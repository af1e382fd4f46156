package shard

import "github.com/curlew-genomics/cpstore/internal/protocol"

// MaxBackupLagMs is the shard time by which a following backup may lag before the shard ceases to wait for it.
// It therefore bounds how long a stopped backup delays the reclamation of superseded versions.
const MaxBackupLagMs = 120_000

// applyRecordBackup only raises the recorded values, so a delayed or duplicated command changes nothing.
func (t *transaction) applyRecordBackup(record *protocol.RecordBackup) {
	t.state.BackupUnixMs = max(t.state.BackupUnixMs, record.UnixMs)
	// A time from a clock that was ahead must not hide the age of later backups.
	t.state.BackupUnixMs = min(t.state.BackupUnixMs, t.command.LeaderUnixMs)
	if record.IsFollowing {
		copiedMs := min(record.ShardTimeMs, t.state.ShardTimeMs)
		t.state.BackupDeadlineMs = max(t.state.BackupDeadlineMs, copiedMs+MaxBackupLagMs)
	}
	t.saveState()
}

func (s *Shard) isFollowedByBackup() bool { return s.state.ShardTimeMs < s.state.BackupDeadlineMs }

// limitToBackup lowers endSlot, an exclusive bound on garbage slots, to the first slot that may hold a version or a
// fragment which is still current in the copy of a following backup.
func (t *transaction) limitToBackup(endSlot uint64) uint64 {
	if !t.isFollowedByBackup() {
		return endSlot
	}
	copiedMs := t.state.BackupDeadlineMs - MaxBackupLagMs
	return min(endSlot, copiedMs-copiedMs%t.computeSlotWidthMs())
}

func validateRecordBackup(command *protocol.Command) error {
	if command.Revision < protocol.Revision2 {
		return newInvalidError("command has revision %d, expected at least %d", command.Revision, protocol.Revision2)
	}
	return nil
}
