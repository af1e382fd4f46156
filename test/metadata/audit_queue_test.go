package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A storage server repeats a request after its timeout. If the earlier ones stayed queued, they would add up.
func TestAuditRequestsLeaveTheQueueAtTheirDeadline(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const timeout = 50 * time.Millisecond
		leader := f.GetLeader(0)
		pool := f.NewNodeRouter("auditor").Pool()
		disk := f.refreshView().Disks()[0]
		// The zero attempt ID belongs to shard 0.
		messages := map[protocol.Method]rpc.Message{
			protocol.Method_COMPARE_DIGESTS: &protocol.CompareDigestsRequest{
				DiskId: disk.Id, Shards: []*protocol.ShardDigest{{ShardId: 0}},
			},
			protocol.Method_GET_VERDICTS: &protocol.GetVerdictsRequest{
				DiskId: disk.Id, DiskStoreId: disk.StoreId, FragmentIds: make([]byte, protocol.FragmentIDSize),
			},
		}
		for _, follower := range f.listOtherMetadataNodes(leader) {
			f.Network.SetDelay(follower.Config.Name, leader.Config.Name, 5*timeout)
		}
		for method, message := range messages {
			startTime := time.Now()
			durations := make(chan time.Duration, 1)
			request := rpc.Request{Method: method, Message: message, Deadline: startTime.Add(timeout)}
			pool.Start(leader.Config.Address, request, func(*buffer.Buffer, error) {
				durations <- time.Since(startTime)
			})
			require.InDelta(t, timeout, <-durations, float64(timeout/2), "%s", method)
		}
	})
}
