package storage

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

func (n *testNode) copyFragment(
	stripe *protocol.Stripe, sourceDiskID, targetDiskID protocol.DiskID,
) (testFragment, error) {
	attemptID := protocol.NewAttemptID(testBucketID, 0, time.Now())
	fragmentIndex := slices.Index(stripe.DiskIds, sourceDiskID)
	copies := []*protocol.FragmentCopy{{Stripe: stripe, AttemptId: attemptID[:], FragmentIndex: uint32(fragmentIndex)}}
	ctx, cancel := context.WithTimeout(n.cluster.t.Context(), time.Minute)
	defer cancel()
	_, err := n.pools[protocol.NodeKeyID].Call(ctx, n.name, rpc.Request{
		Method:  protocol.Method_COPY_FRAGMENTS,
		Message: &protocol.CopyFragmentsRequest{DiskId: targetDiskID, Copies: copies},
	})
	return testFragment{diskID: targetDiskID, id: protocol.NewFragmentID(attemptID, fragmentIndex)}, err
}

func TestHungDiskDoesNotBlockCopiesToOtherDisks(t *testing.T) {
	const hungDiskID, remoteDiskID, healthyDiskID = 1, 2, 4
	for role, test := range map[string]struct {
		hungOperation              filesystem.Operation
		sourceDiskID, targetDiskID protocol.DiskID
	}{
		"source": {filesystem.OperationRead, hungDiskID, healthyDiskID},
		"target": {filesystem.OperationWrite, remoteDiskID, hungDiskID},
	} {
		t.Run(role, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				n := c.startNode("storage-1", 1)
				c.startNode("storage-2", 1)
				c.startNode("storage-3", 1)
				attemptID := protocol.NewAttemptID(testBucketID, 0, time.Now())
				stripe, err := stripeio.New(n.router).Stage(t.Context(), attemptID, newTestFragment(0, 0, 1000).data)
				require.NoError(t, err)
				require.NoError(t, n.server.SetDisks(append(n.disks, DiskConfig{Path: "/disk-2"})))
				time.Sleep(2 * time.Second)

				n.startHang(test.hungOperation)
				var calls sync.WaitGroup
				for range maxActiveCopyCount {
					calls.Go(func() { _, _ = n.copyFragment(stripe, test.sourceDiskID, test.targetDiskID) })
				}
				calls.Wait()
				for fragmentIndex, sourceDiskID := range stripe.DiskIds {
					copied, err := n.copyFragment(stripe, sourceDiskID, healthyDiskID)
					require.NoError(t, err)
					require.Equal(t, stripe.Checksums[fragmentIndex], n.checkFragments(true, copied)[0])
				}
			})
		})
	}
}
