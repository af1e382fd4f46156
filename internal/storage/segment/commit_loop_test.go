package segment

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	largeTestBytes   = maxSmallFragmentBytes + 1
	poolSegmentBytes = 4 << 20
	copyDuration     = 10 * time.Millisecond
)

// poolFixture is a store whose segment writes take copyDuration of simulated time.
type poolFixture struct {
	t      *testing.T
	memory *filesystem.Memory
	store  *Store

	mutex                                 sync.Mutex
	syncDuration                          time.Duration
	activeWriteCount, maxActiveWriteCount int
	writtenPaths                          []string
	lastNumber                            int
}

func runWithPool(t *testing.T, test func(*poolFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &poolFixture{t: t, memory: filesystem.NewMemory(), lastNumber: 1000}
		options := newOptions(f.memory)
		options.SegmentBytes = poolSegmentBytes
		var err error
		f.store, err = Open(options)
		require.NoError(t, err)
		defer func() { assert.NoError(t, f.store.Close()) }()
		f.memory.SetFaultHook(f.delayOperation)
		test(f)
	})
}

func (f *poolFixture) delayOperation(operation filesystem.Operation, path string) error {
	if !strings.Contains(path, segmentsDirectory+"/") {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var duration time.Duration
	if operation == filesystem.OperationSync {
		duration = f.syncDuration
	}
	if operation == filesystem.OperationWrite {
		duration = copyDuration
		f.writtenPaths = append(f.writtenPaths, path)
		f.activeWriteCount++
		defer func() { f.activeWriteCount-- }()
		f.maxActiveWriteCount = max(f.maxActiveWriteCount, f.activeWriteCount)
	}
	f.mutex.Unlock()
	time.Sleep(duration)
	f.mutex.Lock()
	return nil
}

// startWrite returns once the fragment is in a running commit, or no committer may take it.
func (f *poolFixture) startWrite(fragment Fragment) <-chan error {
	result := make(chan error, 1)
	f.store.Write(fragment, func(err error) { result <- err })
	synctest.Wait()
	return result
}

func (f *poolFixture) newLargeFragment() Fragment {
	f.lastNumber++
	return newFragment(f.lastNumber, largeTestBytes)
}

// writeLargeFragments offers ten fragments per copyDuration.
func (f *poolFixture) writeLargeFragments(count int) (fragments []Fragment) {
	var results []<-chan error
	for i := range count {
		fragments = append(fragments, f.newLargeFragment())
		results = append(results, f.startWrite(fragments[i]))
		time.Sleep(copyDuration / 10)
	}
	for _, result := range results {
		require.NoError(f.t, <-result)
	}
	return fragments
}

// enableParallelCommits earns the credit for two more segments, and leaves room in the first one.
func (f *poolFixture) enableParallelCommits() {
	for range 8 {
		require.NoError(f.t, <-f.startWrite(f.newLargeFragment()))
		synctest.Wait()
	}
}

// writeToSecondSegment writes a fragment while the first committer is busy.
func (f *poolFixture) writeToSecondSegment(fragment Fragment) {
	firstResult := f.startWrite(f.newLargeFragment())
	require.NoError(f.t, errors.Join(<-f.startWrite(fragment), <-firstResult))
	synctest.Wait()
	path, _, _ := findPage(f.t, f.store, fragment)
	require.Equal(f.t, f.store.getFilePath(segmentsDirectory, 2), path)
}

// requireRecovery checks a crashed file system, first with its index and then without.
func requireRecovery(t *testing.T, crashed *filesystem.Memory, present, absent []Fragment) {
	for range 2 {
		recovered := openTestStore(t, crashed)
		defer recovered.Close()
		time.Sleep(2 * reclaimDelay)
		requirePresence(t, recovered, true, present...)
		requirePresence(t, recovered, false, absent...)
		require.NoError(t, recovered.Close())
		require.NoError(t, crashed.RemoveAll(recovered.joinPath(indexDirectory)))
	}
}

func TestCommitsAreParallelOnFastDevice(t *testing.T) {
	runWithPool(t, func(f *poolFixture) {
		fragments := f.writeLargeFragments(60)
		require.Equal(f.t, maxLargeCommitCount, f.maxActiveWriteCount)
		requireRecovery(f.t, f.memory.CrashClone(), fragments, nil)
	})
}

func TestCommitsAreSequential(t *testing.T) {
	for name, configure := range map[string]func(*poolFixture){
		// The sync is shorter than the write, but too long for 1 GiB/s.
		"slow device": func(f *poolFixture) { f.syncDuration = copyDuration / 2 },
		"low space":   func(f *poolFixture) { f.memory.SetCapacity(minParallelFreeBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithPool(t, func(f *poolFixture) {
				configure(f)
				f.writeLargeFragments(60)
				largeResult := f.startWrite(f.newLargeFragment())
				require.NoError(f.t, errors.Join(<-f.startWrite(newFragment(0, 1)), <-largeResult))
				require.Equal(f.t, 1, f.maxActiveWriteCount)
				require.IsNonDecreasing(f.t, f.writtenPaths)
			})
		})
	}
}

func TestCommitsBecomeSequentialWhenDeviceSlowsDown(t *testing.T) {
	runWithPool(t, func(f *poolFixture) {
		f.enableParallelCommits()
		f.syncDuration = 2 * copyDuration
		for range maxLargeCommitCount {
			f.writeLargeFragments(2)
		}
		f.maxActiveWriteCount = 0
		f.writeLargeFragments(20)
		require.Equal(f.t, 1, f.maxActiveWriteCount)
	})
}

func TestSmallWriteDoesNotWaitForLargeCommitOnFastDevice(t *testing.T) {
	runWithPool(t, func(f *poolFixture) {
		f.enableParallelCommits()
		startTime := time.Now()
		f.writeToSecondSegment(newFragment(0, 1))
		require.Equal(f.t, copyDuration, time.Since(startTime))
	})
}

func TestParallelCommitsRefuseOtherContentForOneID(t *testing.T) {
	runWithPool(t, func(f *poolFixture) {
		f.enableParallelCommits()
		first := newFragment(0, largeTestBytes)
		firstResult := f.startWrite(first)
		testutil.RequireCode(f.t, protocol.Code_ALREADY_EXISTS, <-f.startWrite(newFragment(0, 1)))
		require.NoError(f.t, <-firstResult)
		requirePresence(f.t, f.store, true, first)
	})
}

func TestWriteAfterCheckpointOfParallelSegmentsSurvivesCrash(t *testing.T) {
	runWithPool(t, func(f *poolFixture) {
		f.enableParallelCommits()
		fragments := newFragments(3, 1)
		f.writeToSecondSegment(fragments[0])
		result := f.startWrite(fragments[1])
		f.store.StartCheckpoint()
		require.NoError(f.t, <-result)
		synctest.Wait()
		writeEach(f.t, f.store, fragments[2])
		requireRecovery(f.t, f.memory.CrashClone(), fragments, nil)
	})
}

func TestWriteAfterDeleteFromLaterSegmentSurvivesCrash(t *testing.T) {
	runWithPool(t, func(f *poolFixture) {
		f.enableParallelCommits()
		fragment := newFragment(0, 1)
		f.writeToSecondSegment(fragment)
		require.NoError(f.t, f.store.Delete(listIDs(fragment)))
		writeEach(f.t, f.store, fragment)
		requireRecovery(f.t, f.memory.CrashClone(), []Fragment{fragment}, nil)
	})
}

func TestMoveFromLaterSegmentKeepsOrderOfCopies(t *testing.T) {
	runWithPool(t, func(f *poolFixture) {
		f.enableParallelCommits()
		fragment := newFragment(0, 1)
		f.writeToSecondSegment(fragment)
		moved := make(chan location, 1)
		request, err := f.store.prepareMove(fragment.ID, moved)
		require.NoError(f.t, err)
		f.store.enqueueMoves([]writeRequest{request})
		previous := <-moved
		require.True(f.t, previous.isValid())
		current, err := f.store.findFragment(fragment.ID, false)
		require.NoError(f.t, err)
		require.Greater(f.t, current.getPosition(), previous.getPosition())
	})
}

func TestCheckpointsAtLowLoadCreateFewSegments(t *testing.T) {
	runWithPool(t, func(f *poolFixture) {
		for range 20 {
			f.writeLargeFragments(2)
			time.Sleep(2 * checkpointDelay)
		}
		segmentIDs, err := f.store.listFiles(segmentsDirectory)
		require.NoError(f.t, err)
		// An additional segment also causes the first committer's to be sealed early.
		additionalCount := int(f.store.GetStats().WrittenBytes) / (poolSegmentBytes / segmentCostDivisor)
		require.LessOrEqual(f.t, len(segmentIDs), 2*additionalCount+1)
	})
}

func TestEmptyOpenSegmentIsNotUnlinked(t *testing.T) {
	runWithPool(t, func(f *poolFixture) {
		f.enableParallelCommits()
		f.writeToSecondSegment(newFragment(0, 1))
		require.NoError(f.t, f.store.Delete(listUnconfirmedIDs(f.t, f.store)))
		time.Sleep(2 * reclaimDelay)
		fragment := newFragment(1, 1)
		writeEach(f.t, f.store, fragment)
		requirePresence(f.t, f.store, true, fragment)
	})
}

func TestCloseCompletesWritesQueuedBehindParallelCommits(t *testing.T) {
	runWithPool(t, func(f *poolFixture) {
		f.enableParallelCommits()
		firstResult := f.startWrite(f.newLargeFragment())
		time.Sleep(copyDuration / 2)
		secondResult := f.startWrite(f.newLargeFragment())
		require.NoError(f.t, <-firstResult)
		// Only the first committer may take the next write, and only after the second one's commit.
		f.store.committers.isSpaceLow.Store(true)
		queuedResult := f.startWrite(f.newLargeFragment())
		require.NoError(f.t, f.store.Close())
		require.NoError(f.t, errors.Join(<-secondResult, <-queuedResult))
	})
}

// Each worker alternately writes and deletes its own fragment, among checkpoints and crashes.
func TestParallelCommitsSurviveRandomCrashes(t *testing.T) {
	seed := rand.Uint64()
	t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
		runWithPool(t, func(f *poolFixture) {
			var workers sync.WaitGroup
			defer workers.Wait()
			var mutex sync.Mutex
			// A fragment is in neither map while its operation is running.
			byPresence := map[bool]map[int]Fragment{false: {}, true: {}}
			for number := range 12 {
				workers.Go(func() {
					random := rand.New(rand.NewPCG(seed, uint64(number)))
					fragment := newFragment(number, 1+min(number%3, 1)*largeTestBytes)
					for operationIndex := range 100 {
						isWrite := operationIndex%2 == 0
						mutex.Lock()
						delete(byPresence[!isWrite], number)
						mutex.Unlock()
						if isWrite {
							assert.NoError(f.t, errors.Join(writeAll(f.store, fragment, fragment)...))
						} else {
							assert.NoError(f.t, f.store.Delete(listIDs(fragment)))
						}
						mutex.Lock()
						byPresence[isWrite][number] = fragment
						mutex.Unlock()
						time.Sleep(time.Duration(random.Int64N(int64(6 * copyDuration))))
					}
				})
			}
			random := rand.New(rand.NewPCG(seed, seed))
			for range 10 {
				if random.IntN(3) == 0 {
					f.store.StartCheckpoint()
				}
				time.Sleep(time.Duration(random.Int64N(int64(60 * copyDuration))))
				mutex.Lock()
				crashed := f.memory.PartialCrashClone(random, 0.5)
				present := slices.Collect(maps.Values(byPresence[true]))
				absent := slices.Collect(maps.Values(byPresence[false]))
				mutex.Unlock()
				// Recovery takes simulated time, during which the workers would finish.
				defer requireRecovery(f.t, crashed, present, absent)
			}
			workers.Wait()
			require.Greater(f.t, f.maxActiveWriteCount, 1)
		})
	})
}
