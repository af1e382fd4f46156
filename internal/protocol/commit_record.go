package protocol

const (
	// RecordChunkBytes keeps a CommitRecordChunk within the size limit of a command.
	RecordChunkBytes = 56 << 10
	// MaxRecordChunkCount admits the commit record of the largest manifest.
	MaxRecordChunkCount = 1 << 16
	// CommitRecordSourceID is OpenIntent.source_id of a server that finishes a commit record.
	// The removal of a record aborts such an intent of its prefix.
	CommitRecordSourceID = 4
)

// IdleCommit is one shard's part of a run upload that has been idle for stage_timeout, and has either the commit
// record, or both uses_stage_timeout and prepares_commit.
type IdleCommit struct {
	ShardID            ShardID
	BucketID           BucketID
	Prefix, OwnerKeyID string
	// LastActiveMs is AbortRunUpload.last_active_ms.
	LastActiveMs uint64
	// Record is nil in a part without it.
	Record *CommitRecord
}
