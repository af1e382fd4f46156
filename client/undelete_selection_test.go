package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// newInterceptedClient returns a client that calls intercept before its first request of method that contains text.
func (f *fixture) newInterceptedClient(method protocol.Method, text string, intercept func()) *client.Client {
	var isIntercepted atomic.Bool
	beforeRequest := func(sentMethod protocol.Method, data []byte) {
		if (sentMethod == method) && bytes.Contains(data, []byte(text)) && !isIntercepted.Swap(true) {
			intercept()
		}
	}
	f.t.Cleanup(func() {
		assert.True(f.t, isIntercepted.Load(), "no request of %s contained %q", method, text)
	})
	return f.newHookedClient(beforeRequest)
}

// newHookedClient returns a client that calls beforeRequest before it sends each request.
func (f *fixture) newHookedClient(beforeRequest func(protocol.Method, []byte)) *client.Client {
	clientConfig := f.NewClientConfig("intercepted")
	dial := clientConfig.Dial
	clientConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		return interceptedConnection{connection, beforeRequest}, err
	}
	store, err := client.New(clientConfig)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = store.Close() })
	return store
}

func selectRun(run client.RunInfo) client.UndeletePrefixOptions {
	return client.UndeletePrefixOptions{ManifestVersionID: run.ManifestInfo.VersionID}
}

func TestUndeletePrefixChecksListedVersionOfNestedManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setVersioning(client.VersioningEnabled)
		nested := f.copyManifest("run/lane", newRunFiles("reads", "earlier", "index", "index"))
		index, err := f.store.Stat(f.ctx, bucket, "run/lane/index")
		require.NoError(t, err)
		earlier := f.publishAndDelete("run", newRunFiles("lane/manifest.json", nested, "lane/reads", "earlier"))
		f.putData("run/lane/manifest.json", []byte("a newer version"))
		require.NoError(t, f.deleteKey("run/lane/manifest.json"))
		later := f.publishFiles(bucket, "run", newRunFiles("lane/reads", "later"))
		f.deleteVersion(index.Key, index.VersionID)

		options := selectRun(earlier)
		for _, options.IsDryRun = range []bool{true, false} {
			_, err = f.store.UndeletePrefix(f.ctx, bucket, "run", options)
			require.ErrorIs(t, err, client.ErrNotFound)
			require.ErrorContains(t, err, index.Key)
			current, err := f.store.Stat(f.ctx, bucket, "run/manifest.json")
			require.NoError(t, err)
			require.Equal(t, later.ManifestInfo.Version, current.Version)
		}

		// The nested run needs the content that the manifest describes, not the newest one.
		f.putData(index.Key, []byte("index"))
		f.putData(index.Key, []byte("other"))
		_, err = f.store.UndeletePrefix(f.ctx, bucket, "run", options)
		require.NoError(t, err)
		require.NoError(t, f.verifyStoredRun(bucket, "run"))
		require.NoError(t, f.verifyStoredRun(bucket, "run/lane"))
	})
}

func TestUndeletePrefixRestoresSelectedRunAfterDeleteOfConflictingManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		earlier := f.publishAndDelete("run", newRunFiles("lane/reads", "earlier"))
		nested := f.copyManifest("lane", newRunFiles("reads", "later"))
		f.publishFiles(bucket, "run", newRunFiles("lane/manifest.json", nested, "lane/reads", "later"))
		_, err := f.store.UndeletePrefix(f.ctx, bucket, "run", selectRun(earlier))
		require.ErrorContains(t, err, "run/lane/manifest.json")

		require.NoError(t, f.deleteKey("run/lane/manifest.json"))
		for range 2 {
			_, err = f.store.UndeletePrefix(f.ctx, bucket, "run", selectRun(earlier))
			require.NoError(t, err)
			f.requireDownload("run", newRunFiles("lane/reads", "earlier"))
			f.requireAbsent("run/lane/manifest.json")
		}
	})
}

func TestUndeletePrefixOmitsNestedRunThatSelectedRunHasReplaced(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		earlier := f.publishAndDelete("run", newRunFiles("lane/reads", "earlier"))
		f.publishAndDelete("run/lane", newRunFiles("reads", "later", "index", "later"))
		time.Sleep(time.Second)
		_, err := f.store.UndeletePrefix(f.ctx, bucket, "run", selectRun(earlier))
		require.NoError(t, err)
		f.deletePrefix(bucket, "run")

		for _, expectedKeys := range [][]string{{"run/lane/reads", "run/manifest.json"}, nil} {
			keys, err := f.undeletePrefix(bucket, "run")
			require.NoError(t, err)
			require.ElementsMatch(t, expectedKeys, keys)
		}
		_, err = f.undeletePrefix(bucket, "run/lane")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		f.requireDownload("run", newRunFiles("lane/reads", "earlier"))
	})
}

func TestUndeletePrefixRestoresLaterRunIfSelectedRunLosesVersion(t *testing.T) {
	for _, lostKey := range []string{"run/manifest.json", "run/notes"} {
		for _, method := range []protocol.Method{protocol.Method_PROPOSE, protocol.Method_LOOKUP} {
			t.Run(fmt.Sprint(lostKey, " before ", method), func(t *testing.T) {
				runInCluster(t, func(_ *testing.T, f *fixture) { f.requireRollback(lostKey, method) })
			})
		}
	}
}

// requireRollback removes a version of the selected run, as the end of its retention does. With Method_PROPOSE, that
// precedes the delete of the later manifest, and with Method_LOOKUP the commit of the selected run's nested manifest.
func (f *fixture) requireRollback(lostKey string, method protocol.Method) {
	f.setVersioning(client.VersioningEnabled)
	f.publishFiles(bucket, "run/lane", newRunFiles("reads", "earlier"))
	earlier := f.publishFiles(bucket, "run", newRunFiles("lane/reads", "earlier", "notes", "earlier"))
	lost, err := f.store.Stat(f.ctx, bucket, lostKey)
	require.NoError(f.t, err)
	f.deletePrefix(bucket, "run")
	laterFiles := newRunFiles("lane/reads", "later", "notes", "later")
	f.publishFiles(bucket, "run", laterFiles)

	text := map[protocol.Method]string{protocol.Method_PROPOSE: "manifest.json", protocol.Method_LOOKUP: "lane/reads"}
	store := f.newInterceptedClient(method, text[method], func() {
		// The call may already have added a version with the same content.
		for entry, err := range f.store.ListKeyVersions(f.ctx, bucket, lostKey, client.MaxPageSize) {
			if entry.Checksum == lost.Checksum {
				_, err = f.store.DeleteVersion(f.ctx, bucket, lostKey, entry.VersionID, client.DeleteVersionOptions{})
			}
			assert.NoError(f.t, err)
		}
	})
	_, err = store.UndeletePrefix(f.ctx, bucket, "run", selectRun(earlier))
	require.ErrorIs(f.t, err, client.ErrNotFound)
	require.NoError(f.t, f.verifyStoredRun(bucket, "run"))
	f.requireDownload("run", laterFiles)
	require.ErrorContains(f.t, err, "is current again")
}

func TestUndeletePrefixContinuesAfterManifestExpires(t *testing.T) {
	// Through a tunnel, the paused lookup would be repeated before the manifest expires.
	runInConfiguredCluster(t, simcluster.RefuseTunnels, func(t *testing.T, f *fixture) {
		const retention = 10 * time.Second
		f.setRetention(retention)
		f.publishAndDelete("all/1", newRunFiles("reads", "1"))
		time.Sleep(retention - 3*time.Second)
		f.publishAndDelete("all/2", newRunFiles("reads", "2"))

		store := f.newInterceptedClient(protocol.Method_LOOKUP, "all/1/manifest.json", func() {
			time.Sleep(retention / 2)
		})
		_, err := store.UndeletePrefix(f.ctx, bucket, "all", client.UndeletePrefixOptions{})
		require.ErrorIs(t, err, client.ErrNotFound)
		require.ErrorContains(t, err, "all/1/manifest.json")
		require.NoError(t, f.verifyStoredRun(bucket, "all/2"))
	})
}

func TestUndeletePrefixRestoresNestedRunBelowUndeletedManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		f.publishAndDelete("run/obsolete", newRunFiles("reads", "obsolete"))
		f.publishFiles(bucket, "run", newRunFiles("notes", "notes"))
		f.publishFiles(bucket, "run/lane", newRunFiles("reads", "reads"))
		f.putData("run/unlisted", nil)
		f.deletePrefix(bucket, "run")
		for range 2 {
			time.Sleep(time.Second)
			_, err := f.store.Undelete(f.ctx, bucket, "run/manifest.json", client.UndeleteOptions{})
			require.NoError(t, err)
			require.NoError(t, f.deleteKey("run/manifest.json"))
		}

		keys, err := f.undeletePrefix(bucket, "run")
		require.NoError(t, err)
		expected := []string{
			"run/notes", "run/unlisted", "run/lane/reads", "run/lane/manifest.json", "run/manifest.json",
		}
		require.ElementsMatch(t, expected, keys)
	})
}

func TestRepeatedUndeletePrefixRestoresSkippedNestedRun(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		f.publishFiles(bucket, "run", newRunFiles("notes", "notes"))
		f.publishAndDelete("run/lane", newRunFiles("tile/reads", "earlier"))
		f.deletePrefix(bucket, "run")
		f.publishFiles(bucket, "run/lane/tile", newRunFiles("reads", "later"))
		_, err := f.undeletePrefix(bucket, "run")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)

		conflicting, err := f.store.Stat(f.ctx, bucket, "run/lane/tile/manifest.json")
		require.NoError(t, err)
		options := client.DeleteVersionOptions{BypassesRetention: true}
		_, err = f.store.DeleteVersion(f.ctx, bucket, conflicting.Key, conflicting.VersionID, options)
		require.NoError(t, err)
		_, err = f.undeletePrefix(bucket, "run")
		require.NoError(t, err)
		require.NoError(t, f.verifyStoredRun(bucket, "run/lane"))
	})
}

func TestUndeletePrefixRestoresRunThatPredatesRunAbovePrefix(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		copied := f.copyManifest("input", newRunFiles("reads", "reads"))
		f.publishFiles(bucket, "run/lanes/1", newRunFiles("reads", "reads"))
		f.publishAndDelete("run", newRunFiles("lanes/input/manifest.json", copied, "lanes/obsolete", ""))
		f.publishFiles(bucket, "run", newRunFiles("lanes/notes", "notes"))

		keys, err := f.undeletePrefix(bucket, "run/lanes")
		require.NoError(t, err)
		require.Equal(t, []string{"run/lanes/1/reads", "run/lanes/1/manifest.json"}, keys)
	})
}

func TestConcurrentUndeletePrefixCallsBothSucceed(t *testing.T) {
	for _, replacesRun := range []bool{false, true} {
		t.Run(fmt.Sprint("replacesRun=", replacesRun), func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				f.setRetention(time.Hour)
				earlierFiles := newRunFiles()
				laterFiles := newRunFiles()
				for index := range 50 {
					earlierFiles[fmt.Sprint(index)] = newRunFiles("", "earlier")[""]
					laterFiles[fmt.Sprint(index)] = newRunFiles("", "later")[""]
				}
				earlier := f.publishAndDelete("run", earlierFiles)
				var options client.UndeletePrefixOptions
				if replacesRun {
					f.publishFiles(bucket, "run", laterFiles)
					options = selectRun(earlier)
				}
				var restoredCount atomic.Int64
				var calls sync.WaitGroup
				for _, host := range []string{"first", "second"} {
					store := f.newClient(host)
					calls.Go(func() {
						result, err := store.UndeletePrefix(f.ctx, bucket, "run", options)
						assert.NoError(t, err)
						assert.Equal(t, len(earlierFiles)+1, result.ObjectCount+result.UnchangedCount)
						restoredCount.Add(int64(result.ObjectCount))
					})
				}
				calls.Wait()
				require.NoError(t, f.verifyStoredRun(bucket, "run"))
				f.requireDownload("run", earlierFiles)
				require.LessOrEqual(t, restoredCount.Load(), int64(len(earlierFiles)+1))
			})
		})
	}
}

func TestUndeleteDryRunRefusesToDeleteManifestThatEnclosingRunLists(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		nested := f.copyManifest("run/lane", newRunFiles("reads", "earlier"))
		earlier, err := f.store.Stat(f.ctx, bucket, "run/lane/manifest.json")
		require.NoError(t, err)
		f.publishFiles(bucket, "run", newRunFiles("lane/manifest.json", nested, "lane/reads", "earlier"))
		require.NoError(t, f.deleteKey(earlier.Key))
		f.publishFiles(bucket, "run/lane", newRunFiles("notes", "later"))

		options := client.UndeletePrefixOptions{ManifestVersionID: earlier.VersionID}
		for _, options.IsDryRun = range []bool{false, true} {
			_, err = f.store.UndeletePrefix(f.ctx, bucket, "run/lane", options)
			require.ErrorIs(t, err, client.ErrPreconditionFailed, "IsDryRun=%t", options.IsDryRun)
			require.ErrorContains(t, err, `belongs to the run of "run/manifest.json"`)
		}
	})
}

func TestCopiedManifestOfLaterRunDoesNotBlockUndelete(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		copied := f.copyManifest("input", newRunFiles("reads", "input"))
		earlier := f.publishAndDelete("run", newRunFiles("reads", "earlier"))
		f.publishFiles(bucket, "run", newRunFiles("input/manifest.json", copied, "reads", "later"))
		_, err := f.store.UndeletePrefix(f.ctx, bucket, "run", selectRun(earlier))
		require.NoError(t, err)
		require.NoError(t, f.verifyStoredRun(bucket, "run"))
		f.requireContent("run/reads", []byte("earlier"))
	})
}

func TestUndeletePrefixTakesUndeletedManifestForTheSelectedOne(t *testing.T) {
	runAtEachRevision(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		earlier := f.publishAndDelete("run", newRunFiles("reads", "earlier"))
		f.publishFiles(bucket, "run", newRunFiles("reads", "later"))
		for _, expected := range []client.RestoredObjects{
			{ObjectCount: 2, TotalBytes: 7 + earlier.ManifestInfo.Size}, {UnchangedCount: 2},
		} {
			restored, err := f.store.UndeletePrefix(f.ctx, bucket, "run", selectRun(earlier))
			require.NoError(t, err)
			require.Equal(t, expected, restored)
		}
	})
}

func TestUndeletedRunOutlastsTheVersionsThatItWasRestoredFrom(t *testing.T) {
	runInConfiguredCluster(t, useShortTimers, func(t *testing.T, f *fixture) {
		f.setRetention(time.Minute)
		files := newRunFiles("reads", string(testutil.GenerateBytes(smallSize)))
		run := f.publishAndDelete("run", files)
		for range 2 {
			_, err := f.store.UndeletePrefix(f.ctx, bucket, "run", client.UndeletePrefixOptions{})
			require.NoError(t, err)
			time.Sleep(2 * time.Minute)
			f.requireUsage("", client.Usage{ObjectCount: 2, ObjectBytes: smallSize + run.ManifestInfo.Size})
			require.NoError(t, f.verifyStoredRun(bucket, "run"))
			f.requireDownload("run", files)
			f.deletePrefix(bucket, "run")
		}
	})
}

func TestUndeletePrefixReadsManifestsConcurrently(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const runCount = 300
		const roundTripTime = 40 * time.Millisecond
		f.setRetention(time.Hour)
		files := newRunFiles("a", "first", "b", "second", "c", "third")
		for index := range runCount {
			f.publishFiles(bucket, fmt.Sprint("runs/", index), files)
		}
		_, err := f.store.DeletePrefix(f.ctx, bucket, "runs", client.DeletePrefixOptions{})
		require.NoError(t, err)
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.SetDelay("client", node.Config.Name, roundTripTime)
		}
		startTime := time.Now()
		restored, err := f.store.UndeletePrefix(f.ctx, bucket, "runs", client.UndeletePrefixOptions{})
		require.NoError(t, err)
		require.Equal(t, runCount*(len(files)+1), restored.ObjectCount)
		require.Less(t, int(time.Since(startTime)/roundTripTime), runCount/3)
	})
}
