package metadata_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The version stays current while its reader is cut off for three leases and its fragments are moved.
func TestReaderOfCurrentVersionOutlivesItsLease(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 9 }, func(t *testing.T, f *fixture) {
		content := testutil.GenerateBytes(20 << 20)
		_, err := f.putContent("reads", content, client.PutOptions{})
		require.NoError(t, err)
		reader, err := f.NewClient("reader").Get(t.Context(), bucketName, "reads", client.GetOptions{})
		require.NoError(t, err)
		f.Network.Isolate("reader")
		for _, name := range []string{"storage-1", "storage-2", "storage-3"} {
			require.NoError(t, admin.DrainNode(t.Context(), f.NewRouter("operator"), name))
		}
		time.Sleep(15 * time.Minute)
		f.Network.Heal()
		var received bytes.Buffer
		_, err = reader.WriteTo(&received)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(content, received.Bytes()))
	})
}

func TestReaderRenewsItsLeaseWhileBucketDeletionIsUndecided(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ReplicaCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		controlLeader := f.GetLeader(protocol.ControlGroupID)
		key := "key"
		for f.GetLeader(f.computeShardID(key)) == controlLeader {
			key += "x"
		}
		f.putObject(key, 20<<20)
		reader, err := f.NewClient("reader").Get(t.Context(), bucketName, key, client.GetOptions{})
		require.NoError(t, err)
		_, err = f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
		require.NoError(t, err)

		controlLeader.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation == filesystem.OperationSync) && strings.Contains(path, "/raft/log/") {
				time.Sleep(time.Second)
			}
			return nil
		})
		go func() { _ = f.store.DeleteBucket(f.newContext(10*time.Second), bucketName) }()
		f.WaitUntil(10*time.Second, func() error {
			_, err := f.store.Stat(f.newContext(100*time.Millisecond), bucketName, key)
			if errors.Is(err, client.ErrUnavailable) {
				return nil
			}
			return fmt.Errorf("the shard is not sealed: %w", err)
		})
		controlLeader.PowerOff()
		time.Sleep(3 * f.router.View().Settings().ReadLease())

		var received bytes.Buffer
		_, err = reader.WriteTo(&received)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(f.contents[key], received.Bytes()))
	})
}
