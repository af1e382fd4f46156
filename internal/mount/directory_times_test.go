package mount

import (
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

// getRootTime first waits for the guaranteed delay.
func (f *fixture) getRootTime(threadID uint32) time.Time {
	time.Sleep(2 * directoryTimeAge)
	out, status := f.sendGetAttr(fuse.FUSE_ROOT_ID, threadID)
	require.Equal(f, fuse.OK, status)
	require.LessOrEqual(f, out.Timeout(), directoryTimeAge)
	return out.ModTime()
}

func TestDirectoryTimeFollowsItsEntries(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("41")
		for _, applyChange := range []func(){
			func() { f.publishRun("42") },
			func() { f.putObject("notes") },
			func() {
				_, err := f.store.DeletePrefix(f.Context(), testBucket, "41", client.DeletePrefixOptions{})
				require.NoError(t, err)
			},
		} {
			f.listNames(fuse.FUSE_ROOT_ID)
			buildTime := time.Now()
			require.False(t, f.getRootTime(0).After(buildTime))
			applyChange()
			changedAt := f.getRootTime(0)
			require.True(t, changedAt.After(buildTime))
			require.Equal(t, changedAt, f.getRootTime(0))
		}
	})
}

func TestUnconfirmedDirectoryHasThePresentTime(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		requirePresentTime := func() {
			require.WithinDuration(t, f.getRootTime(firstThreadID), time.Now().Add(-directoryTimeAge), 0)
		}
		requirePresentTime()

		f.listNames(fuse.FUSE_ROOT_ID)
		handleID := f.openDirectory(fuse.FUSE_ROOT_ID)
		openedTime := f.getRootTime(0)
		for range 2 * listingCostBurst / listingBaseCost {
			require.Equal(t, openedTime, f.getRootTime(0))
		}
		f.times.budget.SetBurst(0)
		requirePresentTime()
		f.ReleaseDir(&fuse.ReleaseIn{Fh: handleID})
		requirePresentTime()
		require.Empty(t, f.times.records, "path walks must cause no further listing")
	})
}

func TestDirectoryTimeIsAnsweredInAnOutage(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.listNames(fuse.FUSE_ROOT_ID)
		f.startOutage()
		requestTime := time.Now().Add(2 * directoryTimeAge)
		require.WithinDuration(t, requestTime.Add(-directoryTimeAge), f.getRootTime(0), 0)
		require.Equal(t, confirmationTimeout, time.Since(requestTime))
	})
}

// Snakemake touches the outputs of a job, and then fails if an input is newer.
func TestUnconfirmedDirectoryIsOlderThanANewOutput(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		requireOlderTime := func() {
			outputTime := time.Now().Add(-coarseClockLag)
			time.Sleep(directoryTimeAge / 2)
			out, status := f.sendGetAttr(fuse.FUSE_ROOT_ID, firstThreadID)
			require.Equal(t, fuse.OK, status)
			require.True(t, out.ModTime().Before(outputTime))
		}
		requireOlderTime()

		f.listNames(fuse.FUSE_ROOT_ID)
		f.startOutage()
		requireOlderTime()
	})
}
