package repair_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestRepeatedReportsOfUnrepairableFragmentAreNotVerified(t *testing.T) {
	const reportCount = 500
	runWithCluster(t, func(options *simcluster.Options) {
		options.Settings.ShardCount = 1
	}, func(t *testing.T, f *fixture) {
		stripe := f.lookUpStripe("object-0")
		var readCount atomic.Int64
		for fragmentIndex := range 3 {
			f.FlipFragmentBit(f.router, stripe, fragmentIndex)
		}
		for _, node := range f.ListNodes(config.RoleStorage) {
			node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
				if (operation == filesystem.OperationRead) && strings.Contains(path, "/segments/") {
					readCount.Add(1)
				}
				return nil
			})
		}
		fragmentID := stripe.FragmentID(0)
		for range reportCount {
			require.NoError(t, f.router.CallGroup(t.Context(), 0, rpc.Request{
				Method:  protocol.Method_REPORT_FRAGMENTS,
				Message: &protocol.ReportFragmentsRequest{DiskId: stripe.DiskIds[0], FragmentIds: fragmentID[:]},
			}))
			time.Sleep(10 * time.Millisecond)
		}
		require.Positive(t, readCount.Load())
		require.Less(t, readCount.Load(), int64(reportCount))
	})
}
