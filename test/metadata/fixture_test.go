// Package metadata_test tests the metadata servers of a simulated cluster, at the default timers.
package metadata_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	bucketName = "runs"
	// stripedSize is above the inline limit.
	stripedSize = 8 << 10
)

// fixture is a cluster with one bucket, and the contents that the bucket must hold.
type fixture struct {
	*simcluster.Cluster
	t        *testing.T
	store    *client.Client
	router   *routing.Router
	bucketID protocol.BucketID
	contents map[string][]byte
}

func runSimulation(t *testing.T, configure func(*simcluster.Options), test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.StorageCount = 6
			if configure != nil {
				configure(options)
			}
		})
		f := &fixture{
			Cluster: cluster, t: t, store: cluster.NewClient("client"), router: cluster.NewRouter("client"),
			contents: map[string][]byte{},
		}
		require.NoError(t, f.store.CreateBucket(t.Context(), bucketName, client.BucketOptions{}))
		f.bucketID = f.refreshView().BucketByName(bucketName).Id
		test(t, f)
	})
}

func (f *fixture) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

func (f *fixture) refreshView() *clustermap.View {
	f.t.Helper()
	view, err := f.router.Refresh(f.newContext(time.Minute))
	require.NoError(f.t, err)
	return view
}

func (f *fixture) listMetadataNodes() []*simcluster.Node { return f.ListNodes(config.RoleMetadata) }

// listOtherMetadataNodes returns the metadata servers besides node.
func (f *fixture) listOtherMetadataNodes(node *simcluster.Node) (others []*simcluster.Node) {
	for _, other := range f.listMetadataNodes() {
		if other != node {
			others = append(others, other)
		}
	}
	return others
}

func (f *fixture) startNodes(nodes ...*simcluster.Node) {
	f.t.Helper()
	for _, node := range nodes {
		require.NoError(f.t, node.Start())
	}
}

func (f *fixture) getStoreID(node *simcluster.Node) uint64 {
	return f.refreshView().NodeByName(node.Config.Name).StoreId
}

func (f *fixture) computeShardID(key string) protocol.ShardID {
	return protocol.ComputeShardID(f.bucketID, key, f.router.View().Settings().ShardCount)
}

func (f *fixture) putObject(key string, size int) client.ObjectInfo {
	f.t.Helper()
	content := testutil.GenerateBytes(size)
	info, err := f.store.Put(f.t.Context(), bucketName, key, bytes.NewReader(content), client.PutOptions{})
	require.NoError(f.t, err)
	f.contents[key] = content
	return info
}

// putObjects writes enough keys to reach every shard. A second call overwrites them.
func (f *fixture) putObjects() {
	f.t.Helper()
	for index := range 32 {
		f.putObject(fmt.Sprintf("key-%d", index), stripedSize)
	}
}

func (f *fixture) readObject(ctx context.Context, key string) ([]byte, error) {
	reader, err := f.store.Get(ctx, bucketName, key, client.GetOptions{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func (f *fixture) requireContents() {
	f.t.Helper()
	for key, expected := range f.contents {
		content, err := f.readObject(f.t.Context(), key)
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(expected, content), "key %q has other content", key)
	}
}

// proposeCommand sends a command to the leader of its key's shard.
func (f *fixture) proposeCommand(router *routing.Router, command *protocol.Command) (*protocol.CommandResult, error) {
	shardID := f.computeShardID(command.Key)
	result := new(protocol.CommandResult)
	request := &protocol.ProposeRequest{ShardId: shardID, Command: command}
	return result, router.CallGroup(
		f.newContext(10*time.Second), shardID,
		rpc.Request{Method: protocol.Method_PROPOSE, Message: request, Response: result},
	)
}

// readMetric returns the value of a node's gauge or counter.
func (f *fixture) readMetric(node *simcluster.Node, name string) float64 {
	return testutil.ReadMetric(f.t, node.GetRunning().Metrics(), name)
}
