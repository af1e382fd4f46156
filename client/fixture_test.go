package client_test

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
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	bucket    = "runs"
	smallSize = 64 << 10
	// stripeSize is the plaintext size of a full stripe with 4+2 coding.
	stripeSize = 16<<20 - protocol.ChunkBytes
	// These are the default timers, and the promised bound on reclamation.
	stageTimeout, readLease, reclamationBound = 5 * time.Minute, 5 * time.Minute, 15 * time.Minute
)

// fixture is a simulated cluster with one bucket, and a client on the host "client".
type fixture struct {
	*simcluster.Cluster
	t     *testing.T
	ctx   context.Context
	store *client.Client
}

func runInCluster(t *testing.T, test func(t *testing.T, f *fixture)) {
	runInConfiguredCluster(t, func(*simcluster.Options) {}, test)
}

func runInConfiguredCluster(t *testing.T, configure func(*simcluster.Options), test func(t *testing.T, f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.Settings.ShardCount = 3
			configure(options)
		})
		f := &fixture{Cluster: cluster, t: t, ctx: t.Context(), store: cluster.NewClient("client")}
		require.NoError(t, f.store.CreateBucket(f.ctx, bucket, client.BucketOptions{}))
		test(t, f)
	})
}

// runSlowInCluster is for tests that simulate many minutes.
func runSlowInCluster(t *testing.T, test func(t *testing.T, f *fixture)) {
	if testing.Short() {
		t.Skip("simulates the default timers")
	}
	runInCluster(t, test)
}

func (f *fixture) newClient(host string, options ...client.Option) *client.Client {
	store, err := client.New(f.NewClientConfig(host), options...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = store.Close() })
	return store
}

// newStream returns a source without Len and Seek.
func newStream(data []byte) io.Reader { return struct{ io.Reader }{bytes.NewReader(data)} }

// callbackReader is an empty source that calls a function when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// newInterruptedStream returns a source that calls interrupt after offset bytes.
func newInterruptedStream(data []byte, offset int, interrupt func()) io.Reader {
	return io.MultiReader(bytes.NewReader(data[:offset]), callbackReader(interrupt), bytes.NewReader(data[offset:]))
}

func (f *fixture) putData(key string, data []byte) client.ObjectInfo {
	f.t.Helper()
	info, err := f.store.Put(f.ctx, bucket, key, bytes.NewReader(data), client.PutOptions{})
	require.NoError(f.t, err)
	return info
}

func (f *fixture) stageData(key string, data []byte) *client.StagedObject {
	f.t.Helper()
	staged, err := f.store.Stage(f.ctx, bucket, key, bytes.NewReader(data), client.PutOptions{})
	require.NoError(f.t, err)
	return staged
}

func (f *fixture) openObject(key string, options client.GetOptions) *client.Reader {
	f.t.Helper()
	reader, err := f.store.Get(f.ctx, bucket, key, options)
	require.NoError(f.t, err)
	return reader
}

func (f *fixture) requireContent(key string, expected []byte) {
	f.t.Helper()
	reader := f.openObject(key, client.GetOptions{})
	defer reader.Close()
	requireRemainder(f.t, reader, expected)
}

func requireRemainder(t *testing.T, reader *client.Reader, expected []byte) {
	t.Helper()
	actual := bytes.NewBuffer(make([]byte, 0, len(expected)))
	_, err := reader.WriteTo(actual)
	require.NoError(t, err)
	requireBytes(t, expected, actual.Bytes())
}

func requireBytes(t *testing.T, expected, actual []byte) {
	t.Helper()
	require.True(t, bytes.Equal(expected, actual), "content differs: %d bytes, expected %d", len(actual), len(expected))
}

func (f *fixture) requireAbsent(key string) {
	f.t.Helper()
	_, err := f.store.Stat(f.ctx, bucket, key)
	require.ErrorIs(f.t, err, client.ErrNotFound)
}

func (f *fixture) getShardLeader(key string) *simcluster.Node {
	view, err := f.NewRouter("observer").Refresh(f.ctx)
	require.NoError(f.t, err)
	return f.GetLeader(protocol.ComputeShardID(view.BucketByName(bucket).Id, key, view.Settings().ShardCount))
}

func (f *fixture) listStorageNodes() []*simcluster.Node { return f.ListNodes(config.RoleStorage) }

// killFragmentHolders makes the first stripe of key unreadable. It kills m+1 servers, which leaves a witness quorum.
func (f *fixture) killFragmentHolders(key string) (killedNodes []*simcluster.Node) {
	// Servers that were down have left the group, and a smaller one survives only m failures.
	router := f.NewRouter("operator")
	f.WaitUntil(time.Minute, func() error {
		view, err := router.Refresh(f.ctx)
		if err != nil {
			return err
		}
		group := view.GetWitnessGroup()
		if group.IsJoint() || (len(group.NodeIds) < len(f.listStorageNodes())) {
			return fmt.Errorf("the witness group is %v, expected every storage server", group)
		}
		return nil
	})
	stripe := f.LookUpSpans(router, bucket, key)[0].Stripe
	for _, diskID := range stripe.DiskIds[stripe.DataFragmentCount-1:] {
		node := f.GetNode(router.View().NodeByDisk(diskID).Name)
		node.Kill()
		killedNodes = append(killedNodes, node)
	}
	return killedNodes
}

// blockReplies drops what the metadata servers send to the client, until the network is healed.
func (f *fixture) blockReplies() {
	for _, node := range f.ListNodes(config.RoleMetadata) {
		f.Network.Block(node.Config.Name, "client")
	}
}
