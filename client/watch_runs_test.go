package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// readKeys returns the keys that watcher reports within a minute.
func (f *fixture) readKeys(watcher *client.Watcher) []string {
	return f.readKeysWithin(watcher, time.Minute)
}

func (f *fixture) readKeysWithin(watcher *client.Watcher, timeout time.Duration) (keys []string) {
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	defer cancel()
	for {
		objects, err := watcher.ReadObjects(ctx)
		if err != nil {
			require.ErrorIs(f.t, err, context.DeadlineExceeded)
			return keys
		}
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
	}
}

func TestWatchOfRunsOmitsNestedManifestFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateRun()
		// The nested file is a valid manifest, as is the copy of another run's.
		run["index/manifest.json"].Data = []byte(`{"format_version":1,"files":[]}`)
		directory := writeRun(t, run)
		_, err := f.publishRun(directory, "existing")
		require.NoError(t, err)
		watcher, err := f.store.Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true})
		require.NoError(t, err)
		defer watcher.Close()
		require.Equal(t, []string{"existing/manifest.json"}, f.readKeys(watcher))

		_, err = f.publishRun(directory, "2027/new")
		require.NoError(t, err)
		require.Equal(t, []string{"2027/new/manifest.json"}, f.readKeys(watcher))

		_, err = f.store.Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true, Suffix: ".bam"})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	})
}

func TestResumedWatchOfRunsOmitsRemovedRuns(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		watcher, err := f.store.Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true, SkipExisting: true})
		require.NoError(t, err)
		watcher.Close()
		f.publishSmallRun("removed")
		f.publishSmallRun("kept")
		require.NoError(t, f.deleteKey("removed/manifest.json"))
		resumed, err := f.store.Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true, Cursor: watcher.GetCursor()})
		require.NoError(t, err)
		defer resumed.Close()
		require.Equal(t, []string{"kept/manifest.json"}, f.readKeys(resumed))
	})
}

// putJSON stores data as an S3 tool stores a file with the extension .json.
func (f *fixture) putJSON(key string, data []byte) {
	options := client.PutOptions{SystemMetadata: map[string]string{"Content-Type": "application/json"}}
	_, err := f.store.Put(f.ctx, bucket, key, bytes.NewReader(data), options)
	require.NoError(f.t, err)
}

func (f *fixture) startWatcher(options client.WatchOptions) *client.Watcher {
	watcher, err := f.store.Watch(f.ctx, bucket, options)
	require.NoError(f.t, err)
	f.t.Cleanup(watcher.Close)
	return watcher
}

func TestWatchOfRunsReportsOnlyTheManifestOfACopiedRun(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := f.publishSmallRun("source")
		manifest, err := io.ReadAll(f.openObject("source/manifest.json", client.GetOptions{}))
		require.NoError(t, err)
		watcher := f.startWatcher(client.WatchOptions{RunsOnly: true, SkipExisting: true})
		for _, prefix := range []string{"copy/", ""} {
			for path, file := range run {
				f.putData(prefix+path, file.Data)
			}
			f.putJSON(prefix+"report/manifest.json", []byte(`{"name": "QC report"}`))
			f.putJSON(prefix+"input/manifest.json", manifest)
			f.putJSON(prefix+"old-manifest.json", manifest)
			require.Empty(t, f.readKeys(watcher))
			f.putJSON(prefix+"manifest.json", manifest)
			require.Equal(t, []string{prefix + "manifest.json"}, f.readKeys(watcher))
		}
	})
}

func TestWatchOfRunsWaitsUntilItCanReadACopiedManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		entry := formatFileEntry("file", f.putData("copy/file", nil), "")
		padding := bytes.Repeat([]byte(" "), 100<<10)
		f.putJSON("copy/manifest.json", append([]byte(`{"format_version":1,"files":[`+entry+`]}`), padding...))
		f.putJSON("copy/report/manifest.json", append([]byte("{}"), padding...))
		for _, node := range f.listStorageNodes() {
			f.Network.Block(node.Config.Name, "client")
		}
		watcher := f.startWatcher(client.WatchOptions{RunsOnly: true})
		require.Empty(t, f.readKeys(watcher))
		f.Network.Heal()
		require.Equal(t, []string{"copy/manifest.json"}, f.readKeys(watcher))
	})
}

func TestSkipExistingReportsCommitsDuringASlowStart(t *testing.T) {
	for name, delayRequests := range map[string]func(*fixture) (resume func()){
		"the link is down": func(f *fixture) func() {
			f.Network.Isolate("watcher")
			return f.Network.Heal
		},
		"the requests are delayed": func(f *fixture) func() {
			setDelays := func(delay time.Duration) {
				for _, node := range f.ListNodes(config.RoleMetadata) {
					f.Network.SetDelay("watcher", node.Config.Name, delay)
				}
			}
			setDelays(1500 * time.Millisecond)
			return func() { setDelays(0) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				store := f.newClient("watcher")
				// This opens the connections.
				earlier, err := store.Watch(f.ctx, bucket, client.WatchOptions{SkipExisting: true})
				require.NoError(t, err)
				earlier.Close()
				f.putData("before", nil)
				resume := delayRequests(f)
				// The start of a watch is uncertain by one request's transit, which is at most 1 s.
				time.AfterFunc(1001*time.Millisecond, func() { f.putData("during", nil) })
				time.AfterFunc(6*time.Second, resume)
				watcher, err := store.Watch(f.ctx, bucket, client.WatchOptions{SkipExisting: true})
				require.NoError(t, err)
				defer watcher.Close()
				require.Equal(t, []string{"during"}, f.readKeys(watcher))
			})
		})
	}
}

func TestSkipExistingFailsIfTheChangeLogBeginsAfterTheCall(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		store := f.newClient("watcher")
		f.Network.Isolate("watcher")
		result := make(chan error)
		go func() {
			watcher, err := store.Watch(f.ctx, bucket, client.WatchOptions{SkipExisting: true})
			if err == nil {
				watcher.Close()
			}
			result <- err
		}()
		time.Sleep(time.Second)
		f.putData("during", nil)
		for _, node := range f.ListNodes(config.RoleMetadata) {
			node.Kill()
			require.NoError(t, node.Start())
		}
		f.Network.Heal()
		err := <-result
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "start of the watch")
	})
}

func TestPartialCursorCoversOnlyTheProcessedObjects(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		options := client.WatchOptions{CursorFile: filepath.Join(t.TempDir(), "cursor")}
		// The first round reads by a scan, and the second from the change log.
		for round := range 2 {
			var expected, processed []string
			for index := range 20 {
				expected = append(expected, f.putData(fmt.Sprintf("%d/%d", round, index), nil).Key)
			}
			for range expected {
				watcher := f.startWatcher(options)
				time.Sleep(time.Second)
				objects, err := watcher.ReadObjects(f.ctx)
				require.NoError(t, err)
				processed = append(processed, objects[0].Key)
				require.ErrorIs(t, watcher.SavePartialCursor(len(objects)+1), client.ErrInvalidArgument)
				require.NoError(t, watcher.SavePartialCursor(1))
				watcher.Close()
			}
			require.ElementsMatch(t, expected, processed)
			watcher := f.startWatcher(options)
			require.Empty(t, f.readKeys(watcher))
			require.NotContains(t, string(watcher.GetCursor()), "reported_versions")
			require.NoError(t, watcher.SaveCursor())
		}
	})
}

func TestWatchOfRunsReportsACopyOnceItsFilesAreStored(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := f.publishSmallRun("source")
		manifest, err := io.ReadAll(f.openObject("source/manifest.json", client.GetOptions{}))
		require.NoError(t, err)
		options := client.WatchOptions{RunsOnly: true, SkipExisting: true, CursorFile: t.TempDir() + "/cursor"}
		watcher := f.startWatcher(options)
		f.putJSON("copy/manifest.json", manifest)
		// Publish makes the saved manifest of another run immutable, like any file.
		f.putJSON("result/input/manifest.json", manifest)
		saved, err := f.store.Stat(f.ctx, bucket, "result/input/manifest.json")
		require.NoError(t, err)
		require.NoError(t, f.store.MakeImmutable(f.ctx, bucket, saved.Key, saved.Version))
		require.Empty(t, f.readKeys(watcher))
		require.Empty(t, f.readKeys(f.startWatcher(client.WatchOptions{RunsOnly: true, Prefix: "result/"})))
		require.NoError(t, watcher.SaveCursor())
		for path, file := range run {
			f.putData("copy/"+path, file.Data)
		}
		require.Equal(t, []string{"copy/manifest.json"}, f.readKeys(watcher))
		resumed := f.startWatcher(options)
		require.Equal(t, []string{"copy/manifest.json"}, f.readKeys(resumed))
		require.NoError(t, resumed.SaveCursor())
		require.Empty(t, f.readKeys(f.startWatcher(options)))
	})
}

func TestUnreadableManifestDelaysNoOtherRun(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putJSON("a/manifest.json", bytes.Repeat([]byte(" "), 100<<10))
		var expected []string
		for index := range 10 {
			entry := formatFileEntry("file", f.putData(fmt.Sprintf("%d/file", index), nil), "")
			expected = append(expected, fmt.Sprintf("%d/manifest.json", index))
			f.putJSON(expected[index], []byte(`{"format_version":1,"files":[`+entry+`]}`))
		}
		for _, node := range f.listStorageNodes() {
			f.Network.Block(node.Config.Name, "client")
		}
		require.ElementsMatch(t, expected, f.readKeys(f.startWatcher(client.WatchOptions{RunsOnly: true})))
	})
}

func TestSkipExistingNeverReportsACommitThatANewLeaderAppliesLate(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		leader := f.getShardLeader("old")
		f.putData("old", nil)
		// The followers have the entry, and apply it only after the election.
		leader.Kill()
		_, err := f.store.Watch(f.ctx, bucket, client.WatchOptions{SkipExisting: true})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "earlier leader")
		require.Empty(t, f.readKeys(f.startWatcher(client.WatchOptions{SkipExisting: true})))
	})
}

func TestWatchOfRunsReportsNoPendingManifestAfterALaterOne(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		content := f.putData("source", nil)
		putManifest := func(path string, paddingBytes int) {
			text := `{"format_version":1,"files":[` + formatFileEntry(path, content, "") + `]}`
			f.putJSON("copy/manifest.json", append(bytes.Repeat([]byte(" "), paddingBytes), text...))
		}
		watcher, err := f.newClient("watcher").Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true})
		require.NoError(t, err)
		defer watcher.Close()
		// The check of the earlier manifest waits for the storage servers. The later one is stored inline.
		for _, node := range f.listStorageNodes() {
			f.Network.Block(node.Config.Name, "watcher")
		}
		f.putData("copy/earlier", nil)
		putManifest("earlier", 100<<10)
		require.Empty(t, f.readKeysWithin(watcher, 3*time.Second))
		putManifest("later", 0)
		require.Empty(t, f.readKeysWithin(watcher, 200*time.Millisecond))
		f.putData("copy/later", nil)
		require.Equal(t, []string{"copy/manifest.json"}, f.readKeysWithin(watcher, 3*time.Second))
		f.Network.Heal()
		require.Empty(t, f.readKeys(watcher))
	})
}

func TestPartialCursorOfAScanCoversTheEarlierVersionsOfAKey(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		options := client.WatchOptions{SkipExisting: true, CursorFile: filepath.Join(t.TempDir(), "cursor")}
		f.startWatcher(options).Close()
		leader := f.getShardLeader("0")
		var keys []string
		for index := 0; len(keys) < 2; index++ {
			key := strconv.Itoa(index)
			if f.getShardLeader(key) == leader {
				keys = append(keys, key)
				f.putData(key, []byte("earlier"))
				f.putData(key, []byte("later"))
			}
		}
		// Only the change log of the restarted leader loses the commits.
		require.NoError(t, leader.Shutdown())
		require.NoError(t, leader.Start())
		time.Sleep(2 * time.Minute)
		watcher := f.startWatcher(options)
		time.Sleep(time.Second)
		objects, err := watcher.ReadObjects(f.ctx)
		require.NoError(t, err)
		require.Len(t, objects, len(keys), "a scan reports only current versions")
		require.NoError(t, watcher.SavePartialCursor(1))
		watcher.Close()

		leader.Kill()
		require.Equal(t, []string{objects[1].Key, objects[1].Key}, f.readKeys(f.startWatcher(options)))
	})
}

func TestWatchOfRunsTrustsNoVersionNumberOfACopy(t *testing.T) {
	for name, isImmutable := range map[string]bool{"immutable": true, "mutable": false} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				f.putManifest("copy/manifest.json", isImmutable, f.putFilesWithListedVersions("copy/")...)
				watcher := f.startWatcher(client.WatchOptions{RunsOnly: true})
				require.Empty(t, f.readKeys(watcher))
				f.putData("copy/last", nil)
				require.Equal(t, []string{"copy/manifest.json"}, f.readKeys(watcher))
			})
		})
	}
}

// putFilesWithListedVersions returns the entries of 10 files with their stored versions, and of the absent file "last".
func (f *fixture) putFilesWithListedVersions(prefix string) (entries []string) {
	var stored client.ObjectInfo
	for index := range 10 {
		stored = f.putData(fmt.Sprint(prefix, index), nil)
		entry := formatFileEntry(strconv.Itoa(index), stored, "")
		versionField := fmt.Sprint(`"version":`, stored.Version)
		entries = append(entries, strings.Replace(entry, `"version":1`, versionField, 1))
	}
	return append(entries, formatFileEntry("last", stored, ""))
}

// putManifest stores a manifest without an intent. entries are results of formatFileEntry.
func (f *fixture) putManifest(key string, isImmutable bool, entries ...string) {
	text := `{"format_version":1,"files":[` + strings.Join(entries, ",") + `]}`
	_, err := f.store.Put(f.ctx, bucket, key, strings.NewReader(text), client.PutOptions{
		IsImmutable: isImmutable, SystemMetadata: map[string]string{"Content-Type": "application/json"},
	})
	require.NoError(f.t, err)
}

func TestWatchOfRunsComparesTheContentOfMultipartFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		entry := formatFileEntry("reads", f.putData("source", []byte("later")), "")
		f.putMultipart("copy/reads", []byte("older"))
		f.putManifest("copy/manifest.json", false, entry)
		watcher := f.startWatcher(client.WatchOptions{RunsOnly: true})
		require.Empty(t, f.readKeys(watcher))
		f.putMultipart("copy/reads", []byte("later"))
		require.Equal(t, []string{"copy/manifest.json"}, f.readKeys(watcher))
	})
}

func TestWatchOfRunsAcceptsNoUnreadableFileOfACopy(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putManifest("copy/manifest.json", false, formatFileEntry("absent", f.putData("source", nil), ""))
		f.publishSmallRun("published")
		store := f.newClientWithGrants("watcher",
			admin.Grant{Bucket: bucket, Prefix: "copy/manifest.json", CanRead: true},
			admin.Grant{Bucket: bucket, Prefix: "published/manifest.json", CanRead: true})
		watcher, err := store.Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true})
		require.NoError(t, err)
		defer watcher.Close()
		require.Equal(t, []string{"published/manifest.json"}, f.readKeys(watcher))
	})
}

func TestWatchOfRunsReportsAPublishedRunThatHasLostAFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		f.publishFiles(bucket, "run", newRunFiles("reads", "content"))
		require.NoError(t, f.deleteKey("run/reads"))
		watcher := f.startWatcher(client.WatchOptions{RunsOnly: true})
		require.Equal(t, []string{"run/manifest.json"}, f.readKeys(watcher))

		// Undelete opens no intent, and checks no file.
		require.NoError(t, f.deleteKey("run/manifest.json"))
		_, err := f.store.Undelete(f.ctx, bucket, "run/manifest.json", client.UndeleteOptions{})
		require.NoError(t, err)
		require.Empty(t, f.readKeys(watcher))
	})
}

// upgradeCluster restarts the nodes of a cluster from simcluster.UseMinRevision at the latest revision.
func (f *fixture) upgradeCluster() {
	f.UseLatestRevision()
	for _, node := range f.ListNodes(config.RoleMetadata) {
		require.NoError(f.t, node.Shutdown())
		require.NoError(f.t, node.Start())
		f.WaitUntilReady()
	}
	time.Sleep(time.Minute)
	view, err := f.NewObjectClient("operator").RefreshView(f.ctx)
	require.NoError(f.t, err)
	require.EqualValues(f.t, protocol.LatestRevision, view.Settings().Revision)
}

func TestWatchOfRunsReportsRunsFromBeforeTheUpgrade(t *testing.T) {
	runInConfiguredCluster(t, simcluster.UseMinRevision, func(t *testing.T, f *fixture) {
		f.publishFiles(bucket, "pruned", newRunFiles("a", "deleted", "b", "kept"))
		require.NoError(t, f.deleteKey("pruned/a"))
		f.publishSmallRun("granted")
		f.putManifest("copy/manifest.json", false, formatFileEntry("absent", f.putData("source", nil), ""))
		// A copy is mutable, and all its versions may be the listed ones by chance.
		entries := f.putFilesWithListedVersions("mutable/")
		f.putManifest("mutable/manifest.json", false, entries...)
		restrictedStore := f.newClientWithGrants("watcher",
			admin.Grant{Bucket: bucket, Prefix: "copy/manifest.json", CanRead: true},
			admin.Grant{Bucket: bucket, Prefix: "granted/manifest.json", CanRead: true})
		requireReports := func() {
			options := client.WatchOptions{RunsOnly: true}
			expected := []string{"granted/manifest.json", "pruned/manifest.json"}
			require.ElementsMatch(t, expected, f.readKeys(f.startWatcher(options)))
			watcher, err := restrictedStore.Watch(f.ctx, bucket, options)
			require.NoError(t, err)
			defer watcher.Close()
			require.Equal(t, []string{"granted/manifest.json"}, f.readKeys(watcher))
		}
		requireReports()
		f.upgradeCluster()
		requireReports()
		f.putData("mutable/last", nil)
		watcher := f.startWatcher(client.WatchOptions{RunsOnly: true, Prefix: "mutable/"})
		require.Equal(t, []string{"mutable/manifest.json"}, f.readKeys(watcher))
	})
}

// Ten files have the listed versions by chance, and as many have others.
func TestWatchOfRunsReportsNoEarlierCopyWhoseVersionsOftenDiffer(t *testing.T) {
	for name, isImmutable := range map[string]bool{"immutable": true, "mutable": false} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, simcluster.UseMinRevision, func(t *testing.T, f *fixture) {
				var entries []string
				for index, entry := range f.putFilesWithListedVersions("copy/") {
					entries = append(entries, entry)
					if index < 10 {
						path := fmt.Sprint(index, "-other")
						entries = append(entries, formatFileEntry(path, f.putData("copy/"+path, nil), ""))
					}
				}
				f.putManifest("copy/manifest.json", isImmutable, entries...)
				watcher := f.startWatcher(client.WatchOptions{RunsOnly: true})
				require.Empty(t, f.readKeys(watcher))
				f.putData("copy/last", nil)
				require.Equal(t, []string{"copy/manifest.json"}, f.readKeys(watcher))
			})
		})
	}
}

func TestWatchOfRunsWarnsOfAnImmutableManifestWithoutFiles(t *testing.T) {
	runInConfiguredCluster(t, simcluster.UseMinRevision, func(t *testing.T, f *fixture) {
		f.publishFiles(bucket, "emptied", newRunFiles("reads", "content"))
		require.NoError(t, f.deleteKey("emptied/reads"))
		// v0.2.0 published mutable manifests.
		f.putManifest("mutable/manifest.json", false, formatFileEntry("absent", f.putData("source", nil), ""))
		f.upgradeCluster()
		f.putManifest("copy/manifest.json", false, formatFileEntry("absent", f.putData("source", nil), ""))
		var output bytes.Buffer
		f.store = f.newClient("watcher", client.WithLogger(slog.New(slog.NewTextHandler(&output, nil))))
		watcher := f.startWatcher(client.WatchOptions{RunsOnly: true})
		require.Empty(t, f.readKeys(watcher))
		watcher.Close()
		require.Equal(t, 1, strings.Count(output.String(), "emptied/manifest.json"), output.String())
		require.Equal(t, 1, strings.Count(output.String(), "mutable/manifest.json"), output.String())
		require.NotContains(t, output.String(), "copy/manifest.json")
	})
}
