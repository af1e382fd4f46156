package mount

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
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

// walkRoot sends the requests of absolute paths through the root for duration.
func (f *fixture) walkRoot(name string, duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(directoryTimeAge / 2) {
		_, status := f.sendGetAttr(fuse.FUSE_ROOT_ID, firstThreadID+1)
		require.Equal(f, fuse.OK, status)
		f.requireLookup(fuse.FUSE_ROOT_ID, name)
	}
}

// countListings returns the counter of the listings that no program has requested.
func (f *fixture) countListings() *atomic.Int32 {
	var listingCount atomic.Int32
	f.times.list = func(directory *namespace.Entry) (namespace.Listing, error) {
		listingCount.Add(1)
		return f.listDirectory(directory)
	}
	return &listingCount
}

// burstListingCount confirmations use up the budget of a directory.
var burstListingCount = directoryListingRate.burstCost / listingBaseCost

func TestUnchangedDirectoryKeepsItsTime(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42")
		// This stat causes the first listing.
		f.getRootTime(firstThreadID)
		firstTime := f.getRootTime(firstThreadID)
		f.walkRoot("42", time.Second)
		for range burstListingCount / 2 {
			require.Equal(t, firstTime, f.getRootTime(firstThreadID))
		}
		f.listNames(fuse.FUSE_ROOT_ID)
		require.Equal(t, firstTime, f.getRootTime(firstThreadID))
	})
}

func TestBusyDirectoryTimeFollowsItsEntries(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("41")
		for _, name := range []string{"before-listing", "after-listing"} {
			f.walkRoot("41", 6*time.Second)
			buildTime := time.Now()
			f.publishRun(name)
			f.walkRoot("41", 2*directoryTimeAge)
			attributes, _ := f.sendGetAttr(fuse.FUSE_ROOT_ID, firstThreadID)
			require.True(t, attributes.ModTime().After(buildTime), name)
			f.listNames(fuse.FUSE_ROOT_ID)
		}
	})
}

func TestDirectoryTimeFollowsARemovalWithoutAListing(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("41")
		firstTime := f.getRootTime(firstThreadID)
		time.Sleep(directoryTimeAge)
		_, err := f.store.DeletePrefix(f.Context(), testBucket, "41", client.DeletePrefixOptions{})
		require.NoError(t, err)
		require.True(t, f.getRootTime(firstThreadID).After(firstTime))
	})
}

func TestPathWalksCauseNoFirstListing(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		listingCount := f.countListings()
		f.publishRun("41")
		f.walkRoot("41", time.Second)
		time.Sleep(time.Second)
		f.walkRoot("41", time.Second)
		require.Zero(t, listingCount.Load())

		f.publishRun("42")
		commitTime := time.Now()
		time.Sleep(directoryTimeAge)
		f.listNames(fuse.FUSE_ROOT_ID)
		require.True(t, f.getRootTime(firstThreadID).After(commitTime))
	})
}

func TestPathWalksLeaveBudgetForAStat(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		listingCount := f.countListings()
		f.publishRun("41")
		f.listNames(fuse.FUSE_ROOT_ID)
		listedTime := f.getRootTime(firstThreadID)
		f.walkRoot("41", 10*time.Second)
		require.LessOrEqual(t, int(listingCount.Load()), burstListingCount/2+3)
		require.Equal(t, listedTime, f.getRootTime(firstThreadID))
		buildTime := time.Now()
		time.Sleep(directoryTimeAge)
		f.publishRun("42")
		require.True(t, f.getRootTime(firstThreadID).After(buildTime))
	})
}

func TestLargeDirectoryIsConfirmedAfterItsDebt(t *testing.T) {
	var budget listingBudget
	synctest.Test(t, func(t *testing.T) {
		budget.addCost(directoryListingRate, 2*directoryListingRate.burstCost)
		require.False(t, budget.hasTokens(directoryListingRate, false))
		time.Sleep(directoryListingRate.convertCost(directoryListingRate.burstCost + 1))
		require.True(t, budget.hasTokens(directoryListingRate, false))
	})
}

// tar fails if the time of a directory changes between its open and the end of its visit.
func TestVisitKeepsItsTimeAfterAnEarlierChange(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.listNames(fuse.FUSE_ROOT_ID)
		f.times.budget.addCost(mountListingRate, 2*mountListingRate.burstCost)
		f.putObject("first")
		// tar -C opens the directory twice.
		f.openDirectory(fuse.FUSE_ROOT_ID)
		f.getRootTime(0)
		in := &fuse.ReadIn{InHeader: newHeader(fuse.FUSE_ROOT_ID, 0), Fh: f.openDirectory(fuse.FUSE_ROOT_ID)}
		openedTime := f.getRootTime(0)
		require.True(t, f.getRootTime(0).After(openedTime), "a thread that has not read the directory keeps no time")
		readDirectory := func() {
			require.Equal(t, fuse.OK, f.readDirectory(in, func(fuse.DirEntry, *namespace.Entry) bool { return true }))
		}
		readDirectory()
		require.Equal(t, openedTime, f.getRootTime(0))
		attributes, _ := f.sendGetAttr(fuse.FUSE_ROOT_ID, firstThreadID)
		require.True(t, attributes.ModTime().After(openedTime))
		require.Zero(t, attributes.Timeout(), "the kernel would give this time to the visiting thread")

		f.putObject("second")
		readDirectory()
		require.True(t, f.getRootTime(0).After(attributes.ModTime()))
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
			outputTime := time.Now().Add(-10 * time.Millisecond) // One tick at CONFIG_HZ=100.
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
