package mirror_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/mirror"
)

// useGrants applies to the mirrors that write to the site. A grant without a bucket gets that of the tests.
func (s *site) useGrants(grants ...admin.Grant) {
	for index := range grants {
		grants[index].Bucket = bucket
	}
	key, err := admin.CreateKey(s.t.Context(), s.NewRouter("admin"), "mirror", false, grants)
	require.NoError(s.t, err)
	s.accessKey, s.secretKey = key.ID, key.Secret
}

func (s *site) publishInPlace(prefix string) {
	s.t.Helper()
	_, err := s.PublishInPlace(s.t.Context(), bucket, prefix, client.PublishInPlaceOptions{})
	require.NoError(s.t, err)
}

func (s *site) putWithOptions(key, content string, options client.PutOptions) {
	s.t.Helper()
	_, err := s.Put(s.t.Context(), bucket, key, strings.NewReader(content), options)
	require.NoError(s.t, err)
}

func (s *site) statKey(key string) client.ObjectInfo {
	s.t.Helper()
	info, err := s.Stat(s.t.Context(), bucket, key)
	require.NoError(s.t, err)
	return info
}

func (s *site) requireAnyText(key string) string {
	s.t.Helper()
	content, err := s.readText(key)
	require.NoError(s.t, err)
	return content
}

func (s *site) retainVersions() {
	update := client.BucketUpdate{Retention: new(30 * 24 * time.Hour)}
	require.NoError(s.t, s.UpdateBucket(s.t.Context(), bucket, update))
}

func TestEnclosingRunReplacesNoWholeNestedRun(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		first := source.publishFiles("project/1", map[string]string{"a": "1"})
		requireCatchUp(source, target, mirror.Options{})
		source.removeRun("project/1")
		second := source.publishFiles("project/1", map[string]string{"a": "2"})
		source.publishInPlace("project")
		options := newDeleteOptions(t)
		options.ReplacesConflicts = true
		requireConflicts(source, target, options, "project/1/a", "project/1/manifest.json", "project/manifest.json")
		target.requireRun("project/1", first)

		time.Sleep(options.DeleteDelay)
		requireCatchUp(source, target, options)
		target.requireRun("project/1", second)
		target.requireRun("project", "")
	})
}

func TestEnclosingRunGetsBytesOfNestedRunThatWasPublishedAgain(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		for prefix, options := range map[string]mirror.Options{
			"delay": newDeleteOptions(t), "overwrite": {ReplacesConflicts: true},
		} {
			directory := source.publishFiles(prefix+"/1", map[string]string{"a": "1"})
			requireCatchUp(source, target, options)
			source.removeRun(prefix)
			_, err := source.Publish(t.Context(), directory, bucket, prefix+"/1", client.PublishOptions{})
			require.NoError(t, err)
			source.publishInPlace(prefix)
			if !target.usesS3 && !options.ReplacesConflicts {
				requireConflicts(source, target, options, "delay/1/manifest.json", "delay/manifest.json")
				time.Sleep(options.DeleteDelay)
			}
			requireCatchUp(source, target, options)
			target.requireRun(prefix, "")
			target.requireRun(prefix+"/1", directory)
		}
	})
}

func TestSweepKeepsWhatWriteOnceBucketCannotReplace(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		require.NoError(t, target.CreateBucket(t.Context(), bucket, client.BucketOptions{IsWriteOnce: true}))
		first := source.publishFiles("42", map[string]string{"a": "1", "b": "1"})
		source.putText("changed", "1")
		source.putText("deleted", "1")
		requireCatchUp(source, target, mirror.Options{})
		source.removeRun("42")
		source.publishFiles("42", map[string]string{"a": "2"})
		source.putText("changed", "2")
		source.deleteKey("deleted")
		options := newDeleteOptions(t)
		for range 3 {
			requireConflicts(source, target, options, "42/a", "42/manifest.json", "changed")
			time.Sleep(options.DeleteDelay)
		}
		require.Equal(t, []string{"42/a", "42/b", "42/manifest.json", "changed"}, target.listKeys())
		target.requireRun("42", first)
	})
}

func TestOverwriteKeepsFileOfCopiedRun(t *testing.T) {
	runWithEachTarget(t, func(_ *testing.T, source, target *site) {
		source.putText("42/own", "1")
		requireCatchUp(source, target, mirror.Options{})
		directory := target.publishFiles("incoming", map[string]string{"foreign": "1", "own": "1"})
		target.putText("42/foreign", "1")
		target.putText("42/manifest.json", target.requireAnyText("incoming/manifest.json"))
		for _, key := range []string{"42/foreign", "42/own", "42/unlisted"} {
			source.putText(key, "2")
		}
		target.putText("42/unlisted", "1")
		requireConflicts(source, target, mirror.Options{ReplacesConflicts: true}, "42/foreign", "42/own")
		target.requireRun("42", directory)
		target.requireText("42/unlisted", "2")
	})
}

func TestUnreadableEnclosingManifestKeepsItsFiles(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		require.NoError(t, target.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		target.useGrants(admin.Grant{Prefix: "project/lab/", CanRead: true, CanWrite: true})
		options := newDeleteOptions(t)
		options.Prefix = "project/lab"
		source.putText("project/lab/changed", "1")
		source.putText("project/lab/deleted", "1")
		requireCatchUp(source, target, options)
		directory := target.publishFiles("incoming", map[string]string{"lab/changed": "1", "lab/deleted": "1"})
		target.putText("project/manifest.json", target.requireAnyText("incoming/manifest.json"))
		source.putText("project/lab/changed", "2")
		source.deleteKey("project/lab/deleted")
		requireConflicts(source, target, options, "project/lab/changed")
		time.Sleep(options.DeleteDelay)
		requireConflicts(source, target, options, "project/lab/changed", "project/lab/deleted")
		target.requireRun("project", directory)

		// A cluster tells any writer below a manifest's key that it is absent.
		target.deleteKey("project/manifest.json")
		if target.usesS3 {
			var grants []admin.Grant
			for _, prefix := range []string{"manifest.json", "project/manifest.json", "project/lab/"} {
				grants = append(grants, admin.Grant{Prefix: prefix, CanRead: true, CanWrite: true})
			}
			target.useGrants(grants...)
		}
		require.EqualValues(t, 1, requireCatchUp(source, target, options).DeletedObjectCount)
		target.requireText("project/lab/changed", "2")
	})
}

func TestCreateGrantReportsChangedAttributes(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		require.NoError(t, target.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		target.useGrants(admin.Grant{CanRead: true, CanCreate: true})
		given := client.PutOptions{UserMetadata: map[string]string{"Consent": "given µ"}}
		for _, key := range []string{"described", "repeated", "tagged"} {
			source.putWithOptions(key, "1", given)
		}
		requireCatchUp(source, target, mirror.Options{})
		source.putText("described", "1")
		source.putWithOptions("repeated", "1", given)
		require.NoError(t, source.SetTags(t.Context(), bucket, "tagged", map[string]string{"consent": "withdrawn"}))
		requireConflicts(source, target, mirror.Options{}, "described", "tagged")
	})
}

func TestEachRemovalStartsItsOwnDelay(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		source.retainVersions()
		options := newDeleteOptions(t)
		options.DeleteDelay = 10 * time.Second
		directory := source.publishFiles("42", map[string]string{"a": "1"})
		requireCatchUp(source, target, options)
		source.removeRun("42")
		requireCatchUp(source, target, options)
		publish := func() {
			_, err := source.Publish(t.Context(), directory, bucket, "42", client.PublishOptions{})
			require.NoError(t, err)
		}
		for _, restore := range []func(){
			func() {
				_, err := source.UndeletePrefix(t.Context(), bucket, "42", client.UndeletePrefixOptions{})
				require.NoError(t, err)
			},
			publish,
			func() {
				publish()
				requireCatchUp(source, target, mirror.Options{})
			},
		} {
			restore()
			time.Sleep(options.DeleteDelay)
			source.removeRun("42")
			require.EqualValues(t, 2, requireCatchUp(source, target, options).PendingDeleteCount)
			target.requireRun("42", directory)
		}
		time.Sleep(options.DeleteDelay)
		require.EqualValues(t, 2, requireCatchUp(source, target, options).DeletedObjectCount)
	})
}

func TestRunPublishedAgainCancelsDeleteOfItsManifest(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		options := newDeleteOptions(t)
		directory := source.publishFiles("42", map[string]string{"a": "1"})
		requireCatchUp(source, target, options)
		source.removeRun("42")
		requireCatchUp(source, target, options)
		time.Sleep(options.DeleteDelay)
		p := newPause()
		target.beforeWrite = p.waitAtKey("42/manifest.json")
		status := runPausedMirror(source, target, options, p, func() {
			_, err := source.Publish(t.Context(), directory, bucket, "42", client.PublishOptions{})
			require.NoError(t, err)
			requireCatchUp(source, target, mirror.Options{})
		})
		require.Zero(t, status.DeletedObjectCount)
		target.requireRun("42", directory)
	})
}

func TestNestedRunThatIsRemovedDuringItsCopyGetsNoManifest(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		source.publishFiles("project/1", map[string]string{"a": "1", "b": generateContent(2 << 20)})
		source.publishInPlace("project")
		p := newPause()
		target.beforeWrite = p.waitAtKey("project/1/b")
		m, closeAll := newMirror("paused", source, target, mirror.Options{})
		defer closeAll()
		result := make(chan error)
		go func() { result <- m.CopyAsRunFile(t.Context(), "project/1/manifest.json") }()
		<-p.reached
		time.Sleep(time.Second)
		source.removeRun("project")
		target.deleteKey("project/1/a")
		close(p.released)
		require.NoError(t, <-result)
		require.NotContains(t, target.listKeys(), "project/1/manifest.json")
	})
}

func TestManifestThatListsItselfIsCopied(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		const manifest = `{"format_version":1,"files":[{"path":"manifest.json","version":1,"size":0,` +
			`"checksum":"99aa06d3014798d86001c324468d497f"}]}`
		options := client.PutOptions{SystemMetadata: map[string]string{"Content-Type": "application/json"}}
		source.putWithOptions("results/manifest.json", manifest, options)
		_, stop := startFollower("mirror", source, target, mirror.Options{})
		target.waitForText("results/manifest.json", manifest)
		stop()
		source.deleteKey("results/manifest.json")
		mirrorDeletes(source, target)
		require.Empty(t, target.listKeys())
	})
}

// The manifest appears after checkReplaceable, and renews no file.
func TestPausedSweepKeepsFileOfRunThatHasAppeared(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		options := newDeleteOptions(t)
		source.putText("42/a", "1")
		requireCatchUp(source, target, options)
		source.deleteKey("42/a")
		requireCatchUp(source, target, options)
		time.Sleep(options.DeleteDelay)
		directory := target.publishFiles("incoming", map[string]string{"a": "1"})
		p := newPause()
		target.beforeWrite = p.waitAtKey("42/a")
		runPausedMirror(source, target, options, p, func() {
			target.putText("42/manifest.json", target.requireAnyText("incoming/manifest.json"))
		})
		target.requireRun("42", directory)
	})
}

func TestRunWithAnotherProgramsManifestIsCopiedAndDeleted(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		const foreignManifest = `{"format_version":4,"pipeline":"demultiplex"}`
		directory := source.publishFiles("42", map[string]string{"tool/a": "1", "tool/manifest.json": foreignManifest})
		options := client.PutOptions{SystemMetadata: map[string]string{"Content-Type": "application/json"}}
		source.putWithOptions("app/manifest.json", foreignManifest, options)
		source.putText("app/a", "1")
		requireCatchUp(source, target, mirror.Options{})
		target.requireRun("42", directory)

		source.deleteKey("42/manifest.json")
		for _, key := range []string{"42/tool/a", "42/tool/manifest.json", "app/a"} {
			source.deleteKey(key)
		}
		mirrorDeletes(source, target)
		require.Equal(t, []string{"app/manifest.json"}, target.listKeys())
	})
}

func TestConflictsOfFilesDoNotHideTheirManifestFromSweep(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		source.publishFiles("42", map[string]string{"a": "1"})
		requireCatchUp(source, target, mirror.Options{})
		source.removeRun("42")
		source.putWithOptions("42/a", "2", client.PutOptions{IsImmutable: true})
		m, closeAll := newMirror("mirror", source, target, mirror.Options{DeleteDelay: 10 * time.Second})
		m.LimitProblems(1)
		followUntilStop(t, m, closeAll)
		time.Sleep(time.Second)
		directory := source.publishFiles("42", map[string]string{"a": "2"})
		target.waitForText("42/manifest.json", source.requireAnyText("42/manifest.json"))
		target.requireRun("42", directory)
	})
}

// The enclosing run holds all of runBudget, so its nested runs share nestedRunTurn.
func TestNestedRunsBeyondMemoryBudgetAreCopiedSequentially(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		for _, prefix := range []string{"project/1", "project/2", "project/3"} {
			source.publishFiles(prefix, map[string]string{"a": "1"})
		}
		source.publishInPlace("project")
		var activeCount, overlapCount atomic.Int32
		target.beforeWrite = func(key string) {
			if strings.HasSuffix(key, "/manifest.json") {
				overlapCount.Add(activeCount.Add(1) - 1)
				time.Sleep(time.Second)
				activeCount.Add(-1)
			}
		}
		m, closeAll := newMirror("mirror", source, target, mirror.Options{})
		defer closeAll()
		m.LimitRunBudgetToOneManifest()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, m.CopyAsRunFile(ctx, "project/manifest.json"))
		require.Zero(t, overlapCount.Load(), "nested manifests were in memory concurrently")
		require.EqualValues(t, 4, m.GetStatus().CopiedRunCount)
		target.requireRun("project", "")
	})
}

// The target loses a file between its copy and the next lookup, while the source has the whole run.
func TestNestedRunWhoseFileIsDeletedAtTargetIsCopiedAgain(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		directory := source.publishFiles("project/1", map[string]string{"a": "1", "b": generateContent(5 << 20)})
		p := newPause()
		target.beforeWrite = p.waitAtKey("project/1/b")
		m, closeAll := newMirror("paused", source, target, mirror.Options{})
		defer closeAll()
		result := make(chan error)
		go func() { result <- m.CopyAsRunFile(t.Context(), "project/1/manifest.json") }()
		<-p.reached
		target.waitForText("project/1/a", "1")
		target.deleteKey("project/1/a")
		close(p.released)
		require.NoError(t, <-result)
		target.requireRun("project/1", directory)
	})
}
