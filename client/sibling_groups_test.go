package client_test

import (
	"fmt"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const cycleCount, tileCount = 4, 30

func generateCycles() fstest.MapFS {
	files := fstest.MapFS{}
	for index := range cycleCount * tileCount {
		path := fmt.Sprintf("C%d.1/s_1_%d.bcl", index/tileCount, 1101+index%tileCount)
		files[path] = &fstest.MapFile{Data: testutil.GenerateBytes(1000 + index)}
	}
	return files
}

// countWrites publishes files, and returns the number of writes that have committed them. Each is one log entry.
func (f *fixture) countWrites(bucketName string, files fstest.MapFS) int {
	_, err := f.store.Publish(f.ctx, writeRun(f.t, files), bucketName, "run", client.PublishOptions{})
	require.NoError(f.t, err)
	writeIDs := map[client.WriteID]bool{}
	for path := range files {
		info, err := f.store.Stat(f.ctx, bucketName, "run/"+path)
		require.NoError(f.t, err)
		writeIDs[info.WriteID] = true
	}
	return len(writeIDs)
}

func TestNumberedSiblingsShareALogEntry(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 32 }
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		files := generateCycles()
		require.LessOrEqual(t, f.countWrites(bucket, files), cycleCount)
		f.requireDownload("run", files)
	})
}

func TestBucketKeepsItsShardsInObjectLayout3(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 32
		options.Settings.ObjectLayout = protocol.ObjectLayout2
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		files := generateCycles()
		require.Greater(t, f.countWrites(bucket, files), 4*cycleCount)
		f.setObjectLayout(protocol.ObjectLayout3)
		f.requireDownload("run", files)

		require.NoError(t, f.store.CreateBucket(f.ctx, "later", client.BucketOptions{}))
		require.LessOrEqual(t, f.countWrites("later", files), cycleCount)
	})
}
