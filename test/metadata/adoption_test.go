package metadata_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func (f *fixture) confirmRecovery(isForced bool) error {
	_, err := admin.ConfirmRecovery(f.newContext(time.Minute), f.router, isForced)
	return err
}

func (f *fixture) addStorageNodes(nodeCount int) (added []*simcluster.Node) {
	for range nodeCount {
		added = append(added, f.AddNode(config.RoleStorage))
	}
	f.WaitUntilReady()
	return added
}

// listStripeNodes returns the server of each fragment of an object's first stripe.
func (f *fixture) listStripeNodes(key string) []string {
	location, err := admin.Locate(f.t.Context(), f.router, bucketName, key)
	require.NoError(f.t, err)
	return location.Stripes[0].Nodes
}

// requireReclaimed waits until the disks hold exactly the fragments of f.contents, which must be full stripes.
func (f *fixture) requireReclaimed() {
	f.t.Helper()
	f.WaitUntil(time.Minute, func() error {
		result := f.runClusterCheck()
		if result.FragmentCount != uint64(6*len(f.contents)) || result.DegradedStripeCount > 0 {
			return fmt.Errorf("unexpected result for %d objects: %+v", len(f.contents), result)
		}
		return nil
	})
	f.requireContents()
	for key := range f.contents {
		require.Len(f.t, slices.Compact(slices.Sorted(slices.Values(f.listStripeNodes(key)))), 6)
	}
}

// Five fragments of each stripe move to servers that the copy does not list, and some move again.
func TestRecoveryAdoptsFragmentsOnServersAddedSinceTheCopy(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		// The search begins at the copy's ID horizon, which is positive after this period.
		options.Settings.WriteIDRetention.Duration = 20 * time.Second
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 40)
		time.Sleep(time.Minute)
		backup := f.copyMetadata()
		require.Positive(t, f.readCopiedHorizon(backup, 0))
		added := f.addStorageNodes(8)
		f.retireStorageNodes(1, 2, 3, 4, 5)
		f.retireStorageNodes(7)
		lateNodes := added[1:4]
		powerOffNodes(lateNodes)

		f.restoreMetadata(backup)
		time.Sleep(time.Minute)
		require.NotZero(t, f.runClusterCheck().UnreadableObjectCount)
		require.ErrorContains(t, f.confirmRecovery(false), "the recovery is incomplete")
		f.startNodes(lateNodes...)
		time.Sleep(10 * time.Second)
		f.requireContents()
		f.waitForHealthyStatus()
		require.NoError(t, f.confirmRecovery(false))
		f.requireReclaimed()
	})
}

// A shard accepts no fragment on a draining disk, and must not let the drain end before it has copied them.
func TestRecoveryCopiesMovedFragmentsFromDrainingDisks(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 20)
		holders := f.addStorageNodes(3)
		backup := f.copyMetadata()
		f.retireStorageNodes(1, 2, 3)
		f.addStorageNodes(3)
		powerOffNodes(holders)

		f.restoreMetadata(backup)
		for _, holder := range holders {
			require.NoError(t, admin.DrainNode(t.Context(), f.router, holder.Config.Name))
		}
		time.Sleep(30 * time.Second)
		f.startNodes(holders...)
		f.waitForHealthyStatus()
		require.NoError(t, f.confirmRecovery(false))
		f.requireReclaimed()
	})
}

func TestRecoveryAdoptsNoCorruptFragment(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 1)
		holder := f.addStorageNodes(1)[0]
		backup := f.copyMetadata()
		originalNames := f.listStripeNodes("key-0")
		require.NoError(t, admin.DrainNode(t.Context(), f.router, originalNames[0]))
		f.waitForHealthyStatus()
		f.GetNode(originalNames[0]).Kill()
		stripe := f.LookUpSpans(f.router, bucketName, "key-0")[0].Stripe
		require.Same(t, holder, f.FlipFragmentBit(f.router, stripe, 0))
		// Without two more fragments, repair cannot rebuild the missing one.
		others := []*simcluster.Node{f.GetNode(originalNames[1]), f.GetNode(originalNames[2])}
		powerOffNodes(others)

		f.restoreMetadata(backup)
		time.Sleep(time.Minute)
		require.Equal(t, originalNames, f.listStripeNodes("key-0"))
		require.ErrorContains(t, f.confirmRecovery(false), "1 degraded and 1 unreadable")
		require.NoError(t, f.confirmRecovery(true))

		// A later leader must still find the stripe's reference to the removed disk.
		powerOffNodes(f.listMetadataNodes())
		f.startNodes(slices.Concat(f.listMetadataNodes(), others)...)
		f.WaitUntilReady()
		f.requireReclaimed()
	})
}

func TestRecoveryDeletesNothingUntilItIsConfirmed(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.Settings.MultipartTimeout.Duration = time.Minute
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		f.putFullStripes("old-", 10)
		oldContents := maps.Clone(f.contents)
		f.contents["upload"] = testutil.GenerateBytes(200_000)
		upload, err := f.store.CreateUpload(ctx, bucketName, "upload", client.UploadOptions{})
		require.NoError(t, err)
		content := bytes.NewReader(f.contents["upload"])
		staged, err := f.store.StagePart(ctx, bucketName, "upload", upload.UploadID, 1, content, client.PartOptions{})
		require.NoError(t, err)
		part, err := staged.Finish(ctx, client.CommitOptions{})
		require.NoError(t, err)
		oldBackup := f.copyMetadata()
		parts := []client.PartInfo{part}
		_, err = f.store.CompleteUpload(ctx, bucketName, "upload", upload.UploadID, parts, client.CompleteOptions{})
		require.NoError(t, err)
		f.putFullStripes("new-", 10)
		newBackup := f.copyMetadata()

		// The old copy knows nothing of the new objects, and its upload expires. A restart begins a full pass.
		f.restoreMetadata(oldBackup)
		for _, restarted := range f.ListNodes(config.RoleStorage) {
			restarted.Kill()
			f.startNodes(restarted)
		}
		time.Sleep(2 * time.Minute)
		require.EqualValues(t, 4, f.waitForHealthyStatus().UnconfirmedRecoveryShardCount)
		f.restoreMetadata(newBackup)
		time.Sleep(time.Minute)
		f.requireContents()

		// The storage servers have confirmed the new objects' fragments by now, and must ask about them again.
		f.restoreMetadata(oldBackup)
		f.contents = oldContents
		time.Sleep(2 * time.Minute)
		require.NoError(t, f.confirmRecovery(false))
		require.Zero(t, f.waitForHealthyStatus().UnconfirmedRecoveryShardCount)
		f.requireReclaimed()
	})
}

func TestRecoveryAdoptsRetainedVersionsAndListsEveryUnreadableVersion(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 9
		options.Settings.ShardCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.store.CreateBucket(ctx, "retaining", client.BucketOptions{Retention: time.Hour}))
		content := testutil.GenerateBytes(200_000)
		var versions []client.ObjectInfo
		for range 3 {
			version, err := f.store.Put(ctx, "retaining", "key", bytes.NewReader(content), client.PutOptions{})
			require.NoError(t, err)
			versions = append(versions, version)
		}
		expectedNames := []string{fmt.Sprintf("retaining/key (retained version ID %s)", versions[0].VersionID)}
		for index := range 120 {
			expectedNames = append(expectedNames, bucketName+"/"+f.putObject(fmt.Sprint(index), stripedSize).Key)
		}
		backup := f.copyMetadata()
		deletion := client.DeleteVersionOptions{BypassesRetention: true}
		_, err := f.store.DeleteVersion(ctx, "retaining", "key", versions[0].VersionID, deletion)
		require.NoError(t, err)
		for key := range f.contents {
			_, err := f.store.Delete(ctx, bucketName, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		f.retireStorageNodes(1, 2, 3)
		time.Sleep(30 * time.Second)

		f.restoreMetadata(backup)
		time.Sleep(30 * time.Second)
		var names []string
		addName := func(version *protocol.UnreadableVersion) { names = append(names, version.FormatName()) }
		result, err := admin.CheckCluster(ctx, f.router, admin.CheckOptions{OnUnreadable: addName})
		require.NoError(t, err)
		require.ElementsMatch(t, expectedNames, names)
		require.EqualValues(t, len(expectedNames), result.DegradedStripeCount)
		require.EqualValues(t, 2*6, result.FragmentCount, "moved fragments must be adopted in place")
		reader, err := f.store.Get(ctx, "retaining", "key", client.GetOptions{VersionID: versions[1].VersionID})
		require.NoError(t, err)
		defer reader.Close()
		retainedContent, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, content, retainedContent)
	})
}
