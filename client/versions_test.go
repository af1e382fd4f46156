package client_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const shortTimer = 4 * time.Second

func useShortTimers(options *simcluster.Options) {
	options.Settings.ReadLease.Duration = shortTimer
	options.Settings.StageTimeout.Duration = shortTimer
}

func (f *fixture) setRetention(retention time.Duration) {
	update := client.BucketUpdate{Retention: &retention, MayShortenRetention: true}
	require.NoError(f.t, f.store.UpdateBucket(f.ctx, bucket, update))
}

func (f *fixture) setVersioning(versioning client.Versioning) {
	require.NoError(f.t, f.store.UpdateBucket(f.ctx, bucket, client.BucketUpdate{Versioning: &versioning}))
}

func (f *fixture) deleteVersion(key string, versionID client.VersionID) client.Outcome {
	f.t.Helper()
	outcome, err := f.store.DeleteVersion(f.ctx, bucket, key, versionID, client.DeleteVersionOptions{})
	require.NoError(f.t, err)
	return outcome
}

func (f *fixture) requireHistory(key string, expected ...client.VersionID) {
	f.t.Helper()
	var listed []client.VersionID
	for entry, err := range f.store.ListKeyVersions(f.ctx, bucket, key, 2) {
		require.NoError(f.t, err)
		require.Equal(f.t, len(listed) == 0, entry.IsLatest)
		listed = append(listed, entry.VersionID)
	}
	require.Equal(f.t, expected, listed)
}

func (f *fixture) requireUsage(prefix string, expected client.Usage) {
	f.t.Helper()
	usage, err := f.store.GetUsage(f.ctx, bucket, prefix)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, usage)
}

func (f *fixture) checkCluster() *admin.CheckResult {
	result, err := admin.CheckCluster(f.ctx, f.NewRouter("observer"), admin.CheckOptions{})
	require.NoError(f.t, err)
	return result
}

func TestUndeleteIsOneNewWrite(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		data := testutil.GenerateBytes(smallSize)
		original := f.putData("key", data)
		_, err := f.store.Undelete(f.ctx, bucket, "key", client.UndeleteOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		_, err = f.store.Undelete(f.ctx, bucket, "absent", client.UndeleteOptions{})
		require.ErrorIs(t, err, client.ErrNotFound)
		require.NoError(t, f.deleteKey("key"))
		require.NoError(t, f.deleteKey("key"))
		watcher, err := f.store.Watch(f.ctx, bucket, client.WatchOptions{})
		require.NoError(t, err)
		defer watcher.Close()

		options := client.UndeleteOptions{Identity: client.Identity{WriteID: f.store.NewWriteID()}}
		outcome, err := f.store.Undelete(f.ctx, bucket, "key", options)
		require.NoError(t, err)
		require.Greater(t, outcome.Version, original.Version)
		require.Equal(t, original.VersionID, outcome.SourceVersionID)
		require.EqualValues(t, outcome.Version, outcome.VersionID)
		f.requireContent("key", data)
		events, err := watcher.ReadObjects(f.ctx)
		require.NoError(t, err)
		require.Equal(t, outcome.Version, events[0].Version)

		require.NoError(t, f.deleteKey("key"))
		repeated, err := f.store.Undelete(f.ctx, bucket, "key", options)
		require.NoError(t, err)
		require.Equal(t, outcome, repeated)
		f.requireAbsent("key")
		_, err = f.store.Delete(f.ctx, bucket, "key", client.DeleteOptions{Identity: options.Identity})
		require.ErrorIs(t, err, client.ErrWriteIDConflict)
	})
}

func TestVersioningKeepsOneNullVersion(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const null = client.NullVersionID
		require.Equal(t, null, f.putData("key", []byte("null")).VersionID)
		f.putData("key2", nil)
		f.setVersioning(client.VersioningEnabled)
		first := f.putData("key", []byte("first"))
		marker, err := f.store.Delete(f.ctx, bucket, "key", client.DeleteOptions{})
		require.NoError(t, err)
		require.True(t, marker.IsDeleteMarker)
		f.requireHistory("key", marker.VersionID, first.VersionID, null)
		_, err = f.store.Get(f.ctx, bucket, "key", client.GetOptions{VersionID: marker.VersionID})
		require.ErrorIs(t, err, client.ErrDeleteMarker)

		tags := map[string]string{"state": "retained"}
		require.NoError(t, f.store.SetVersionTags(f.ctx, bucket, "key", null, tags))
		reader := f.openObject("key", client.GetOptions{VersionID: null})
		defer reader.Close()
		require.Equal(t, tags, reader.Info().Tags)
		requireRemainder(t, reader, []byte("null"))

		promotion := f.deleteVersion("key", marker.VersionID)
		promoted, err := f.store.Stat(f.ctx, bucket, "key")
		require.NoError(t, err)
		first.Version = promotion.Version
		require.Equal(t, first, promoted)

		f.setVersioning(client.VersioningSuspended)
		f.putData("key", []byte("second null"))
		f.requireHistory("key", null, first.VersionID)
		require.NoError(t, f.deleteKey("key"))
		f.requireHistory("key", null, first.VersionID)
		require.True(t, f.deleteVersion("key", null).IsDeleteMarker)
		f.requireContent("key", []byte("first"))
		f.deleteVersion("key", first.VersionID)
		f.requireHistory("key")
		f.requireHistory("key2", null)
	})
}

func TestListVersionsPaginatesWhileVersionsAreDeleted(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setVersioning(client.VersioningEnabled)
		for pageSize := 1; pageSize <= 4; pageSize++ {
			var expected, listed []string
			for _, key := range []string{"p/a", "p/a.b", "p/a/b", "p/a/c", "p/b", "q"} {
				ids := []any{
					f.putData(key, nil).VersionID, f.putData(key, nil).VersionID, f.putData(key, nil).VersionID,
				}
				switch key {
				case "p/a/b":
					expected = append(expected, "p/a/0")
				case "p/a", "p/a.b", "p/b":
					expected = append(
						expected, fmt.Sprint(key, ids[2]), fmt.Sprint(key, ids[1]), fmt.Sprint(key, ids[0]),
					)
				}
			}
			options := client.ListOptions{Prefix: "p/", Delimiter: "/", Limit: pageSize}
			for entry, err := range f.store.ListVersions(
				f.ctx, bucket, client.ListVersionsOptions{ListOptions: options},
			) {
				require.NoError(t, err)
				listed = append(listed, fmt.Sprint(entry.Key, entry.VersionID))
				if !entry.IsPrefix {
					f.deleteVersion(entry.Key, entry.VersionID)
				}
			}
			require.Equal(t, expected, listed)
		}
	})
}

func TestRetainedVersionOutlivesRetentionOnlyForItsReaders(t *testing.T) {
	runInConfiguredCluster(t, useShortTimers, func(t *testing.T, f *fixture) {
		const size = 2 << 20
		f.setRetention(time.Hour)
		data := testutil.GenerateBytes(size)
		original := f.putData("key", data)
		fragmentCount := f.checkCluster().FragmentCount
		f.putData("key", []byte("new"))
		f.stageData("abandoned", data)
		time.Sleep(5 * shortTimer)

		result := f.checkCluster()
		require.Equal(t, []uint64{1, 1, fragmentCount},
			[]uint64{result.ObjectCount, result.RetainedObjectCount, result.FragmentCount})
		for _, prefix := range []string{"", "k"} {
			f.requireUsage(prefix, client.Usage{ObjectCount: 1, ObjectBytes: 3, RetainedCount: 1, RetainedBytes: size})
		}
		options := client.GetOptions{VersionID: original.VersionID}
		reader := f.openObject("key", options)
		time.Sleep(2 * shortTimer)

		f.setRetention(shortTimer)
		time.Sleep(5 * shortTimer)
		f.requireUsage("", client.Usage{ObjectCount: 1, ObjectBytes: 3})
		_, err := f.store.GetTo(f.ctx, bucket, "key", io.Discard, options)
		require.ErrorIs(t, err, client.ErrNotFound)
		requireRemainder(t, reader, data)
		require.NoError(t, reader.Close())
		time.Sleep(5 * shortTimer)
		require.Zero(t, f.checkCluster().FragmentCount)
	})
}

func TestFsckNamesUnreadableRetainedVersion(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		info := f.putData("key", bytes.Repeat([]byte{1}, smallSize))
		require.NoError(t, f.deleteKey("key"))
		for _, node := range f.listStorageNodes() {
			node.Kill()
		}
		expected := fmt.Sprintf("runs/key (retained version ID %s)", info.VersionID)
		require.Equal(t, []string{expected}, f.checkCluster().UnreadableObjects)
	})
}

func TestUpdateBucketRefusesToShortenTheLifetimeOfVersions(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setVersioning(client.VersioningEnabled)
		f.putData("key", []byte("content"))
		require.NoError(t, f.deleteKey("key"))
		for _, update := range []client.BucketUpdate{
			{Versioning: new(client.VersioningDisabled)}, {Retention: new(time.Second)},
		} {
			require.ErrorIs(t, f.store.UpdateBucket(f.ctx, bucket, update), client.ErrVersionsRetained)
		}
		f.setVersioning(client.VersioningSuspended)
		time.Sleep(time.Minute)
		f.requireUsage("", client.Usage{RetainedCount: 1, RetainedBytes: 7, DeleteMarkerCount: 1})
	})
}

// The updater's requests take 100 ms each. So for some delay, the delete falls between its count and its update.
func TestUnforcedUpdateKeepsVersionThatIsRetainedMeanwhile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		updater := f.newClient("updater")
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.SetDelay("updater", node.Config.Name, 100*time.Millisecond)
		}
		update := client.BucketUpdate{Retention: new(time.Second), MayShortenRetention: true}
		var keptBuckets []string
		for index := range 12 {
			name := fmt.Sprint("bucket-", index)
			require.NoError(t, f.store.CreateBucket(f.ctx, name, client.BucketOptions{Retention: time.Hour}))
			_, err := f.store.Put(f.ctx, name, "key", strings.NewReader("content"), client.PutOptions{})
			require.NoError(t, err)
			unforced := update
			unforced.ProtectsRetainedVersions = true
			result := make(chan error)
			go func() { result <- updater.UpdateBucket(f.ctx, name, unforced) }()
			time.Sleep(time.Duration(index)*50*time.Millisecond + 25*time.Millisecond)
			_, err = f.store.Delete(f.ctx, name, "key", client.DeleteOptions{})
			require.NoError(t, err)
			info, err := f.store.GetBucket(f.ctx, name)
			require.NoError(t, err)
			if (<-result == nil) && (info.Retention == time.Hour) {
				keptBuckets = append(keptBuckets, name)
			}
		}
		require.NotEmpty(t, keptBuckets)
		time.Sleep(10 * time.Second)
		for _, name := range keptBuckets {
			usage, err := f.store.GetUsage(f.ctx, name, "")
			require.NoError(t, err)
			require.EqualValues(t, 1, usage.RetainedCount, name)
			require.NoError(t, f.store.UpdateBucket(f.ctx, name, update))
			usage, err = f.store.GetUsage(f.ctx, name, "")
			require.NoError(t, err)
			require.Zero(t, usage.RetainedCount, name)
		}
	})
}
