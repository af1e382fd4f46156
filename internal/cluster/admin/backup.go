package admin

import (
	"fmt"
	"math"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Backup describes the latest metadata backup of the shards that have a leader.
type Backup struct {
	// CopiedShardCount counts the shards that have been backed up, and UncopiedShardCount those that never were.
	CopiedShardCount   uint32 `json:"copied_shard_count"`
	UncopiedShardCount uint32 `json:"uncopied_shard_count"`
	// AgeSeconds is the age of the oldest copy, that of the control group included. It is 0 if there is none.
	AgeSeconds float64 `json:"age_seconds,omitempty"`
}

// addShard ignores a nil report.
func (b *Backup) addShard(report *protocol.GroupReport) {
	switch {
	case report == nil:
	case report.BackupAgeMs == 0:
		b.UncopiedShardCount++
	default:
		b.CopiedShardCount++
		b.AgeSeconds = max(b.AgeSeconds, float64(report.BackupAgeMs)/1000)
	}
}

// GetAgeSeconds returns AgeSeconds, +Inf if a shard has no copy, or NaN if no shard has reported.
func (b Backup) GetAgeSeconds() float64 {
	switch {
	case b.UncopiedShardCount > 0:
		return math.Inf(1)
	case b.CopiedShardCount == 0:
		return math.NaN()
	}
	return b.AgeSeconds
}

// String returns a text such as "4s old".
func (b Backup) String() string {
	switch {
	case b == Backup{}:
		return "unknown"
	case b.CopiedShardCount == 0:
		return "none"
	case b.UncopiedShardCount > 0:
		return fmt.Sprintf("incomplete, %d shards have no copy", b.UncopiedShardCount)
	}
	return (time.Duration(b.AgeSeconds) * time.Second).String() + " old"
}
