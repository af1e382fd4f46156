package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	shortStageTimeout = 15 * time.Second
	otherStripeCount  = 200
)

// configureIndexing has stripes indexed after about a minute, and prevents the work that follows a repair_delay.
func configureIndexing(options *simcluster.Options) {
	options.Settings.StageTimeout.Duration = shortStageTimeout
	options.Settings.RepairDelay.Duration = time.Hour
}

// putSpacedObjects gives each stripe its own issue time.
func (f *fixture) putSpacedObjects(prefix string, count int) {
	for index := range count {
		time.Sleep(time.Millisecond)
		f.putObject(fmt.Sprintf("%s-%d", prefix, index), objectBytes)
	}
}

// waitUntilOld waits until the present stripes are indexed, and no longer recent.
func (f *fixture) waitUntilOld() {
	view, err := f.router.Refresh(f.t.Context())
	require.NoError(f.t, err)
	time.Sleep(view.Settings().ComputeRecentAge() + 2*time.Second)
}

// sumRepairMetric sums a counter over the running metadata servers.
func (f *fixture) sumRepairMetric(name string) (sum int) {
	for _, node := range f.ListNodes(config.RoleMetadata) {
		running := node.GetRunning()
		if running != nil {
			sum += int(testutil.ReadMetric(f.t, running.Metrics(), "cpstore_metadata_repair_"+name+"_total"))
		}
	}
	return sum
}

// addSmallServer returns a server that holds fragments of only a few of many old stripes, and their number.
func (f *fixture) addSmallServer() (*simcluster.Node, int) {
	f.putSpacedObjects("elsewhere", otherStripeCount)
	node := f.AddNode(config.RoleStorage)
	f.WaitUntilReady()
	f.store = f.NewClient("later-client")
	f.putSpacedObjects("later", 20)
	f.waitUntilOld()
	fragmentCount := f.countReferences(node.Config.Name)
	require.NotZero(f.t, fragmentCount)
	return node, fragmentCount
}

func TestCountReadsNoStripeAndRepairOnlyTheDamagedOnes(t *testing.T) {
	runWithCluster(t, configureIndexing, func(t *testing.T, f *fixture) {
		node, fragmentCount := f.addSmallServer()
		node.Kill()
		f.waitForStatus(time.Minute, func(status *admin.Status) bool {
			return (status.DegradedStripeCount == uint64(fragmentCount)) && (status.UncountedShardCount == 0)
		})
		require.Zero(t, f.sumRepairMetric("scanned_stripes"))

		require.NoError(t, admin.DrainNode(t.Context(), f.router, node.Config.Name))
		require.EqualValues(t, fragmentCount, f.getRepairedCount())
		require.Less(t, f.sumRepairMetric("scanned_stripes"), otherStripeCount)
		f.waitUntilRepaired(time.Minute)
	})
}

func TestDrainOfIndexedStripesWaitsForReaders(t *testing.T) {
	runWithCluster(t, configureIndexing, func(t *testing.T, f *fixture) {
		node, _ := f.addSmallServer()
		name := node.Config.Name
		require.NoError(t, admin.DrainNode(t.Context(), f.router, name))
		time.Sleep(readLease)
		require.Contains(t, f.getFragmentCounts(), name, "readers may still use the old copies")
		f.waitForStatus(time.Minute, func(status *admin.Status) bool {
			return !slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Name == name })
		})
		require.Less(t, f.sumRepairMetric("scanned_stripes"), otherStripeCount)
		require.Zero(t, f.countReferences(name))
	})
}

func TestLeastRedundantIndexedStripesAreRepairedFirst(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.StageTimeout.Duration = shortStageTimeout
		options.Settings.ShardCount = 1
		options.StorageCount = 10
	}
	runWithCluster(t, configure, func(_ *testing.T, f *fixture) {
		f.putSpacedObjects("more", 60)
		f.waitUntilOld()
		f.requireRepairInOrderOfRedundancy()
	})
}

func TestCountsOfIndexedStripesAgreeWithCheck(t *testing.T) {
	runWithCluster(t, configureIndexing, func(t *testing.T, f *fixture) {
		f.putSpacedObjects("more", objectCount)
		f.waitUntilOld()
		f.killStorageNodes(1, 2, 3)
		expected := f.checkCluster(false)
		require.NotZero(t, expected.UnreadableObjectCount)
		time.Sleep(10 * time.Second)
		status := f.waitForStatus(time.Minute, isDegraded)
		require.Equal(t, expected.DegradedStripeCount, status.DegradedStripeCount)
		require.Equal(t, expected.UnreadableObjectCount, status.UnreadableStripeCount)
	})
}
