package control_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const testObjectCount = 20

type testCluster struct {
	*simcluster.Cluster
	t      *testing.T
	ctx    context.Context
	router *routing.Router
	client *client.Client
}

// runCluster runs test on a cluster with 2+1 coding on 4 storage servers, a repair_delay of 20 s, and objects in the
// bucket "runs".
func runCluster(t *testing.T, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.StorageCount = 4
			options.Settings.DataFragments = 2
			options.Settings.ParityFragments = 1
			options.Settings.RepairDelay = config.Duration{Duration: 20 * time.Second}
			options.Settings.ReadLease = config.Duration{Duration: 10 * time.Second}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
		defer cancel()
		c := &testCluster{
			Cluster: cluster, t: t, ctx: ctx, router: cluster.NewRouter("operator"),
			client: cluster.NewClient("client"),
		}
		require.NoError(t, c.client.CreateBucket(ctx, "runs", client.BucketOptions{}))
		for index := range testObjectCount {
			require.NoError(t, c.put(c.client, "runs", fmt.Sprint("object-", index)))
		}
		test(t, c)
	})
}

func (c *testCluster) put(writer *client.Client, bucket, key string) error {
	_, err := writer.Put(c.ctx, bucket, key, bytes.NewReader(make([]byte, 64<<10)), client.PutOptions{})
	return err
}

func (c *testCluster) getStatus() *admin.Status {
	status, err := admin.GetStatus(c.ctx, c.router)
	require.NoError(c.t, err)
	return status
}

// waitForNode passes the zero NodeStatus to isExpected once the node is removed.
func (c *testCluster) waitForNode(name string, timeout time.Duration, isExpected func(admin.NodeStatus) bool) {
	c.t.Helper()
	c.WaitUntil(timeout, func() error {
		var found admin.NodeStatus
		for _, node := range c.getStatus().Nodes {
			if node.Name == name {
				found = node
			}
		}
		if !isExpected(found) {
			return fmt.Errorf("node %s has the status %+v", name, found)
		}
		return nil
	})
}

func isRemoved(node admin.NodeStatus) bool { return node.Name == "" }

func (c *testCluster) check() *admin.CheckResult {
	result, err := admin.CheckCluster(c.ctx, c.router, admin.CheckOptions{VerifyData: true})
	require.NoError(c.t, err)
	return result
}

func (c *testCluster) requireIntactObjects() {
	result := c.check()
	require.EqualValues(c.t, testObjectCount, result.ObjectCount)
	require.Zero(c.t, result.DegradedStripeCount)
}

func (c *testCluster) callControl(router *routing.Router, method protocol.Method, request rpc.Message) error {
	return router.CallGroup(c.ctx, protocol.ControlGroupID, rpc.Request{Method: method, Message: request})
}

func TestIdleClusterDoesNotChangeItsMap(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		time.Sleep(10 * time.Second)
		require.NoError(t, c.put(c.client, "runs", "object-0"))
		time.Sleep(time.Minute)
		before := c.getStatus()
		require.EqualValues(t, testObjectCount, before.ObjectCount)
		require.True(t, slices.ContainsFunc(before.Details.History, func(sample *protocol.ActivitySample) bool {
			return sample.CommitsPerSecond == 0.2
		}))
		time.Sleep(time.Minute)
		require.Equal(t, before.Epoch, c.getStatus().Epoch)
	})
}

func TestFailoverMarksOnlyTheOldLeaderDown(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		before := c.getStatus()
		leader := c.GetLeader(protocol.ControlGroupID)
		leader.PowerOff()
		time.Sleep(15 * time.Second)
		for _, node := range c.getStatus().Details.Map.Nodes {
			require.Equal(t, node.Name == leader.Config.Name, node.IsDown)
			require.Equal(t, node.IsDown, node.Epoch > before.Epoch, node.Name)
		}
	})
}

func TestWritesContinueWhileTheLeaderReceivesNoStorageHeartbeats(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leaderName := c.GetLeader(protocol.ControlGroupID).Config.Name
		c.Network.Partition([]string{leaderName}, []string{"storage-1", "storage-2", "storage-3", "storage-4"})
		time.Sleep(time.Minute)
		require.NotEqual(t, leaderName, c.GetLeader(protocol.ControlGroupID).Config.Name,
			"a leader without the witnesses hands the group over")
		status := c.getStatus()
		require.Zero(t, status.DownNodeCount)
		require.Zero(t, status.Repair.LostDiskCount)
		require.NoError(t, c.put(c.client, "runs", "object-0"))
	})
}

// No server with the witnesses can take the group over, so the leader observes the silence for over repair_delay.
func TestNoDiskIsLostWhileAllMetadataServersReceiveNoStorageHeartbeats(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.Network.Partition(
			[]string{"metadata-1", "metadata-2", "metadata-3"},
			[]string{"storage-1", "storage-2", "storage-3", "storage-4"},
		)
		time.Sleep(time.Minute)
		status := c.getStatus()
		require.Equal(t, 4, status.DownNodeCount)
		require.Zero(t, status.Repair.LostDiskCount)
		c.Network.Heal()
		require.NoError(t, c.put(c.client, "runs", "object-0"))
	})
}

func TestKilledOrEmptiedServerShowsInTheNextStatus(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		for _, node := range c.ListNodes("metadata") {
			node.Kill()
			require.EqualValues(t, 5, c.getStatus().UnderReplicatedShardCount)
			require.NoError(t, node.Start())
			c.WaitUntilReady()

			node.ReplaceDisk(filesystem.NewMemory())
			require.NoError(t, node.Start())
			require.EqualValues(t, 5, c.getStatus().UnderReplicatedShardCount)
			c.WaitUntilReady()
		}
		c.requireIntactObjects()
	})
}

func TestEveryMetadataServerCanBeReplaced(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		require.ErrorContains(t, admin.DrainNode(c.ctx, c.router, "metadata-1"), "add a metadata server first")
		for index, old := range c.ListNodes("metadata") {
			added := c.AddNode("metadata")
			c.waitForNode(added.Config.Name, time.Minute, func(node admin.NodeStatus) bool {
				return node.ReplicaCount >= 3 && node.LeaderCount >= 1
			})
			c.WaitUntilReady()
			if index == 0 {
				old.PowerOff()
				c.waitForNode(old.Config.Name, time.Minute, func(node admin.NodeStatus) bool {
					return node.State == "lost" && node.ReplicaCount == 0
				})
			}
			require.NoError(t, admin.DrainNode(c.ctx, c.router, old.Config.Name))
			c.waitForNode(old.Config.Name, time.Minute, isRemoved)
			old.Kill()
			c.WaitUntilReady()
		}
		c.requireIntactObjects()
	})
}

func TestStorageServerIsLostRepairedAndActiveAgain(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		node := c.GetNode("storage-1")
		node.PowerOff()
		c.waitForNode("storage-1", 6*time.Second, func(node admin.NodeStatus) bool {
			return node.IsDown && node.State == "active"
		})
		result := c.check()
		require.NotZero(t, result.DegradedStripeCount)
		require.Zero(t, result.UnreadableObjectCount)
		require.Len(t, result.UnreachableDisks, 1)
		require.Equal(t, "storage-1", result.UnreachableDisks[0].Node)

		c.waitForNode("storage-1", 20*time.Second, func(node admin.NodeStatus) bool {
			return node.State == "lost" && node.Disks[0].State == "lost"
		})
		time.Sleep(time.Minute)
		c.requireIntactObjects()
		require.NoError(t, node.Start())
		c.waitForNode("storage-1", 5*time.Second, func(node admin.NodeStatus) bool {
			return !node.IsDown && node.Disks[0].State == "active"
		})
	})
}

func TestReplacedDiskAndDrainedServerAreRemoved(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.GetNode("storage-1").ReplaceDisk(filesystem.NewMemory())
		require.NoError(t, c.GetNode("storage-1").Start())
		c.waitForNode("storage-1", 3*time.Minute, func(node admin.NodeStatus) bool {
			return len(node.Disks) == 1 && node.Disks[0].ID == 5
		})
		c.requireIntactObjects()

		require.NoError(t, admin.DrainNode(c.ctx, c.router, "storage-2"))
		require.ErrorContains(t, admin.DrainDisk(c.ctx, c.router, 5), "add a storage server first")
		c.waitForNode("storage-2", 3*time.Minute, isRemoved)
		c.GetNode("storage-2").Kill()
		c.requireIntactObjects()
		require.Empty(t, c.check().UnreachableDisks)
	})
}

func TestCheckCountsOrphansAndUnreadableObjects(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		_, err := c.client.Stage(c.ctx, "runs", "abandoned", bytes.NewReader(make([]byte, 64<<10)), client.PutOptions{})
		require.NoError(t, err)
		result := c.check()
		require.EqualValues(t, 3, result.OrphanFragmentCount)
		require.EqualValues(t, 3*(testObjectCount+1), result.FragmentCount)

		for _, node := range c.ListNodes("storage")[1:] {
			node.Kill()
		}
		result = c.check()
		require.EqualValues(t, testObjectCount, result.UnreadableObjectCount)
		require.Contains(t, result.UnreadableObjects, "runs/object-7")
		require.Len(t, result.UnreachableDisks, 3)

		for _, node := range c.ListNodes("metadata")[1:] {
			node.Kill()
		}
		_, err = admin.CheckCluster(c.ctx, c.router, admin.CheckOptions{})
		require.ErrorContains(t, err, "check shard")
	})
}

func TestRefusedBucketDeletionUnsealsEveryShard(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.client.CreateBucket(c.ctx, "sparse", client.BucketOptions{}))
		require.NoError(t, c.put(c.client, "sparse", "key-0"))
		require.ErrorIs(t, c.client.DeleteBucket(c.ctx, "sparse"), client.ErrBucketNotEmpty)
		for index := range 30 {
			require.NoError(t, c.put(c.client, "sparse", fmt.Sprint("key-", index)))
			_, err := c.client.Delete(c.ctx, "sparse", fmt.Sprint("key-", index), client.DeleteOptions{})
			require.NoError(t, err)
		}
		require.NoError(t, c.client.DeleteBucket(c.ctx, "sparse"))
		require.ErrorIs(t, c.put(c.client, "sparse", "late"), client.ErrBucketNotFound)
	})
}

// TestBucketDeletionRacesWithPutAndFailover kills the control leader at several points of a deletion.
func TestBucketDeletionRacesWithPutAndFailover(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.Network.SetDefaultDelay(time.Millisecond)
		deletedCount := 0
		const roundCount = 12
		for round := range roundCount {
			bucket := fmt.Sprint("bucket-", round)
			leader := c.GetLeader(protocol.ControlGroupID)
			require.NoError(t, c.client.CreateBucket(c.ctx, bucket, client.BucketOptions{}))
			var putErr, deleteErr error
			var calls sync.WaitGroup
			calls.Go(func() {
				time.Sleep(time.Duration(round%3*round) * 500 * time.Millisecond)
				putErr = c.put(c.client, bucket, "key")
			})
			calls.Go(func() { deleteErr = c.client.DeleteBucket(c.ctx, bucket) })
			time.Sleep(time.Duration(4+round) * time.Millisecond)
			leader.Kill()
			calls.Wait()

			if deleteErr == nil {
				deletedCount++
				require.Error(t, putErr, "the bucket was deleted with an acknowledged object in it")
			} else {
				require.ErrorIs(t, deleteErr, client.ErrBucketNotEmpty)
				require.NoError(t, putErr)
			}
			require.NoError(t, leader.Start())
			c.WaitUntilReady()
		}
		require.NotZero(t, deletedCount)
	})
}

func TestClientKeyIsLimitedToItsGrantsAndRevocable(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.client.CreateBucket(c.ctx, "private", client.BucketOptions{}))
		key, err := admin.CreateKey(
			c.ctx, c.router, "pipeline", false, []admin.Grant{{Bucket: "runs", CanRead: true, CanWrite: true}},
		)
		require.NoError(t, err)
		require.Regexp(t, `^[A-Z0-9]{20}:[A-Z0-9]{40}$`, key.ID+":"+key.Secret)
		keyConfig := c.NewClientConfig("pipeline")
		keyConfig.AccessKey = key.ID
		keyConfig.SecretKey = key.Secret
		writer, err := client.New(keyConfig)
		require.NoError(t, err)
		defer writer.Close()
		router, err := config.Client(keyConfig).NewRouter(nil)
		require.NoError(t, err)
		defer router.Close()

		require.NoError(t, c.put(writer, "runs", "allowed"))
		view, err := router.Refresh(c.ctx)
		require.NoError(t, err)
		require.Empty(t, view.Keys())
		require.Nil(t, view.BucketByName("private"))
		for method := protocol.Method_REGISTER_NODE; method <= protocol.Method_GET_STATUS; method++ {
			require.Equal(
				t, protocol.Code_PERMISSION_DENIED, protocol.GetCode(c.callControl(router, method, nil)), method,
			)
		}
		for _, method := range []protocol.Method{protocol.Method_REGISTER_NODE, protocol.Method_HEARTBEAT} {
			require.Equal(
				t, protocol.Code_PERMISSION_DENIED, protocol.GetCode(c.callControl(c.router, method, nil)), method,
			)
		}
		_, err = admin.ListKeys(c.ctx, router)
		require.Equal(t, protocol.Code_PERMISSION_DENIED, protocol.GetCode(err))

		require.NoError(t, admin.RevokeKey(c.ctx, c.router, key.ID))
		time.Sleep(time.Second)
		require.ErrorIs(t, c.put(writer, "runs", "refused"), client.ErrUnauthenticated)
		keys, err := admin.ListKeys(c.ctx, c.router)
		require.NoError(t, err)
		require.Contains(t, keys, admin.Key{
			ID: key.ID, Name: "pipeline", IsRevoked: true, Grants: []admin.Grant{}, CreatedAt: key.CreatedAt,
		})
	})
}

func TestUpdatedRepairDelayTakesEffect(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		_, err := admin.UpdateSettings(c.ctx, c.router, func(settings *protocol.Settings) {
			settings.RepairDelayMs = 5000
		})
		require.NoError(t, err)
		c.GetNode("storage-1").Kill()
		c.waitForNode("storage-1", 8*time.Second, func(node admin.NodeStatus) bool { return node.State == "lost" })
	})
}

func TestThousandNodesShareEpochs(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		nodeConfig := c.GetNode("storage-1").Config.GetClientConfig()
		nodeConfig.Dial = c.NewClientConfig("fleet").Dial
		router, err := nodeConfig.NewRouter(nil)
		require.NoError(t, err)
		defer router.Close()

		before := c.getStatus()
		var calls sync.WaitGroup
		for index := range 1000 {
			calls.Go(func() {
				time.Sleep(rand.N(2 * time.Second))
				node := &protocol.Node{
					Name: fmt.Sprint("gateway-", index), Role: protocol.Role_ROLE_GATEWAY, Address: "gateway:80",
				}
				node.Revision = protocol.LatestRevision
				assert.NoError(
					t,
					c.callControl(
						router, protocol.Method_REGISTER_NODE, &protocol.RegisterNodeRequest{Node: node, StartId: 1},
					),
				)
			})
		}
		calls.Wait()
		registered := c.getStatus()
		time.Sleep(10 * time.Second)
		silent := c.getStatus()
		require.Equal(t, 1000, silent.DownNodeCount)
		t.Logf("%d epochs to register, %d to mark down", registered.Epoch-before.Epoch, silent.Epoch-registered.Epoch)
		require.LessOrEqual(t, silent.Epoch-before.Epoch, uint64(20))
	})
}
