package mirror_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/mirror"
)

func newDeleteOptions(t *testing.T) mirror.Options {
	return mirror.Options{DeleteDelay: time.Second, StateDirectory: t.TempDir()}
}

// mirrorDeletes runs the two sweeps that a delete needs.
func mirrorDeletes(source, target *site) {
	options := newDeleteOptions(source.t)
	requireCatchUp(source, target, options)
	time.Sleep(options.DeleteDelay)
	requireCatchUp(source, target, options)
}

// overwriteAndDeleteKey mirrors a later version of "key", and then its delete.
func overwriteAndDeleteKey(source, target *site) {
	source.putText("key", "later")
	requireCatchUp(source, target, mirror.Options{})
	source.deleteKey("key")
	mirrorDeletes(source, target)
	require.Empty(source.t, target.listKeys())
}

func TestPausedProcessCreatesNoDeletedKey(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		// These are a member of a pack, and an object that is copied alone.
		for _, size := range []int{1, 5 << 20} {
			source.putText("key", generateContent(size))
			p := newPause()
			target.beforeWrite = p.waitAtKey("key")
			status := runPausedMirror(source, target, newDeleteOptions(t), p, func() {
				overwriteAndDeleteKey(source, target)
			})
			require.Zero(t, status.CopiedObjectCount)
			require.Empty(t, target.listKeys())
		}
	})
}

func TestLongPauseWithoutDeleteDelayCreatesNoDeletedKey(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "1")
		p := newPause()
		target.beforeWrite = p.waitAtKey("key")
		runPausedMirror(source, target, mirror.Options{}, p, func() {
			overwriteAndDeleteKey(source, target)
			time.Sleep(time.Minute)
		})
		require.Empty(t, target.listKeys())
	})
}

func TestLateCompletionCreatesNoDeletedKey(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "1")
		p := newPause()
		target.pauseRequests(map[string]*pause{completionRequest: p})
		runPausedMirror(source, target, newDeleteOptions(t), p, func() { overwriteAndDeleteKey(source, target) })
		require.Empty(t, target.listKeys())
	})
}

// pauseDelete runs a sweep of an S3 target, and calls meanwhile before its delete of key arrives.
func pauseDelete(source, target *site, key string, meanwhile func()) {
	options := newDeleteOptions(source.t)
	requireCatchUp(source, target, options)
	time.Sleep(options.DeleteDelay)
	p := newPause()
	target.pauseRequests(map[string]*pause{"DELETE /runs/" + key: p})
	runPausedMirror(source, target, options, p, meanwhile)
}

// The completion arrives between the delete and the sweep's next request.
func TestDeleteFollowsAbortOfLateCreation(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "1")
		completion := newPause()
		target.pauseRequests(map[string]*pause{completionRequest: completion})
		waitForOlder := startCatchUp("older", source, target, newDeleteOptions(t))
		<-completion.reached
		source.putText("key", "later")
		requireCatchUp(source, target, mirror.Options{})
		source.deleteKey("key")
		pauseDelete(source, target, "key?x-id", func() {
			target.deleteKey("key")
			close(completion.released)
			waitForOlder()
			require.Empty(t, target.listKeys())
		})
	})
}

func TestLongTransferRenewsAbsenceOnlyOfCurrentVersion(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		const sizeBytes = 5 << 20
		for _, isDeletedAtSource := range []bool{true, false} {
			source.putText("key", generateContent(sizeBytes))
			p := newPause()
			var transferCount atomic.Int32
			target.beforeWrite = func(string) {
				transferCount.Add(1)
				p.wait()
			}
			runPausedMirror(source, target, mirror.Options{BytesPerSecond: sizeBytes / 70}, p, func() {
				target.putText("key", "other")
				target.deleteKey("key")
				if isDeletedAtSource {
					source.deleteKey("key")
				}
			})
			require.EqualValues(t, 1, transferCount.Load())
			require.Equal(t, source.listKeys(), target.listKeys())
		}
	})
}

func TestPausedProcessWritesNoEarlierFileWhileLeftoverIsReplaced(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		putLeftover := func(content string) {
			source.removeRun("7")
			options := client.PutOptions{IsImmutable: true}
			_, err := source.Put(t.Context(), bucket, "7/a", strings.NewReader(content), options)
			require.NoError(t, err)
		}
		putLeftover("first")
		creation, replacement := newPause(), newPause()
		target.beforeWrite = creation.waitAtKey("7/a")
		older, closeAll := newMirror("older", source, target, mirror.Options{})
		defer closeAll()
		go func() { _ = older.CatchUp(t.Context()) }()
		<-creation.reached
		putLeftover("second")
		requireCatchUp(source, target, mirror.Options{})

		source.removeRun("7")
		directory := source.publishFiles("7", map[string]string{"a": "third"})
		// In a cluster, the first call is that of the delete.
		var callCount atomic.Int32
		target.beforeWrite = func(key string) {
			if (key == "7/a") && !target.usesS3 && (callCount.Add(1) == 2) {
				replacement.wait()
			}
		}
		target.pauseRequests(map[string]*pause{"PUT /runs/7/a": replacement})
		runPausedMirror(source, target, mirror.Options{}, replacement, func() {
			if target.usesS3 {
				target.requireText("7/a", "second")
			}
			close(creation.released)
			time.Sleep(time.Second)
			content, _ := target.readText("7/a")
			require.NotEqual(t, "first", content)
		})
		target.requireRun("7", directory)
	})
}

func TestLateManifestFollowsNoChangeOfItsFiles(t *testing.T) {
	t.Parallel()
	for name, changeFile := range map[string]func(source, target *site){
		"delete": mirrorDeletes,
		"replacement": func(source, target *site) {
			source.putText("42/a", "2")
			requireCatchUp(source, target, mirror.Options{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSites(t, func(t *testing.T, source, target *site) {
				target.usesS3 = true
				source.putText("42/a", "1")
				requireCatchUp(source, target, mirror.Options{})
				_, err := source.PublishInPlace(t.Context(), bucket, "42", client.PublishInPlaceOptions{})
				require.NoError(t, err)
				p := newPause()
				target.pauseRequests(map[string]*pause{"POST /runs/42/manifest.json?uploadId": p})
				runPausedMirror(source, target, mirror.Options{}, p, func() {
					source.removeRun("42")
					changeFile(source, target)
				})
				require.NotContains(t, target.listKeys(), "42/manifest.json")
			})
		})
	}
}

// The overwrite of 42/a is completed after another share has copied a run with the file's earlier content.
func TestLateOverwriteChangesNoFileOfRun(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("42/a", "1")
		requireCatchUp(source, target, mirror.Options{})
		source.putText("42/a", "2")
		p := newPause()
		target.pauseRequests(map[string]*pause{"POST /runs/42/a?uploadId": p})
		runPausedMirror(source, target, mirror.Options{}, p, func() {
			source.putText("42/a", "1")
			_, err := source.PublishInPlace(t.Context(), bucket, "42", client.PublishInPlaceOptions{})
			require.NoError(t, err)
			// This share has the manifest, and not the file.
			requireCatchUp(source, target, mirror.Options{ShareIndex: 1, ShareCount: 2})
			require.Contains(t, target.listKeys(), "42/manifest.json")
		})
		target.requireText("42/a", "1")
	})
}

func TestManifestWaitsForOverwriteThatItMayNotAbort(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("42/a", "1")
		requireCatchUp(source, target, mirror.Options{})
		source.putText("42/a", "2")
		p := newPause()
		target.pauseRequests(map[string]*pause{"POST /runs/42/a?uploadId": p})
		var err error
		var keys []string
		runPausedMirror(source, target, mirror.Options{}, p, func() {
			source.putText("42/a", "1")
			source.publishInPlace("42")
			target.useGrants(admin.Grant{CanRead: true, CanCreate: true})
			_, err = catchUp(source, target, mirror.Options{})
			keys = target.listKeys()
		})
		require.Equal(t, []string{"42/a"}, keys)
		require.ErrorContains(t, err, "1 keys are not mirrored")
	})
}

// The overwrite is completed between the lookup of the manifest's writer and its abort.
func TestManifestFollowsNoOverwriteThatPrecedesItsAbort(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("42/a", "1")
		requireCatchUp(source, target, mirror.Options{})
		source.putText("42/a", "2")
		completion, abort := newPause(), newPause()
		target.pauseRequests(map[string]*pause{"POST /runs/42/a?uploadId": completion})
		waitForOlder := startCatchUp("older", source, target, mirror.Options{})
		<-completion.reached
		source.putText("42/a", "1")
		_, err := source.PublishInPlace(t.Context(), bucket, "42", client.PublishInPlaceOptions{})
		require.NoError(t, err)
		target.pauseRequests(map[string]*pause{"DELETE /runs/42/a?uploadId": abort})
		runPausedMirror(source, target, mirror.Options{ShareIndex: 1, ShareCount: 2}, abort, func() {
			close(completion.released)
			waitForOlder()
		})
		require.Contains(t, target.listKeys(), "42/manifest.json")
		target.requireText("42/a", "1")
	})
}

func TestComparisonRepairsFileOfRun(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("42/a", "2")
		requireCatchUp(source, target, mirror.Options{})
		earlier, err := target.Stat(t.Context(), bucket, "42/a")
		require.NoError(t, err)
		directory := writeDirectory(t, map[string]string{"a": "1"})
		source.deleteKey("42/a")
		_, err = source.Publish(t.Context(), directory, bucket, "42", client.PublishOptions{})
		require.NoError(t, err)
		requireCatchUp(source, target, mirror.Options{})
		options := client.PutOptions{UserMetadata: earlier.UserMetadata}
		_, err = target.Put(t.Context(), bucket, "42/a", strings.NewReader("2"), options)
		require.NoError(t, err)
		requireCatchUp(source, target, mirror.Options{})
		target.requireText("42/a", "1")
	})
}

// startCatchUp runs a mirror concurrently.
func startCatchUp(host string, source, target *site, options mirror.Options) (waitForEnd func()) {
	m, closeAll := newMirror(host, source, target, options)
	result := make(chan error)
	go func() { result <- m.CatchUp(source.t.Context()) }()
	return func() {
		defer closeAll()
		require.NoError(source.t, <-result)
	}
}

// delayedOverwrite is a replacement that has created its upload between a sweep's first aborts and its delete.
type delayedOverwrite struct {
	deletedETag string
	// The sweep is paused after its delete, and the replacement before its completion.
	finishSweep, complete func()
}

func delayOverwriteBeyondDelete(source, target *site) delayedOverwrite {
	target.usesS3 = true
	source.putText("key", "a")
	requireCatchUp(source, target, newDeleteOptions(source.t))
	deleted, err := target.Stat(source.t.Context(), bucket, "key")
	require.NoError(source.t, err)
	source.putText("key", "b")
	creation, completion := newPause(), newPause()
	target.pauseRequests(map[string]*pause{"POST /runs/key?uploads": creation, completionRequest: completion})
	waitForOlder := startCatchUp("older", source, target, newDeleteOptions(source.t))
	<-creation.reached

	source.deleteKey("key")
	options := newDeleteOptions(source.t)
	requireCatchUp(source, target, options)
	time.Sleep(options.DeleteDelay)
	deletion, abort := newPause(), newPause()
	target.pauseRequests(map[string]*pause{"DELETE /runs/key?x-id": deletion, "DELETE /runs/key?uploadId": abort})
	waitForSweep := startCatchUp("sweeper", source, target, options)
	<-deletion.reached
	close(creation.released)
	<-completion.reached
	close(deletion.released)
	time.Sleep(time.Second)
	require.Empty(source.t, target.listKeys())
	return delayedOverwrite{
		deletedETag: deleted.ETag,
		finishSweep: func() {
			close(abort.released)
			waitForSweep()
		},
		complete: func() {
			close(completion.released)
			waitForOlder()
		},
	}
}

func TestCreationAbortsOverwriteOfDeletedObject(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		overwrite := delayOverwriteBeyondDelete(source, target)
		defer overwrite.finishSweep()
		source.putText("key", "a")
		requireCatchUp(source, target, newDeleteOptions(t))
		overwrite.complete()
		target.requireText("key", "a")
	})
}

func TestDeleteAbortsOverwriteThatHasFollowedItsFirstAborts(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		overwrite := delayOverwriteBeyondDelete(source, target)
		overwrite.finishSweep()
		// MinIO would accept the completion on the absent key. The gateway needs an object with the deleted ETag.
		options := client.PutOptions{ETag: overwrite.deletedETag}
		_, err := target.Put(t.Context(), bucket, "key", strings.NewReader("a"), options)
		require.NoError(t, err)
		overwrite.complete()
		target.requireText("key", "a")
	})
}

// The recovery loses the record of the removal.
func TestPausedProcessCreatesNoDeletedKeyAfterRecoveryOfTarget(t *testing.T) {
	t.Parallel()
	for name, sizeBytes := range map[string]int{"member of a pack": 1, "single object": 5 << 20} {
		t.Run(name, func(t *testing.T) {
			runWithSites(t, func(t *testing.T, source, target *site) {
				requireCatchUp(source, target, mirror.Options{})
				restore := target.recoverFromBackup()
				source.putText("key", generateContent(sizeBytes))
				p := newPause()
				target.beforeWrite = p.waitAtKey("key")
				runPausedMirror(source, target, mirror.Options{}, p, func() {
					overwriteAndDeleteKey(source, target)
					restore()
				})
				require.Empty(t, target.listKeys())
			})
		})
	}
}

func TestChangesAtSiteOfOriginalAreReported(t *testing.T) {
	runWithSites(t, func(t *testing.T, siteA, siteB *site) {
		for _, key := range []string{"overwritten", "tagged", "unchanged"} {
			siteA.putText(key, "1")
		}
		requireCatchUp(siteA, siteB, mirror.Options{})
		siteA.putText("overwritten", "2")
		tags := map[string]string{"study": "b"}
		require.NoError(t, siteB.SetTags(t.Context(), bucket, "tagged", tags))

		requireConflicts(siteB, siteA, mirror.Options{}, "tagged")
		status := requireCatchUp(siteB, siteA, mirror.Options{ReplacesConflicts: true})
		require.EqualValues(t, 1, status.LaterAtTargetCount)
		siteA.requireText("overwritten", "2")
		info, err := siteA.Stat(t.Context(), bucket, "tagged")
		require.NoError(t, err)
		require.Equal(t, tags, info.Tags)
	})
}
