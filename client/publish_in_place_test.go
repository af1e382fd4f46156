package client_test

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// uploadSmallRun stores a run as an S3 tool does: with a multipart object, and without a manifest.
func (f *fixture) uploadSmallRun(prefix string) fstest.MapFS {
	run := generateSmallRun()
	f.putData(prefix+"/log", run["log"].Data)
	f.putMultipart(prefix+"/lane/reads", run["lane/reads"].Data)
	return run
}

func (f *fixture) publishInPlace(prefix string, exclude ...string) (client.RunInfo, error) {
	return f.store.PublishInPlace(f.ctx, bucket, prefix, client.PublishInPlaceOptions{Exclude: exclude})
}

func TestRunPublishedInPlaceIsLikeAnyOther(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		watcher := f.startWatcher(client.WatchOptions{RunsOnly: true})
		files := f.uploadSmallRun("run")
		files["manifest.json"] = &fstest.MapFile{Data: []byte("{}")}
		f.putData("run/manifest%2Ejson", files["manifest.json"].Data)
		for _, key := range []string{"run/", "run/pod5/fail/", "run2/neighbour"} {
			f.putData(key, nil)
		}
		stored, err := f.store.Stat(f.ctx, bucket, "run/lane/reads")
		require.NoError(t, err)

		creator := f.newClientWithGrants("creator", admin.Grant{Bucket: bucket, Prefix: "run/", CanCreate: true})
		run, err := creator.PublishInPlace(f.ctx, bucket, "run/", client.PublishInPlaceOptions{})
		require.NoError(t, err)
		require.Equal(t, stored.Version, run.Manifest.Files[0].Version, "the object must not be copied")
		require.Equal(t, []string{"run/manifest.json"}, f.readKeys(watcher))
		f.requireImmutable("run/log")
		f.requireImmutable("run/lane/reads")

		directory := filepath.Join(t.TempDir(), "run")
		require.NoError(t, f.downloadRun("run", directory))
		requireRun(t, files, directory)
		require.DirExists(t, filepath.Join(directory, "pod5/fail"))
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{Directory: directory})
		require.NoError(t, err)

		repeated, err := f.publishInPlace("run")
		require.NoError(t, err)
		require.Equal(t, run.ManifestInfo.Version, repeated.ManifestInfo.Version)
		repeated, err = f.publishRun(directory, "run")
		require.NoError(t, err)
		require.Zero(t, repeated.TransferredCount)

		_, err = f.store.DeletePrefix(f.ctx, bucket, "run/lane", client.DeletePrefixOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		f.deletePrefix(bucket, "run")
		f.requireAbsent("run/log")
		_, err = f.undeletePrefix(bucket, "run")
		require.NoError(t, err)
		f.requireDownload("run", files)
		require.Equal(t, []string{"run/manifest.json"}, f.readKeys(watcher))
	})
}

func TestPublishInPlaceRecordsDigests(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		files := f.uploadSmallRun("run")
		options := client.PublishInPlaceOptions{Digests: client.DigestSelection{MD5: true}}
		run, err := f.store.PublishInPlace(f.ctx, bucket, "run", options)
		require.NoError(t, err)
		require.Len(t, run.Manifest.Files, len(files))
		for _, file := range run.Manifest.Files {
			sum := md5.Sum(files[file.Path].Data)
			require.Equal(t, hex.EncodeToString(sum[:]), file.MD5)
		}
		options.Digests.SHA256 = true
		_, err = f.store.PublishInPlace(f.ctx, bucket, "run", options)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
	})
}

// listPrefixChanges returns the ways in which another client can change the result of uploadSmallRun.
func (f *fixture) listPrefixChanges() map[string]func(prefix string) {
	return map[string]func(string){
		"added":    func(prefix string) { f.putData(prefix+"/late", nil) },
		"deleted":  func(prefix string) { assert.NoError(f.t, f.deleteKey(prefix+"/log")) },
		"removed":  func(prefix string) { f.deletePrefix(bucket, prefix+"/lane") },
		"uploaded": func(prefix string) { f.stageInParts(f.store, prefix+"/large", []byte("parts")) },
		"replaced": func(prefix string) {
			assert.NoError(f.t, f.deleteKey(prefix+"/log"))
			f.putData(prefix+"/log", []byte("cycle 2"))
		},
	}
}

func TestPublishInPlaceLeavesObjectsMutableWhileAWriterIsActive(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for prefix, change := range f.listPrefixChanges() {
			f.uploadSmallRun(prefix)
			changeOnce := sync.OnceFunc(func() { change(prefix) })
			options := client.PublishInPlaceOptions{Progress: func(client.Progress) { changeOnce() }}
			_, err := f.store.PublishInPlace(f.ctx, bucket, prefix, options)
			require.ErrorIs(t, err, client.ErrFileChanged, prefix)
			f.requireAbsent(prefix + "/manifest.json")
			f.putData(prefix+"/lane/reads", []byte("other"))
		}
	})
}

func TestPublishInPlaceDetectsAChangeAfterTheRenewals(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for prefix, change := range f.listPrefixChanges() {
			f.uploadSmallRun(prefix)
			var hasSentRenewal, hasStartedChange atomic.Bool
			isChanged := make(chan struct{})
			// The shards renew concurrently. Every request of the listing that follows them waits for the change.
			publisher := f.newHookedClient(func(method protocol.Method, data []byte) {
				if (method == protocol.Method_PROPOSE) && bytes.Contains(data, []byte(prefix+"/log")) {
					hasSentRenewal.Store(true)
				}
				if !hasSentRenewal.Load() || !strings.HasPrefix(method.String(), "LIST") {
					return
				}
				if !hasStartedChange.Swap(true) {
					change(prefix)
					close(isChanged)
				}
				<-isChanged
			})
			_, err := publisher.PublishInPlace(f.ctx, bucket, prefix, client.PublishInPlaceOptions{Concurrency: 1})
			require.ErrorIs(t, err, client.ErrFileChanged, prefix)
			f.requireAbsent(prefix + "/manifest.json")
		}
	})
}

func TestRemovalBeforeTheCommitInPlaceLeavesNoRun(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.uploadSmallRun("run")
		removeLane := func() { f.deletePrefix(bucket, "run/lane") }
		publisher := f.newInterceptedClient(protocol.Method_PROPOSE, "format_version", removeLane)
		_, err := publisher.PublishInPlace(f.ctx, bucket, "run", client.PublishInPlaceOptions{})
		require.ErrorIs(t, err, client.ErrFileChanged)
		f.requireAbsent("run/manifest.json")
	})
}

func TestPublishInPlaceRefusesUnfinishedUploads(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.uploadSmallRun("run")
		uploadID, _ := f.stageInParts(f.store, "run/large", []byte("parts"))
		_, err := f.publishInPlace("run")
		require.ErrorIs(t, err, client.ErrFileChanged)
		require.ErrorContains(t, err, uploadID)
		time.Sleep(time.Second)
		f.putMultipart("run/large", []byte("a later try"))
		_, err = f.publishInPlace("run")
		require.NoError(t, err, "the first upload was abandoned")

		f.uploadSmallRun("claimed")
		f.abandonClaim(writeRun(t, generateRun()), bucket, "claimed")
		_, err = f.publishInPlace("claimed")
		require.ErrorIs(t, err, client.ErrUnavailable, "the objects may be a part of that publisher's run")
	})
}

func TestPublishInPlaceRefusesTheFilesOfAnInterruptedPublisher(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for interruptedPrefix, prefix := range map[string]string{"a": "a", "b": "b/lane", "c/lane": "c"} {
			f.putData(prefix[:1]+"/lane/first", nil)
			f.abandonClaim(writeRun(t, newRunFiles("lane/reads", "first")), bucket, interruptedPrefix)
			// The claim is then idle.
			time.Sleep(20 * time.Second)
			_, err := f.publishInPlace(prefix)
			require.ErrorIs(t, err, client.ErrUnavailable, prefix)
			f.requireAbsent(prefix + "/manifest.json")
		}
	})
}

func TestPublishInPlaceReportsADeleteJustBeforeItsCommit(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		files := f.uploadSmallRun("run")
		deleteFile := func() { assert.NoError(t, f.deleteKey("run/log")) }
		publisher := f.newInterceptedClient(protocol.Method_PROPOSE, "format_version", deleteFile)
		_, err := publisher.PublishInPlace(f.ctx, bucket, "run", client.PublishInPlaceOptions{})
		require.ErrorIs(t, err, client.ErrVersionChanged)
		require.ErrorContains(t, err, "run/log")

		f.putData("run/log", files["log"].Data)
		_, err = f.publishInPlace("run")
		require.NoError(t, err)
		f.requireDownload("run", files)
	})
}

func TestPublishInPlaceComparesAFileThatIsReplacedJustBeforeItsCommit(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for prefix, expectedErr := range map[string]error{"same": nil, "different": client.ErrVersionChanged} {
			content := f.uploadSmallRun(prefix)["log"].Data
			if expectedErr != nil {
				content = []byte("other content")
			}
			replaceFile := func() {
				assert.NoError(t, f.deleteKey(prefix+"/log"))
				f.putData(prefix+"/log", content)
			}
			publisher := f.newInterceptedClient(protocol.Method_PROPOSE, "format_version", replaceFile)
			_, err := publisher.PublishInPlace(f.ctx, bucket, prefix, client.PublishInPlaceOptions{})
			require.ErrorIs(t, err, expectedErr, prefix)
		}
	})
}

func TestPublishInPlaceListsTheKeysThatAreNoPaths(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		files := f.uploadSmallRun("run")
		invalidPaths := []string{
			"bad/../up", "bad/.cpstore-download-1/x", "bad//empty", "bad/both", "bad/full/", "bad/nul\x00",
			"bad/" + strings.Repeat("ü", 128), "lost+found/",
		}
		for _, path := range append([]string{"bad/both/file"}, invalidPaths...) {
			f.putData("run/"+path, []byte("content"))
		}
		_, err := f.publishInPlace("run")
		var runError *client.RunError
		require.ErrorAs(t, err, &runError)
		var problemPaths []string
		for _, problem := range runError.Problems {
			problemPaths = append(problemPaths, problem.Path)
		}
		require.Equal(t, invalidPaths, problemPaths)

		f.putData("run/lost+found/", nil)
		run, err := f.publishInPlace("run", "bad")
		require.NoError(t, err)
		require.Equal(t, []client.ManifestDirectory{{Path: "lane"}}, run.Manifest.Directories)
		f.requireDownload("run", files)
		f.putData("run/bad/both", []byte("an excluded object stays mutable"))

		_, err = f.publishInPlace("absent")
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = f.publishInPlace("/")
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	})
}

func TestPublishInPlaceKeepsAnExistingManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.uploadSmallRun("foreign")
		f.putJSON("foreign/manifest.json", []byte(`{"name": "QC report"}`))
		_, err := f.publishInPlace("foreign")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorContains(t, err, "foreign/manifest%2Ejson")

		files := f.publishSmallRun("source")
		f.copyObject("source/manifest.json", "copy/manifest.json")
		f.copyObject("source/log", "copy/log")
		for _, content := range []string{"", strings.Repeat("x", smallSize)} {
			if content != "" {
				f.putMultipart("copy/lane/reads", []byte(content))
			}
			_, err = f.publishInPlace("copy")
			require.ErrorIs(t, err, client.ErrPreconditionFailed)
			require.ErrorContains(t, err, "lane/reads")
		}
		f.putMultipart("copy/lane/reads", files["lane/reads"].Data)
		_, err = f.publishInPlace("copy")
		require.NoError(t, err)
		f.requireImmutable("copy/lane/reads")

		f.putData("copy/late", nil)
		_, err = f.publishInPlace("copy")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorContains(t, err, `"late"`)
	})
}

func TestPublishInPlaceNeedsAGrantOnTheWholePrefix(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.uploadSmallRun("run")
		store := f.newClientWithGrants("partial",
			admin.Grant{Bucket: bucket, Prefix: "run/lane/", CanCreate: true},
			admin.Grant{Bucket: bucket, Prefix: "run/manifest.json", CanCreate: true})
		_, err := store.PublishInPlace(f.ctx, bucket, "run", client.PublishInPlaceOptions{})
		require.ErrorIs(t, err, client.ErrPermissionDenied)
	})
}
