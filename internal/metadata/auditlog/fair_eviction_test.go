package auditlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// recordOwnerReads records readCount reads of about 1 KB, whose keys begin with the owner, in batches of 50.
func (f *fixture) recordOwnerReads(accessKey string, bucketID protocol.BucketID, readCount int) error {
	for batch := range slices.Chunk(make([]*Record, readCount), 50) {
		for index := range batch {
			key := fmt.Sprintf(`%s/%d/,"access_key":"%d",%s`, accessKey, bucketID, index, strings.Repeat("k", 850))
			batch[index] = &Record{AccessKey: accessKey, BucketID: bucketID, Key: key}
		}
		err := f.log.AppendReads(batch...).WaitForSync(f.Context())
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) countOwnerReads(prefix string) int {
	isOther := func(key string) bool { return !strings.HasPrefix(key, prefix) }
	return len(slices.DeleteFunc(f.readKeys(Reads), isOther))
}

func (f *fixture) requireReadsWithinLimit() {
	synctest.Wait()
	var totalBytes int64
	for _, path := range f.listPaths(Reads) {
		info, err := f.fs.Stat(path)
		require.NoError(f, err)
		totalBytes += info.Size()
	}
	require.LessOrEqual(f, totalBytes, int64(testStreamBytes))
	require.Greater(f, totalBytes, int64(testStreamBytes/2))
}

func TestEvictionKeepsTheShareOfEachOwner(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		require.NoError(f, f.recordOwnerReads("analyst", 1, 100))
		require.NoError(f, f.recordOwnerReads("guest", 1, 1))
		require.NoError(f, f.recordOwnerReads("pipeline", 1, 600))
		for range 3 {
			require.NoError(f, f.recordOwnerReads("guest", 2, 2000))
			f.requireReadsWithinLimit()
			f.log.Close()
			f.fs = f.fs.CrashClone()
			f.openLog()
		}
		require.Equal(f, 100, f.countOwnerReads("analyst/1/"))
		require.Equal(f, 1, f.countOwnerReads("guest/1/"))
		// The two busy owners divide what the others leave of half the space.
		require.InDelta(f, 205, f.countOwnerReads("pipeline/1/"), 15)
	})
}

func TestEvictionAmongManyOwnersKeepsTheLimit(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		for index := range 300 {
			require.NoError(f, f.recordOwnerReads(fmt.Sprint(index), 1, 10))
		}
		f.requireReadsWithinLimit()
		require.Positive(f, f.countOwnerReads("0/1/"))
	})
}

func TestEvictionKeepsTheLimitIfNoRecordFitsAShare(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		for index := range 1500 {
			require.NoError(f, f.recordOwnerReads(fmt.Sprint(index), 1, 1))
		}
		f.requireReadsWithinLimit()
	})
}

func TestFailingEvictionRefusesReadsAndLosesNoRecord(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		require.NoError(f, f.recordOwnerReads("analyst", 1, 1))
		oldestPath := f.listPaths(Reads)[0]
		f.fs.SetFaultHook(func(operation filesystem.Operation, name string) error {
			if (operation == filesystem.OperationRead) && (name == oldestPath) {
				return syscall.EIO
			}
			return nil
		})
		require.ErrorIs(f, f.recordOwnerReads("guest", 1, 3000), errLogUnwritable)
		f.fs.SetFaultHook(nil)
		require.Eventually(f, func() bool { return !f.log.IsRefusingReads() }, blockedTimeout, retryInterval)
		require.NoError(f, f.recordOwnerReads("guest", 1, 3000))
		f.requireReadsWithinLimit()
		require.Equal(f, 1, f.countOwnerReads("analyst/1/"))
	})
}

const quietReadCount = 3

// fillDisk leaves no free byte, as another program would.
func (f *fixture) fillDisk() {
	synctest.Wait()
	usage, err := f.fs.GetDiskUsage("/audit")
	require.NoError(f, err)
	f.fs.SetCapacity(int64(usage.UsedBytes))
	f.allowsIncompleteLines = true
}

// recordMixedReads leaves records of quiet owners in each file, so that no file can be removed without a copy.
// Each round has an owner of its own.
func (f *fixture) recordMixedReads(firstRound, endRound int) {
	for round := firstRound; round < endRound; round++ {
		quietErr := f.recordOwnerReads(fmt.Sprint("analyst", round), 1, quietReadCount)
		require.NoError(f, errors.Join(quietErr, f.recordOwnerReads("guest", 1, 50)), "round %d", round)
	}
}

// The disk fills at each stage of a turnover. The quiet owners' records soon exceed one file.
func TestEvictionOnFullDiskRefusesNoReadAndKeepsTheShares(t *testing.T) {
	const restartRound, endRound = 50, 80
	for _, fullRound := range []int{14, 17, 18, 19, 20, 21, 22, 45} {
		runWithLog(t, func(f *fixture) {
			f.recordMixedReads(0, fullRound)
			f.fillDisk()
			f.recordMixedReads(fullRound, restartRound)
			f.log.Close()
			f.openLog()
			f.recordMixedReads(restartRound, endRound)
			synctest.Wait()
			f.fs = f.fs.CrashClone()
			isOther := func(key string) bool { return !strings.HasPrefix(key, "analyst") }
			keys := slices.DeleteFunc(f.readKeys(Reads), isOther)
			slices.Sort(keys)
			require.Len(f, slices.Compact(keys), endRound*quietReadCount)
		})
	}
}

func TestFullDiskKeepsHalfOfTheStream(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		f.recordMixedReads(0, 30)
		for range 2 * filesPerStream {
			f.fillDisk()
			_ = f.recordOwnerReads("guest", 1, 10) // The last ones are refused.
			time.Sleep(2 * retryInterval)
		}
		synctest.Wait()
		require.True(f, f.log.IsRefusingReads())
		require.Greater(f, len(f.readKeys(Reads)), 450)

		f.fs.SetCapacity(2 * testStreamBytes)
		time.Sleep(2 * retryInterval)
		f.recordMixedReads(30, 60)
		f.fillDisk()
		f.recordMixedReads(60, 70)
	})
}
