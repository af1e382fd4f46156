package mount

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	testBucket    = "runs"
	testFileBytes = 300_000
)

// fixture sends the kernel's requests to the fileSystem of a simulated cluster.
type fixture struct {
	*testing.T
	*fileSystem
	cluster *simcluster.Cluster
	store   *client.Client
}

func runInCluster(t *testing.T, test func(f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(*simcluster.Options) {})
		f := &fixture{T: t, cluster: cluster, store: cluster.NewClient("writer")}
		require.NoError(t, f.store.CreateBucket(t.Context(), testBucket, client.BucketOptions{}))
		objects := cluster.NewObjectClient("reader")
		names, err := namespace.New(t.Context(), objects, testBucket, "")
		require.NoError(t, err)
		f.fileSystem = newFileSystem(names, objects.GetLogger())
		f.invalidateAttributes, f.times.readClock = func(uint64) {}, time.Now
		test(f)
	})
}

// publishRun publishes one file, named "data".
func (f *fixture) publishRun(prefix string) {
	f.publishFile(prefix, testutil.GenerateBytes(testFileBytes))
}

func (f *fixture) publishFile(prefix string, content []byte) {
	directory := f.TempDir()
	require.NoError(f, os.WriteFile(filepath.Join(directory, "data"), content, 0o644))
	_, err := f.store.Publish(f.Context(), directory, testBucket, prefix, client.PublishOptions{})
	require.NoError(f, err)
}

func (f *fixture) setReplyDelay(delay time.Duration) {
	for _, node := range f.cluster.ListNodes("") {
		f.cluster.Network.SetDelay(node.Config.Name, "reader", delay)
	}
}

func (f *fixture) requireLookup(parentID uint64, name string) (out fuse.EntryOut) {
	require.Equal(f, fuse.OK, f.Lookup(nil, &fuse.InHeader{NodeId: parentID}, name, &out))
	return out
}

func TestKernelCachesNoSlowLookup(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42")
		run := f.requireLookup(fuse.FUSE_ROOT_ID, "42")
		absent := f.requireLookup(run.NodeId, "absent")
		require.Positive(t, run.EntryTimeout())
		require.Positive(t, absent.EntryTimeout())

		time.Sleep(time.Second)
		f.setReplyDelay(300 * time.Millisecond)
		run = f.requireLookup(fuse.FUSE_ROOT_ID, "42")
		absent = f.requireLookup(run.NodeId, "absent")
		require.Zero(t, run.EntryTimeout())
		require.Zero(t, absent.EntryTimeout())
	})
}

func TestOldKernelGetsNoStoreNotification(t *testing.T) {
	// The zero Server has protocol version 0.0, and any use of the nil file panics.
	s := &fileSystem{server: &fuse.Server{}}
	require.NotPanics(t, func() { s.storeFetchedContent(1, nil) })
}
