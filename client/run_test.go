package client_test

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func generateRun() fstest.MapFS {
	run := fstest.MapFS{
		"_SUCCESS": {}, "reads.bam": {Data: testutil.GenerateBytes(3 << 20)},
		"index.tsv": {Data: testutil.GenerateBytes(10)}, "index/manifest.json": {Data: testutil.GenerateBytes(10)},
	}
	for index := range 30 {
		// With the number in the extension, the files spread over the shards.
		path := fmt.Sprintf("index/lane %d/reads.s%d.bai", index%3, index)
		run[path] = &fstest.MapFile{Data: testutil.GenerateBytes(5000)}
	}
	return run
}

func writeRun(t *testing.T, run fstest.MapFS) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, run))
	return directory
}

func requireRun(t *testing.T, expected fstest.MapFS, directory string) {
	fileCount := 0
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		fileCount++
		actual, err := os.ReadFile(filepath.Join(directory, path))
		require.Contains(t, expected, path)
		requireBytes(t, expected[path].Data, actual)
		return err
	}))
	require.Equal(t, len(expected), fileCount)
}

func (f *fixture) requireDownload(prefix string, expected fstest.MapFS) {
	directory := f.t.TempDir()
	_, err := f.store.Download(f.ctx, bucket, prefix, directory, client.DownloadOptions{})
	require.NoError(f.t, err)
	requireRun(f.t, expected, directory)
}

func TestInterruptedPublishResumesAndWakesTheDownload(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateRun()
		source := writeRun(t, run)
		destination := filepath.Join(t.TempDir(), "new", "run")
		var downloadProgress client.Progress
		var download sync.WaitGroup
		download.Go(func() {
			_, err := f.store.Download(f.ctx, bucket, "run/", destination,
				client.DownloadOptions{Wait: true, Progress: func(progress client.Progress) {
					downloadProgress = progress
				}})
			assert.NoError(t, err)
		})

		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		_, err := f.store.Publish(ctx, source, bucket, "run",
			client.PublishOptions{Concurrency: 1, Progress: func(progress client.Progress) {
				if progress.DoneFileCount == 10 {
					cancel()
				}
			}})
		require.ErrorIs(t, err, context.Canceled)
		time.Sleep(time.Second)
		f.requireAbsent("run/manifest.json")
		require.NoDirExists(t, destination)

		var publishProgress client.Progress
		published, err := f.store.Publish(f.ctx, source, bucket, "run",
			client.PublishOptions{Progress: func(progress client.Progress) {
				publishProgress = progress
			}})
		require.NoError(t, err)
		require.Equal(t, len(run)-10, published.TransferredCount)
		download.Wait()
		requireRun(t, run, destination)
		complete := client.Progress{
			DoneBytes: published.TotalBytes, TotalBytes: published.TotalBytes, DoneFileCount: len(run),
			TotalFileCount: len(run),
		}
		require.Equal(t, complete, publishProgress)
		require.Equal(t, complete, downloadProgress)

		repeated, err := f.store.Publish(f.ctx, destination, bucket, "run", client.PublishOptions{})
		require.NoError(t, err)
		published.TransferredCount = 0
		require.Equal(t, published, repeated)
		_, err = f.store.Download(f.ctx, bucket, "run", destination, client.DownloadOptions{})
		require.ErrorContains(t, err, "is not empty")
	})
}

func TestOtherContentNeverDamagesAPublishedRun(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateRun()
		changed := maps.Clone(run)
		extended := maps.Clone(run)
		reduced := maps.Clone(run)
		changed["index.tsv"] = &fstest.MapFile{Data: testutil.GenerateBytes(10)}
		extended["extra"] = &fstest.MapFile{}
		delete(reduced, "_SUCCESS")
		variants := []fstest.MapFS{run, run, changed, extended, reduced}
		var directories []string
		for _, variant := range variants {
			directories = append(directories, writeRun(t, variant))
		}

		_, err := f.store.Publish(f.ctx, directories[0], bucket, "published", client.PublishOptions{})
		require.NoError(t, err)
		for index, path := range []string{"index.tsv", "extra", "_SUCCESS"} {
			_, err = f.store.Publish(f.ctx, directories[2+index], bucket, "published", client.PublishOptions{})
			require.ErrorIs(t, err, client.ErrPreconditionFailed)
			require.ErrorContains(t, err, path)
		}
		f.requireAbsent("published/extra")
		f.requireDownload("published", run)

		results := make([]error, len(variants))
		var group sync.WaitGroup
		for index, directory := range directories {
			group.Go(func() {
				_, results[index] = f.store.Publish(f.ctx, directory, bucket, "raced", client.PublishOptions{})
			})
		}
		group.Wait()
		require.Contains(t, results, nil)
		require.Equal(t, results[0] == nil, results[1] == nil, "publishers of equal content have different results")
		for index, err := range results {
			if err == nil {
				f.requireDownload("raced", variants[index])
			} else {
				require.ErrorIs(t, err, client.ErrPreconditionFailed)
			}
		}
	})
}

func TestFailedDownloadNamesTheFileAndLeavesNothing(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateRun()
		parent := t.TempDir()
		requireFailure := func(expected error, expectedMessage string) {
			_, err := f.store.Download(f.ctx, bucket, "run", filepath.Join(parent, "run"), client.DownloadOptions{})
			require.ErrorIs(t, err, expected)
			require.ErrorContains(t, err, expectedMessage)
			entries, err := os.ReadDir(parent)
			require.NoError(t, err)
			require.Empty(t, entries)
		}
		requireFailure(client.ErrNotFound, "run/manifest.json")
		_, err := f.store.Publish(f.ctx, writeRun(t, run), bucket, "run", client.PublishOptions{})
		require.NoError(t, err)
		require.NoError(t, f.deleteKey("run/index.tsv"))
		f.putData("run/index.tsv", testutil.GenerateBytes(len(run["index.tsv"].Data)))
		requireFailure(client.ErrVersionChanged, "run/index.tsv")
		_, err = f.store.Delete(f.ctx, bucket, "run/index.tsv", client.DeleteOptions{})
		require.NoError(t, err)
		requireFailure(client.ErrVersionChanged, "run/index.tsv")

		require.NoError(t, f.deleteKey("run/manifest.json"))
		outside := f.putData("run/../outside", nil)
		f.putData(
			"run/manifest.json",
			fmt.Appendf(
				nil, `{"format_version":1,"files":[{"path":"../outside","version":%d,"checksum":"%s"}]}`,
				outside.Version, outside.Checksum,
			),
		)
		requireFailure(client.ErrInvalidManifest, "../outside")
	})
}

func TestPublishRefusesUnsuitableDirectories(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, run := range []fstest.MapFS{
			{".cpstore-download-1/reads": {}},
			{strings.Repeat(strings.Repeat("d", 200)+"/", 6) + "file": {}},
		} {
			run["a"] = &fstest.MapFile{}
			_, err := f.store.Publish(f.ctx, writeRun(t, run), bucket, "run", client.PublishOptions{})
			require.ErrorIs(t, err, client.ErrInvalidArgument)
		}
		_, err := f.store.Publish(f.ctx, filepath.Join(t.TempDir(), "absent"), bucket, "run", client.PublishOptions{})
		require.ErrorIs(t, err, fs.ErrNotExist)
		f.requireAbsent("run/a")
	})
}

func TestPutFileRefusesAFileThatChanges(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		// Without a budget there is no pipelining, so the first Progress call precedes the rest of the read.
		store := f.newClient("unpipelined", client.WithMemoryLimit(0))
		data := testutil.GenerateBytes(3 << 20)
		path := filepath.Join(t.TempDir(), "file")
		for _, changedSize := range []int{len(data) - 1, len(data), len(data) + 1} {
			require.NoError(t, os.WriteFile(path, data, 0o600))
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
			changeFile := sync.OnceFunc(func() {
				assert.NoError(t, os.WriteFile(path, testutil.GenerateBytes(changedSize), 0o600))
			})
			_, err := store.PutFile(f.ctx, bucket, "key", path, client.PutOptions{Progress: func(int64) {
				changeFile()
			}})
			require.ErrorIs(t, err, client.ErrFileChanged)
		}
		f.requireAbsent("key")
	})
}

func TestFailedGetFileKeepsThePreviousFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(3 << 20)
		directory := t.TempDir()
		f.putData("key", data)
		_, err := f.store.GetFile(f.ctx, bucket, "key", filepath.Join(directory, "file"), client.GetOptions{})
		require.NoError(t, err)

		f.putData("key", testutil.GenerateBytes(3<<20))
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		_, err = f.store.GetFile(ctx, bucket, "key", filepath.Join(directory, "file"),
			client.GetOptions{Progress: func(int64) {
				cancel()
			}})
		require.ErrorIs(t, err, context.Canceled)
		requireRun(t, fstest.MapFS{"file": {Data: data}}, directory)
	})
}
