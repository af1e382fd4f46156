//go:build devices

package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
)

const (
	// imageBytes is the smallest size of an XFS file system.
	imageBytes = 300 << 20
	// loopNodeName is the storage server whose disks are loop devices.
	loopNodeName = "storage-1"
)

var fileSystemTypes = []string{"ext4", "xfs"}

// loopDisk is a file system in an image file, with the directory of one disk.
type loopDisk struct {
	*deployment
	imagePath, mountPoint string
	// path exists only in the image, so no operation on it can reach the parent file system.
	path string
}

func (d *deployment) newLoopDisk(path string) *loopDisk {
	mountPoint := filepath.Dir(path)
	require.NoError(d.t, os.Remove(path))
	d.t.Cleanup(func() {
		// Each fails if there is nothing to undo. The loop device is detached with its last user.
		_ = exec.Command("fsfreeze", "--unfreeze", path).Run()
		_ = unix.Unmount(mountPoint, unix.MNT_DETACH)
	})
	return &loopDisk{deployment: d, imagePath: mountPoint + ".img", mountPoint: mountPoint, path: path}
}

func (l *loopDisk) runTool(name string, arguments ...string) {
	l.t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(l.t, err, "%s %q: %s", name, arguments, output)
}

func (l *loopDisk) mountImage() { l.runTool("mount", "-o", "loop", l.imagePath, l.mountPoint) }

func (l *loopDisk) mountEmptyImage(fileSystemType string) {
	require.NoError(l.t, os.RemoveAll(l.imagePath))
	l.runTool("truncate", "--size", fmt.Sprint(imageBytes), l.imagePath)
	blockSize := map[string]string{"ext4": "4096", "xfs": "size=4096"}[fileSystemType]
	l.runTool("mkfs."+fileSystemType, "-q", "-b", blockSize, l.imagePath)
	l.mountImage()
	require.NoError(l.t, os.Mkdir(l.path, 0o700))
}

// unmountImage requires that the server closes all of its files.
func (l *loopDisk) unmountImage() {
	l.waitUntil(func(t *assert.CollectT) { assert.NoError(t, unix.Unmount(l.mountPoint, 0)) })
}

// shutDownFileSystem makes every call fail, as after the loss of the device.
func (l *loopDisk) shutDownFileSystem() {
	const shutdownRequest, noLogFlush = 0x8004587d, 2 // The same in ext4 and XFS.
	directory, err := os.Open(l.path)
	require.NoError(l.t, err)
	defer directory.Close()
	require.NoError(l.t, unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, noLogFlush))
}

// fillFileSystem allocates every free page to a file, and returns its path.
func (l *loopDisk) fillFileSystem() string {
	file, err := os.Create(filepath.Join(l.path, "filler"))
	require.NoError(l.t, err)
	defer file.Close()
	var offset int64
	for length := int64(64 << 20); length >= filesystem.PageSize; {
		err = unix.Fallocate(int(file.Fd()), 0, offset, length)
		if errors.Is(err, unix.ENOSPC) {
			length /= 2
		} else {
			require.NoError(l.t, err)
			offset += length
		}
	}
	return file.Name()
}

// waitForStatus waits until the newest disk at the path passes check.
func (l *loopDisk) waitForStatus(check func(*assert.CollectT, admin.DiskStatus)) (found admin.DiskStatus) {
	l.t.Helper()
	startTime := time.Now()
	l.waitUntil(func(t *assert.CollectT) {
		for _, disk := range l.getNodeStatus(loopNodeName).Disks {
			if disk.Path == l.path {
				found = disk
			}
		}
		assert.Equal(t, l.path, found.Path)
		check(t, found)
	})
	l.t.Logf("after %s: %+v", time.Since(startTime).Round(100*time.Millisecond), found)
	return found
}

func (l *loopDisk) waitUntilOffline(expectedReason string) {
	l.t.Helper()
	l.waitForStatus(func(t *assert.CollectT, disk admin.DiskStatus) {
		assert.Regexp(t, expectedReason, disk.OfflineReason)
	})
}

func (l *loopDisk) waitUntilInUse() admin.DiskStatus {
	l.t.Helper()
	return l.waitForStatus(func(t *assert.CollectT, disk admin.DiskStatus) {
		assert.False(t, disk.IsOffline)
		assert.Positive(t, disk.FragmentCount)
	})
}

// corruptBelowPageCache changes each page of the segments on the device, and leaves the cached pages intact.
func (l *loopDisk) corruptBelowPageCache() {
	paths, err := filepath.Glob(filepath.Join(l.path, "segments", "*"))
	require.NoError(l.t, err)
	isSegmentPage := map[string]bool{}
	for _, path := range paths {
		contents, _ := os.ReadFile(path) // The server may have unlinked it.
		for page := range slices.Chunk(contents, filesystem.PageSize) {
			isSegmentPage[string(page)] = bytes.Count(page, []byte{0}) < len(page)/2
		}
	}
	contents, err := os.ReadFile(l.imagePath)
	require.NoError(l.t, err)
	image, err := os.OpenFile(l.imagePath, os.O_WRONLY, 0)
	require.NoError(l.t, err)
	defer image.Close()
	for offset := 0; offset < len(contents); offset += filesystem.PageSize {
		if isSegmentPage[string(contents[offset:][:filesystem.PageSize])] {
			_, err = image.WriteAt([]byte{^contents[offset]}, int64(offset))
			require.NoError(l.t, err)
		}
	}
}

// runOnLoopDisks runs test under load, on each file system, with two loop disks in one storage server.
func runOnLoopDisks(t *testing.T, test func(fileSystemType string, first, second *loopDisk, running *load)) {
	t.Parallel()
	for _, fileSystemType := range fileSystemTypes {
		t.Run(fileSystemType, func(t *testing.T) {
			d := newDeployment(t)
			d.addDisk(loopNodeName)
			var disks []*loopDisk
			for _, path := range d.getServer(loopNodeName).Disks {
				disk := d.newLoopDisk(path)
				disk.mountEmptyImage(fileSystemType)
				disks = append(disks, disk)
			}
			// Placement is weighted by free space, so the other servers need disks of the same size.
			for _, name := range []string{"storage-2", "storage-3", "storage-4"} {
				d.newLoopDisk(d.getServer(name).Disks[0]).mountEmptyImage(fileSystemType)
			}
			d.runInit()
			d.startNodes(d.listNames("")...)
			d.waitUntilHealthy()
			running := d.startLoad()
			disks[0].waitUntilInUse()
			test(fileSystemType, disks[0], disks[1], running)
			d.waitUntilHealthy()
			running.finish()
		})
	}
}

func TestDeviceFreezesAndFails(t *testing.T) {
	runOnLoopDisks(t, func(fileSystemType string, first, second *loopDisk, _ *load) {
		d := first.deployment
		first.runTool("fsfreeze", "--freeze", first.path)
		first.waitUntilOffline("hung")

		d.addDisk(loopNodeName)
		added := d.newLoopDisk(d.getServer(loopNodeName).Disks[2])
		added.mountEmptyImage(fileSystemType)
		added.runTool("fsfreeze", "--freeze", added.path)
		d.runInit()
		d.processes[loopNodeName].Signal(syscall.SIGHUP)
		added.waitUntilOffline("hung")

		// Neither an open frozen disk nor an opening one keeps the server from swapping another.
		failedID := second.waitUntilInUse().ID
		second.shutDownFileSystem()
		second.waitUntilOffline("input/output error|read-only")
		second.unmountImage()
		second.mountEmptyImage(fileSystemType)
		require.NotEqual(d.t, failedID, second.waitUntilInUse().ID)

		for _, frozen := range []*loopDisk{first, added} {
			frozen.runTool("fsfreeze", "--unfreeze", frozen.path)
			frozen.waitUntilInUse()
		}
	})
}

func TestDeviceIsFullOrLateOrCorrupt(t *testing.T) {
	runOnLoopDisks(t, func(_ string, full, late *loopDisk, running *load) {
		d := full.deployment
		lateID := late.waitUntilInUse().ID
		fillerPath := full.fillFileSystem()
		requireFull := func(t *assert.CollectT, disk admin.DiskStatus) {
			assert.False(t, disk.IsOffline)
			assert.Zero(t, disk.FreeBytes)
		}
		full.waitForStatus(requireFull)

		d.processes[loopNodeName].Stop()
		require.NoError(d.t, os.RemoveAll(filepath.Join(late.path, "index")))
		late.unmountImage()
		d.startNodes(loopNodeName)
		late.waitUntilOffline("not mounted")
		full.waitForStatus(requireFull)
		late.mountImage()
		require.Equal(d.t, lateID, late.waitUntilInUse().ID)
		running.finish()
		require.NoError(d.t, os.Remove(fillerPath))

		late.corruptBelowPageCache()
		require.Positive(d.t, decodeOutput[admin.CheckResult](d, "fsck", "--verify-data").DegradedStripeCount)
		d.waitUntil(func(t *assert.CollectT) {
			assert.Zero(t, decodeOutput[admin.CheckResult](d, "fsck", "--verify-data").DegradedStripeCount)
		})
	})
}
