package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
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
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func generateSmallRun() fstest.MapFS {
	return fstest.MapFS{"log": {Data: []byte("cycle 1")}, "lane/reads": {Data: testutil.GenerateBytes(smallSize)}}
}

// publishWithChange calls change once the last file is stored or compared.
func (f *fixture) publishWithChange(directory, prefix string, change func() error) error {
	changeOnce := sync.OnceFunc(func() { assert.NoError(f.t, change()) })
	options := client.PublishOptions{Progress: func(progress client.Progress) {
		if progress.DoneFileCount == progress.TotalFileCount {
			changeOnce()
		}
	}}
	_, err := f.store.Publish(f.ctx, directory, bucket, prefix, options)
	return err
}

func (f *fixture) publishRun(directory, prefix string) (client.RunInfo, error) {
	return f.store.Publish(f.ctx, directory, bucket, prefix, client.PublishOptions{})
}

func (f *fixture) deleteKey(key string) error {
	_, err := f.store.Delete(f.ctx, bucket, key, client.DeleteOptions{})
	return err
}

// putMultipart stores data as an S3 tool stores a large file.
func (f *fixture) putMultipart(key string, data []byte) {
	upload, err := f.store.CreateUpload(f.ctx, bucket, key, client.UploadOptions{})
	require.NoError(f.t, err)
	uploadID := upload.UploadID
	staged, err := f.store.StagePart(f.ctx, bucket, key, uploadID, 1, bytes.NewReader(data), client.PartOptions{})
	require.NoError(f.t, err)
	part, err := staged.Finish(f.ctx, client.CommitOptions{})
	require.NoError(f.t, err)
	_, err = f.store.CompleteUpload(f.ctx, bucket, key, uploadID, []client.PartInfo{part}, client.CompleteOptions{})
	require.NoError(f.t, err)
}

// overwriteKeepingModificationTime changes a file's content, but neither its size nor its modification time.
func overwriteKeepingModificationTime(path string) error {
	initial, err := os.Stat(path)
	if err != nil {
		return err
	}
	// The simulated clock does not advance file timestamps, so this writes until it has seen the real one tick.
	timestamps := map[int64]bool{}
	for len(timestamps) < 2 {
		writeErr := os.WriteFile(path, testutil.GenerateBytes(int(initial.Size())), 0o600)
		current, err := os.Stat(path)
		if writeErr != nil || err != nil {
			return errors.Join(writeErr, err)
		}
		timestamps[current.ModTime().UnixNano()] = true
	}
	return os.Chtimes(path, time.Time{}, initial.ModTime())
}

func TestPublishRefusesADirectoryThatChanges(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for name, change := range map[string]func(path string) error{
			"appended":    func(path string) error { return os.WriteFile(path, []byte("cycle 1, cycle 2"), 0o600) },
			"added":       func(path string) error { return os.WriteFile(path+"-2", nil, 0o600) },
			"removed":     os.Remove,
			"overwritten": overwriteKeepingModificationTime,
		} {
			for _, isPublished := range []bool{false, true} {
				directory := writeRun(t, generateSmallRun())
				path := filepath.Join(directory, "log")
				prefix := fmt.Sprintf("%s-%t", name, isPublished)
				if isPublished {
					_, err := f.publishRun(directory, prefix)
					require.NoError(t, err)
				}
				err := f.publishWithChange(directory, prefix, func() error { return change(path) })
				assert.ErrorIs(t, err, client.ErrFileChanged, prefix)
				assert.ErrorContains(t, err, path)
				_, err = f.store.Stat(f.ctx, bucket, prefix+"/manifest.json")
				assert.Equal(t, isPublished, err == nil, "the manifest of %s exists", prefix)
			}
		}
	})
}

func TestRepeatedPublishNamesEveryStaleObject(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateSmallRun()
		run["absent"] = &fstest.MapFile{}
		run["equal"] = &fstest.MapFile{}
		directory := writeRun(t, run)
		f.putData("run/equal", nil)
		var expected []client.ConflictingObject
		for _, key := range []string{"run/lane/reads", "run/log"} {
			expected = append(expected, client.ConflictingObject{Key: key, Version: f.putData(key, nil).Version})
		}
		_, err := f.store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{Concurrency: 1})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		var conflict *client.PublishConflictError
		require.ErrorAs(t, err, &conflict)
		require.Equal(t, expected, conflict.Objects)
		f.requireAbsent("run/absent")

		for _, object := range conflict.Objects {
			require.NoError(t, f.deleteKey(object.Key))
		}
		_, err = f.publishRun(directory, "run")
		require.NoError(t, err)
		f.requireDownload("run", run)
	})
}

func TestPublishAdvisesNoHarmfulDelete(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, generateSmallRun())
		require.NoError(t, f.store.CreateBucket(f.ctx, "archive", client.BucketOptions{IsWriteOnce: true}))
		_, err := f.store.Put(f.ctx, "archive", "run/log", strings.NewReader("cycle"), client.PutOptions{})
		require.NoError(t, err)
		_, writeOnceErr := f.store.Publish(f.ctx, directory, "archive", "run", client.PublishOptions{})

		// The first report of progress follows the lookup of the manifest. A copy does not wait for the claim.
		f.publishSmallRun("source")
		copyOtherRun := sync.OnceFunc(func() {
			for _, path := range []string{"lane/reads", "log", client.ManifestName} {
				f.copyObject("source/"+path, "run/"+path)
			}
		})
		options := client.PublishOptions{Progress: func(client.Progress) { copyOtherRun() }}
		_, raceErr := f.store.Publish(f.ctx, directory, bucket, "run", options)

		for expectedMessage, err := range map[string]error{"write-once": writeOnceErr, "already published": raceErr} {
			require.ErrorIs(t, err, client.ErrPreconditionFailed)
			assert.ErrorContains(t, err, expectedMessage)
			assert.NotContains(t, err.Error(), "delete")
		}
	})
}

func TestPublishAcceptsChangedPermissions(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateSmallRun()
		directory := writeRun(t, run)
		changeMode := func() error { return os.Chmod(filepath.Join(directory, "log"), 0o400) }
		require.NoError(t, f.publishWithChange(directory, "run", changeMode))
		f.requireDownload("run", run)
	})
}

func TestPublishRestoresDeletedObjects(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateSmallRun()
		directory := writeRun(t, run)
		published, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		require.NoError(t, f.deleteKey("run/lane/reads"))

		_, err = f.publishRun(writeRun(t, generateSmallRun()), "run")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		f.requireAbsent("run/lane/reads")

		restored, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		published.TransferredCount = 1
		require.Equal(t, published, restored)
		f.requireDownload("run", run)
	})
}

func TestPublishChecksItsObjectsBeforeTheCommit(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateSmallRun()
		directory := writeRun(t, run)
		deleteLog := func() error { return f.deleteKey("deleted/log") }
		require.NoError(t, f.publishWithChange(directory, "deleted", deleteLog))
		f.requireDownload("deleted", run)

		err := f.publishWithChange(directory, "replaced", func() error {
			assert.NoError(t, f.deleteKey("replaced/log"))
			_, err := f.store.Put(f.ctx, bucket, "replaced/log", strings.NewReader("cycle 2"), client.PutOptions{})
			return err
		})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		f.requireAbsent("replaced/manifest.json")
	})
}

func TestPublishFailsIfItCannotRestoreAnObject(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, generateSmallRun())
		_, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		require.NoError(t, f.deleteKey("run/log"))
		f.putData("run/log", []byte("cycle 2"))
		_, err = f.publishRun(directory, "run")
		assert.ErrorIs(t, err, client.ErrPreconditionFailed)
		assert.ErrorContains(t, err, "run/log")
		f.requireContent("run/log", []byte("cycle 2"))

		require.NoError(t, f.store.CreateBucket(f.ctx, "archive", client.BucketOptions{IsWriteOnce: true}))
		_, err = f.store.Put(f.ctx, "archive", "run/log", strings.NewReader("cycle 2"), client.PutOptions{})
		require.NoError(t, err)
		_, err = f.store.Delete(f.ctx, "archive", "run/log", client.DeleteOptions{})
		require.NoError(t, err)
		_, err = f.store.Publish(f.ctx, directory, "archive", "run", client.PublishOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorContains(t, err, "write-once")
	})
}

func TestCopiedRunIsAccepted(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateSmallRun()
		directory := writeRun(t, run)
		_, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		reader := f.openObject("run/manifest.json", client.GetOptions{})
		defer reader.Close()
		manifest, err := io.ReadAll(reader)
		require.NoError(t, err)

		f.putData("copy/log", run["log"].Data)
		f.putMultipart("copy/lane/reads", run["lane/reads"].Data)
		f.putData("copy/manifest.json", manifest)
		f.requireDownload("copy", run)
		repeated, err := f.publishRun(directory, "copy")
		require.NoError(t, err)
		require.Zero(t, repeated.TransferredCount)

		require.NoError(t, f.deleteKey("copy/lane/reads"))
		f.putMultipart("copy/lane/reads", testutil.GenerateBytes(smallSize))
		destination := t.TempDir()
		_, err = f.store.Download(f.ctx, bucket, "copy", destination, client.DownloadOptions{})
		require.ErrorIs(t, err, client.ErrVersionChanged)
		requireRun(t, nil, destination)
		_, err = f.publishRun(directory, "copy")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
	})
}

func TestPublishRefusesADirectoryWithoutFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, run := range []fstest.MapFS{{}, {"lost+found": {Mode: fs.ModeDir}}} {
			_, err := f.publishRun(writeRun(t, run), "run")
			require.ErrorIs(t, err, client.ErrInvalidArgument)
			require.ErrorContains(t, err, "no files")
		}
		f.requireAbsent("run/manifest.json")
	})
}

func TestLargeManifestIsRefusedBeforeAnyUploadWhileOldReadersMayRun(t *testing.T) {
	if testing.Short() {
		t.Skip("creates 45,000 files")
	}
	keepOldLayout := func(options *simcluster.Options) { options.Settings.ObjectLayout = protocol.ObjectLayout1 }
	runInConfiguredCluster(t, keepOldLayout, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		// JSON encodes "<" in 6 bytes, so 45,000 entries exceed 256 MiB.
		parent := filepath.Join(directory, strings.Repeat(strings.Repeat("<", 250)+"/", 4))
		require.NoError(t, os.MkdirAll(parent, 0o700))
		for index := range 45_000 {
			require.NoError(t, os.WriteFile(fmt.Sprintf("%s/%d", parent, index), nil, 0o600))
		}
		_, err := f.publishRun(directory, "run")
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, "268435456")
		page, err := f.store.ListPage(f.ctx, bucket, client.ListOptions{Limit: 1})
		require.NoError(t, err)
		require.Zero(t, len(page.Entries), "objects were uploaded")
	})
}

func TestPutDetectsChangesToAnOpenFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		// Without a budget there is no pipelining, so the first Progress call precedes the rest of the read.
		store := f.newClient("unpipelined", client.WithMemoryLimit(0))
		data := testutil.GenerateBytes(3 << 20)
		const startOffset = 5
		putWithChange := func(change func(path string) error) error {
			path := filepath.Join(writeRun(t, fstest.MapFS{"file": {Data: data}}), "file")
			file, err := os.Open(path)
			require.NoError(t, err)
			defer file.Close()
			_, err = file.Seek(startOffset, io.SeekStart)
			require.NoError(t, err)
			changeOnce := sync.OnceFunc(func() { assert.NoError(t, change(path)) })
			_, err = store.Put(f.ctx, bucket, "key", file, client.PutOptions{Progress: func(int64) { changeOnce() }})
			return err
		}
		assert.ErrorIs(t, putWithChange(func(path string) error { return os.Truncate(path, 0) }), client.ErrFileChanged)
		assert.ErrorIs(t, putWithChange(overwriteKeepingModificationTime), client.ErrFileChanged)
		f.requireAbsent("key")
		require.NoError(t, putWithChange(os.Remove))
		f.requireContent("key", data[startOffset:])
	})
}
