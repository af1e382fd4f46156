package mount

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

// directoryModel is a directory of the store, with the times of its changes. No change undoes an earlier one.
type directoryModel struct {
	*testing.T
	table              *directoryTimeTable
	directory          namespace.Entry
	maxListingDuration time.Duration

	mutex   sync.Mutex
	random  *rand.Rand
	entries []namespace.Entry
	// The first removableCount entries have existed from the start.
	removableCount int
	changeTimes    []time.Time
	// confirmedCount counts the answers that are older than directoryTimeAge.
	confirmedCount int
}

func selectRandom[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func newDirectoryModel(t *testing.T, seed uint64) *directoryModel {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &directoryModel{
		T: t, random: random, changeTimes: []time.Time{time.Now()},
		removableCount:     selectRandom(random, 0, 5, 300, maxUnlistedEntryCount, 3000),
		maxListingDuration: selectRandom(random, time.Millisecond, directoryTimeAge, 4*confirmationTimeout),
	}
	for index := range m.removableCount {
		m.entries = append(m.entries, namespace.Entry{ID: namespace.ID{Path: strconv.Itoa(index)}})
	}
	m.table = &directoryTimeTable{
		list: m.listEntries, countKeys: m.countKeys, readClock: time.Now, records: map[namespace.ID]*directoryRecord{},
	}
	m.table.budget.addCost(mountListingRate, selectRandom(random, 0, 0, 1, 2)*mountListingRate.burstCost)
	return m
}

func (m *directoryModel) sleepRandomly(maxDuration time.Duration) {
	m.mutex.Lock()
	duration := time.Duration(1 + m.random.Int64N(int64(maxDuration)))
	m.mutex.Unlock()
	time.Sleep(duration)
}

func (m *directoryModel) changeEntries() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.changeTimes = append(m.changeTimes, time.Now())
	if (m.removableCount > 0) && selectRandom(m.random, false, true) {
		m.entries, m.removableCount = m.entries[1:], m.removableCount-1
		return
	}
	m.entries = append(m.entries, namespace.Entry{ID: namespace.ID{Path: "new" + strconv.Itoa(len(m.changeTimes))}})
}

func (m *directoryModel) countKeys(_ namespace.Entry, limit int) (int, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return min(len(m.entries), limit), nil
}

// listEntries reads the entries at a random instant of its duration. One call in ten fails.
func (m *directoryModel) listEntries(directory *namespace.Entry) (namespace.Listing, error) {
	startTime := time.Now()
	m.sleepRandomly(m.maxListingDuration / 2)
	m.mutex.Lock()
	listing, isFailed := namespace.Listing{OtherEntries: m.entries}, m.random.IntN(10) == 0
	m.mutex.Unlock()
	m.sleepRandomly(m.maxListingDuration / 2)
	if isFailed {
		return namespace.Listing{}, errors.New("injected listing failure")
	}
	m.table.recordListing(directory.ID, listing, startTime)
	return listing, nil
}

// checkTime asserts that the time covers each change up to directoryTimeAge before sinceTime, and is not in the future.
func (m *directoryModel) checkTime(threadID uint32, sinceTime time.Time) {
	modifiedAt, _ := m.table.getTime(&m.directory, threadID)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	minTime := sinceTime.Add(-directoryTimeAge)
	changeCount, _ := slices.BinarySearchFunc(m.changeTimes, minTime, time.Time.Compare)
	if (changeCount > 0) && !m.Failed() {
		assert.WithinRange(m, modifiedAt, m.changeTimes[changeCount-1], time.Now(), "thread %d", threadID)
	}
	if modifiedAt.Before(minTime) {
		m.confirmedCount++
	}
}

func (m *directoryModel) statDirectory(threadID uint32) { m.checkTime(threadID, time.Now()) }

func (m *directoryModel) walkPath(threadID uint32) {
	m.statDirectory(threadID)
	m.table.recordLookup(m.directory.ID)
}

// visitDirectory may keep the time of its open only once it has read the directory.
func (m *directoryModel) visitDirectory(threadID uint32) {
	openTime := time.Now()
	m.table.addHandle(m.directory.ID, threadID)
	defer m.table.removeHandle(m.directory.ID, threadID)
	for range 2 {
		m.statDirectory(threadID)
		m.sleepRandomly(4 * directoryTimeAge)
	}
	_, err := m.listEntries(&m.directory)
	if err == nil {
		m.table.recordRead(m.directory.ID, threadID)
		m.sleepRandomly(time.Second)
		m.checkTime(threadID, openTime)
	}
}

// runThreads repeats each operation at its own rate. A thread with the longest interval hardly ever runs.
func (m *directoryModel) runThreads(duration time.Duration) {
	operations := []func(uint32){
		func(uint32) { m.changeEntries() }, m.statDirectory, m.walkPath, m.visitDirectory, m.visitDirectory,
	}
	var intervals []time.Duration
	for range operations {
		intervals = append(intervals, selectRandom(m.random, directoryTimeAge, time.Second, duration/4, time.Hour))
	}
	deadline := time.Now().Add(duration)
	var group sync.WaitGroup
	for index, operation := range operations {
		group.Go(func() {
			for m.sleepRandomly(intervals[index]); time.Now().Before(deadline); m.sleepRandomly(intervals[index]) {
				operation(uint32(index))
			}
		})
	}
	group.Wait()
	time.Sleep(pathWalkInterval + m.maxListingDuration)
}

func TestDirectoryTimeIsNeverBeforeAChange(t *testing.T) {
	t.Parallel()
	seedCount, confirmedCount := uint64(400), 0
	if testing.Short() {
		seedCount = 60
	}
	for seed := range seedCount {
		synctest.Test(t, func(t *testing.T) {
			model := newDirectoryModel(t, seed)
			model.runThreads(20 * time.Second)
			require.False(t, t.Failed(), "seed %d", seed)
			confirmedCount += model.confirmedCount
		})
	}
	require.Greater(t, confirmedCount, int(seedCount), "the model must also reach confirmed times")
}
