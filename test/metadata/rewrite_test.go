package metadata_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	packedFileCount = 16
	packedFileSize  = 20_001
	// compactionTime covers, under configureShortTimers, a span's lease, the longest wait for the rewrite, the old
	// stripe's lease and its deletes.
	compactionTime    = 45 * time.Second
	stripeHeaderMagic = "cpstore-rewrite"
)

// configureOnePack makes the files of a small run share one pack.
func configureOnePack(options *simcluster.Options) {
	configureShortTimers(options)
	options.Settings.ShardCount = 1
	options.StorageCount = 8
}

func formatPackedKey(fileIndex int) string { return fmt.Sprintf("run/%02d", fileIndex) }

// publishPack publishes the keys of formatPackedKey. It deletes their manifest, so that the pack is the only stripe.
func (f *fixture) publishPack() {
	directory := f.t.TempDir()
	for index := range packedFileCount {
		key := formatPackedKey(index)
		f.contents[key] = testutil.GenerateBytes(packedFileSize)
		require.NoError(f.t, os.WriteFile(filepath.Join(directory, filepath.Base(key)), f.contents[key], 0o600))
	}
	_, err := f.store.Publish(f.t.Context(), directory, bucketName, "run", client.PublishOptions{})
	require.NoError(f.t, err)
	f.deleteKey("run/manifest.json")
	f.waitForFragmentCount(6)
}

func (f *fixture) deleteKey(key string) {
	_, err := f.store.Delete(f.t.Context(), bucketName, key, client.DeleteOptions{})
	require.NoError(f.t, err)
	delete(f.contents, key)
}

// deletePackedFiles deletes the files with the indexes in [startIndex, endIndex).
func (f *fixture) deletePackedFiles(startIndex, endIndex int) {
	for index := startIndex; index < endIndex; index++ {
		f.deleteKey(formatPackedKey(index))
	}
}

// waitForFragmentCount waits until the disks hold that many fragments, all intact and referenced.
func (f *fixture) waitForFragmentCount(expectedCount uint64) {
	f.t.Helper()
	f.WaitUntil(2*compactionTime, func() error {
		result := f.runClusterCheck()
		require.Zero(f.t, result.IndexMismatchCount)
		if (result.FragmentCount != expectedCount) || (result.DegradedStripeCount+result.OrphanFragmentCount > 0) {
			return fmt.Errorf("fsck found %+v, expected %d fragments", result, expectedCount)
		}
		return nil
	})
}

// listCodings returns the coding of each stripe of an object.
func (f *fixture) listCodings(key string) (codings []string) {
	location, err := admin.Locate(f.t.Context(), f.router, bucketName, key)
	require.NoError(f.t, err)
	for _, stripe := range location.Stripes {
		codings = append(codings, fmt.Sprint(stripe.DataFragmentCount, "+", len(stripe.Nodes)-stripe.DataFragmentCount))
	}
	return codings
}

func TestSpaceOfDeletedFilesReturnsWhileOneNeighbourLives(t *testing.T) {
	runSimulation(t, configureOnePack, func(t *testing.T, f *fixture) {
		f.publishPack()
		survivorKey := formatPackedKey(7)
		before, err := f.store.Stat(t.Context(), bucketName, survivorKey)
		require.NoError(t, err)

		f.deletePackedFiles(3, 4)
		time.Sleep(15 * time.Second)
		require.EqualValues(t, packedFileSize, f.sumMetric("cpstore_metadata_dead_pack_bytes"))
		time.Sleep(compactionTime)
		require.EqualValues(t, 1, f.sumMetric("cpstore_metadata_repair_rewritten_packs_total"))
		require.Zero(t, f.sumMetric("cpstore_metadata_dead_pack_bytes"))
		f.waitForFragmentCount(6)
		f.requireContents()

		f.deletePackedFiles(0, 3)
		f.deletePackedFiles(4, 7)
		f.deletePackedFiles(8, packedFileCount)
		f.waitForFragmentCount(3)
		require.Equal(t, []string{"1+2"}, f.listCodings(survivorKey))
		f.requireContents()
		after, err := f.store.Stat(t.Context(), bucketName, survivorKey)
		require.NoError(t, err)
		require.Equal(t, before, after)

		f.deleteKey(survivorKey)
		f.waitForFragmentCount(0)
	})
}

func TestReadersOutliveRewrites(t *testing.T) {
	runSimulation(t, configureOnePack, func(t *testing.T, f *fixture) {
		f.publishPack()
		contents := map[*client.Reader][]byte{}
		// The second file is deleted while it is open.
		for _, index := range []int{5, 9} {
			options := client.GetOptions{Range: &client.Range{Length: 1}}
			reader, err := f.store.Get(t.Context(), bucketName, formatPackedKey(index), options)
			require.NoError(t, err)
			defer reader.Close()
			contents[reader] = f.contents[formatPackedKey(index)]
		}
		for _, deleted := range [][2]int{{0, 5}, {6, packedFileCount}} {
			f.deletePackedFiles(deleted[0], deleted[1])
			time.Sleep(compactionTime)
			for reader, expected := range contents {
				content, err := io.ReadAll(io.NewSectionReader(reader, 0, packedFileSize))
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, content))
			}
		}
		require.EqualValues(t, 2, f.sumMetric("cpstore_metadata_repair_rewritten_packs_total"))
	})
}

func TestRetainedFileSurvivesTheRewriteOfItsPack(t *testing.T) {
	runSimulation(t, configureOnePack, func(t *testing.T, f *fixture) {
		f.publishPack()
		f.deletePackedFiles(1, packedFileCount)
		key := formatPackedKey(0)
		content := f.contents[key]
		update := client.BucketUpdate{Retention: new(time.Hour)}
		require.NoError(t, f.store.UpdateBucket(t.Context(), bucketName, update))
		f.deleteKey(key)
		f.waitForFragmentCount(3)

		_, err := f.store.Undelete(t.Context(), bucketName, key, client.UndeleteOptions{})
		require.NoError(t, err)
		f.contents[key] = content
		time.Sleep(compactionTime)
		f.requireContents()
	})
}

func TestRewrittenStripeIsScrubbedRepairedAndDrained(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureOnePack(options)
		options.StorageCount = 9
		options.Settings.RepairDelay.Duration = 20 * time.Second
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.publishPack()
		f.deletePackedFiles(0, 1)
		time.Sleep(2 * compactionTime)
		key := formatPackedKey(1)
		names := f.listStripeNodes(key)

		require.True(t, f.GetNode(names[3]).FlipBit([]byte(stripeHeaderMagic)))
		require.EqualValues(t, 1, f.runClusterCheck().DegradedStripeCount)
		f.waitForFragmentCount(6)
		require.NoError(t, admin.DrainNode(t.Context(), f.router, names[0]))
		f.waitForHealthyStatus()
		f.GetNode(names[1]).Kill()
		f.GetNode(names[5]).Kill()
		f.requireContents()
		time.Sleep(2 * time.Minute)

		require.Zero(t, f.runClusterCheck().DegradedStripeCount)
		require.NotContains(t, f.listStripeNodes(key), names[0])
		f.GetNode(names[2]).Kill()
		f.GetNode(names[4]).Kill()
		f.requireContents()
	})
}

// corruptingFS inverts the last byte of each rewritten fragment that it writes, while isEnabled is set.
type corruptingFS struct {
	filesystem.FS
	isEnabled *atomic.Bool
}

type corruptingFile struct {
	filesystem.DataFile
	isEnabled *atomic.Bool
}

func (c corruptingFS) CreateDataFile(name string) (filesystem.DataFile, error) {
	file, err := c.FS.CreateDataFile(name)
	return corruptingFile{file, c.isEnabled}, err
}

func (c corruptingFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	for index, data := range buffers {
		if c.isEnabled.Load() && bytes.HasPrefix(data, []byte(stripeHeaderMagic)) {
			buffers[index] = append(bytes.Clone(data[:len(data)-1]), ^data[len(data)-1])
		}
	}
	return c.DataFile.WriteVectorAt(buffers, offset)
}

func TestRewriteKeepsOldStripeUnlessEveryNewFragmentIsIntact(t *testing.T) {
	var isCorrupting atomic.Bool
	isCorrupting.Store(true)
	configure := func(options *simcluster.Options) {
		configureOnePack(options)
		options.StorageCount = 6
		options.ConfigureEnvironment = func(name string, environment *node.Environment) {
			if name == "storage-1" {
				environment.FS = corruptingFS{environment.FS, &isCorrupting}
			}
		}
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.publishPack()
		f.deletePackedFiles(0, 1)
		time.Sleep(compactionTime)
		require.Positive(t, f.sumMetric("cpstore_metadata_repair_failed_rebuilds_total"))
		require.Zero(t, f.sumMetric("cpstore_metadata_repair_rewritten_packs_total"))
		f.requireContents()

		isCorrupting.Store(false)
		time.Sleep(compactionTime)
		require.Equal(t, 1, f.sumMetric("cpstore_metadata_repair_rewritten_packs_total"))
		f.waitForFragmentCount(6)
		f.requireContents()
	})
}
