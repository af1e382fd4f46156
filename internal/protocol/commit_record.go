package protocol

const (
	// RecordChunkBytes keeps a CommitRecordChunk within the size limit of a command.
	RecordChunkBytes = 56 << 10
	// MaxRecordChunkCount admits the commit record of the largest manifest.
	MaxRecordChunkCount = 1 << 16
)
