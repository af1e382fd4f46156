package metadata_test

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func (f *fixture) setFreeBytes(freeBytes int64, nodes ...*simcluster.Node) {
	for _, node := range nodes {
		usage, err := node.GetFileSystem().GetDiskUsage(simcluster.DataDirectory)
		require.NoError(f.t, err)
		node.GetFileSystem().SetCapacity(int64(usage.UsedBytes) + freeBytes)
	}
}

// putInlineObject records the object in f.contents if the put succeeds.
func (f *fixture) putInlineObject() error {
	key := rand.Text()
	content := make([]byte, 4000)
	rand.Read(content)
	_, err := f.putContent(key, content, client.PutOptions{})
	if err == nil {
		f.contents[key] = content
	}
	return err
}

func (f *fixture) putUntilError() (err error) {
	for range 10_000 {
		err = f.putInlineObject()
		if err != nil {
			break
		}
	}
	return err
}

func (f *fixture) fillMetadataDisks() {
	f.setFreeBytes(12<<20, f.listMetadataNodes()...)
	f.putUntilFull()
	// A compaction may have started at this instant. If the caller shrank the disk meanwhile, its output would take
	// the space that the caller means to leave.
	synctest.Wait()
}

func (f *fixture) putUntilFull() {
	// The first refusals end when the memtables are flushed and the log is truncated.
	for previousCount := -1; len(f.contents) > previousCount; {
		previousCount = len(f.contents)
		time.Sleep(time.Minute)
		err := f.putUntilError()
		require.ErrorIs(f.t, err, client.ErrUnavailable)
		require.ErrorContains(f.t, err, "metadata disks")
	}
	require.Greater(f.t, len(f.contents), 300)
}

func TestFullMetadataDisksRefusePutsAndServeReadsAndDeletes(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		f.fillMetadataDisks()
		_, err := admin.WaitUntilHealthy(f.newContext(5*time.Second), f.router)
		require.ErrorContains(t, err, "has a full disk")

		powerOffNodes(f.listMetadataNodes())
		f.startNodes(f.listMetadataNodes()...)
		f.requireContents()
		deletedCount := len(f.contents)
		for key := range f.contents {
			_, err := f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Minute)
		clear(f.contents)
		f.putUntilFull()
		require.Greater(t, len(f.contents), deletedCount/2)
	})
}

func TestAddedMetadataServersEndTheRefusals(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		f.fillMetadataDisks()
		for range 3 {
			f.AddNode(config.RoleMetadata)
		}
		f.requireHealthWithin(3 * time.Minute)
		require.NoError(t, f.putInlineObject())
		f.requireContents()
	})
}

func TestMetadataDisksWithoutAnyFreeSpaceFailNoRead(t *testing.T) {
	for _, fullCount := range []int{1, 3} {
		t.Run(fmt.Sprint(fullCount), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObjects()
				fullNodes := f.listMetadataNodes()[:fullCount]
				f.setFreeBytes(0, fullNodes...)
				if fullCount == 1 {
					for range 100 {
						require.NoError(t, f.putInlineObject())
					}
				} else {
					require.Error(t, f.putUntilError())
				}
				time.Sleep(5 * time.Minute)
				f.requireContents()

				powerOffNodes(fullNodes)
				f.setFreeBytes(0, fullNodes...)
				f.startNodes(fullNodes...)
				f.requireContents()

				f.setFreeBytes(1<<30, fullNodes...)
				f.requireHealthWithin(time.Minute)
				f.putObjects()
				f.requireContents()
			})
		})
	}
}

func TestMetadataDisksThatFillInTurnFailNoRead(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, time.Minute} {
		t.Run(interval.String(), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObjects()
				for _, node := range f.listMetadataNodes() {
					f.setFreeBytes(-1<<20, node)
					time.Sleep(interval)
					f.requireContents()
				}
				require.Error(t, f.putUntilError())
				f.requireContents()
				page, err := f.store.ListPage(t.Context(), bucketName, client.ListOptions{})
				require.NoError(t, err)
				require.Len(t, page.Entries, len(f.contents))
			})
		})
	}
}

func TestWritesThatFreeNothingCannotExhaustTheReserve(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		f.fillMetadataDisks()
		f.setFreeBytes(1<<20, f.listMetadataNodes()...)
		time.Sleep(5 * time.Second)
		_, err := f.store.Delete(t.Context(), bucketName, "absent", client.DeleteOptions{})
		require.ErrorContains(t, err, "metadata disks")
		_, err = f.store.Resolve(t.Context(), bucketName, "absent", client.NewWriteID())
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.ErrorContains(t, err, "metadata disks")

		key := slices.Collect(maps.Keys(f.contents))[0]
		options := client.DeleteOptions{Identity: client.Identity{WriteID: client.NewWriteID()}}
		for range 2 {
			_, err = f.store.Delete(t.Context(), bucketName, key, options)
			require.NoError(t, err)
		}
		outcome, err := f.store.Resolve(t.Context(), bucketName, key, options.WriteID)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeCommitted, outcome.Kind)
	})
}

func TestRefusedPutsStopStagingAndAreReclaimed(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		const putCount = 500
		f.fillMetadataDisks()
		f.setFreeBytes(2<<20, f.listMetadataNodes()...)
		time.Sleep(5 * time.Second)
		for range putCount {
			_, err := f.putContent("refused", make([]byte, 8<<10), client.PutOptions{})
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.ErrorContains(t, err, "metadata disks")
		}
		require.Positive(t, f.countFragments())
		require.Less(t, f.countFragments(), putCount/10)
		time.Sleep(time.Minute)
		require.Zero(t, f.countFragments())
	})
}

func (f *fixture) countFragments() (count int) {
	for _, node := range f.ListNodes(config.RoleStorage) {
		count += int(f.readMetric(node, "cpstore_storage_fragments"))
	}
	return count
}
