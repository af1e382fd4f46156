package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func newMountedFileSystem() *filesystem.Memory {
	fileSystem := filesystem.NewMemory()
	fileSystem.SetMountPoint(simcluster.DataDirectory)
	return fileSystem
}

// mountDataDirectories gives each data_directory its own file system. Puts succeed without 3 of the storage servers.
func mountDataDirectories(options *simcluster.Options) {
	options.StorageCount = 9
	options.Settings.RepairDelay.Duration = time.Minute
	fileSystems := map[string]*filesystem.Memory{}
	options.FileSystems = fileSystems
	options.ConfigureServer = func(server *config.Server) { fileSystems[server.Name] = newMountedFileSystem() }
}

// restartOn restarts a node on fileSystem, waits for its registration, and returns its previous file system.
func (f *fixture) restartOn(node *simcluster.Node, fileSystem *filesystem.Memory) *filesystem.Memory {
	node.Kill()
	previous := node.GetFileSystem()
	node.ReplaceDisk(fileSystem)
	f.startNodes(node)
	time.Sleep(10 * time.Second)
	return previous
}

func TestRemountHidesNoAcknowledgedPut(t *testing.T) {
	for _, absence := range []time.Duration{0, 2 * time.Minute} {
		t.Run(fmt.Sprint("after ", absence), func(t *testing.T) {
			runSimulation(t, mountDataDirectories, func(_ *testing.T, f *fixture) {
				f.putFullStripes("before-", 10)
				f.runWithEmptyDirectories(3, 0, func() {
					time.Sleep(10*time.Second + absence)
					f.putFullStripes("during-", 40)
				})
				time.Sleep(10 * time.Second)
				f.requireContents()
				f.requireHealthWithin(time.Minute)
			})
		})
	}
}

func TestMetadataSurvivesRestartsWithoutMounts(t *testing.T) {
	runSimulation(t, mountDataDirectories, func(t *testing.T, f *fixture) {
		f.putObjects()
		mounted := map[*simcluster.Node]*filesystem.Memory{}
		for _, node := range f.listMetadataNodes() {
			mounted[node] = f.restartOn(node, filesystem.NewMemory())
		}
		for node, fileSystem := range mounted {
			node.ReplaceDisk(fileSystem)
		}
		f.startNodes(f.listMetadataNodes()...)
		f.requireHealthWithin(time.Minute)
		f.requireContents()
		for node := range mounted {
			require.False(t, hasQuarantine(node))
		}
	})
}

func TestMissingMountIsReportedUntilItIsForgotten(t *testing.T) {
	for _, name := range []string{"storage-1", "metadata-1"} {
		for _, contents := range []string{"empty", "old copy"} {
			t.Run(name+" "+contents, func(t *testing.T) {
				runSimulation(t, mountDataDirectories, func(t *testing.T, f *fixture) {
					node := f.GetNode(name)
					unmounted := filesystem.NewMemory()
					if contents == "old copy" {
						unmounted = node.GetFileSystem().Clone()
						unmounted.SetMountPoint("/")
					}
					f.putFullStripes("key-", 10)
					f.restartOn(node, unmounted)
					mount := clustermap.MissingMount{NodeName: name, MountPoint: simcluster.DataDirectory}
					f.requireRefusalOf(mount)
					node.Kill()
					f.startNodes(node)
					f.requireRefusalOf(mount)

					other := clustermap.MissingMount{NodeName: name, MountPoint: "/other"}
					require.ErrorContains(t, admin.ForgetMount(t.Context(), f.router, other), "no missing mount")
					require.NoError(t, admin.ForgetMount(t.Context(), f.router, mount))
					node.Kill()
					f.startNodes(node)
					f.requireHealthWithin(time.Minute)
					f.requireContents()
				})
			})
		}
	}
}

func (f *fixture) requireRefusalOf(mount clustermap.MissingMount) {
	f.t.Helper()
	_, err := admin.WaitUntilHealthy(f.newContext(10*time.Second), f.router)
	require.ErrorContains(f.t, err, mount.String())
	require.False(f.t, f.GetNode(mount.NodeName).GetRunning().IsReady())
}

func TestEmptiedDirectoryOnItsMountIsAccepted(t *testing.T) {
	runSimulation(t, mountDataDirectories, func(_ *testing.T, f *fixture) {
		f.putFullStripes("key-", 10)
		for _, name := range []string{"storage-1", "metadata-1"} {
			f.restartOn(f.GetNode(name), newMountedFileSystem())
		}
		f.requireHealthWithin(time.Minute)
		f.requireContents()
	})
}
