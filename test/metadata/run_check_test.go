package metadata_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func (f *fixture) checkRecoveredRuns(ctx context.Context, router *routing.Router) error {
	store, err := objectio.New(objectio.Config{}, objectio.WithRouter(router))
	if err != nil {
		return err
	}
	defer store.Close()
	return runs.New(store).CheckRecoveredRuns(
		ctx, func(run runs.RecoveredRun) { f.t.Logf("the run check reports %+v", run) },
	)
}

// createRunDirectory returns a directory with enough files to cover every shard.
func (f *fixture) createRunDirectory() string { return f.createDirectoryWithFiles(24) }

func (f *fixture) createDirectoryWithFiles(fileCount int) string {
	directory := f.t.TempDir()
	for index := range fileCount {
		path := filepath.Join(directory, fmt.Sprint(index, ".bam"))
		require.NoError(f.t, os.WriteFile(path, testutil.GenerateBytes(100), 0o600))
	}
	return directory
}

func (f *fixture) requirePublish(directory, bucket, prefix string) {
	f.t.Helper()
	_, err := f.store.Publish(f.t.Context(), directory, bucket, prefix, client.PublishOptions{})
	require.NoError(f.t, err)
}

func (f *fixture) requireCompleteRun(bucket, prefix string) {
	f.t.Helper()
	_, err := f.store.Verify(f.t.Context(), bucket, prefix, client.VerifyOptions{})
	require.NoError(f.t, err)
}

// copySkewedMetadata returns a backup whose shards have the state before change if isEarlier selects them,
// and otherwise the state after it.
func (f *fixture) copySkewedMetadata(change func(), isEarlier func(protocol.ShardID) bool) *backup.Reader {
	return f.copySkewedGroups(change, func(groupID protocol.GroupID) bool {
		return (groupID != protocol.ControlGroupID) && isEarlier(groupID)
	})
}

// copySkewedGroups is copySkewedMetadata whose isEarlier may select the control group too.
func (f *fixture) copySkewedGroups(change func(), isEarlier func(protocol.GroupID) bool) *backup.Reader {
	earlierFS := filesystem.NewMemory()
	earlier := f.updateBackup(earlierFS)
	change()
	laterFS := filesystem.NewMemory()
	skewed := f.updateBackup(laterFS)
	for groupID, copied := range earlier.Groups {
		if !isEarlier(groupID) {
			continue
		}
		for _, file := range []backup.File{copied.Snapshot, copied.Log} {
			path := "/backup/" + file.Name
			if file.Name != "" {
				require.NoError(f.t, vfs.CopyAcrossFS(earlierFS, path, laterFS, path))
			}
		}
		skewed.Groups[groupID] = copied
	}
	return skewed
}

// requireOnlyCompleteRuns verifies every run in the default bucket that has a manifest.
func (f *fixture) requireOnlyCompleteRuns() {
	for entry, err := range f.store.List(f.t.Context(), bucketName, client.ListOptions{}) {
		require.NoError(f.t, err)
		prefix, isManifest := strings.CutSuffix(entry.Key, "/"+client.ManifestName)
		if isManifest {
			f.requireCompleteRun(bucketName, prefix)
		}
	}
}

// requireWatchWithholdsNewManifest covers the partial replies of a watch that is caught up.
func (f *fixture) requireWatchWithholdsNewManifest() {
	const key = "copy/manifest.json"
	ctx := f.t.Context()
	watcher, err := f.store.Watch(ctx, bucketName, client.WatchOptions{Prefix: key})
	require.NoError(f.t, err)
	defer watcher.Close()
	_, err = watcher.ReadObjects(f.newContext(time.Second))
	require.ErrorIs(f.t, err, context.DeadlineExceeded)
	_, err = f.store.Put(ctx, bucketName, key, strings.NewReader(""), client.PutOptions{})
	require.NoError(f.t, err)
	objects, err := watcher.ReadObjects(f.newContext(3 * time.Second))
	require.Error(f.t, err)
	require.Empty(f.t, objects)
}

func TestRecoveryServesNoManifestWithoutItsFiles(t *testing.T) {
	const bucket, key = "once", "new/manifest.json"
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket, client.BucketOptions{IsWriteOnce: true}))
		directory := f.createRunDirectory()
		f.requirePublish(directory, bucket, "old")
		view := f.refreshView()
		manifestShardID := protocol.ComputeShardID(view.BucketByName(bucket).Id, key, view.Settings().ShardCount)
		source := f.copySkewedMetadata(
			func() { f.requirePublish(directory, bucket, "new") },
			func(shardID protocol.ShardID) bool { return shardID != manifestShardID },
		)
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(time.Second)
		options := f.newRecoveryOptions(source)
		options.CheckRuns = func(context.Context, *routing.Router) error { return context.Canceled }
		require.ErrorIs(t, recovery.RecoverGroups(t.Context(), options), context.Canceled)
		f.WaitUntilReady()

		_, err := f.store.Stat(f.newContext(3*time.Second), bucket, key)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "has checked the runs")
		_, err = f.store.ListPage(f.newContext(3*time.Second), bucket, client.ListOptions{Prefix: "new/"})
		require.ErrorIs(t, err, client.ErrUnavailable)
		watcher, err := f.store.Watch(t.Context(), bucket, client.WatchOptions{Prefix: key})
		require.NoError(t, err)
		defer watcher.Close()
		objects, err := watcher.ReadObjects(f.newContext(3 * time.Second))
		require.Error(t, err)
		require.Empty(t, objects)
		f.requireWatchWithholdsNewManifest()
		_, err = f.store.Stat(t.Context(), bucket, "old/0.bam")
		require.NoError(t, err)
		_, err = admin.ConfirmRecovery(t.Context(), f.router, true)
		require.ErrorContains(t, err, "check of the runs")
		status, err := admin.WaitUntilHealthy(f.newContext(10*time.Second), f.router)
		require.ErrorContains(t, err, "check of the runs")
		require.Contains(t, strings.Join(status.Verdict.Outages, "\n"), "manifests fail")

		require.NoError(t, f.recoverGroups(nil))
		f.requireCompleteRun(bucket, "old")
		page, err := f.store.ListPage(t.Context(), bucket, client.ListOptions{Prefix: key})
		require.NoError(t, err)
		require.Len(t, page.Entries, 1)
		require.True(t, strings.HasPrefix(page.Entries[0].Key, key+".incomplete-"), page.Entries[0].Key)
		reader, err := f.store.Get(t.Context(), bucket, page.Entries[0].Key, client.GetOptions{})
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, errors.Join(err, reader.Close()))
		require.Contains(t, string(content), "23.bam")

		_, err = f.store.Put(t.Context(), bucket, key, strings.NewReader("other"), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		_, err = f.store.Publish(t.Context(), f.createRunDirectory(), bucket, "new", client.PublishOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		f.requirePublish(directory, bucket, "new")
		f.requireCompleteRun(bucket, "new")
	})
}

func (f *fixture) requireNoManifest(prefix string) {
	f.t.Helper()
	_, err := f.store.Stat(f.t.Context(), bucketName, prefix+"/"+client.ManifestName)
	require.ErrorIs(f.t, err, client.ErrNotFound)
}

// restoreSkewedRun restores the shard of the manifest of prefix from before change if isManifestEarlier is set,
// and otherwise all other shards.
func (f *fixture) restoreSkewedRun(prefix string, isManifestEarlier bool, change func()) {
	manifestShardID := f.computeShardID(prefix + "/" + client.ManifestName)
	f.restoreMetadata(f.copySkewedMetadata(change, func(shardID protocol.ShardID) bool {
		return (shardID == manifestShardID) == isManifestEarlier
	}))
}

func TestRecoveryRevivesNoManifestOfRemovedRun(t *testing.T) {
	for _, retention := range []time.Duration{0, time.Hour} {
		t.Run(retention.String(), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.updateRetention(retention)
				f.requirePublish(f.createRunDirectory(), bucketName, "42")
				f.restoreSkewedRun("42", true, func() {
					_, err := f.store.DeletePrefix(t.Context(), bucketName, "42/", client.DeletePrefixOptions{})
					require.NoError(t, err)
				})
				f.requireNoManifest("42")
			})
		})
	}
}

// The retained versions have the content of the files, but expire while the manifest stays.
func TestRunCheckAcceptsNoVersionThatWasDeletedBeforeTheManifestsCommit(t *testing.T) {
	for name, restoreRun := range map[string]func(f *fixture, directory string){
		"publish": func(f *fixture, directory string) { f.requirePublish(directory, bucketName, "42") },
		"undelete": func(f *fixture, _ string) {
			_, err := f.store.UndeletePrefix(f.t.Context(), bucketName, "42", client.UndeletePrefixOptions{})
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.updateRetention(time.Hour)
				directory := f.createRunDirectory()
				f.requirePublish(directory, bucketName, "42")
				page, err := f.store.ListPage(t.Context(), bucketName, client.ListOptions{})
				require.NoError(t, err)
				for _, entry := range page.Entries {
					_, err := f.store.Delete(t.Context(), bucketName, entry.Key, client.DeleteOptions{})
					require.NoError(t, err)
				}
				time.Sleep(time.Second)
				f.restoreSkewedRun("42", false, func() { restoreRun(f, directory) })
				f.requireNoManifest("42")
			})
		})
	}
}

// Deletes of single keys remove the first run.
func TestRecoveryRevivesNoManifestAboveAnotherRun(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.updateRetention(time.Hour)
		directory := f.createRunDirectory()
		f.requirePublish(directory, bucketName, "42")
		page, err := f.store.ListPage(t.Context(), bucketName, client.ListOptions{})
		require.NoError(t, err)
		f.restoreSkewedRun("42", true, func() {
			for _, entry := range slices.Backward(page.Entries) {
				_, err := f.store.Delete(t.Context(), bucketName, entry.Key, client.DeleteOptions{})
				require.NoError(t, err)
				if name := path.Base(entry.Key); name != client.ManifestName {
					require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("newer"), 0o600))
				}
			}
			f.requirePublish(directory, bucketName, "42")
		})
		f.requireNoManifest("42")
	})
}

func TestRestoreRevivesNoManifestOfRunThatWasDeletedKeyByKey(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		f.updateRetention(time.Hour)
		f.requirePublish(f.createRunDirectory(), bucketName, "43")
		f.restoreSkewedRun("43", true, func() {
			time.Sleep(time.Second)
			f.deleteKeysInReverseOrder()
		})
		f.requireNoManifest("43")
	})
}

func TestLaggingSurvivorRevivesNoManifestOfDeletedRun(t *testing.T) {
	configure := func(options *simcluster.Options) { options.MetadataCount = 6 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		const key = "42/manifest.json"
		f.updateRetention(time.Hour)
		f.requirePublish(f.createRunDirectory(), bucketName, "42")
		time.Sleep(time.Second)
		nodes := f.listReplicaNodes(f.computeShardID(key))
		nodes[0].Kill()
		f.deleteKeysInReverseOrder()
		powerOffNodes(nodes[1:])
		f.startNodes(nodes[0])
		time.Sleep(10 * time.Second)
		require.NoError(t, f.recoverGroups(nil))
		page, err := f.store.ListPage(t.Context(), bucketName, client.ListOptions{})
		require.NoError(t, err)
		require.Less(t, len(page.Entries), 24)
		f.requireNoManifest("42")
	})
}

// deleteKeysInReverseOrder deletes the manifest of a run from createRunDirectory before its files.
func (f *fixture) deleteKeysInReverseOrder() {
	page, err := f.store.ListPage(f.t.Context(), bucketName, client.ListOptions{})
	require.NoError(f.t, err)
	for _, entry := range slices.Backward(page.Entries) {
		_, err := f.store.Delete(f.t.Context(), bucketName, entry.Key, client.DeleteOptions{})
		require.NoError(f.t, err)
	}
}

func TestUndeleteRestoresRunThatTheCheckRenamedForARetainedFile(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.updateRetention(time.Hour)
		f.requirePublish(f.createRunDirectory(), bucketName, "42")
		_, err := f.store.Delete(t.Context(), bucketName, "42/0.bam", client.DeleteOptions{})
		require.NoError(t, err)
		f.restoreMetadata(f.copyMetadata())
		f.requireNoManifest("42")
		_, err = f.store.UndeletePrefix(t.Context(), bucketName, "42", client.UndeletePrefixOptions{})
		require.NoError(t, err)
		f.requireCompleteRun(bucketName, "42")
	})
}

func TestRunCheckRenamesOnlyRunsThatTheRecoveryMayAffect(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 5
		options.Settings.ShardCount = 10
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		const runCount = 40
		directory := f.createDirectoryWithFiles(3)
		for index := range runCount {
			f.requirePublish(directory, bucketName, fmt.Sprint(index))
			f.deleteKey(fmt.Sprint(index, "/0.bam"))
		}
		powerOffNodes(f.listReplicaNodes(0)[:2])
		require.NoError(t, f.recoverGroups(nil))

		view := f.refreshView()
		isRecovered := func(key string) bool { return view.Group(f.computeShardID(key)).HasUnconfirmedRecovery() }
		keptCount := 0
		for index := range runCount {
			manifestKey := fmt.Sprint(index, "/", client.ManifestName)
			if isRecovered(manifestKey) || isRecovered(fmt.Sprint(index, "/0.bam")) {
				f.requireNoManifest(fmt.Sprint(index))
				continue
			}
			_, err := f.store.Stat(t.Context(), bucketName, manifestKey)
			require.NoError(t, err)
			keptCount++
		}
		require.NotZero(t, keptCount)
		names, err := runs.New(f.NewObjectClient("client")).ListIncompleteRuns(t.Context())
		require.NoError(t, err)
		require.Empty(t, names, "the kept runs must not block the confirmation")
	})
}

func TestRunCheckKeepsManifestThatWasCopiedWithoutFiles(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.requirePublish(f.createRunDirectory(), bucketName, "42")
		for _, key := range []string{"latest/manifest.json", "partial/manifest.json", "partial/0.bam"} {
			reader, err := f.store.Get(t.Context(), bucketName, "42/"+path.Base(key), client.GetOptions{})
			require.NoError(t, err)
			options := client.PutOptions{SystemMetadata: reader.Info().SystemMetadata}
			_, err = f.store.Put(t.Context(), bucketName, key, reader, options)
			require.NoError(t, errors.Join(err, reader.Close()))
		}
		f.restoreMetadata(f.copyMetadata())
		_, err := f.store.Stat(t.Context(), bucketName, "latest/manifest.json")
		require.NoError(t, err)
		f.requireNoManifest("partial")
	})
}

func TestRunCheckRenamesManifestWithTheLongestKey(t *testing.T) {
	const bucket = "once"
	prefix := strings.Repeat("a", protocol.MaxKeyBytes-len("/"+client.ManifestName))
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket, client.BucketOptions{IsWriteOnce: true}))
		directory := f.createRunDirectory()
		// The second manifest has a version of a recovered shard, which has more digits.
		for range 2 {
			f.requirePublish(directory, bucket, prefix)
			f.requireCompleteRun(bucket, prefix)
			_, err := f.store.Delete(t.Context(), bucket, prefix+"/0.bam", client.DeleteOptions{})
			require.NoError(t, err)
			f.restoreMetadata(f.copyMetadata())
			_, err = f.store.Stat(t.Context(), bucket, prefix+"/"+client.ManifestName)
			require.ErrorIs(t, err, client.ErrNotFound)
			f.WaitUntilReady()
		}
	})
}

func TestRunCheckDoesNotEndWhileManifestIsUnreadable(t *testing.T) {
	const key = "42/manifest.json"
	configure := func(options *simcluster.Options) { options.StorageCount = 11 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.requirePublish(f.createDirectoryWithFiles(100), bucketName, "42")
		_, err := f.store.Delete(t.Context(), bucketName, "42/0.bam", client.DeleteOptions{})
		require.NoError(t, err)
		// The files are inline, so the manifest has the only stripe.
		holders := slices.DeleteFunc(f.ListNodes(config.RoleStorage), func(node *simcluster.Node) bool {
			return f.readMetric(node, "cpstore_storage_fragments") == 0
		})[:3]
		source := f.copyMetadata()
		powerOffNodes(holders)
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(time.Second)
		require.ErrorIs(t, f.recoverGroups(source), client.ErrUnreadable)
		_, err = f.store.Stat(f.newContext(3*time.Second), bucketName, key)
		require.ErrorContains(t, err, "has checked the runs")

		f.startNodes(holders...)
		f.WaitUntilReady()
		require.NoError(t, f.recoverGroups(nil))
		f.requireNoManifest("42")
	})
}

// The fences of the run's only page precede the recovery, and all its deletes follow it.
func TestRemovalThatSpansRecoveryKeepsFilesOfRestoredManifest(t *testing.T) {
	const host = "remover"
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.requirePublish(f.createDirectoryWithFiles(990), bucketName, "42")
		source := f.copyMetadata()
		clientConfig := f.NewClientConfig(host)
		clientConfig.Timeout = 10 * time.Minute
		remover, err := client.New(clientConfig)
		require.NoError(t, err)
		defer remover.Close()
		manifestDeleted := make(chan struct{})
		// This report follows all fences and the manifest's delete, and precedes the deletes of the files.
		options := client.DeletePrefixOptions{Progress: func(progress client.Progress) {
			if progress.DoneFileCount == 1 {
				for _, node := range f.ListNodes(config.RoleMetadata) {
					f.Network.Block(host, node.Config.Name)
				}
				close(manifestDeleted)
			}
		}}
		results := make(chan error, 1)
		go func() {
			_, err := remover.DeletePrefix(t.Context(), bucketName, "42", options)
			results <- err
		}()
		<-manifestDeleted
		f.restoreMetadata(source)
		f.Network.Heal()
		err = <-results
		f.requireCompleteRun(bucketName, "42")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)

		_, err = remover.DeletePrefix(t.Context(), bucketName, "42", client.DeletePrefixOptions{})
		require.NoError(t, err)
	})
}

// The intent is open in the new generation, as it would be in a shard that the recovery has not touched.
func TestManifestCommitFailsIfItsFilesPredateRecovery(t *testing.T) {
	const key = "42/manifest.json"
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		earlierEpoch := f.refreshView().Epoch()
		f.restoreMetadata(f.copyMetadata())
		f.WaitUntilReady()
		propose := func(command *protocol.Command) *protocol.CommandResult {
			command.BucketId = f.bucketID
			command.Key = key
			result, err := f.proposeCommand(f.router, command)
			require.NoError(t, err)
			return result
		}
		openIntent := &protocol.Command_OpenIntent{OpenIntent: &protocol.OpenIntent{}}
		intent := propose(&protocol.Command{Operation: openIntent})
		commit := func(mapEpoch uint64) protocol.OutcomeKind {
			writeID := f.store.NewWriteID()
			return propose(&protocol.Command{Operation: &protocol.Command_Commit{Commit: &protocol.Commit{
				Write: &protocol.Write{Id: writeID[:]}, Object: &protocol.Object{Checksum: make([]byte, 16)},
				Condition: &protocol.Condition{IfIntentIndex: intent.IntentIndex, IntentMapEpoch: mapEpoch},
			}}}).Outcome.Kind
		}
		require.Equal(t, protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED, commit(earlierEpoch))
		require.Equal(t, protocol.OutcomeKind_OUTCOME_KIND_COMMITTED, commit(f.refreshView().Epoch()))
	})
}

func TestUndeleteRefusesVersionThatRecoveryLeftUnreadable(t *testing.T) {
	const bucket = "versioned"
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		bucketOptions := client.BucketOptions{Versioning: client.VersioningEnabled}
		require.NoError(t, f.store.CreateBucket(ctx, bucket, bucketOptions))
		var versionIDs []client.VersionID
		for range 3 {
			source := strings.NewReader(string(testutil.GenerateBytes(stripedSize)))
			info, err := f.store.Put(ctx, bucket, "key", source, client.PutOptions{})
			require.NoError(t, err)
			versionIDs = append(versionIDs, info.VersionID)
		}
		source := f.copyMetadata()
		_, err := f.store.DeleteVersion(ctx, bucket, "key", versionIDs[0], client.DeleteVersionOptions{})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		f.restoreMetadata(source)
		f.WaitUntilReady()
		time.Sleep(5 * time.Second)

		_, err = f.store.Undelete(ctx, bucket, "key", client.UndeleteOptions{VersionID: versionIDs[0]})
		require.ErrorIs(t, err, client.ErrUnreadable)
		info, err := f.store.Stat(ctx, bucket, "key")
		require.NoError(t, err)
		require.Equal(t, versionIDs[2], info.VersionID)
		_, err = f.store.Undelete(ctx, bucket, "key", client.UndeleteOptions{VersionID: versionIDs[1]})
		require.NoError(t, err)
	})
}

// The copy has the manifest's earlier locations, or a manifest whose fragments no longer exist.
func TestRunCheckEndsOnceUnreadableManifestsAreAdoptedOrRemoved(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 11
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		directory := f.createDirectoryWithFiles(100)
		f.requirePublish(directory, bucketName, "moved")
		var holderNumbers []int
		for number := 1; len(holderNumbers) < 3; number++ {
			if f.readMetric(f.GetNode(fmt.Sprint("storage-", number)), "cpstore_storage_fragments") > 0 {
				holderNumbers = append(holderNumbers, number)
			}
		}
		f.requirePublish(directory, bucketName, "reclaimed")
		_, err := f.store.Delete(t.Context(), bucketName, "moved/0.bam", client.DeleteOptions{})
		require.NoError(t, err)
		source := f.copyMetadata()
		_, err = f.store.DeletePrefix(t.Context(), bucketName, "reclaimed", client.DeletePrefixOptions{})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		f.retireStorageNodes(holderNumbers...)
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(time.Second)
		require.ErrorIs(t, f.recoverGroups(source), client.ErrUnreadable)

		_, err = f.store.Delete(t.Context(), bucketName, "reclaimed/manifest.json", client.DeleteOptions{})
		require.NoError(t, err)
		f.WaitUntil(10*time.Minute, func() error { return f.recoverGroups(nil) })
		f.requireNoManifest("moved")
	})
}

// replaceWithMultipart deletes key, and stores content there as a multipart object.
func (f *fixture) replaceWithMultipart(key string, content []byte) {
	ctx := f.t.Context()
	_, err := f.store.Delete(ctx, bucketName, key, client.DeleteOptions{})
	require.NoError(f.t, err)
	upload, err := f.store.CreateUpload(ctx, bucketName, key, client.UploadOptions{})
	require.NoError(f.t, err)
	source := bytes.NewReader(content)
	staged, err := f.store.StagePart(ctx, bucketName, key, upload.UploadID, 1, source, client.PartOptions{})
	require.NoError(f.t, err)
	part, err := staged.Finish(ctx, client.CommitOptions{})
	require.NoError(f.t, err)
	parts := []client.PartInfo{part}
	_, err = f.store.CompleteUpload(ctx, bucketName, key, upload.UploadID, parts, client.CompleteOptions{})
	require.NoError(f.t, err)
}

// publishMultipartRuns publishes a run at each prefix, and replaces its only striped file, 0.bam, by a multipart object
// of the same size. That has the listed content, except at the prefix "other".
func (f *fixture) publishMultipartRuns(prefixes ...string) {
	directory := f.createDirectoryWithFiles(2)
	for _, prefix := range prefixes {
		content := testutil.GenerateBytes(stripedSize)
		require.NoError(f.t, os.WriteFile(filepath.Join(directory, "0.bam"), content, 0o600))
		f.requirePublish(directory, bucketName, prefix)
		if prefix == "other" {
			content[0]++
		}
		f.replaceWithMultipart(prefix+"/0.bam", content)
	}
}

func TestRunCheckComparesContentOfMultipartFiles(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		f.publishMultipartRuns("same", "other")
		f.restoreMetadata(f.copyMetadata())
		f.requireCompleteRun(bucketName, "same")
		f.requireNoManifest("other")
	})
}

func TestRunCheckDoesNotEndWhileMultipartFileIsUnreadable(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 11
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.publishMultipartRuns("same")
		// The replaced version is reclaimed meanwhile, so the multipart object has the only stripe.
		time.Sleep(30 * time.Second)
		holders := slices.DeleteFunc(f.ListNodes(config.RoleStorage), func(node *simcluster.Node) bool {
			return f.readMetric(node, "cpstore_storage_fragments") == 0
		})[:3]
		source := f.copyMetadata()
		powerOffNodes(holders)
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(time.Second)
		require.ErrorIs(t, f.recoverGroups(source), client.ErrUnreadable)

		f.startNodes(holders...)
		f.WaitUntilReady()
		require.NoError(t, f.recoverGroups(nil))
		f.requireCompleteRun(bucketName, "same")
	})
}

func TestListIncompleteRunsDoesNotReadMultipartFiles(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 11
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.publishMultipartRuns("same")
		// The replaced version is reclaimed meanwhile, so the multipart object has the only stripe.
		time.Sleep(30 * time.Second)
		f.restoreMetadata(f.copyMetadata())
		powerOffNodes(slices.DeleteFunc(f.ListNodes(config.RoleStorage), func(node *simcluster.Node) bool {
			return f.readMetric(node, "cpstore_storage_fragments") == 0
		})[:3])

		names, err := runs.New(f.NewObjectClient("client")).ListIncompleteRuns(t.Context())
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

func TestRunCheckEndsOnceReclaimedMultipartFileIsRemoved(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		deleteKeys := func(keys ...string) {
			for _, key := range keys {
				_, err := f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
				require.NoError(t, err)
			}
		}
		f.publishMultipartRuns("complete", "incomplete")
		deleteKeys("incomplete/1.bam")
		source := f.copyMetadata()
		deleteKeys("complete/0.bam", "incomplete/0.bam")
		time.Sleep(30 * time.Second)
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(time.Second)
		require.ErrorIs(t, f.recoverGroups(source), client.ErrUnreadable)

		// The absent file decides the other run, although its multipart file stays unreadable.
		deleteKeys("complete/0.bam")
		require.NoError(t, f.recoverGroups(nil))
		f.requireNoManifest("complete")
		f.requireNoManifest("incomplete")
	})
}

func TestRunCheckStopsAtFirstUnreadableMultipartFile(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		const fileCount = 10
		directory := t.TempDir()
		content := testutil.GenerateBytes(stripedSize)
		for index := range fileCount {
			require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%d.bam", index)), content, 0o600))
		}
		f.requirePublish(directory, bucketName, "copy")
		for index := range fileCount {
			f.replaceWithMultipart(fmt.Sprintf("copy/%d.bam", index), content)
		}
		source := f.copyMetadata()
		_, err := f.store.DeletePrefix(t.Context(), bucketName, "copy", client.DeletePrefixOptions{})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(time.Second)

		// Each read of a reclaimed file takes a request timeout.
		start := time.Now()
		require.ErrorIs(t, f.recoverGroups(source), client.ErrUnreadable)
		require.Less(t, time.Since(start), time.Minute)
	})
}

func TestRunCheckWaitsOnceForAllUnreadableRuns(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		f.publishMultipartRuns("copy/1", "copy/22", "copy/333", "other", "same")
		source := f.copyMetadata()
		_, err := f.store.DeletePrefix(t.Context(), bucketName, "copy", client.DeletePrefixOptions{})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(time.Second)

		start := time.Now()
		err = f.recoverGroups(source)
		require.ErrorIs(t, err, client.ErrUnreadable)
		require.ErrorContains(t, err, "3 runs cannot be read")
		require.Less(t, time.Since(start), time.Minute)
	})
}

func TestRunCheckRecognizesManifestWithContentTypeParameter(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		directory := f.createDirectoryWithFiles(2)
		f.requirePublish(directory, bucketName, "42")
		reader, err := f.store.Get(t.Context(), bucketName, "42/manifest.json", client.GetOptions{})
		require.NoError(t, err)
		systemMetadata := map[string]string{"Content-Type": "application/json; charset=utf-8"}
		options := client.PutOptions{SystemMetadata: systemMetadata}
		_, err = f.store.Put(t.Context(), bucketName, "copy/manifest.json", reader, options)
		require.NoError(t, errors.Join(err, reader.Close()))
		f.requirePublish(directory, bucketName, "copy")
		_, err = f.store.Delete(t.Context(), bucketName, "copy/0.bam", client.DeleteOptions{})
		require.NoError(t, err)
		f.restoreMetadata(f.copyMetadata())
		f.requireNoManifest("copy")
	})
}
