package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// configureAudits also gives every server a fragment of every stripe.
func configureAudits(options *simcluster.Options) {
	configureIndexing(options)
	options.StorageCount = 6
}

// restartMetadataNodes ends every term, and resets the servers' metrics.
func (f *fixture) restartMetadataNodes() {
	for _, node := range f.ListNodes(config.RoleMetadata) {
		node.Kill()
	}
	for _, node := range f.ListNodes(config.RoleMetadata) {
		require.NoError(f.t, node.Start())
	}
}

// deleteFirstFragment removes a referenced fragment from its running disk, as a fault would.
func (f *fixture) deleteFirstFragment(key string) {
	clientConfig := f.NewClientConfig("node")
	clientConfig.AccessKey = protocol.NodeKeyID
	clientConfig.SecretKey = f.getStorageNode(1).Config.NodeSecrets[0]
	router, err := config.Client(clientConfig).NewRouter(nil)
	require.NoError(f.t, err)
	defer router.Close()
	stripe := f.lookUpStripe(key)
	fragmentID := stripe.FragmentID(0)
	_, err = router.Pool().Call(f.t.Context(), f.router.View().NodeByDisk(stripe.DiskIds[0]).Address, rpc.Request{
		Method:  protocol.Method_DELETE_FRAGMENTS,
		Message: &protocol.DeleteFragmentsRequest{DiskId: stripe.DiskIds[0], FragmentIds: fragmentID[:]},
	})
	require.NoError(f.t, err)
}

func TestRestartAuditsOnlyItsDiskAndElectionAuditsNone(t *testing.T) {
	const recentCount = 5
	runWithCluster(t, configureAudits, func(t *testing.T, f *fixture) {
		f.waitUntilOld()
		f.putObjects("recent", recentCount)
		f.killStorageNodes(1)
		require.NoError(t, f.getStorageNode(1).Start())
		time.Sleep(time.Minute)
		require.Equal(t, 2*recentCount, f.sumRepairMetric("checked_fragments"))
		require.Equal(t, objectCount, f.sumRepairMetric("digested_fragments"))

		f.putObjects("recent", recentCount)
		f.restartMetadataNodes()
		time.Sleep(time.Minute)
		require.Zero(t, f.sumRepairMetric("checked_fragments"))
		require.Zero(t, f.sumRepairMetric("digested_fragments"))
	})
}

func TestDigestFindsVanishedFragment(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.StageTimeout.Duration = shortStageTimeout }
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		// The second loss is that of a fragment which a repair attempt has staged.
		for lossCount := 1; lossCount <= 2; lossCount++ {
			f.waitUntilOld()
			f.deleteFirstFragment("object-0")
			time.Sleep(repairDelay)
			require.EqualValues(t, lossCount, f.getRepairedCount())
			require.Equal(t, 2*lossCount, f.sumRepairMetric("checked_fragments"))
		}
		require.Zero(t, f.checkCluster(true).DegradedStripeCount)
	})
}

// The old copy has as many fragments of each shard as it should have, so a count alone would find nothing.
func TestDigestsFindOldLossesAndLeaksOfRolledBackDisk(t *testing.T) {
	for _, changedCount := range []int{1, objectCount} {
		t.Run(fmt.Sprint(changedCount), func(t *testing.T) {
			runWithCluster(t, configureAudits, func(t *testing.T, f *fixture) {
				f.waitUntilOld()
				oldDisk := f.getStorageNode(1).GetFileSystem().Clone()
				f.putObjects("object", changedCount)
				f.waitUntilOld()
				f.getStorageNode(1).ReplaceDisk(oldDisk)
				require.NoError(t, f.getStorageNode(1).Start())
				time.Sleep(10 * time.Second)
				require.EqualValues(t, changedCount, f.getRepairedCount())
				result := f.checkCluster(true)
				require.Zero(t, result.DegradedStripeCount)
				require.EqualValues(t, 6*objectCount, result.FragmentCount)
			})
		})
	}
}

func TestRecentlyMovedFragmentOfOldStripeIsAudited(t *testing.T) {
	runWithCluster(t, configureAudits, func(t *testing.T, f *fixture) {
		target := f.AddNode(config.RoleStorage)
		f.waitUntilOld()
		oldDisk := target.GetFileSystem().Clone()
		require.NoError(t, admin.DrainNode(t.Context(), f.router, "storage-1"))
		require.EqualValues(t, objectCount, f.getRepairedCount())
		target.ReplaceDisk(oldDisk)
		require.NoError(t, target.Start())
		f.waitUntilRepaired(30 * time.Second)
	})
}

func TestAuditOfReopenedDiskSurvivesElections(t *testing.T) {
	runWithCluster(t, configureAudits, func(t *testing.T, f *fixture) {
		oldDisk := f.getStorageNode(1).GetFileSystem().Clone()
		f.putObjects("later", objectCount)
		f.getStorageNode(1).ReplaceDisk(oldDisk)
		require.NoError(t, f.getStorageNode(1).Start())
		f.WaitUntilReady()
		require.Zero(t, f.sumRepairMetric("checked_fragments"))
		f.restartMetadataNodes()
		f.waitUntilRepaired(30 * time.Second)
	})
}

func TestSuspectDiskSurvivesElections(t *testing.T) {
	runWithCluster(t, configureAudits, func(t *testing.T, f *fixture) {
		// With three of its six fragments lost, a stripe cannot be repaired, so the disks stay suspect.
		oldDisks := map[*simcluster.Node]*filesystem.Memory{}
		for _, node := range f.ListNodes(config.RoleStorage)[:3] {
			oldDisks[node] = node.GetFileSystem().Clone()
		}
		f.putObject("lost", objectBytes)
		f.waitUntilOld()
		for node, oldDisk := range oldDisks {
			node.ReplaceDisk(oldDisk)
			require.NoError(t, node.Start())
		}
		time.Sleep(time.Minute)
		f.restartMetadataNodes()
		f.waitForStatus(time.Minute, func(status *admin.Status) bool { return status.UnreadableStripeCount == 1 })
		require.Zero(t, f.sumRepairMetric("digested_fragments"))

		_, err := f.store.Delete(t.Context(), bucket, "lost", client.DeleteOptions{})
		require.NoError(t, err)
		f.waitForStatus(time.Minute, func(status *admin.Status) bool { return status.DegradedStripeCount == 0 })
		f.restartMetadataNodes()
		time.Sleep(30 * time.Second)
		require.Zero(t, f.sumRepairMetric("checked_fragments"))
	})
}
