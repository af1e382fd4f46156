package metadata_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const operatorDelay = 10 * time.Millisecond

// delayOperator makes each step of a recovery take simulated time.
func (f *fixture) delayOperator() {
	for _, name := range listHostNames(slices.Concat(f.listMetadataNodes(), f.ListNodes(config.RoleStorage))...) {
		f.Network.SetDelay(operatorHost, name, operatorDelay)
	}
}

func TestInterruptedRestoreIsRepeatable(t *testing.T) {
	// Three empty servers form a new cluster, which the restore must dissolve. Two do not.
	for _, emptiedCount := range []int{2, 3} {
		t.Run(fmt.Sprint("emptiedCount=", emptiedCount), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				backupDisk := filesystem.NewMemory()
				f.putObjects()
				f.updateBackup(backupDisk)
				// These versions are only in the backup's logs, so a replica with a part of the backup lacks them.
				f.putObjects()
				source := f.updateBackup(backupDisk)
				nodes := f.listMetadataNodes()
				nodes[2].Kill()
				f.emptyNodes(nodes[:emptiedCount]...)
				hasPartialImport := false
				f.recoverWithInterruptions(source, func(err error) {
					hasPartialImport = hasPartialImport || strings.Contains(err.Error(), "recover shard")
					time.Sleep(time.Second)
					f.requireNoSurvivor(emptiedCount == len(nodes))
				})
				require.True(t, hasPartialImport, "no run was interrupted in the import of a shard")
				f.requireContents()
				f.emptyNodes(nodes[emptiedCount:]...)
				f.WaitUntilReady()
				f.waitForHealthyStatus()
			})
		})
	}
}

// requireNoSurvivor fails if a run without the backup takes a partly imported shard for a survivor.
func (f *fixture) requireNoSurvivor(mayHaveNewCluster bool) {
	options := f.newRecoveryOptions(nil)
	defer options.Router.Close()
	options.Addresses = append(options.Addresses, f.GetNode("storage-1").Config.Address)
	options.AllowsEmptyShards = true
	options.IgnoresBackup = true
	plan, err := recovery.PlanRecovery(f.t.Context(), options)
	if mayHaveNewCluster && (err != nil) {
		require.ErrorContains(f.t, err, "formed a new cluster; pass --backup")
		return
	}
	require.NoError(f.t, err)
	for _, group := range plan.Groups {
		require.NotEqual(f.t, recovery.SourceReplica, group.Source, group.FormatName())
	}
}

func TestRecoverySurvivesPowerLossOfTheSurvivor(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(time.Second)
		nodes := f.listMetadataNodes()
		nodes[0].Kill()
		nodes[1].Kill()
		f.recoverWithInterruptions(nil, func(error) {
			nodes[2].PowerOff()
			f.startNodes(nodes[2])
			time.Sleep(3 * time.Second)
		})
		f.requireContents()
	})
}

// The servers that were thought lost keep running behind a partition, and then reach only the storage servers.
func TestPartitionedMajorityDeletesNothingAfterRecovery(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 8)
		time.Sleep(time.Second)
		nodes := f.listMetadataNodes()
		staleStore := f.NewClient("stale")
		staleHosts := append(listHostNames(nodes[:2]...), "stale")
		currentHosts := []string{nodes[2].Config.Name, operatorHost, "client"}
		f.separateHosts(staleHosts, currentHosts)
		f.deleteContentsConcurrently(staleStore)
		f.separateHosts(staleHosts, listHostNames(f.ListNodes(config.RoleStorage)...))
		require.NoError(t, f.recoverGroups(nil))
		time.Sleep(30 * time.Second)

		f.Network.Heal()
		f.separateHosts(staleHosts, currentHosts)
		f.putFullStripes("new-", 8)
		time.Sleep(3 * time.Minute)
		_, err := staleStore.Stat(f.newContext(10*time.Second), bucketName, "new-0")
		require.ErrorIs(t, err, client.ErrUnavailable, "the old generation must learn of its replacement")
		f.requireContents()
		require.Zero(t, f.runClusterCheck().DegradedStripeCount)

		f.Network.Heal()
		f.waitForHealthyStatus()
		f.store = staleStore
		f.requireContents()
	})
}

func TestRecoveryRefusesServersThatOnlyTheOperatorCannotReach(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.separateHosts([]string{operatorHost}, listHostNames(f.listMetadataNodes()[:2]...))
		require.ErrorContains(t, f.recoverGroups(nil), "other servers may still reach it")
		require.False(t, f.refreshView().HasRecoveryAfter(0))
	})
}

func TestRecoveryNeedsAMajorityOfWitnesses(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		powerOffNodes(slices.Concat(f.listMetadataNodes()[:2], f.ListNodes(config.RoleStorage)[:3]))
		require.ErrorContains(t, f.recoverGroups(nil), "needs a majority")
	})
}

// A server with a longer log returns after the lagging survivor was assigned, but before its activation.
func TestRecoveryPrefersABetterReplicaThatReturnsMidway(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 7
		options.Settings.ShardCount = 7
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		shardID, lostNodes, survivor := f.chooseShardWithoutControlMajority()
		key := f.makeKeyInShard("key-", shardID)
		survivor.Kill()
		f.putObject(key, stripedSize)
		lostNodes[0].Kill()
		lostNodes[1].Kill()
		f.startNodes(survivor)
		f.delayOperator()

		options := f.newRecoveryOptions(nil)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- recovery.RecoverGroups(ctx, options) }()
		for f.router.View().Group(shardID).Recovery == nil {
			time.Sleep(operatorDelay / 2)
		}
		cancel()
		require.Error(t, <-result)

		// Both return, but their generation must not resume.
		f.startNodes(lostNodes...)
		time.Sleep(10 * time.Second)
		_, err := f.store.Stat(f.newContext(10*time.Second), bucketName, key)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NoError(t, f.recoverGroups(nil))
		f.requireContents()
	})
}

// chooseShardWithoutControlMajority returns a shard, two of its servers that hold no control replica, and the third.
func (f *fixture) chooseShardWithoutControlMajority() (protocol.ShardID, []*simcluster.Node, *simcluster.Node) {
	for shardID := range protocol.ShardID(f.refreshView().Settings().ShardCount) {
		var lostNodes []*simcluster.Node
		var survivor *simcluster.Node
		for _, node := range f.listReplicaNodes(shardID) {
			if (len(lostNodes) < 2) && !slices.Contains(f.listReplicaNodes(protocol.ControlGroupID), node) {
				lostNodes = append(lostNodes, node)
			} else {
				survivor = node
			}
		}
		if len(lostNodes) == 2 {
			return shardID, lostNodes, survivor
		}
	}
	require.FailNow(f.t, "every shard shares two servers with the control group")
	return 0, nil, nil
}

// The lost control replicas register a server and create a bucket, which all other nodes forget.
func TestRecoveryReusesNoIDOfTheLostControlState(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		added := f.AddStoppedNode(config.RoleStorage)
		staleHosts := append(listHostNames(nodes[0], nodes[1], added), "stale")
		f.separateHosts(staleHosts, []string{"client"})
		rollBack := f.prepareRollback(append(f.ListNodes(config.RoleStorage)[:6:6], nodes[2])...)
		f.startNodes(added)
		staleStore := f.NewClient("stale")
		require.NoError(t, staleStore.CreateBucket(t.Context(), "lost", client.BucketOptions{}))
		time.Sleep(20 * time.Second)
		lostView, err := f.NewRouter("stale").Refresh(t.Context())
		require.NoError(t, err)
		require.NotNil(t, lostView.NodeByName(added.Config.Name))
		powerOffNodes([]*simcluster.Node{nodes[0], nodes[1], added})
		rollBack()
		f.Network.Heal()

		require.NoError(t, f.recoverGroups(nil))
		require.NoError(t, f.store.CreateBucket(t.Context(), "next", client.BucketOptions{}))
		next := f.AddNode(config.RoleStorage)
		time.Sleep(20 * time.Second)
		view := f.refreshView()
		require.Nil(t, lostView.Bucket(view.BucketByName("next").Id))
		require.Nil(t, lostView.Node(view.NodeByName(next.Config.Name).Id))
		require.Nil(t, lostView.Disk(view.Disks()[len(view.Disks())-1].Id))
		_, err = staleStore.Put(t.Context(), "lost", "key", bytes.NewReader(nil), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrBucketNotFound, "a cached map must drop the records that were lost")

		f.startNodes(nodes[0], nodes[1], added)
		f.WaitUntilReady()
		require.Empty(t, f.waitForHealthyStatus().Drains, "a skipped ID is no finished drain")
	})
}

// One server restarts with the restored map while the empty cluster still serves, or after the others have left that.
func TestServersLeaveTheEmptyClusterInAnyOrder(t *testing.T) {
	for name, delayedCount := range map[string]int{"last": 1, "first": 2} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObject("key", stripedSize)
				source := f.copyMetadata()
				for _, host := range listHostNames(f.listMetadataNodes()[:delayedCount]...) {
					f.Network.SetDelay(operatorHost, host, 500*time.Millisecond)
				}
				f.emptyNodes(f.listMetadataNodes()...)
				time.Sleep(time.Second)
				err := f.recoverGroups(source)
				for _, node := range f.listMetadataNodes() {
					require.NoError(t, node.GetRunning().Err(), node.Config.Name)
				}
				require.NoError(t, err)
				f.requireContents()
			})
		})
	}
}
