package metadata_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestWholeClusterRestartKeepsDataAndStores(t *testing.T) {
	for name, stop := range map[string]func(*simcluster.Node){
		"kill": (*simcluster.Node).Kill, "power loss": (*simcluster.Node).PowerOff,
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				for range 3 {
					f.putObjects()
					for _, node := range f.ListNodes("") {
						stop(node)
					}
					f.startNodes(f.ListNodes("")...)
					f.requireContents()
					f.WaitUntilReady()
				}
				for _, node := range f.listMetadataNodes() {
					require.False(t, hasQuarantine(node))
				}
			})
		})
	}
}

func TestRestartWithoutOneCoVoterUsesMajorityOfNodes(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		for _, node := range f.ListNodes("") {
			node.PowerOff()
		}
		survivors := f.listMetadataNodes()[1:]
		f.startNodes(survivors...)
		_, err := f.store.Stat(f.newContext(30*time.Second), bucketName, "key-0")
		require.ErrorIs(t, err, client.ErrUnavailable, "2 of 9 nodes are no majority of witnesses")

		f.startNodes(f.ListNodes(config.RoleStorage)...)
		f.requireContents()
	})
}

func TestSingleMetadataServerRestarts(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.Settings.ReplicaCount = 1
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.putObjects()
		f.listMetadataNodes()[0].PowerOff()
		f.startNodes(f.listMetadataNodes()...)
		f.requireContents()
	})
}

func TestRollingRestartDelaysNoWriteForAnElection(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		for _, node := range f.listMetadataNodes() {
			require.NoError(t, node.Shutdown())
			startTime := time.Now()
			f.putObjects()
			require.Less(t, time.Since(startTime), 300*time.Millisecond)
			f.startNodes(node)
			f.WaitUntilReady()
		}
		f.requireContents()
		f.waitForPreferredLeaders()
	})
}

func (f *fixture) waitForPreferredLeaders() {
	f.t.Helper()
	f.WaitUntil(time.Minute, func() error {
		view := f.refreshView()
		for _, group := range view.Groups() {
			leader, preferred := f.GetLeader(group.Id).Config.Name, view.Node(group.PreferredLeaderNodeId).Name
			if leader != preferred {
				return protocol.Errorf(
					protocol.Code_NOT_LEADER, "%s leads group %d, expected %s", leader, group.Id, preferred,
				)
			}
		}
		return nil
	})
}

// countReplicas returns the number of groups in which the map lists a node.
func (f *fixture) countReplicas(node *simcluster.Node) (count int) {
	view := f.refreshView()
	for _, group := range view.Groups() {
		for _, replica := range group.Replicas {
			if view.Node(replica.NodeID()).Name == node.Config.Name {
				count++
			}
		}
	}
	return count
}

func (f *fixture) waitForNoReplicas(node *simcluster.Node, timeout time.Duration) {
	f.t.Helper()
	f.WaitUntil(timeout, func() error {
		count := f.countReplicas(node)
		if count > 0 {
			return protocol.Errorf(protocol.Code_INTERNAL, "%s still has %d replicas", node.Config.Name, count)
		}
		return nil
	})
}

func TestDeadServerIsReplacedByFourth(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		dead := f.GetLeader(protocol.ControlGroupID)
		survivor := f.listOtherMetadataNodes(dead)[0]
		dead.PowerOff()
		f.AddNode(config.RoleMetadata)
		f.waitForNoReplicas(dead, 15*time.Minute)
		f.WaitUntilReady()

		survivor.PowerOff()
		f.requireContents()
		f.putObjects()

		// The replaced server's replicas are stale, and it must discard them.
		f.startNodes(dead, survivor)
		time.Sleep(30 * time.Second)
		f.WaitUntilReady()
		f.requireContents()
		require.False(t, hasQuarantine(dead))
	})
}

func TestServerIsAddedAndAnotherDrained(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		drained := f.GetLeader(protocol.ControlGroupID)
		added := f.AddNode(config.RoleMetadata)
		f.WaitUntilReady()
		require.NoError(t, admin.DrainNode(t.Context(), f.router, drained.Config.Name))
		f.WaitUntil(5*time.Minute, func() error {
			f.putObjects()
			if f.refreshView().NodeByName(drained.Config.Name) != nil {
				return protocol.Errorf(protocol.Code_INTERNAL, "%s is not removed", drained.Config.Name)
			}
			return nil
		})
		require.Equal(t, 5, f.countReplicas(added))
		drained.Kill()
		f.waitForPreferredLeaders()

		for _, node := range f.listOtherMetadataNodes(drained) {
			node.PowerOff()
			f.requireContents()
			f.startNodes(node)
			f.WaitUntilReady()
		}
	})
}

func TestDataPathWorksWhileControlGroupIsDown(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 6
		options.Settings.ShardCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putObjects()
		view := f.refreshView()
		for _, replica := range view.Group(protocol.ControlGroupID).Replicas {
			f.GetNode(view.Node(replica.NodeID()).Name).PowerOff()
		}
		// A restart of the shard's servers must not need the control group either.
		for _, replica := range view.Group(0).Replicas {
			node := f.GetNode(view.Node(replica.NodeID()).Name)
			require.NotNil(t, node.GetRunning(), "the two groups share a server")
			node.PowerOff()
			f.startNodes(node)
		}
		require.Error(t, f.store.CreateBucket(f.newContext(10*time.Second), "other", client.BucketOptions{}))

		f.store = f.NewClient("new-client")
		f.requireContents()
		f.putObjects()
		f.requireContents()
		_, err := f.store.Put(
			t.Context(), bucketName, "key-0", bytes.NewReader(nil),
			client.PutOptions{Condition: client.Condition{IfAbsent: true}},
		)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
	})
}
