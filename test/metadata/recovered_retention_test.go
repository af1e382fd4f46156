package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (f *fixture) updateVersioning(versioning client.Versioning) {
	require.NoError(f.t, f.store.UpdateBucket(f.t.Context(), bucketName, client.BucketUpdate{Versioning: &versioning}))
}

func (f *fixture) updateRetention(retention time.Duration) {
	update := client.BucketUpdate{Retention: &retention, MayShortenRetention: true}
	require.NoError(f.t, f.store.UpdateBucket(f.t.Context(), bucketName, update))
}

// putReplacedVersion returns a function that looks the replaced version up.
func (f *fixture) putReplacedVersion() (statVersion func() error) {
	options := client.StatOptions{VersionID: f.putObject("key", stripedSize).VersionID}
	replacement := f.putObject("key", stripedSize)
	require.NotEqual(f.t, options.VersionID, replacement.VersionID)
	return func() error {
		_, err := f.store.StatWithOptions(f.t.Context(), bucketName, "key", options)
		return err
	}
}

func TestRetentionThatIsNewerThanTheShardsCopyApplies(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.updateVersioning(client.VersioningSuspended)
		source := f.copyMetadata()
		f.updateRetention(20 * time.Second)
		time.Sleep(time.Second)
		f.restoreMetadata(source)

		statVersion := f.putReplacedVersion()
		time.Sleep(15 * time.Second)
		require.NoError(t, statVersion())
		time.Sleep(15 * time.Second)
		require.ErrorIs(t, statVersion(), client.ErrNotFound)
	})
}

func TestVersioningKeepsRetentionThatTheMapHasLost(t *testing.T) {
	for _, oldRetention := range []time.Duration{0, time.Second} {
		t.Run(oldRetention.String(), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.updateRetention(oldRetention)
				backupDisk := filesystem.NewMemory()
				oldControlCopy := f.updateBackup(backupDisk).Groups[protocol.ControlGroupID]
				f.updateRetention(time.Hour)
				source := f.updateBackup(backupDisk)
				source.Groups[protocol.ControlGroupID] = oldControlCopy
				f.restoreWithoutCachedMaps(source)

				f.updateVersioning(client.VersioningSuspended)
				statVersion := f.putReplacedVersion()
				time.Sleep(10 * time.Second)
				require.NoError(t, statVersion())

				unforced := client.BucketUpdate{
					Retention: new(time.Second), MayShortenRetention: true, ProtectsRetainedVersions: true,
				}
				require.ErrorIs(t, f.store.UpdateBucket(t.Context(), bucketName, unforced), client.ErrVersionsRetained)
				f.updateRetention(time.Second)
				time.Sleep(5 * time.Second)
				require.ErrorIs(t, statVersion(), client.ErrNotFound)
			})
		})
	}
}
