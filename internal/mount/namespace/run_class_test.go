package namespace

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const largeFileBytes = 2 << 20

var jsonOptions = client.PutOptions{SystemMetadata: map[string]string{"Content-Type": "application/json"}}

func generateLargeFile() string { return string(testutil.GenerateBytes(largeFileBytes)) }

func (f *fixture) getObject(key string) string {
	var content bytes.Buffer
	_, err := f.store.GetTo(f.Context(), bucket, key, &content, client.GetOptions{})
	require.NoError(f, err)
	return content.String()
}

func (f *fixture) statObject(key string) client.ObjectInfo {
	info, err := f.store.Stat(f.Context(), bucket, key)
	require.NoError(f, err)
	return info
}

func (f *fixture) copyManifest(sourcePrefix, targetPrefix string) {
	f.putObject(targetPrefix+"/manifest.json", f.getObject(sourcePrefix+"/manifest.json"), jsonOptions)
}

func (f *fixture) publishInPlace(prefix string) {
	_, err := f.store.PublishInPlace(f.Context(), bucket, prefix, client.PublishInPlaceOptions{})
	require.NoError(f, err)
}

func (f *fixture) enableRetention() {
	require.NoError(f, f.store.UpdateBucket(f.Context(), bucket, client.BucketUpdate{Retention: new(time.Hour)}))
}

func (f *fixture) enableVersioning() {
	update := client.BucketUpdate{Versioning: new(client.VersioningEnabled)}
	require.NoError(f, f.store.UpdateBucket(f.Context(), bucket, update))
}

func (f *fixture) removeAndUndelete(prefix string) {
	f.removePrefix(prefix)
	_, err := f.store.UndeletePrefix(f.Context(), bucket, prefix, client.UndeletePrefixOptions{})
	require.NoError(f, err)
}

// requireOpenWithoutRead opens a large file in a new Namespace.
func (f *fixture) requireOpenWithoutRead(path string) {
	f.Helper()
	f.mountPrefix("")
	initialBytes := f.objects.GetReadBytes()
	file, err := f.Open(f.requireEntry(path))
	require.NoError(f, err)
	file.Close()
	require.Less(f, int(f.objects.GetReadBytes()-initialBytes), largeFileBytes/2, path)
}

func TestListedVersionNumberProvesNoContent(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("original", contents{"reads": "listed"})
		f.putMultipartObject("copy/reads", "forged")
		// The versions of a copy belong to other keys, and this one is equal by chance.
		manifest := strings.Replace(f.getObject("original/manifest.json"),
			fmt.Sprintf(`"version":%d,`, f.statObject("original/reads").Version),
			fmt.Sprintf(`"version":%d,`, f.statObject("copy/reads").Version), 1)
		forged := f.statObject("copy/reads")
		require.NoError(t, f.store.MakeImmutable(f.Context(), bucket, forged.Key, forged.Version))
		f.enableVersioning()
		f.deleteObject("copy/reads")
		f.putObject("copy/reads", "listed", client.PutOptions{})
		f.putObject("copy/manifest.json", manifest, jsonOptions)
		f.publishInPlace("copy")
		entry := f.requireEntry("copy/reads")
		listed := f.statObject("copy/reads")
		f.deleteObject("copy/reads")
		options := client.DeleteVersionOptions{}
		_, err := f.store.DeleteVersion(f.Context(), bucket, listed.Key, listed.VersionID, options)
		require.NoError(t, err)
		_, err = f.readFile(entry)
		require.ErrorIs(t, err, objectio.ErrVersionChanged)
	})
}

func TestRejectedVersionIsNotServed(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.enableVersioning()
		f.publishRun("original", contents{"reads": "listed"})
		f.putMultipartObject("copy/reads", "forged")
		f.copyManifest("original", "copy")
		require.False(t, f.requireEntry("copy/reads").BelongsToRun())
		f.putObject("copy/reads", "listed", client.PutOptions{})
		time.Sleep(time.Second)
		require.True(t, f.requireEntry("copy/reads").BelongsToRun())
		listed := f.statObject("copy/reads")
		f.deleteObject("copy/reads")
		options := client.DeleteVersionOptions{}
		_, err := f.store.DeleteVersion(f.Context(), bucket, listed.Key, listed.VersionID, options)
		require.NoError(t, err)
		_, err = f.readFile(f.requireEntry("copy/reads"))
		require.ErrorIs(t, err, objectio.ErrVersionChanged)
	})
}

func TestCheckOfACopyDelaysOnlyTheCallsInsideIt(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		run := contents{"empty/": "", "reads": generateLargeFile()}
		f.publishRun("original", run)
		f.putMultipartObject("copies/1/reads", run["reads"])
		f.copyManifest("original", "copies/1")
		for _, node := range f.cluster.ListNodes(config.RoleStorage) {
			f.cluster.Network.Block(node.Config.Name, "reader")
		}
		entries, err := f.List(f.requireEntry("copies"))
		require.NoError(t, err)
		require.Len(t, entries, 1)
		directory := f.requireEntry("copies/1")
		_, err = f.LookUp(directory, "empty")
		require.Error(t, err)
		require.NotErrorIs(t, err, fs.ErrNotExist)

		time.AfterFunc(5*time.Second, f.cluster.Network.Heal)
		require.True(t, run["reads"] == f.readTree(directory)["reads"])
		f.requireEntry("copies/1/empty")
		require.Equal(t, directory.ID, f.requireEntry("copies/1").ID)

		f.mountPrefix("copies")
		initialBytes := f.objects.GetReadBytes()
		_, err = f.List(f.GetRoot())
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Less(t, int(f.objects.GetReadBytes()-initialBytes), largeFileBytes/2)
	})
}

func TestOpenReadsNoMultipartFileThatACommitterHasVerified(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.enableRetention()
		content := generateLargeFile()
		for _, prefix := range []string{"in-place", "confirmed", "undeleted", "adopted"} {
			f.putMultipartObject(prefix+"/reads", content)
		}
		f.publishInPlace("in-place")
		f.copyManifest("in-place", "confirmed")
		f.publishInPlace("confirmed")
		f.copyManifest("in-place", "undeleted")
		f.removeAndUndelete("undeleted")
		f.publishRun("adopted", contents{"reads": content})
		// An S3 tool changes the metadata of a large object with a multipart upload.
		f.publishRun("rewritten", contents{"reads": content})
		f.putMultipartObject("rewritten/reads", content)
		f.removeAndUndelete("in-place")
		for _, prefix := range []string{"in-place", "confirmed", "undeleted", "adopted", "rewritten"} {
			f.requireOpenWithoutRead(prefix + "/reads")
		}
	})
}

func TestOpenReadsNoFileThatAnEarlierReleaseHasPublishedInPlace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.ConfigureEnvironment = func(_ string, environment *node.Environment) {
				environment.Revision = protocol.Revision4
			}
		})
		f := &fixture{T: t, cluster: cluster, store: cluster.NewClient("writer")}
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		f.putMultipartObject("42/reads", generateLargeFile())
		f.publishInPlace("42")
		f.requireOpenWithoutRead("42/reads")
		f.enableRetention()
		f.removeAndUndelete("42")
		f.requireOpenWithoutRead("42/reads")
	})
}

func TestChangeOfMetadataKeepsTheRun(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42", contents{"reads": "1", "empty/": ""})
		f.putObject("42/manifest.json", f.getObject("42/manifest.json"), client.PutOptions{})
		f.requireTree(contents{"42/": "", "42/reads": "1", "42/empty/": ""})

		// A run of v0.4.0 has no mark either.
		immutableOptions := jsonOptions
		immutableOptions.IsImmutable = true
		f.putObject("unmarked/reads", "1", client.PutOptions{IsImmutable: true})
		f.putObject("unmarked/manifest.json", f.getObject("42/manifest.json"), immutableOptions)
		for range 2 {
			f.putObject("unmarked/manifest.json", f.getObject("42/manifest.json"), client.PutOptions{})
			time.Sleep(time.Second)
			require.Equal(t, contents{"reads": "1", "empty/": ""}, f.readTree(f.requireEntry("unmarked")))
		}
	})
}

func TestObjectsStayVisibleDuringAPublishInPlace(t *testing.T) {
	testObjectsStayVisible(t, func(f *fixture, _ contents) { f.publishInPlace("42") })
}

func TestObjectsStayVisibleDuringAPublishOfTheSameFiles(t *testing.T) {
	testObjectsStayVisible(t, func(f *fixture, run contents) { f.publishRun("42", run) })
}

func testObjectsStayVisible(t *testing.T, publish func(*fixture, contents)) {
	runInCluster(t, func(f *fixture) {
		const objectCount = 30
		run := contents{"multipart": "content"}
		f.putMultipartObject("42/multipart", "content")
		for index := range objectCount - 1 {
			run[fmt.Sprint(index)] = ""
			f.putObject(fmt.Sprint("42/", index), "", client.PutOptions{})
		}
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.SetDelay("writer", node.Config.Name, 200*time.Millisecond)
		}
		ctx, cancel := context.WithCancel(f.Context())
		go func() {
			defer cancel()
			publish(f, run)
		}()
		for ctx.Err() == nil {
			entries, err := f.List(f.requireEntry("42"))
			require.NoError(t, err)
			require.Len(t, entries, objectCount)
			time.Sleep(50 * time.Millisecond)
		}
		// This is the first step of a removal.
		f.deleteObject("42/manifest.json")
		f.requireTree(contents{})
	})
}

func TestCallThatOverlapsTheCommitInPlaceFindsTheObjects(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		const roundTripTime = time.Second
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.SetDelay("reader", node.Config.Name, roundTripTime)
		}
		// The whole publish falls between any two requests of the call.
		for index := range 8 {
			prefix := fmt.Sprint(index/2, "-", index%2)
			f.putObject(prefix+"/reads", "", client.PutOptions{})
			directory := f.requireEntry(prefix)
			var publisher sync.WaitGroup
			publisher.Go(func() {
				time.Sleep(time.Duration(index/2)*roundTripTime + roundTripTime/4)
				f.publishInPlace(prefix)
			})
			time.Sleep(MaxObservationAge)
			if index%2 == 0 {
				entries, err := f.List(directory)
				require.NoError(t, err)
				require.Len(t, entries, 1, prefix)
			} else {
				_, err := f.LookUp(directory, "reads")
				require.NoError(t, err, prefix)
			}
			publisher.Wait()
		}
	})
}

func TestNestedRunKeepsItsEntriesInsideARunThatListsIt(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("lab/42", contents{"empty/": "", "data/empty/": "", "data/reads": "1"})
		f.publishInPlace("lab")
		expected := contents{"empty/": "", "data/": "", "data/empty/": "", "data/reads": "1"}
		expected["manifest.json"] = f.getObject("lab/42/manifest.json")
		require.Equal(t, expected, f.readTree(f.requireEntry("lab/42")))
	})
}

func TestFileOfARunOutsideTheGrantIsAnErrorAndNoAbsence(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42", contents{"a/reads": "1", "a/lane/reads": "2", "b/reads": "3"})
		f.publishRun("lab/a/unfinished", contents{"reads": "4"})
		f.deleteObject("lab/a/unfinished/manifest.json")
		f.putObject("lab/a/notes", "plain", client.PutOptions{})
		grants := []admin.Grant{
			{Bucket: bucket, Prefix: "42/a/", CanRead: true}, {Bucket: bucket, Prefix: "lab/a/", CanRead: true},
		}
		key, err := admin.CreateKey(f.Context(), f.cluster.NewRouter("admin"), "reader", false, grants)
		require.NoError(t, err)
		clientConfig := f.cluster.NewClientConfig("reader")
		clientConfig.AccessKey = key.ID
		clientConfig.SecretKey = key.Secret
		objects, err := objectio.New(clientConfig)
		require.NoError(t, err)
		defer objects.Close()
		f.Namespace, err = New(f.Context(), objects, bucket, "")
		require.NoError(t, err)

		for _, path := range []string{"42/a", "42/a/lane"} {
			_, err = f.List(f.requireEntry(path))
			require.ErrorIs(t, err, errRunUndecided, path)
			_, err = f.resolvePath(path + "/reads")
			require.ErrorIs(t, err, errRunUndecided, path)
		}
		require.Equal(t, contents{"a/": "", "a/notes": "plain"}, f.readTree(f.requireEntry("lab")))

		// No grant is below this prefix, so the key learns nothing about it.
		mayExist, err := f.runs.MayHaveManifest(f.Context(), bucket, "other/manifest.json")
		require.NoError(t, err)
		require.True(t, mayExist)
	})
}
