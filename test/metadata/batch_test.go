package metadata_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// putEmptyPacks commits count empty objects in as few entries as possible. Their names are keyFormat with an index.
func (f *fixture) putEmptyPacks(store *objectio.Client, keyFormat string, count int) (versions []reportedVersion) {
	entries := make([]objectio.PackEntry, count)
	for index := range entries {
		entries[index].Key = fmt.Sprintf(keyFormat, index)
	}
	plans, err := store.PlanPacks(f.t.Context(), bucketName, entries)
	require.NoError(f.t, err)
	read := func(context.Context, objectio.PackEntry, []byte, *objectio.PutOptions) (objectio.Checksum, error) {
		return xxh3.Hash128(nil).Bytes(), nil
	}
	for _, plan := range plans {
		pack, err := objectio.BuildPack(f.t.Context(), plan, read)
		require.NoError(f.t, err)
		results, err := store.PutPack(f.t.Context(), pack)
		require.NoError(f.t, err)
		pack.Release()
		for index, result := range results {
			require.NoError(f.t, result.Err)
			versions = append(versions, reportedVersion{key: plan.Entries[index].Key, version: result.Outcome.Version})
		}
	}
	return versions
}

// An entry exceeds a page of the watch. The last round also exceeds the change log, which then evicts part of an entry.
func TestWatchReportsEachKeyOfABatchOnce(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		store := f.NewObjectClient("client")
		var cursor []byte
		for round, keyCount := range []int{150, 150, 400} {
			commits := f.putEmptyPacks(store, fmt.Sprint(round, "a%01000d"), keyCount)
			require.Equal(t, commits[0].version, commits[keyCount-1].version)
			commits = append(commits, f.putEmptyPacks(store, fmt.Sprint(round, "b%d"), 3)...)
			var reported []reportedVersion
			for isCaughtUp := false; !isCaughtUp; {
				watcher := f.startWatcher(f.store, client.WatchOptions{Cursor: cursor})
				versions := f.readVersions(watcher, time.Second)
				reported = append(reported, versions...)
				require.LessOrEqual(t, len(reported), len(commits))
				isCaughtUp = len(versions) == 0
				cursor = watcher.GetCursor()
				watcher.Close()
			}
			require.ElementsMatch(t, commits, reported)
		}
	})
}

// The short keys would exceed the limit on elements per byte in one request.
func TestBatchesHaveTheResultsOfSingleCommands(t *testing.T) {
	configurations := map[string]func(*simcluster.Options){"v0.4.0": simcluster.UseMinRevision, "latest": nil}
	for name, configure := range configurations {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				store := f.NewObjectClient("client")
				stored := f.putVersions("%d", 3)
				renewals := make([]*protocol.RenewMember, 1500)
				deletes := make([]objectio.DeleteRequest, len(renewals))
				for index := range renewals {
					renewals[index] = &protocol.RenewMember{Key: fmt.Sprint(index), Version: stored[0].version}
					deletes[index].Key = renewals[index].Key
				}
				renewals[1].Version = stored[1].version + 1
				isRenewed, err := store.RenewBatch(t.Context(), bucketName, renewals[:2:2], true)
				require.NoError(t, err)
				require.Equal(t, []bool{true, false}, isRenewed)
				isRenewed, err = store.RenewBatch(t.Context(), bucketName, renewals[3:], true)
				require.NoError(t, err)
				require.NotContains(t, isRenewed, true)

				deletes[1].IfVersion = stored[1].version + 1
				results, err := store.DeleteBatch(t.Context(), bucketName, deletes)
				require.NoError(t, err)
				require.Equal(t, stored[0].version, results[0].Outcome.PreviousVersion)
				require.ErrorIs(t, results[1].Err, client.ErrPreconditionFailed)
				for _, result := range results[2:] {
					require.NoError(t, result.Err)
				}
				outcome, err := store.Resolve(t.Context(), bucketName, "2", results[2].Outcome.WriteID)
				require.NoError(t, err)
				require.Equal(t, results[2].Outcome, outcome)
				_, err = store.Stat(t.Context(), bucketName, "2")
				require.ErrorIs(t, err, client.ErrNotFound)

				_, err = store.DeleteBatch(t.Context(), bucketName, []objectio.DeleteRequest{{Key: "1"}, {Key: "1"}})
				require.ErrorIs(t, err, client.ErrInvalidArgument)
			})
		})
	}
}

func TestAbandonedBatchIsResolvedForEachKey(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		store := f.NewObjectClient("deleter")
		f.putEmptyPacks(store, "%d", 2)
		leader := f.GetLeader(0).Config.Name
		f.Network.Block("deleter", leader)
		ctx := objectio.TrackAbandonedWrites(f.newContext(100 * time.Millisecond))
		_, err := store.DeleteBatch(ctx, bucketName, []objectio.DeleteRequest{{Key: "0"}, {Key: "1"}})
		var failure *client.Error
		require.ErrorAs(t, err, &failure)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		f.Network.ResetConnections("deleter")
		f.Network.Heal()
		require.NoError(t, objectio.ResolveAbandonedWrites(ctx))
		for _, key := range []string{"0", "1"} {
			outcome, err := store.GetOutcome(t.Context(), bucketName, key, client.Identity{WriteID: failure.WriteID})
			require.NoError(t, err)
			require.Equal(t, client.OutcomeAborted, outcome.Kind)
		}
	})
}

func TestRecoveryVoidsTheFenceOfEachMember(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		stored := f.putVersions("%d", 2)
		epochs := []uint64{0, f.refreshView().Epoch()}
		time.Sleep(5 * time.Second)
		powerOffNodes(f.listMetadataNodes()[1:])
		require.NoError(t, f.recoverGroups(nil))
		epochs[0] = f.refreshView().Epoch()
		var deletes []objectio.DeleteRequest
		for index, object := range stored {
			observed := runfence.Object{Version: object.version, FenceMapEpoch: epochs[index]}
			condition := objectio.NewUnchangedCondition(observed)
			deletes = append(deletes, objectio.DeleteRequest{Key: object.key, Condition: condition})
		}
		results, err := f.NewObjectClient("deleter").DeleteBatch(t.Context(), bucketName, deletes)
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
		require.ErrorIs(t, results[1].Err, client.ErrPreconditionFailed)
	})
}
