//go:build known

package mirror_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/mirror"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueLatePutWithoutDeleteDelayCreatesDeletedKey(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "1")
		p := newPause()
		target.beforeWrite = p.waitAtKey("key")
		runPausedMirror(source, target, mirror.Options{}, p, func() { overwriteAndDeleteKey(source, target) })
		testutil.RequireKnownIssue(t, slices.Contains(target.listKeys(), "key"), "the deleted key has returned")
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

// The gateway checks If-Match, so the other object has the same content. MinIO would delete any.
func TestKnownIssueLateDeleteRemovesObjectOfAnotherWriter(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "1")
		requireCatchUp(source, target, mirror.Options{})
		copied, err := target.Stat(t.Context(), bucket, "key")
		require.NoError(t, err)
		source.deleteKey("key")
		pauseDelete(source, target, "key", func() {
			options := client.PutOptions{ETag: copied.ETag}
			_, err := target.Put(t.Context(), bucket, "key", strings.NewReader("1"), options)
			require.NoError(t, err)
		})
		testutil.RequireKnownIssue(t, len(target.listKeys()) == 0, "the other writer's object is deleted")
	})
}

func TestKnownIssueLateDeleteRemovesFileOfRestoredRun(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		files := map[string]string{"a": "1"}
		// Only a replacement has the ETag of a later one.
		source.putText("42/a", "0")
		requireCatchUp(source, target, mirror.Options{})
		source.putText("42/a", "1")
		requireCatchUp(source, target, mirror.Options{})
		source.removeRun("42")
		pauseDelete(source, target, "42/a", func() {
			source.publishFiles("42", files)
			requireCatchUp(source, target, mirror.Options{})
			// Otherwise the sweep would copy the file again, just after its delete.
			source.deleteKey("42/a")
		})
		hasOnlyManifest := slices.Equal(target.listKeys(), []string{"42/manifest.json"})
		testutil.RequireKnownIssue(t, hasOnlyManifest, "the run lacks its file")
	})
}

// The replacement creates its upload after the sweep's aborts, and confirms the target's object before the delete.
func TestKnownIssueLateDeleteLeavesUploadOfOlderVersion(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "a")
		requireCatchUp(source, target, newDeleteOptions(t))
		source.putText("key", "b")
		creation, completion := newPause(), newPause()
		target.pauseRequests(map[string]*pause{"POST /runs/key?uploads": creation, completionRequest: completion})
		older, closeAll := newMirror("older", source, target, newDeleteOptions(t))
		defer closeAll()
		result := make(chan error)
		go func() { result <- older.CatchUp(t.Context()) }()
		<-creation.reached

		source.deleteKey("key")
		pauseDelete(source, target, "key", func() {
			close(creation.released)
			<-completion.reached
		})
		source.putText("key", "a")
		requireCatchUp(source, target, newDeleteOptions(t))
		target.requireText("key", "a")
		close(completion.released)
		require.NoError(t, <-result)
		content, _ := target.readText("key")
		testutil.RequireKnownIssue(t, content == "b", "the key has returned to an older version")
	})
}

func TestKnownIssueLateOverwriteChangesFileOfRun(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		breakRunByLateOverwrite(source, target)
		content, _ := target.readText("42/a")
		testutil.RequireKnownIssue(t, content == "2", "the file differs from its manifest")
	})
}
