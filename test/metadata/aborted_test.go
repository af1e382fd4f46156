package metadata_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// abandonWrite stages an object and never commits it.
func (f *fixture) abandonWrite(size int) {
	f.t.Helper()
	source := bytes.NewReader(testutil.GenerateBytes(size))
	_, err := f.store.Stage(f.t.Context(), bucketName, "abandoned", source, client.PutOptions{})
	require.NoError(f.t, err)
}

// Each storage server restarts once in 4 minutes, one at a time, and is down for no time.
func TestAbortedWriteIsReclaimedDespiteRestarts(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 8 }, func(t *testing.T, f *fixture) {
		initialBytes := f.MeasureStorageBytes()
		f.abandonWrite(8 << 20)
		nodes := f.ListNodes(config.RoleStorage)
		for restartIndex := range 30 {
			time.Sleep(30 * time.Second)
			restarted := nodes[restartIndex%len(nodes)]
			require.NoError(t, restarted.Shutdown())
			f.startNodes(restarted)
		}
		require.Less(t, f.MeasureStorageBytes()-initialBytes, int64(1<<20), "bytes allocated after 15 minutes")
	})
}

// The server that restarts shares the attempt with five stable servers, which abort it.
func TestAbortedWriteIsReclaimedDespiteRestartsOfOneServer(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		initialBytes := f.MeasureStorageBytes()
		for range 5 {
			f.abandonWrite(8 << 20)
		}
		for range 3 {
			time.Sleep(4 * time.Minute)
			f.GetNode("storage-1").Kill()
			f.startNodes(f.GetNode("storage-1"))
		}
		time.Sleep(3 * time.Minute)
		require.Less(t, f.MeasureStorageBytes()-initialBytes, int64(1<<20))
	})
}

// Aborted and committed fragments of the smallest striped size alternate in each segment.
func TestSmallAbortedWritesBetweenCommittedOnesAreReclaimed(t *testing.T) {
	if testing.Short() {
		t.Skip("takes 5 minutes under the race detector")
	}
	t.Parallel()
	for _, size := range []int{4097, 66_000} {
		var allocatedBytes [2]int64
		// Run returns once its parallel subtests have ended.
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			for abortedPerCommitted := range allocatedBytes {
				t.Run(fmt.Sprint(abortedPerCommitted), func(t *testing.T) {
					runSimulation(t, nil, func(_ *testing.T, f *fixture) {
						for keyIndex := range 1000 {
							f.putObject(fmt.Sprint("key-", keyIndex), size)
							for range abortedPerCommitted {
								f.abandonWrite(size)
							}
						}
						time.Sleep(15 * time.Minute)
						allocatedBytes[abortedPerCommitted] = f.MeasureStorageBytes()
					})
				})
			}
		})
		require.Less(t, allocatedBytes[1], allocatedBytes[0]*11/10, "object size %d", size)
	}
}

// Holes free nothing here, as on btrfs, and the servers crash every minute.
func TestStatusCountsAbortedWriteUntilItsSpaceIsFree(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) {
		options.ConfigureEnvironment = func(_ string, environment *node.Environment) {
			environment.FS.(*filesystem.Memory).SetBlockSize(1 << 30)
		}
	}, func(t *testing.T, f *fixture) {
		const size = 4 << 20
		codedSize := 6 * protocol.ComputeFragmentSize(protocol.ComputeEncryptedSize(size), 4)
		f.putObjects()
		initialBytes := f.MeasureStorageBytes()
		f.abandonWrite(size)
		startTime := time.Now()
		time.Sleep(time.Minute)
		for f.MeasureStorageBytes()-initialBytes >= size/8 {
			require.Less(t, time.Since(startTime), 15*time.Minute)
			status, err := f.GetStatus()
			require.NoError(t, err)
			reclamation := status.Reclamation
			countedBytes := reclamation.UnconfirmedFragmentCount*size/4 + reclamation.UnreclaimedBytes
			require.InDelta(t, f.MeasureStorageBytes()-initialBytes, countedBytes, size/8)
			require.Positive(t, reclamation.OldestUnconfirmedAgeSeconds)
			require.LessOrEqual(t, reclamation.ReclaimedBytes+countedBytes, uint64(codedSize))
			for _, crashed := range f.ListNodes(config.RoleStorage) {
				crashed.Kill()
				f.startNodes(crashed)
			}
			time.Sleep(time.Minute + 2*time.Second)
		}
		f.requireContents()
	})
}

// The header page of one abandoned fragment reads as zeros, on a disk with many committed fragments. Its deadline is
// that of any other fragment, which leaves no time to find it by a pass over the disk.
func TestAbortedFragmentWithLostHeaderIsReclaimed(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.StorageCount = 2
		options.Settings.ShardCount = 1
		options.Settings.ReplicaCount = 1
		options.Settings.DataFragments = 1
		options.Settings.ParityFragments = 1
		options.Settings.InlineLimit = 0
	}, func(t *testing.T, f *fixture) {
		var writers errgroup.Group
		writers.SetLimit(512)
		for keyIndex := range 20_000 {
			writers.Go(func() error {
				source := bytes.NewReader([]byte("content"))
				_, err := f.store.Put(t.Context(), bucketName, fmt.Sprint(keyIndex), source, client.PutOptions{})
				return err
			})
		}
		require.NoError(t, writers.Wait())
		time.Sleep(2 * time.Minute)

		const size, directory = 1 << 20, simcluster.DataDirectory + "/disk/segments/"
		fileSystem := f.GetNode("storage-1").GetFileSystem()
		initialBytes := fileSystem.GetAllocatedBytes(directory)
		f.abandonWrite(size)
		names, err := fileSystem.List(directory)
		require.NoError(t, err)
		file, err := fileSystem.OpenDataFile(directory + slices.Max(names))
		require.NoError(t, err)
		offset, err := file.GetSize()
		require.NoError(t, err)
		for page := make([]byte, filesystem.PageSize); !bytes.HasPrefix(page, []byte("CPS1")); {
			offset -= filesystem.PageSize
			_, err = file.ReadAt(page, offset)
			require.NoError(t, err)
		}
		require.NoError(t, file.PunchHole(offset, filesystem.PageSize))
		time.Sleep(f.refreshView().Settings().StageTimeout() + 30*time.Second)
		require.Less(t, fileSystem.GetAllocatedBytes(directory)-initialBytes, int64(size/2))
	})
}
