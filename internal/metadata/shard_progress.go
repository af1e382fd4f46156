package metadata

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A request that waits for a shard's log makes progress while other proposals to that shard succeed, or its entries
// wait for working appliers. A shard without a quorum, or on a hung disk, has none. See docs/internals/scan-queues.md.

var progressOrigin = time.Now()

func (state *shardState) recordProgress() {
	state.progressTime.Store(int64(time.Since(progressOrigin)))
}

func (state *shardState) hasProgress() bool {
	progressTime := time.Duration(state.progressTime.Load())
	return (progressTime != 0) && (time.Since(progressOrigin)-progressTime <= admission.ProgressInterval)
}

// monitorShards reports the progress of any of shardIDs to call, until endWait receives the result of a wait for their
// logs. A refusal for overload gets a report too.
func (l shardList) monitorShards(
	host *multiraft.Host, call *rpc.Call, shardIDs ...protocol.ShardID,
) (endWait func(error)) {
	if !call.AcceptsProgress() || (l.checkShardIDs(shardIDs...) != nil) {
		return func(error) {}
	}
	monitoredIDs := slices.Clone(shardIDs)
	hasProgress := func() bool {
		return slices.ContainsFunc(monitoredIDs, func(shardID protocol.ShardID) bool {
			return l[shardID].hasProgress() || host.HasApplyProgress(shardID)
		})
	}
	stop := call.MonitorProgress(admission.ProgressInterval, hasProgress)
	return func(err error) {
		stop()
		if (err != nil) && (protocol.GetCode(err) == protocol.Code_OVERLOADED) && hasProgress() {
			call.SendProgress()
		}
	}
}
