package metadata_test

import (
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// formEmptyCluster restarts every metadata server with an empty disk, and returns the original disks.
func (f *fixture) formEmptyCluster() (originals []*filesystem.Memory) {
	nodes := f.listMetadataNodes()
	originals = removeDisks(nodes)
	f.startNodes(nodes...)
	time.Sleep(10 * time.Second)
	return originals
}

// createBucketInEmptyCluster acts like a client of v0.4.0, which does not wait for a disk.
func (f *fixture) createBucketInEmptyCluster(name string) {
	router := f.NewRouter("new-client")
	view, err := router.Refresh(f.t.Context())
	require.NoError(f.t, err)
	creation := &protocol.CreateBucketRequest{Name: name, RequestId: []byte(name), KnownEpoch: view.Epoch()}
	request := rpc.Request{Method: protocol.Method_CREATE_BUCKET, Message: creation}
	require.NoError(f.t, router.CallGroup(f.t.Context(), protocol.ControlGroupID, request))
}

// removeDisks kills nodes, gives them empty disks, and returns their previous ones.
func removeDisks(nodes []*simcluster.Node) (disks []*filesystem.Memory) {
	for _, node := range nodes {
		node.Kill()
		disks = append(disks, node.GetFileSystem())
		node.ReplaceDisk(filesystem.NewMemory())
	}
	return disks
}

// restartWithDisks gives each node the disk at its index.
func (f *fixture) restartWithDisks(nodes []*simcluster.Node, disks []*filesystem.Memory) {
	for index, node := range nodes {
		node.ReplaceDisk(disks[index])
	}
	f.startNodes(nodes...)
}

// requireNewClientsFindObject uses enough clients that one takes its map from each server that offers one.
func (f *fixture) requireNewClientsFindObject() {
	f.t.Helper()
	for range 40 {
		_, err := f.NewClient("new-client").Stat(f.newContext(10*time.Second), bucketName, "key-0")
		require.NoError(f.t, err)
	}
}

func TestClientWithOriginalMapIsRefusedByEmptyCluster(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		originals := f.formEmptyCluster()
		// This bucket gets the ID that bucketName has in the original map.
		f.createBucketInEmptyCluster("scratch")

		_, err := f.store.Stat(f.newContext(time.Minute), bucketName, "key-0")
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "formed twice")
		content := strings.NewReader("overwritten")
		_, err = f.store.Put(f.newContext(time.Minute), bucketName, "key-0", content, client.PutOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)

		f.restartWithDisks(f.listMetadataNodes(), originals)
		f.requireContents()
	})
}

func TestServerOfEmptyClusterDoesNotVote(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		nodes := f.listMetadataNodes()
		originals := f.formEmptyCluster()
		nodes[2].Kill()
		f.restartWithDisks(nodes[:2], originals)
		f.startNodes(nodes[2])
		time.Sleep(time.Minute)
		f.requireContents()

		nodes[1].Kill()
		_, err := f.store.Stat(f.newContext(time.Minute), bucketName, "key-0")
		require.ErrorIs(t, err, client.ErrUnavailable)

		f.restartWithDisks(nodes[2:], originals[2:])
		f.requireContents()
	})
}

func TestRemainderOfEmptyClusterServesNoMap(t *testing.T) {
	for name, stoppedCount := range map[string]int{"minority": 1, "majority": 2} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObjects()
				source := f.copyMetadata()
				f.formEmptyCluster()
				stopped := f.listMetadataNodes()[:stoppedCount]
				powerOffNodes(stopped)
				require.NoError(t, f.recoverGroups(source))

				f.startNodes(stopped...)
				time.Sleep(time.Minute)
				// An outage of the restored servers must not let the others start.
				powerOffNodes(f.listMetadataNodes()[stoppedCount:])
				time.Sleep(10 * time.Second)
				f.startNodes(f.listMetadataNodes()...)
				time.Sleep(time.Minute)
				f.requireNewClientsFindObject()

				require.NoError(t, f.recoverGroups(source))
				f.WaitUntilReady()
				f.requireContents()
			})
		})
	}
}

func TestServersAtInitialAddressesFormNoSecondCluster(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		initial := f.listMetadataNodes()
		var present []*simcluster.Node
		for range 3 {
			present = append(present, f.AddNode(config.RoleMetadata))
		}
		f.WaitUntilReady()
		// Each round moves the replicas of one initial server to the others.
		for _, node := range initial {
			storeID := f.getStoreID(node)
			node.ReplaceDisk(filesystem.NewMemory())
			time.Sleep(f.refreshView().Settings().RepairDelay())
			f.waitForNewStore(node, storeID)
		}
		genesisID := f.refreshView().GenesisID()

		f.separateHosts(listHostNames(initial...), listHostNames(present...))
		f.startNodes(initial...)
		time.Sleep(time.Minute)
		f.Network.Heal()
		f.WaitUntilReady()
		f.requireNewClientsFindObject()
		require.Equal(t, genesisID, f.refreshView().GenesisID())
	})
}

func TestNewClientGetsNoAnswerFromEmptyCluster(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.formEmptyCluster()
		store := f.NewClient("new-client")
		_, statErr := store.Stat(t.Context(), bucketName, "key-0")
		_, getErr := store.GetBucket(t.Context(), bucketName)
		_, listErr := store.ListBuckets(t.Context())
		createErr := store.CreateBucket(t.Context(), bucketName, client.BucketOptions{})
		for _, err := range []error{statErr, getErr, listErr, createErr} {
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.ErrorContains(t, err, "no storage server has joined")
		}
	})
}

// emptyStorageServers restarts the storage servers with the indexes in [startIndex, endIndex) with empty disks.
func (f *fixture) emptyStorageServers(startIndex, endIndex int) {
	servers := f.ListNodes(config.RoleStorage)[startIndex:endIndex]
	removeDisks(servers)
	f.startNodes(servers...)
	time.Sleep(10 * time.Second)
}

// disconnectOriginalClients keeps the fixture's own routers from revealing the original cluster.
func (f *fixture) disconnectOriginalClients() {
	f.separateHosts([]string{"client", "admin"}, listHostNames(f.listMetadataNodes()...))
}

func TestClientWaitsUntilAStripeFits(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.disconnectOriginalClients()
		powerOffNodes(f.ListNodes(config.RoleStorage))
		f.formEmptyCluster()
		result := make(chan error, 1)
		go func() {
			result <- f.NewClient("new-client").CreateBucket(t.Context(), bucketName, client.BucketOptions{})
		}()
		f.emptyStorageServers(0, 5)
		require.Empty(t, result)
		f.emptyStorageServers(5, 6)
		require.NoError(t, <-result)
	})
}

func TestEmptyClusterDeniesNoBucketWhileAnOriginalNodeRuns(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 14 }, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.disconnectOriginalClients()
		f.formEmptyCluster()
		f.emptyStorageServers(0, 13)
		store := f.NewClient("new-client")
		for range 3 {
			_, statErr := store.Stat(t.Context(), bucketName, "key-0")
			_, listErr := store.ListBuckets(t.Context())
			createErr := store.CreateBucket(t.Context(), bucketName, client.BucketOptions{})
			for _, err := range []error{statErr, listErr, createErr} {
				require.ErrorIs(t, err, client.ErrUnavailable)
				require.ErrorContains(t, err, "the nodes of an earlier one still call it")
			}
		}
	})
}

func TestStatusNamesTheHostThatBlocksTheFirstBucket(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.disconnectOriginalClients()
		staleStore := f.NewClient("stale")
		_, err := staleStore.Stat(t.Context(), bucketName, "key-0")
		require.NoError(t, err)
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(storageNodes)
		f.formEmptyCluster()
		f.emptyStorageServers(0, len(storageNodes))
		_, err = staleStore.Stat(t.Context(), bucketName, "key-0")
		require.ErrorIs(t, err, client.ErrUnavailable)

		router := f.NewRouter("new-client")
		status, err := admin.GetStatus(t.Context(), router)
		require.NoError(t, err)
		require.Equal(t, admin.LevelOutage, status.Verdict.Level)
		require.Contains(t, status.Verdict.Outages[0], "of an earlier cluster call from stale:")

		require.NoError(t, staleStore.Close())
		time.Sleep(time.Minute)
		status, err = admin.GetStatus(t.Context(), router)
		require.NoError(t, err)
		require.Empty(t, status.Verdict.Outages)
		require.NoError(t, f.NewClient("new-client").CreateBucket(t.Context(), bucketName, client.BucketOptions{}))
	})
}

func TestEmptyClusterWithReinstalledStorageServersDeniesNoBucket(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 8 }, func(t *testing.T, f *fixture) {
		f.putObjects()
		source := f.copyMetadata()
		f.formEmptyCluster()
		f.emptyStorageServers(0, 2)
		store := f.NewClient("new-client")
		_, err := store.Stat(t.Context(), bucketName, "key-0")
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorIs(t, store.CreateBucket(t.Context(), bucketName, client.BucketOptions{}), client.ErrUnavailable)

		require.NoError(t, f.recoverGroups(source))
		_, err = store.Stat(t.Context(), bucketName, "key-0")
		require.NoError(t, err)
		f.requireContents()
	})
}

func TestPublishThatStartsOnAnEmptyClusterContinuesAfterTheRecovery(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		source := f.copyMetadata()
		f.formEmptyCluster()
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "done"), nil, 0o600))
		store := f.NewClient("new-client")
		var publication errgroup.Group
		publication.Go(func() error {
			options := client.PublishOptions{Until: "done"}
			_, err := store.Publish(f.newContext(10*time.Minute), directory, bucketName, "run", options)
			return err
		})
		time.Sleep(5 * time.Second)
		require.NoError(t, f.recoverGroups(source))
		require.NoError(t, publication.Wait())
	})
}

func TestStorageServerWithSlowDiskDoesNotJoinEmptyCluster(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		storageNodes := f.ListNodes(config.RoleStorage)
		for _, node := range storageNodes {
			node.Kill()
		}
		f.formEmptyCluster()
		for _, node := range storageNodes {
			// This is longer than Start waits, and too short for the disk to count as hung.
			openTime := time.Now().Add(4 * time.Second)
			disk := node.GetFileSystem()
			require.NoError(t, disk.RemoveAll(path.Join(simcluster.DataDirectory, "agent")))
			disk.SetFaultHook(func(_ filesystem.Operation, filePath string) error {
				if strings.Contains(filePath, "segments") {
					time.Sleep(time.Until(openTime))
				}
				return nil
			})
			require.NoError(t, node.Start())
		}
		time.Sleep(time.Minute)
		view, err := f.NewRouter("new-client").Refresh(t.Context())
		require.NoError(t, err)
		for _, node := range storageNodes {
			require.Nil(t, view.NodeByName(node.Config.Name), node.Config.Name)
		}
	})
}
