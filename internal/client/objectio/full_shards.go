package objectio

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// fullShardRetryInterval is how long a client repeats a full shard's refusal before it stages for that shard again.
// The servers measure their space at the same interval.
const fullShardRetryInterval = time.Second

// fullShards remembers the shards whose metadata disks are full. The fragments of each put that such a shard
// refuses would take storage space for stage_timeout.
type fullShards struct {
	// refusals maps a shard ID to its latest spaceRefusal.
	refusals sync.Map
}

type spaceRefusal struct {
	err          error
	receivedTime time.Time
}

// recordResult takes the unconverted error of a proposal.
func (s *fullShards) recordResult(shardID protocol.ShardID, err error) {
	if (err != nil) && (protocol.GetCode(err) == protocol.Code_DISK_FULL) {
		s.refusals.Store(shardID, spaceRefusal{err: err, receivedTime: time.Now()})
	}
}

// checkSpace returns ErrUnavailable if the shard has just refused a write for lack of space.
func (s *fullShards) checkSpace(ctx context.Context, shardID protocol.ShardID) error {
	value, _ := s.refusals.Load(shardID)
	refusal, exists := value.(spaceRefusal)
	if !exists || (time.Since(refusal.receivedTime) >= fullShardRetryInterval) {
		return nil
	}
	return ConvertError(ctx, refusal.err, ErrUnavailable)
}
