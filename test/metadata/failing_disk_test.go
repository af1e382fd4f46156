package metadata_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// damageTableSectors makes content unreadable in each table of a stopped server.
func damageTableSectors(t *testing.T, node *simcluster.Node, content []byte) {
	const directory = simcluster.DataDirectory + "/store/raft/state/"
	names, err := node.GetFileSystem().List(directory)
	require.NoError(t, err)
	for _, name := range names {
		table, err := filesystem.ReadFile(node.GetFileSystem(), directory+name)
		require.NoError(t, err)
		offset := bytes.Index(table, content)
		if strings.HasSuffix(name, ".sst") && (offset >= 0) {
			require.NoError(t, node.GetFileSystem().DamageSector(directory+name, int64(offset)))
		}
	}
}

// putDistinctInlineObjects fills several table blocks, each with other contents.
func (f *fixture) putDistinctInlineObjects() {
	for index := range 100 {
		f.putObject(fmt.Sprint("inline-", index), 1000+index)
	}
}

func TestUnreadableSectorFailsNoGetAndIsSalvaged(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const key = "inline-50"
		f.putDistinctInlineObjects()
		f.waitForPreferredLeaders()
		node := f.GetLeader(f.computeShardID(key))
		require.NoError(t, node.Shutdown())
		damageTableSectors(t, node, f.contents[key])
		f.startNodes(node)
		exitCount := 0
		for range 120 {
			time.Sleep(500 * time.Millisecond)
			content, err := f.readObject(t.Context(), key)
			require.NoError(t, err)
			require.Equal(t, f.contents[key], content)
			err = node.GetRunning().Err()
			if err != nil {
				require.ErrorIs(t, err, multiraft.ErrUnreadableTable)
				exitCount++
				time.Sleep(2 * time.Second)
				node.Kill()
				f.startNodes(node)
			}
		}
		require.LessOrEqual(t, exitCount, 1)
		require.False(t, hasQuarantine(node))
	})
}

func TestServerWithHungDiskIsReplaced(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.MetadataCount = 4 }, func(t *testing.T, f *fixture) {
		f.putObjects()
		nodes := f.listMetadataNodes()
		ctx, resume := context.WithCancel(t.Context())
		defer resume()
		nodes[0].GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation == filesystem.OperationSync) && strings.Contains(path, "/raft/log/") {
				<-ctx.Done()
			}
			return nil
		})
		time.Sleep(f.refreshView().Settings().RepairDelay() + time.Minute)
		require.Equal(t, protocol.State_STATE_LOST, f.refreshView().NodeByName(nodes[0].Config.Name).State)
		nodes[1].PowerOff()
		f.requireContents()
		f.putObjects()

		resume()
		time.Sleep(10 * time.Second)
		require.Equal(t, protocol.State_STATE_ACTIVE, f.refreshView().NodeByName(nodes[0].Config.Name).State)
	})
}

func TestSlowCommitsNeitherShortenNorStopReadLease(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObject("key", stripedSize)
		for _, node := range f.listMetadataNodes() {
			node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
				if (operation == filesystem.OperationSync) && strings.Contains(path, "/raft/log/") {
					time.Sleep(1200 * time.Millisecond)
				}
				return nil
			})
		}
		f.putObject("key", stripedSize)
		time.Sleep(readLease)
		require.Zero(t, f.sumMetric(deletedMetric)+f.sumMetric(queuedMetric), "the read lease has not passed")
		time.Sleep(time.Minute)
		require.Positive(t, f.sumMetric(deletedMetric))
	})
}

func configureSoleReplica(options *simcluster.Options) {
	options.MetadataCount = 1
	options.Settings.ReplicaCount = 1
}

func (f *fixture) drainToNewServer(node *simcluster.Node) {
	f.t.Helper()
	f.AddNode(config.RoleMetadata)
	target := admin.DrainTarget{NodeName: node.Config.Name}
	f.WaitUntil(time.Minute, func() error { return admin.StartDrain(f.t.Context(), f.router, target, false) })
}

func TestDrainKeepsSoleReplicaWithUnreadableSector(t *testing.T) {
	runSimulation(t, configureSoleReplica, func(t *testing.T, f *fixture) {
		f.putDistinctInlineObjects()
		node := f.listMetadataNodes()[0]
		require.NoError(t, node.Shutdown())
		damageTableSectors(t, node, f.contents["inline-50"])
		f.startNodes(node)
		for key := range f.contents {
			_, err := f.readObject(f.newContext(5*time.Second), key)
			if err != nil {
				delete(f.contents, key)
			}
		}
		require.NotContains(t, f.contents, "inline-50")
		require.Greater(t, len(f.contents), 80)

		f.drainToNewServer(node)
		for range 30 {
			time.Sleep(2 * time.Second)
			if node.GetRunning().Err() != nil {
				node.Kill()
				f.startNodes(node)
			}
		}
		f.requireContents()
	})
}

func TestSoleVoterWithBitErrorKeepsItsRowsDuringDrain(t *testing.T) {
	runSimulation(t, configureSoleReplica, func(t *testing.T, f *fixture) {
		f.putDistinctInlineObjects()
		node := f.listMetadataNodes()[0]
		require.NoError(t, node.Shutdown())
		flipBitInTables(t, node, f.contents["inline-50"])
		f.startNodes(node)
		f.drainToNewServer(node)
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, node.GetRunning().Err(), multiraft.ErrDamagedTable)
		node.Kill()
		f.startNodes(node)
		time.Sleep(10 * time.Minute)
		require.NoError(t, node.Shutdown())
		delete(f.contents, "inline-50")
		require.Len(t, f.listStoredKeys(node), len(f.contents))
	})
}

func TestServerWhoseSyncsEachStallIsReplaced(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.MetadataCount = 4 }, func(t *testing.T, f *fixture) {
		f.putObjects()
		nodes := f.listMetadataNodes()
		ctx, resume := context.WithCancel(t.Context())
		defer resume()
		nodes[0].GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation == filesystem.OperationSync) && strings.Contains(path, "/raft/log/") {
				_ = async.Sleep(ctx, 15*time.Second)
			}
			return nil
		})
		time.Sleep(f.refreshView().Settings().RepairDelay() + time.Minute)
		// The server stays lost after it has removed its replicas, when it has nothing to write.
		for range 60 {
			require.Equal(t, protocol.State_STATE_LOST, f.refreshView().NodeByName(nodes[0].Config.Name).State)
			time.Sleep(5 * time.Second)
		}
		nodes[1].PowerOff()
		f.putObjects()

		resume()
		time.Sleep(10 * time.Second)
		require.Equal(t, protocol.State_STATE_ACTIVE, f.refreshView().NodeByName(nodes[0].Config.Name).State)
	})
}
