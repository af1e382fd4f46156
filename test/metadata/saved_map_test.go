package metadata_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func (f *fixture) updateLifecycleRules(rules ...client.LifecycleRule) error {
	return f.store.UpdateBucket(f.newContext(20*time.Second), bucketName, client.BucketUpdate{LifecycleRules: &rules})
}

func TestRemovedLifecycleRuleSurvivesPowerLossAndRestore(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		require.NoError(t, f.updateLifecycleRules(client.LifecycleRule{ID: "old", ObjectAge: 24 * time.Hour}))
		source := f.copyMetadata()
		require.NoError(t, f.updateLifecycleRules())
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(storageNodes)
		powerOffNodes(f.listMetadataNodes())
		f.startNodes(storageNodes...)
		f.restoreMetadata(source)
		bucket, err := f.NewClient("other").GetBucket(t.Context(), bucketName)
		require.NoError(t, err)
		require.Empty(t, bucket.LifecycleRules)
	})
}

func TestObjectLayoutSurvivesPowerLossAndRestore(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ObjectLayout = protocol.ObjectLayout1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		source := f.copyMetadata()
		// A node pauses after each save of its map.
		f.changeSettings(func(settings *protocol.Settings) { settings.RepairBytesPerSecond++ })
		time.Sleep(500 * time.Millisecond)
		f.changeSettings(func(settings *protocol.Settings) { settings.ObjectLayout = protocol.ObjectLayout2 })
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(storageNodes)
		powerOffNodes(f.listMetadataNodes())
		f.startNodes(storageNodes...)
		f.restoreMetadata(source)
		require.Equal(t, protocol.ObjectLayout2, f.refreshView().Settings().ObjectLayout)
	})
}

func TestBucketUpdateIsNotAcknowledgedWhileTooFewWitnessesSaveIt(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		rule := client.LifecycleRule{ID: "old", ObjectAge: 24 * time.Hour}
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(storageNodes[:2])
		require.NoError(t, f.updateLifecycleRules(rule))
		storageNodes[2].GetFileSystem().SetFaultHook(func(_ filesystem.Operation, path string) error {
			if strings.HasPrefix(path, cachedMapPath) {
				return syscall.EIO
			}
			return nil
		})
		for range 2 {
			err := f.updateLifecycleRules()
			require.ErrorIs(t, err, client.ErrOutcomeUnknown)
			require.ErrorContains(t, err, "until the witnesses have saved it")
		}
		f.clearStorageFaults()
		require.NoError(t, f.updateLifecycleRules())
	})
}

func TestRevocationThatRecoveryHasLostIsNotConfirmed(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		ctx := f.newContext(10 * time.Minute)
		key, err := admin.CreateKey(ctx, f.router, "leaked", true, nil)
		require.NoError(t, err)
		source := f.copyMetadata()
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(storageNodes)
		require.NoError(t, admin.RevokeKey(ctx, f.router, key.ID))
		result := make(chan error, 1)
		go func() { result <- admin.WaitForRevocation(ctx, f.router, key.ID) }()
		time.Sleep(time.Second)
		powerOffNodes(f.listMetadataNodes())
		f.startNodes(storageNodes...)
		f.restoreMetadata(source)

		require.ErrorContains(t, <-result, "a recovery has lost the revocation")
		require.ErrorContains(t, admin.WaitForRevocation(ctx, f.router, key.ID), "a recovery has lost the revocation")
		require.NoError(t, admin.RevokeKey(ctx, f.router, key.ID))
		require.NoError(t, admin.WaitForRevocation(ctx, f.router, key.ID))
	})
}

func TestRevocationThatRecoveryHasKeptIsConfirmed(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		ctx := f.newContext(10 * time.Minute)
		key, err := admin.CreateKey(ctx, f.router, "leaked", true, nil)
		require.NoError(t, err)
		silentNodes := f.ListNodes(config.RoleStorage)[:1]
		powerOffNodes(silentNodes)
		require.NoError(t, admin.RevokeKey(ctx, f.router, key.ID))
		result := make(chan error, 1)
		go func() { result <- admin.WaitForRevocation(ctx, f.router, key.ID) }()
		time.Sleep(time.Second)
		source := f.copyMetadata()
		powerOffNodes(f.listMetadataNodes())
		f.restoreMetadata(source)
		f.startNodes(silentNodes...)
		require.NoError(t, <-result)
	})
}
