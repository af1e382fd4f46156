package client_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// frozenTimesFileSystem reports one time, in whole seconds, for every file. It stands for a file system with coarse
// timestamps and without a change time.
type frozenTimesFileSystem struct{ fuse.RawFileSystem }

func freezeTimes(attributes *fuse.Attr) {
	frozenTime := time.Unix(1000, 0)
	attributes.SetTimes(nil, &frozenTime, &frozenTime)
}

func (s frozenTimesFileSystem) GetAttr(
	cancel <-chan struct{}, input *fuse.GetAttrIn, output *fuse.AttrOut,
) fuse.Status {
	defer freezeTimes(&output.Attr)
	return s.RawFileSystem.GetAttr(cancel, input, output)
}

func (s frozenTimesFileSystem) Lookup(
	cancel <-chan struct{}, header *fuse.InHeader, name string, output *fuse.EntryOut,
) fuse.Status {
	defer freezeTimes(&output.Attr)
	return s.RawFileSystem.Lookup(cancel, header, name, output)
}

// mountWithFrozenTimes returns a directory with two large files, and a view of it with frozen times.
func mountWithFrozenTimes(t *testing.T) (directory, mountPoint string) {
	directory = writeRun(t, fstest.MapFS{
		"a": {Data: testutil.GenerateBytes(1 << 20)}, "b": {Data: testutil.GenerateBytes(1 << 20)},
	})
	root, err := fusefs.NewLoopbackRoot(directory)
	require.NoError(t, err)
	// Without timeouts in the options, the kernel caches no attribute.
	return directory, mountRawFileSystem(t, frozenTimesFileSystem{fusefs.NewNodeFS(root, &fusefs.Options{})})
}

// mountRawFileSystem returns the mount point, or skips the test.
func mountRawFileSystem(t *testing.T, fileSystem fuse.RawFileSystem) string {
	mountPoint := t.TempDir()
	server, err := fuse.NewServer(fileSystem, mountPoint, &fuse.MountOptions{DirectMount: true})
	if err != nil {
		t.Skipf("FUSE is not available: %v", err)
	}
	go server.Serve()
	require.NoError(t, server.WaitMount())
	t.Cleanup(func() { require.NoError(t, testutil.UnmountFUSE(mountPoint, server.Unmount)) })
	return mountPoint
}

func TestPublishUntilReadsAgainWithoutAChangeTime(t *testing.T) {
	directory, mountPoint := mountWithFrozenTimes(t)
	runInCluster(t, func(t *testing.T, f *fixture) {
		var warnings []error
		options := client.PublishOptions{OnWarning: func(err error) { warnings = append(warnings, err) }}
		p := f.startPublisher(f.store, bucket, mountPoint, options)
		time.Sleep(2 * settleTime)
		require.EqualValues(t, 2<<20, f.listRunUploads(bucket)[0].Size)
		writeAt(t, filepath.Join(directory, "a"), 5, 100)
		writeMarker(t, directory)
		f.requirePublished(p, bucket, directory)
		require.Len(t, warnings, 1)
		require.ErrorContains(t, warnings[0], "no reliable change time")
	})
}

func TestPublishUntilDistinguishesContentsWithOneTimestamp(t *testing.T) {
	changes := map[string]func(t *testing.T, first, second string){
		"rewrite within the timestamp's resolution": func(t *testing.T, first, _ string) {
			time.Sleep(1500 * time.Millisecond)
			writeAt(t, first, 5, 100)
		},
		"other inode": func(t *testing.T, first, second string) {
			time.Sleep(2 * settleTime)
			require.NoError(t, os.Rename(second, first))
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			directory, mountPoint := mountWithFrozenTimes(t)
			runInCluster(t, func(t *testing.T, f *fixture) {
				p := f.startPublisher(f.store, bucket, mountPoint, client.PublishOptions{TrustsModificationTimes: true})
				change(t, filepath.Join(directory, "a"), filepath.Join(directory, "b"))
				writeMarker(t, directory)
				f.requirePublished(p, bucket, directory)
			})
		})
	}
}

func TestPublishUntilDetectsWritesThroughAMapping(t *testing.T) {
	for _, isUnmapped := range []bool{false, true} {
		t.Run(map[bool]string{false: "still mapped", true: "unmapped"}[isUnmapped], func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				directory := writeRun(t, generateStagedRun())
				file, err := os.OpenFile(filepath.Join(directory, "reads"), os.O_RDWR, 0)
				require.NoError(t, err)
				mapping, err := syscall.Mmap(int(file.Fd()), 0, 4096, syscall.PROT_WRITE, syscall.MAP_SHARED)
				require.NoError(t, err)
				require.NoError(t, file.Close())
				// Only this first store to the page updates the timestamps.
				mapping[0]++
				p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
				time.Sleep(settleTime)
				require.NoError(t, instrument.WaitForClockTick(directory))
				mapping[0]++
				if isUnmapped {
					require.NoError(t, syscall.Munmap(mapping))
					syncFile(t, filepath.Join(directory, "reads"))
				} else {
					defer func() { require.NoError(t, syscall.Munmap(mapping)) }()
				}
				writeMarker(t, directory)
				f.requirePublished(p, bucket, directory)
			})
		})
	}
}
