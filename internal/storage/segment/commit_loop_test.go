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
	largeTestBytes     = maxSmallFragmentBytes + 1
	commitSegmentBytes = 4 << 20
	copyDuration       = 10 * time.Millisecond
)

// commitFixture is a store whose segment writes take copyDuration of simulated time.
type commitFixture struct {
	t      *testing.T
	memory *filesystem.Memory
	store  *Store

	mutex                                 sync.Mutex
	activeWriteCount, maxActiveWriteCount int
	writtenPaths                          []string
	lastNumber                            int
}

func runWithSlowWrites(t *testing.T, test func(*commitFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &commitFixture{t: t, memory: filesystem.NewMemory(), lastNumber: 1000}
		options := newOptions(f.memory)
		options.SegmentBytes = commitSegmentBytes
		var err error
		f.store, err = Open(options)
		require.NoError(t, err)
		defer func() { assert.NoError(t, f.store.Close()) }()
		f.memory.SetFaultHook(f.delayOperation)
		test(f)
	})
}

func (f *commitFixture) delayOperation(operation filesystem.Operation, path string) error {
	if (operation != filesystem.OperationWrite) || !strings.Contains(path, segmentsDirectory+"/") {
		return nil
	}
	f.mutex.Lock()
	f.writtenPaths = append(f.writtenPaths, path)
	f.activeWriteCount++
	f.maxActiveWriteCount = max(f.maxActiveWriteCount, f.activeWriteCount)
	f.mutex.Unlock()
	time.Sleep(copyDuration)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.activeWriteCount--
	return nil
}

// startWrite returns once the fragment is in a running commit, or is queued behind one.
func (f *commitFixture) startWrite(fragment Fragment) <-chan error {
	result := make(chan error, 1)
	f.store.Write(fragment, func(err error) { result <- err })
	synctest.Wait()
	return result
}

func (f *commitFixture) newLargeFragment() Fragment {
	f.lastNumber++
	return newFragment(f.lastNumber, largeTestBytes)
}

// writeLargeFragments offers ten fragments per copyDuration.
func (f *commitFixture) writeLargeFragments(count int) (fragments []Fragment) {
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

func TestCommitsAreSequential(t *testing.T) {
	runWithSlowWrites(t, func(f *commitFixture) {
		fragments := f.writeLargeFragments(60)
		largeResult := f.startWrite(f.newLargeFragment())
		require.NoError(f.t, errors.Join(<-f.startWrite(newFragment(0, 1)), <-largeResult))
		require.Equal(f.t, 1, f.maxActiveWriteCount)
		require.IsNonDecreasing(f.t, f.writtenPaths)
		requireRecovery(f.t, f.memory.CrashClone(), fragments, nil)
	})
}

func TestSmallWriteWaitsForOneLargeCommit(t *testing.T) {
	runWithSlowWrites(t, func(f *commitFixture) {
		for range 40 {
			f.startWrite(f.newLargeFragment())
		}
		startTime := time.Now()
		require.NoError(f.t, <-f.startWrite(newFragment(0, 1)))
		require.Equal(f.t, 2*copyDuration, time.Since(startTime))
	})
}

func TestOtherContentIsRefusedDuringFirstCommit(t *testing.T) {
	runWithSlowWrites(t, func(f *commitFixture) {
		first := newFragment(0, largeTestBytes)
		firstResult := f.startWrite(first)
		testutil.RequireCode(f.t, protocol.Code_ALREADY_EXISTS, <-f.startWrite(newFragment(0, 1)))
		require.NoError(f.t, <-firstResult)
		requirePresence(f.t, f.store, true, first)
	})
}

func TestWriteDuringCheckpointSurvivesCrash(t *testing.T) {
	runWithSlowWrites(t, func(f *commitFixture) {
		fragments := newFragments(3, 1)
		writeEach(f.t, f.store, fragments[0])
		result := f.startWrite(fragments[1])
		f.store.StartCheckpoint()
		require.NoError(f.t, <-result)
		synctest.Wait()
		writeEach(f.t, f.store, fragments[2])
		requireRecovery(f.t, f.memory.CrashClone(), fragments, nil)
	})
}

func TestWriteAfterDeleteSurvivesCrash(t *testing.T) {
	runWithSlowWrites(t, func(f *commitFixture) {
		fragment := newFragment(0, 1)
		writeEach(f.t, f.store, fragment)
		require.NoError(f.t, f.store.Delete(listIDs(fragment)))
		writeEach(f.t, f.store, fragment)
		requireRecovery(f.t, f.memory.CrashClone(), []Fragment{fragment}, nil)
	})
}

// v0.2.0 also left several open segments, by its parallel commits.
func TestWritesToTwoOpenSegmentsSurviveCrash(t *testing.T) {
	runWithSlowWrites(t, func(f *commitFixture) {
		fragments := newFragments(3, 1)
		result := f.startWrite(fragments[0])
		reserved := f.store.commits.reserveSegment()
		require.Len(f.t, result, 1, "reserveSegment must wait for the running commit")
		writeEach(f.t, f.store, fragments[1])
		reserved.commit([]writeRequest{{Fragment: fragments[2], done: func(err error) { assert.NoError(f.t, err) }}})
		require.Len(f.t, f.store.index.listOpenSegments(), 2)
		crashed := f.memory.CrashClone()
		reserved.sealSegment()
		requireRecovery(f.t, crashed, fragments, nil)
	})
}

func TestEmptyOpenSegmentIsNotUnlinked(t *testing.T) {
	runWithSlowWrites(t, func(f *commitFixture) {
		writeEach(f.t, f.store, newFragment(0, 1))
		require.NoError(f.t, f.store.Delete(listUnconfirmedIDs(f.t, f.store)))
		time.Sleep(2 * reclaimDelay)
		fragment := newFragment(1, 1)
		writeEach(f.t, f.store, fragment)
		requirePresence(f.t, f.store, true, fragment)
	})
}

func TestCloseCompletesWritesQueuedBehindCommit(t *testing.T) {
	runWithSlowWrites(t, func(f *commitFixture) {
		firstResult := f.startWrite(f.newLargeFragment())
		queuedResult := f.startWrite(f.newLargeFragment())
		require.NoError(f.t, f.store.Close())
		require.NoError(f.t, errors.Join(<-firstResult, <-queuedResult))
	})
}

// Each worker alternately writes and deletes its own fragment, among checkpoints and crashes.
func TestConcurrentWritesAndDeletesSurviveRandomCrashes(t *testing.T) {
	seed := rand.Uint64()
	t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
		runWithSlowWrites(t, func(f *commitFixture) {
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
		})
	})
}
