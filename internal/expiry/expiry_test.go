package expiry_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/expiry"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	bucket = "scratch"
	age    = 20 * time.Second
	// passTimeout exceeds the interval between two passes.
	passTimeout = 8 * time.Second
)

type fixture struct {
	*testing.T
	cluster *simcluster.Cluster
	store   *client.Client
}

func runWithBucket(t *testing.T, options client.BucketOptions, test func(*fixture)) {
	runInConfiguredCluster(t, nil, options, test)
}

func runInConfiguredCluster(
	t *testing.T, configure func(*simcluster.Options), options client.BucketOptions, test func(*fixture),
) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, configure)
		f := &fixture{T: t, cluster: cluster, store: cluster.NewClient("user")}
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket, options))
		test(f)
	})
}

func (f *fixture) setRules(rules ...client.LifecycleRule) {
	require.NoError(f, f.store.UpdateBucket(f.Context(), bucket, client.BucketUpdate{LifecycleRules: &rules}))
}

func (f *fixture) putKeys(keys ...string) {
	var group errgroup.Group
	group.SetLimit(64)
	for _, key := range keys {
		group.Go(func() error {
			_, err := f.store.Put(f.Context(), bucket, key, strings.NewReader(key), client.PutOptions{})
			return err
		})
	}
	require.NoError(f, group.Wait())
}

func (f *fixture) listKeys() (keys []string) {
	for entry, err := range f.store.List(f.Context(), bucket, client.ListOptions{}) {
		require.NoError(f, err)
		keys = append(keys, entry.Key)
	}
	return keys
}

func (f *fixture) listVersions() (entries []client.VersionEntry) {
	for entry, err := range f.store.ListVersions(f.Context(), bucket, client.ListVersionsOptions{}) {
		require.NoError(f, err)
		entries = append(entries, entry)
	}
	return entries
}

// startEarlyPass starts one pass whose clock is two hours ahead, so that the servers' own passes find nothing due.
// Each of its requests takes requestDelay. The channel receives its result.
func (f *fixture) startEarlyPass(requestDelay time.Duration, isClockConfirmed bool) <-chan error {
	options := expiry.Options{
		Client: f.cluster.NewObjectClient("expiry"), Router: f.cluster.NewRouter("expiry"),
		ReadConfirmedTime: func() (time.Time, bool) { return time.Now().Add(2 * time.Hour), isClockConfirmed },
	}
	view, err := options.Router.Refresh(f.Context())
	require.NoError(f, err)
	_, err = options.Client.ListPage(f.Context(), bucket, client.ListOptions{})
	require.NoError(f, err)
	for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
		f.cluster.Network.SetDelay("expiry", node.Config.Name, requestDelay)
	}
	result := make(chan error, 1)
	go func() { result <- expiry.ApplyRules(f.Context(), options, view.BucketByName(bucket)) }()
	return result
}

func TestRulesSelectByPrefixAndAge(t *testing.T) {
	runWithBucket(t, client.BucketOptions{}, func(f *fixture) {
		f.setRules(
			client.LifecycleRule{Prefix: "tmp/", ObjectAge: age, UploadAge: age},
			client.LifecycleRule{ObjectAge: time.Hour},
			client.LifecycleRule{Prefix: "disabled/", ObjectAge: age, IsDisabled: true})
		createUpload := func(key string) {
			_, err := f.store.CreateUpload(f.Context(), bucket, key, client.UploadOptions{})
			require.NoError(f, err)
		}
		f.putKeys("tmp/old", "tmp/rewritten", "tmp2", "disabled/a", "tmp/"+strings.Repeat("x", 1018)+"/a")
		createUpload("tmp/old")
		time.Sleep(age - time.Second)
		require.Len(f, f.listKeys(), 5)
		f.putKeys("tmp/rewritten")
		createUpload("tmp/young")
		time.Sleep(passTimeout)
		expectedKeys := []string{"disabled/a", "tmp/rewritten", "tmp2"}
		require.Equal(f, expectedKeys, f.listKeys())
		page, err := f.store.ListUploads(f.Context(), bucket, client.ListUploadsOptions{})
		require.NoError(f, err)
		require.Len(f, page.Uploads, 1)
		require.Equal(f, "tmp/young", page.Uploads[0].Key)

		f.setRules()
		time.Sleep(age + passTimeout)
		require.Equal(f, expectedKeys, f.listKeys())
	})
}

func TestFilesWaitForEveryEnclosingManifest(t *testing.T) {
	runWithBucket(t, client.BucketOptions{Retention: time.Hour}, func(f *fixture) {
		f.setRules(
			client.LifecycleRule{Prefix: "due/", ObjectAge: time.Hour},
			client.LifecycleRule{Prefix: "young/", ObjectAge: 3 * time.Hour},
			client.LifecycleRule{Prefix: "young/a/", ObjectAge: time.Hour})
		expectedKeys := []string{"young/a/file", "young/a/manifest.json", "young/manifest.json"}
		expectedOrder := []string{"due/manifest.json", "due/a/manifest.json", "due/a/file"}
		f.putKeys(expectedKeys...)
		f.putKeys(expectedOrder...)
		require.NoError(f, <-f.startEarlyPass(10*time.Millisecond, true))
		require.Equal(f, expectedKeys, f.listKeys())
		deletionTimes := map[string]time.Time{}
		for _, entry := range f.listVersions() {
			deletionTimes[entry.Key] = entry.RetiredAt
		}
		for index, key := range expectedOrder[1:] {
			require.Greater(f, deletionTimes[key], deletionTimes[expectedOrder[index]], key)
		}
	})
}

func TestUncoveredManifestKeepsFilesOnlyIfItMayListOne(t *testing.T) {
	runWithBucket(t, client.BucketOptions{}, func(f *fixture) {
		for prefix, path := range map[string]string{"listing": "tmp/file", "unrelated": "data/file"} {
			directory := f.TempDir()
			require.NoError(f, os.CopyFS(directory, fstest.MapFS{path: {}}))
			_, err := f.store.Publish(f.Context(), directory, bucket, prefix, client.PublishOptions{})
			require.NoError(f, err)
		}
		laterManifest := strings.NewReader(`{"format_version": 99, "files": []}`)
		_, err := f.store.Put(f.Context(), bucket, "later/manifest.json", laterManifest, client.PutOptions{})
		require.NoError(f, err)
		f.putKeys("manifest.json", "later/tmp/file", "listing/tmp/unlisted", "tmp/file", "unrelated/tmp/file")
		var rules []client.LifecycleRule
		for _, prefix := range []string{"later/tmp/", "listing/tmp/", "tmp/", "unrelated/tmp/"} {
			rules = append(rules, client.LifecycleRule{Prefix: prefix, ObjectAge: age})
		}
		f.setRules(rules...)
		time.Sleep(age + 2*passTimeout)
		require.Equal(f, []string{
			"later/manifest.json", "later/tmp/file", "listing/manifest.json", "listing/tmp/file",
			"listing/tmp/unlisted", "manifest.json", "unrelated/data/file", "unrelated/manifest.json",
		}, f.listKeys())
	})
}

func TestWriteAfterListingSurvives(t *testing.T) {
	const requestDelay = 100 * time.Millisecond
	runWithBucket(t, client.BucketOptions{Versioning: client.VersioningEnabled}, func(f *fixture) {
		f.setRules(client.LifecycleRule{ObjectAge: time.Hour})
		f.putKeys("key")
		result := f.startEarlyPass(requestDelay, true)
		time.Sleep(requestDelay * 5 / 2)
		f.putKeys("key")
		require.NoError(f, <-result)
		require.Equal(f, []string{"key"}, f.listKeys())

		f.setRules(client.LifecycleRule{NoncurrentAge: time.Hour})
		options := client.UndeleteOptions{VersionID: f.listVersions()[1].VersionID}
		result = f.startEarlyPass(requestDelay, true)
		time.Sleep(requestDelay * 5 / 2)
		_, err := f.store.Undelete(f.Context(), bucket, "key", options)
		require.NoError(f, err)
		require.NoError(f, <-result)
		require.Len(f, f.listVersions(), 2)
	})
}

func TestNoncurrentVersionsExpireBeforeTheirMarkers(t *testing.T) {
	runWithBucket(t, client.BucketOptions{Versioning: client.VersioningEnabled}, func(f *fixture) {
		f.setRules(client.LifecycleRule{NoncurrentAge: age, RemovesDeleteMarkers: true})
		f.putKeys("deleted", "replaced")
		time.Sleep(age)
		f.putKeys("replaced")
		for _, key := range []string{"deleted", "deleted", "unused"} {
			_, err := f.store.Delete(f.Context(), bucket, key, client.DeleteOptions{})
			require.NoError(f, err)
		}
		time.Sleep(age - time.Second)
		require.Len(f, f.listVersions(), 5)
		time.Sleep(2 * passTimeout)
		require.Len(f, f.listVersions(), 1)
		require.Equal(f, []string{"replaced"}, f.listKeys())

		err := f.store.UpdateBucket(f.Context(), bucket, client.BucketUpdate{Retention: new(time.Hour)})
		require.ErrorContains(f, err, "cannot be combined with a retention")
	})
}

func TestOneWrongClockExpiresNothing(t *testing.T) {
	const year = 365 * 24 * time.Hour
	runWithBucket(t, client.BucketOptions{}, func(f *fixture) {
		// The second rule shortens the interval between passes.
		f.setRules(client.LifecycleRule{ObjectAge: time.Hour}, client.LifecycleRule{Prefix: "tmp/", ObjectAge: age})
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			for _, offset := range []time.Duration{year, -year} {
				node.Kill()
				node.SetClockOffset(offset)
				require.NoError(f, node.Start())
				time.Sleep(passTimeout)
				f.putKeys(fmt.Sprint(node.Config.Name, offset))
			}
			node.SetClockOffset(0)
			time.Sleep(passTimeout)
		}
		require.ErrorContains(f, <-f.startEarlyPass(0, false), "has not confirmed")
		require.Len(f, f.listKeys(), 6)
	})
}

func TestAnotherServerFinishesAnInterruptedPass(t *testing.T) {
	runWithBucket(t, client.BucketOptions{}, func(f *fixture) {
		keys := []string{"run/manifest.json"}
		for index := range client.MaxPageSize + 100 {
			keys = append(keys, fmt.Sprintf("run/%04d", index))
		}
		f.putKeys(keys...)
		f.setRules(client.LifecycleRule{ObjectAge: time.Millisecond})
		view, err := f.cluster.NewRouter("admin").Refresh(f.Context())
		require.NoError(f, err)
		shardID := protocol.ComputeShardID(view.BucketByName(bucket).Id, "", view.Settings().ShardCount)
		leader := f.cluster.GetLeader(shardID)
		for deadline := time.Now().Add(passTimeout); (err == nil) && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
			_, err = f.store.Stat(f.Context(), bucket, keys[1])
		}
		require.ErrorIs(f, err, client.ErrNotFound)
		remainingKeys := f.listKeys()
		leader.Kill()
		require.NotEmpty(f, remainingKeys, "the rate limit has not delayed the pass")
		require.NotContains(f, remainingKeys, keys[0])
		time.Sleep(2 * passTimeout)
		require.Empty(f, f.listKeys())
	})
}

func TestPublishedOldFilesStayAndExpiredRunCanBeUndeleted(t *testing.T) {
	runWithBucket(t, client.BucketOptions{Retention: time.Hour}, func(f *fixture) {
		directory := f.TempDir()
		require.NoError(f, os.WriteFile(filepath.Join(directory, "file"), []byte("run/file"), 0o600))
		f.setRules(client.LifecycleRule{ObjectAge: age})
		f.putKeys("run/file")
		time.Sleep(age - time.Second)
		run, err := f.store.Publish(f.Context(), directory, bucket, "run", client.PublishOptions{})
		require.NoError(f, err)
		require.Zero(f, run.TransferredCount)
		time.Sleep(passTimeout)
		require.Equal(f, []string{"run/file", "run/manifest.json"}, f.listKeys())
		require.Equal(f, f.listVersions()[0].Version, run.Manifest.Files[0].Version)

		time.Sleep(age + passTimeout)
		require.Empty(f, f.listKeys())
		_, err = f.store.UndeletePrefix(f.Context(), bucket, "run", client.UndeletePrefixOptions{})
		require.NoError(f, err)
		time.Sleep(passTimeout)
		require.Equal(f, []string{"run/file", "run/manifest.json"}, f.listKeys())
	})
}

func TestNullMarkerAddedAfterListingSurvives(t *testing.T) {
	const requestDelay = 100 * time.Millisecond
	runWithBucket(t, client.BucketOptions{Versioning: client.VersioningEnabled}, func(f *fixture) {
		deleteKey := func() {
			_, err := f.store.Delete(f.Context(), bucket, "key", client.DeleteOptions{})
			require.NoError(f, err)
		}
		f.putKeys("key")
		update := client.BucketUpdate{Versioning: new(client.VersioningSuspended)}
		require.NoError(f, f.store.UpdateBucket(f.Context(), bucket, update))
		deleteKey()
		_, err := f.store.Undelete(f.Context(), bucket, "key", client.UndeleteOptions{})
		require.NoError(f, err)
		f.setRules(client.LifecycleRule{RemovesDeleteMarkers: true})
		result := f.startEarlyPass(requestDelay, true)
		time.Sleep(requestDelay * 5 / 2)
		deleteKey()
		require.NoError(f, <-result)
		require.Empty(f, f.listKeys())
	})
}
