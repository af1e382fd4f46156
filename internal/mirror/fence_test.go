package mirror_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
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

// breakRunByLateOverwrite completes an overwrite of 42/a after another share has copied a run with its earlier content.
func breakRunByLateOverwrite(source, target *site) {
	target.usesS3 = true
	source.putText("42/a", "1")
	requireCatchUp(source, target, mirror.Options{})
	source.putText("42/a", "2")
	p := newPause()
	target.pauseRequests(map[string]*pause{"POST /runs/42/a?uploadId": p})
	runPausedMirror(source, target, mirror.Options{}, p, func() {
		source.putText("42/a", "1")
		_, err := source.PublishInPlace(source.t.Context(), bucket, "42", client.PublishInPlaceOptions{})
		require.NoError(source.t, err)
		// This share has the manifest, and not the file.
		requireCatchUp(source, target, mirror.Options{ShareIndex: 1, ShareCount: 2})
		require.Contains(source.t, target.listKeys(), "42/manifest.json")
	})
}

func TestComparisonRepairsRunAfterLateOverwrite(t *testing.T) {
	runWithSites(t, func(_ *testing.T, source, target *site) {
		breakRunByLateOverwrite(source, target)
		target.requireText("42/a", "2")
		requireCatchUp(source, target, mirror.Options{})
		target.requireText("42/a", "1")
	})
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
