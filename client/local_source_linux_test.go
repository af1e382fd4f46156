package client_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// mountFileSystem returns the mount point of a new file system, or skips the test.
func mountFileSystem(t *testing.T, fileSystemType, options string) string {
	directory := t.TempDir()
	err := unix.Mount(fileSystemType, directory, fileSystemType, 0, options)
	if err != nil {
		t.Skipf("mount %s: %v", fileSystemType, err)
	}
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

// mapFile maps the file at path for writing, and closes its descriptor.
func mapFile(t *testing.T, path string) []byte {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, rewrittenFileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	return mapping
}

func TestRewriteThroughAMappingIsDetectedInMemoryAndOnOverlays(t *testing.T) {
	for _, fileSystemType := range []string{"tmpfs", "overlay"} {
		t.Run(fileSystemType, func(t *testing.T) {
			directory := mountFileSystem(t, "tmpfs", "size=16m")
			if fileSystemType == "overlay" {
				for _, name := range []string{"/lower", "/upper", "/work"} {
					require.NoError(t, os.Mkdir(directory+name, 0o700))
				}
				options := "lowerdir=DIR/lower,upperdir=DIR/upper,workdir=DIR/work"
				directory = mountFileSystem(t, "overlay", strings.ReplaceAll(options, "DIR", directory))
			}
			path := directory + "/file"
			require.NoError(t, os.WriteFile(path, make([]byte, rewrittenFileBytes), 0o600))
			runInCluster(t, func(t *testing.T, f *fixture) {
				rewrite := func() error {
					mapping := mapFile(t, path)
					// A page that is read first takes no fault at the store.
					for _, offset := range []int{rewrittenFileBytes / 2, rewrittenFileBytes - 1} {
						assert.Less(t, mapping[offset], byte(255))
						mapping[offset]++
					}
					return unix.Munmap(mapping)
				}
				// The rewrites spare the first stripe, which is always read twice, and the delay ends that range.
				store := f.newClient("unpipelined", client.WithMemoryLimit(0))
				_, err := store.PutFile(f.ctx, bucket, "key", path, client.PutOptions{Progress: func(int64) {
					time.Sleep(time.Second)
					assert.NoError(t, rewrite())
				}})
				assert.ErrorIs(t, err, client.ErrFileChanged)
				assert.ErrorIs(t, f.publishWithChange(directory, "run", rewrite), client.ErrFileChanged)

				_, err = store.PutFile(f.ctx, bucket, "key", path, client.PutOptions{})
				require.NoError(t, err)
			})
		})
	}
}

func TestVerifyComparesAFileWithTheZeroTime(t *testing.T) {
	directory := mountFileSystem(t, "tmpfs", "size=1m")
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, os.WriteFile(directory+"/reads", []byte("published"), 0o600))
		_, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(directory+"/reads", []byte("other"), 0o600))
		zeroTime := unix.Timespec{Sec: time.Time{}.Unix()}
		require.NoError(t, unix.UtimesNano(directory+"/reads", []unix.Timespec{zeroTime, zeroTime}))
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{Directory: directory})
		require.Equal(t, []string{"reads"}, listProblemPaths(t, err))
	})
}

func TestPublishRefusesALinkThatItCannotFollow(t *testing.T) {
	newLink := func(target string) *fstest.MapFile {
		return &fstest.MapFile{Mode: fs.ModeSymlink, Data: []byte(target)}
	}
	// Root may search every directory, so a name above NAME_MAX stands for the errors that do not prove absence.
	directory := writeRun(t, fstest.MapFS{
		"file": {}, "dangling": newLink("absent"), "below-file": newLink("file/name"), "loop": newLink("loop"),
		"unresolved": newLink(strings.Repeat("n", 300)),
	})
	_, err := client.PlanPublish(t.Context(), directory, bucket, "run", client.PublishOptions{FollowsLinks: true})
	require.Equal(t, []string{"unresolved"}, listProblemPaths(t, err))
}

func TestPublishRefusesUnfinishedDownloadsAtAnyDepth(t *testing.T) {
	directory := writeRun(t, fstest.MapFS{
		".cpstore-get-A": {}, "a/.cpstore-download-B/reads": {}, "b/c/CPSTORE-DOWNLOAD-INCOMPLETE": {Mode: fs.ModeDir},
		"log": {},
	})
	_, err := client.PlanPublish(t.Context(), directory, bucket, "run", client.PublishOptions{})
	expected := []string{".cpstore-get-A", "a/.cpstore-download-B", "b/c/CPSTORE-DOWNLOAD-INCOMPLETE"}
	require.Equal(t, expected, listProblemPaths(t, err))

	options := client.PublishOptions{Exclude: []string{".cpstore-*", "b"}}
	_, err = client.PlanPublish(t.Context(), directory, bucket, "run", options)
	require.NoError(t, err)
}

func TestPublishRefusesAnEmptyPrefix(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, prefix := range []string{"", "/"} {
			_, err := f.publishRun(writeRun(t, generateSmallRun()), prefix)
			require.ErrorIs(t, err, client.ErrInvalidArgument)
		}
		f.requireAbsent("log")
	})
}

func TestVerifyReportsChangesOfTheDirectoryDuringTheCall(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		file := &fstest.MapFile{Data: []byte("content")}
		directory := writeRun(t, fstest.MapFS{"appended": file, "removed": file, "rewritten": file, "chmod": file})
		_, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		changeFiles := sync.OnceFunc(func() {
			assert.NoError(t, errors.Join(
				os.WriteFile(directory+"/added", nil, 0o600), os.WriteFile(directory+"/excluded", nil, 0o600),
				os.WriteFile(directory+"/appended", []byte("content, longer"), 0o600), os.Remove(directory+"/removed"),
				overwriteKeepingModificationTime(directory+"/rewritten"), os.Chmod(directory+"/chmod", 0o400),
			))
		})
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{
			Directory: directory, Exclude: []string{"excluded"},
			Progress: func(progress client.Progress) {
				if progress.DoneFileCount == progress.TotalFileCount {
					changeFiles()
				}
			},
		})
		require.Equal(t, []string{"added", "appended", "removed", "rewritten"}, listProblemPaths(t, err))
	})
}

func TestVerifyReportsAWriteThroughAMappingDuringTheCall(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, fstest.MapFS{"mapped": {Data: make([]byte, rewrittenFileBytes)}})
		_, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		mapping := mapFile(t, directory+"/mapped")
		defer func() { assert.NoError(t, unix.Munmap(mapping)) }()
		// A later store to the dirty page changes no timestamp.
		mapping[0] = 0
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{
			Directory: directory,
			Progress: func(progress client.Progress) {
				if progress.DoneFileCount == progress.TotalFileCount {
					assert.NoError(t, instrument.WaitForClockTick(directory))
					mapping[0] = 1
				}
			},
		})
		require.Equal(t, []string{"mapped"}, listProblemPaths(t, err))
	})
}

func TestVerifyReportsUnreadableDirectoryThatMayHoldIncludedFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, newRunFiles("lane1/reads.bam", "reads"))
		_, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		root, err := os.OpenRoot(directory)
		require.NoError(t, err)
		defer root.Close()
		// Not even root can read a directory whose path exceeds PATH_MAX.
		require.NoError(t, root.MkdirAll("lane2"+strings.Repeat("/"+strings.Repeat("n", 250), 17), 0o700))
		require.NoError(t, unix.Mkfifo(directory+"/fifo", 0o600))

		for glob, mayMatch := range map[string]bool{
			"*.bam": true, "lane[12]/**/reads.bam": true, "lane1/**/*.bam": false, "lane[12]/reads.bam": false,
		} {
			options := client.VerifyOptions{Directory: directory, Include: []string{glob}}
			_, err = f.store.Verify(f.ctx, bucket, "run", options)
			if !mayMatch {
				require.NoError(t, err, glob)
				continue
			}
			require.ErrorIs(t, err, client.ErrVerificationFailed, glob)
			require.ErrorContains(t, err, "lane2")
			require.NotContains(t, listProblemPaths(t, err), "fifo")
		}
	})
}

func TestPublishersOfDifferentDirectoriesAtOnePathShareNoClaim(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		// The link substitutes for a mount point in two mount namespaces.
		path := t.TempDir() + "/mount"
		setTarget := func(directory string) {
			assert.NoError(t, os.RemoveAll(path))
			assert.NoError(t, os.Symlink(directory, path))
		}
		first, second := writeNumberedRun(t, 0, "first"), writeNumberedRun(t, 20, "other")
		setTarget(first)
		firstContext, interrupt := context.WithCancel(f.ctx)
		defer interrupt()
		options := client.PublishOptions{Concurrency: 1, Progress: func(client.Progress) { interrupt() }}
		_, err := f.store.Publish(firstContext, path, writeOnceBucket, "run", options)
		require.ErrorIs(t, err, context.Canceled)

		setTarget(second)
		secondContext, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		_, err = f.store.Publish(secondContext, path, writeOnceBucket, "run", client.PublishOptions{})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		setTarget(first)
		_, err = f.store.Publish(f.ctx, path, writeOnceBucket, "run", client.PublishOptions{})
		require.NoError(t, err)
	})
}

// The test is not parallel, since the limit applies to the process.
func TestExhaustedDescriptorsAreNoDifference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := simcluster.Start(t, func(*simcluster.Options) {}).NewClient("client")
		require.NoError(t, store.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		directory := writeNumberedRun(t, 0, "content")
		_, err := store.Publish(t.Context(), directory, bucket, "run", client.PublishOptions{})
		require.NoError(t, err)
		var limit unix.Rlimit
		require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))

		options := client.VerifyOptions{Directory: directory, Concurrency: 1, Progress: func(client.Progress) {
			assert.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
		}}
		_, err = store.Verify(t.Context(), bucket, "run", options)
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NotErrorIs(t, err, client.ErrVerificationFailed)
		require.ErrorContains(t, err, "ulimit -n")
	})
}
