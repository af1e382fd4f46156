package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

func TestSmallRebuildsYieldToClientsUnlessUrgent(t *testing.T) {
	const rebuildCount = 40
	// The rate is 1 MiB/s, after a burst of 4 MiB.
	for name, test := range map[string]struct {
		hasClientLoad    bool
		lostCount        int
		expectedDuration time.Duration
	}{
		"idle":               {false, 1, time.Second},
		"loaded":             {true, 1, 16 * time.Second},
		"two lost fragments": {true, 2, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				c.inspect(func() { c.clusterMap.Settings.ParityFragmentCount = 2 })
				var target *testNode
				for _, name := range []string{"storage-1", "storage-2", "storage-3", "storage-4"} {
					target = c.startNode(name, 1)
				}
				attemptID := protocol.NewAttemptID(testBucketID, 0, time.Now())
				stripe, err := stripeio.New(target.router).Stage(t.Context(), attemptID, make([]byte, 1000))
				require.NoError(t, err)
				time.Sleep(time.Minute)

				startTime := time.Now()
				for range rebuildCount {
					if test.hasClientLoad {
						target.write(4, 0, 1)
					}
					replacementID := protocol.NewAttemptID(testBucketID, 0, time.Now())
					request := &protocol.RebuildFragmentsRequest{
						Stripe: stripe, AttemptId: replacementID[:],
						FragmentIndexes: []uint32{0, 1}[:test.lostCount],
						DiskIds:         []protocol.DiskID{4, 3}[:test.lostCount],
					}
					call := rpc.Request{Method: protocol.Method_REBUILD_FRAGMENTS, Message: request}
					_, err = target.call(protocol.NodeKeyID, call)
					require.NoError(t, err)
				}
				require.InDelta(t, test.expectedDuration.Seconds(), time.Since(startTime).Seconds(), 0.5)
			})
		})
	}
}
