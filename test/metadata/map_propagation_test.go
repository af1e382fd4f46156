package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestEveryMetadataServerLearnsMapChangeWithoutWaitingForTick(t *testing.T) {
	// Most of the servers host no replica of the control group.
	configure := func(options *simcluster.Options) { options.MetadataCount = 16 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		for index := range 5 {
			time.Sleep(4 * time.Second) // Each server has begun another poll.
			require.NoError(t, f.store.CreateBucket(t.Context(), fmt.Sprint("bucket-", index), client.BucketOptions{}))
			expectedEpoch := f.refreshView().Epoch()
			time.Sleep(10 * time.Millisecond)
			for _, server := range f.listMetadataNodes() {
				clusterMap := &protocol.ClusterMap{}
				request := rpc.Request{
					Method: protocol.Method_WATCH_MAP, Message: &protocol.WatchMapRequest{}, Response: clusterMap,
				}
				require.NoError(t, f.router.CallWhileResponsive(t.Context(), server.Config.Address, request))
				require.GreaterOrEqual(t, clusterMap.Epoch, expectedEpoch, server.Config.Name)
			}
		}
	})
}
