package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newRunFiles takes pairs of a path and a content.
func newRunFiles(pairs ...string) fstest.MapFS {
	files := fstest.MapFS{}
	for index := 0; index < len(pairs); index += 2 {
		files[pairs[index]] = &fstest.MapFile{Data: []byte(pairs[index+1])}
	}
	return files
}

// publishAndDelete leaves a retained run that is older than every later write.
func (f *fixture) publishAndDelete(prefix string, files fstest.MapFS) client.RunInfo {
	run := f.publishFiles(bucket, prefix, files)
	f.deletePrefix(bucket, prefix)
	time.Sleep(time.Second)
	return run
}

func TestUndeletePrefixDestroysNoNullVersion(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.publishFiles(bucket, "run", newRunFiles("a", "earlier"))
		f.setVersioning(client.VersioningEnabled)
		f.deletePrefix(bucket, "run")
		later := f.publishFiles(bucket, "run", newRunFiles("a", "later"))
		f.setVersioning(client.VersioningSuspended)

		options := client.UndeletePrefixOptions{ManifestVersionID: client.NullVersionID}
		_, err := f.store.UndeletePrefix(f.ctx, bucket, "run", options)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorContains(t, err, "enable versioning first")
		require.NoError(t, f.verifyStoredRun(bucket, "run"))

		f.deleteVersion("run/manifest.json", later.ManifestInfo.VersionID)
		_, err = f.undeletePrefix(bucket, "run")
		require.ErrorContains(t, err, "enable versioning first")

		// No later map replaces this one, so only the shard knows of the suspension.
		router := f.NewRouter("outdated")
		view, err := router.Refresh(f.ctx)
		require.NoError(t, err)
		outdated := view.Delta(0).CloneVT()
		outdated.Epoch += 1000
		outdated.Buckets[0].RetentionPolicy.Versioning = protocol.Versioning_VERSIONING_ENABLED
		router.Install(outdated)
		_, err = f.newClient("outdated", objectio.WithRouter(router)).UndeletePrefix(f.ctx, bucket, "run", options)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)

		f.setVersioning(client.VersioningEnabled)
		_, err = f.undeletePrefix(bucket, "run")
		require.NoError(t, err)
		f.requireContent("run/a", []byte("earlier"))
	})
}

// observedConnection calls onWrite before each write.
type observedConnection struct {
	net.Conn
	onWrite func([]byte)
}

func (c observedConnection) Write(data []byte) (int, error) {
	c.onWrite(data)
	return c.Conn.Write(data)
}

func TestUndeletePrefixKeepsRunThatIsPublishedMeanwhile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		// With their markers, these fill the first page of a listing.
		files := fstest.MapFS{}
		for index := range client.MaxPageSize / 2 {
			files[fmt.Sprint(index)] = &fstest.MapFile{}
		}
		f.publishAndDelete("project/1", files)
		f.publishAndDelete("project/2", newRunFiles("earlier", "earlier"))

		// The first request for this key follows the first page of the second listing.
		var hasPublished atomic.Bool
		directory := writeRun(t, newRunFiles("later", "later"))
		publishOnce := func(data []byte) {
			if bytes.Contains(data, []byte("project/1/manifest.json")) && !hasPublished.Swap(true) {
				_, err := f.publishRun(directory, "project/2")
				assert.NoError(t, err)
			}
		}
		clientConfig := f.NewClientConfig("undelete")
		dial := clientConfig.Dial
		clientConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dial(ctx, address)
			return observedConnection{connection, publishOnce}, err
		}
		store, err := client.New(clientConfig)
		require.NoError(t, err)
		defer store.Close()
		_, err = store.UndeletePrefix(f.ctx, bucket, "project", client.UndeletePrefixOptions{})
		require.NoError(t, err)
		f.requireDownload("project/2", newRunFiles("later", "later"))
		f.requireAbsent("project/2/earlier")
	})
}

func TestUndeletePrefixFollowsEnclosingManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		inner := f.publishAndDelete("run/lane", newRunFiles("reads", "earlier", "obsolete", "obsolete"))
		f.publishAndDelete("run/other", newRunFiles("reads", "other"))
		f.publishFiles(bucket, "run", newRunFiles("lane/reads", "later"))
		require.NoError(t, f.deleteKey("run/lane/reads"))
		f.putData("run/lane/reads", []byte("replacement"))
		require.NoError(t, f.deleteKey("run/lane/reads"))

		options := client.UndeletePrefixOptions{ManifestVersionID: inner.ManifestInfo.VersionID, IsDryRun: true}
		_, err := f.store.UndeletePrefix(f.ctx, bucket, "run/lane", options)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorContains(t, err, `the current run of "run/manifest.json"`)

		keys, err := f.undeletePrefix(bucket, "run/lane")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorContains(t, err, `"run/lane/manifest.json": precondition failed: the run stays deleted`)
		require.Equal(t, []string{"run/lane/reads"}, keys)
		require.NoError(t, f.verifyStoredRun(bucket, "run"))

		_, err = f.undeletePrefix(bucket, "run/other")
		require.NoError(t, err)
		require.NoError(t, f.verifyStoredRun(bucket, "run/other"), "the enclosing run has no file there")
	})
}

func TestUndeletePrefixSkipsRunThatConflictsWithCurrentNestedRun(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		f.publishAndDelete("project", newRunFiles("42/reads", "earlier", "42/obsolete", "", "notes", ""))
		f.publishAndDelete("project/43", newRunFiles("reads", "43"))
		f.publishFiles(bucket, "project/42", newRunFiles("reads", "later"))

		keys, err := f.undeletePrefix(bucket, "")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorContains(t, err, `"project/42/reads" than the current run of "project/42/manifest.json"`)
		require.Equal(t, []string{"project/43/reads", "project/43/manifest.json"}, keys)
		require.NoError(t, f.verifyStoredRun(bucket, "project/42"))
	})
}

func TestUndeletePrefixReadsEveryMultipartFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setVersioning(client.VersioningEnabled)
		otherContent := bytes.Repeat([]byte{1}, smallSize)
		f.putMultipart("run/a", otherContent)
		require.NoError(t, f.deleteKey("run/a"))
		run := f.publishFiles(bucket, "run", generateNestedRun())
		f.deleteVersion("run/a", client.VersionID(run.Manifest.Files[0].Version))
		for _, prepare := range []func(){
			func() {},
			func() { f.putMultipart("run/a", otherContent) },
			func() { f.deletePrefix(bucket, "run") },
		} {
			prepare()
			_, err := f.undeletePrefix(bucket, "run")
			require.ErrorIs(t, err, client.ErrNotFound)
			require.ErrorContains(t, err, "run/a")
		}
		f.requireAbsent("run/manifest.json")
	})
}

func TestUndeletePrefixRestoresCopiedManifestAsFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		copied := f.copyManifest("input", newRunFiles("reads", "reads"))
		f.publishAndDelete("analysis", newRunFiles("input/manifest.json", copied, "variants", ""))

		_, err := f.undeletePrefix(bucket, "analysis")
		require.NoError(t, err)
		require.NoError(t, f.verifyStoredRun(bucket, "analysis"))
	})
}

// copyManifest publishes files, and returns the text of their manifest.
func (f *fixture) copyManifest(prefix string, files fstest.MapFS) string {
	reader := f.openObject(f.publishFiles(bucket, prefix, files).ManifestInfo.Key, client.GetOptions{})
	defer reader.Close()
	var text bytes.Buffer
	_, err := reader.WriteTo(&text)
	require.NoError(f.t, err)
	return text.String()
}

func TestUndeletePrefixKeepsCurrentRunOverMultipartFileOfSameSize(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		earlier := bytes.Repeat([]byte{1}, smallSize)
		later := bytes.Repeat([]byte{2}, smallSize)
		f.putMultipart("run/lane/a", earlier)
		f.publishAndDelete("run", newRunFiles("lane/a", string(earlier)))
		f.publishFiles(bucket, "run/lane", newRunFiles("a", string(later)))
		_, err := f.undeletePrefix(bucket, "run")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.NoError(t, f.verifyStoredRun(bucket, "run/lane"))
	})
}

func TestUndeletePrefixRefusesBeforeDeletingLaterManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		earlierCopy := f.copyManifest("earlier", newRunFiles("reads", "earlier"))
		laterCopy := f.copyManifest("later", newRunFiles("reads", "later"))
		for index, copied := range []string{earlierCopy, laterCopy} {
			prefix := fmt.Sprint(index)
			earlier := f.publishAndDelete(prefix, newRunFiles("lane/reads", "earlier", "lane/manifest.json", copied))
			f.publishFiles(bucket, prefix, newRunFiles("lane/reads", "later", "lane/manifest.json", laterCopy))
			for _, isDryRun := range []bool{true, false} {
				_, err := f.store.UndeletePrefix(f.ctx, bucket, prefix, client.UndeletePrefixOptions{
					ManifestVersionID: earlier.ManifestInfo.VersionID, IsDryRun: isDryRun,
				})
				require.ErrorIs(t, err, client.ErrPreconditionFailed)
				require.ErrorContains(t, err, prefix+"/lane/manifest.json")
				require.NoError(t, f.verifyStoredRun(bucket, prefix))
			}
		}
	})
}

func TestUndeletePrefixRestoresNoNestedManifestWithoutItsFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setVersioning(client.VersioningEnabled)
		copied := f.copyManifest("lane", newRunFiles("reads", "reads"))
		run := f.publishAndDelete("run", newRunFiles("lane/manifest.json", copied, "lane/reads", "reads"))
		f.deleteVersion("run/lane/reads", client.VersionID(run.Manifest.Files[1].Version))
		f.putData("run/lane/manifest.json", []byte("a newer version"))
		require.NoError(t, f.deleteKey("run/lane/manifest.json"))

		_, err := f.undeletePrefix(bucket, "run")
		require.ErrorIs(t, err, client.ErrNotFound)
		f.requireAbsent("run/lane/manifest.json")
	})
}
