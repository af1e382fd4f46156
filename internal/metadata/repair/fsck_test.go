package repair_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// verifyWithSlowDisks checks the data while each storage server serves one read of a segment at a time, after delay.
func (f *fixture) verifyWithSlowDisks(delay time.Duration) *admin.CheckResult {
	defer time.Sleep(time.Minute)
	for _, server := range f.ListNodes(config.RoleStorage) {
		defer server.GetFileSystem().SetFaultHook(nil)
		var mutex sync.Mutex
		var idleTime time.Time
		server.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation != filesystem.OperationRead) || !strings.Contains(path, "segments") {
				return nil
			}
			mutex.Lock()
			idleTime = time.Now().Add(max(time.Until(idleTime), 0) + delay)
			endTime := idleTime
			mutex.Unlock()
			time.Sleep(time.Until(endTime))
			return nil
		})
	}
	return f.checkCluster(true)
}

func TestCheckOfSlowDisksVerifiesEveryStripe(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, f *fixture) {
		result := f.verifyWithSlowDisks(1200 * time.Millisecond)
		require.Zero(t, result.UnreadableObjectCount)
		require.Zero(t, result.DegradedStripeCount)
		require.Zero(t, result.UncheckedStripeCount)
	})
}

// The servers still send heartbeats to the control leader, and clients can read from them.
func TestCheckReportsUnansweredFragmentsAsUnchecked(t *testing.T) {
	// Through a tunnel, the storage servers would answer.
	runWithCluster(t, simcluster.RefuseTunnels, func(t *testing.T, f *fixture) {
		controlLeader := f.GetLeader(protocol.ControlGroupID)
		for _, server := range f.ListNodes(config.RoleMetadata) {
			if server != controlLeader {
				f.Network.Partition([]string{server.Config.Name}, []string{"storage-1", "storage-2", "storage-3"})
			}
		}
		result := f.checkCluster(false)
		require.Zero(t, result.UnreadableObjectCount)
		require.Zero(t, result.DegradedStripeCount)
		require.NotZero(t, result.UncheckedStripeCount)
	})
}
