package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// minFreeBytes is far below any reserve. A disk with less has been filled by the server.
const minFreeBytes = 512 << 10

func (f *fixture) requireFreeSpace(nodes ...*simcluster.Node) {
	f.t.Helper()
	for _, node := range nodes {
		usage, err := node.GetFileSystem().GetDiskUsage(simcluster.DataDirectory)
		require.NoError(f.t, err)
		require.Greater(f.t, usage.AvailBytes, uint64(minFreeBytes))
	}
}

func (f *fixture) putInlineObjects(count int) {
	f.t.Helper()
	for range count {
		require.NoError(f.t, f.putInlineObject())
		time.Sleep(2 * time.Millisecond) // A simulated put takes no time, so no timer would run.
	}
}

func (f *fixture) deleteContents() {
	f.t.Helper()
	var workers errgroup.Group
	workers.SetLimit(64)
	for key := range f.contents {
		workers.Go(func() error {
			_, err := f.store.Delete(f.t.Context(), bucketName, key, client.DeleteOptions{})
			return err
		})
	}
	require.NoError(f.t, workers.Wait())
	clear(f.contents)
}

func TestSmallestMetadataDiskRecoversAfterDeletes(t *testing.T) {
	runSimulation(t, configureShortTimers, func(_ *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		f.setFreeBytes(12<<20, nodes[0])
		f.putInlineObjects(3500)
		time.Sleep(time.Minute)
		f.requireFreeSpace(nodes[0])

		f.deleteContents()
		f.requireHealthWithin(3 * time.Minute)
		nodes[1].PowerOff()
		f.putInlineObjects(10)
		f.requireContents()
	})
}

func TestSnapshotsLeaveTheReserveFree(t *testing.T) {
	runSimulation(t, configureShortTimers, func(_ *testing.T, f *fixture) {
		f.putInlineObjects(2000)
		nodes := f.listMetadataNodes()
		nodes[0].PowerOff()
		disk := filesystem.NewMemory()
		disk.SetCapacity(7 << 20)
		nodes[0].ReplaceDisk(disk)
		f.startNodes(nodes[0])
		time.Sleep(time.Minute)
		f.requireFreeSpace(nodes[0])

		disk.SetCapacity(1 << 30)
		f.requireHealthWithin(time.Minute)
		nodes[1].PowerOff()
		f.requireContents()
	})
}

func TestFullShardDecidesRetryOfUnansweredPut(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putInlineObjects(100)
		for _, node := range f.listMetadataNodes() {
			f.Network.Block(node.Config.Name, "client")
		}
		result := make(chan error, 1)
		go func() { result <- f.putInlineObject() }()
		time.Sleep(100 * time.Millisecond)
		f.setFreeBytes(1<<20, f.listMetadataNodes()...)
		time.Sleep(3 * time.Second)
		f.Network.ResetConnections("client")
		f.Network.Heal()
		require.NoError(t, <-result)
		require.ErrorContains(t, f.putInlineObject(), "metadata disks")
		f.requireContents()
	})
}

func TestFullReplicaLogsWhileItsPeersCannotCommit(t *testing.T) {
	for name, causeFault := range map[string]func(f *fixture, nodes []*simcluster.Node){
		"emptied server": func(f *fixture, nodes []*simcluster.Node) {
			nodes[1].PowerOff()
			nodes[1].ReplaceDisk(filesystem.NewMemory())
			f.startNodes(nodes[1])
		},
		"partition": func(f *fixture, nodes []*simcluster.Node) {
			f.Network.Block(nodes[1].Config.Name, nodes[2].Config.Name)
			f.Network.Block(nodes[2].Config.Name, nodes[1].Config.Name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(_ *testing.T, f *fixture) {
				f.putInlineObjects(100)
				nodes := f.listMetadataNodes()
				f.setFreeBytes(2<<20, nodes[0])
				time.Sleep(5 * time.Second)
				causeFault(f, nodes)
				time.Sleep(30 * time.Second)
				f.deleteContents()
			})
		})
	}
}
