package namespace

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	roundTripTime = 200 * time.Millisecond
	// fileProcessingTime stands for the system calls of a reader.
	fileProcessingTime = time.Millisecond
)

func (f *fixture) setRoundTripTime(delay time.Duration) {
	for _, node := range f.cluster.ListNodes("") {
		f.cluster.Network.SetDelay("reader", node.Config.Name, delay)
	}
}

// countRoundTrips returns the simulated duration of action in units of roundTripTime.
func countRoundTrips(action func()) int {
	startTime := time.Now()
	action()
	return int(time.Since(startTime) / roundTripTime)
}

// publishDirectories publishes directoryCount directories of 10 files below "Data", and returns the paths of the files.
func (f *fixture) publishDirectories(prefix string, directoryCount, fileBytes int) []string {
	run := contents{}
	for index := range 10 * directoryCount {
		run[fmt.Sprintf("Data/%03d/%04d", index/10, index)] = string(testutil.GenerateBytes(fileBytes))
	}
	f.publishRun(prefix, run)
	return slices.Sorted(maps.Keys(run))
}

// connectReader opens the connections to all servers.
func (f *fixture) connectReader() {
	f.publishDirectories("other", 5, 50<<10)
	f.readTree(f.requireEntry("other"))
	time.Sleep(walkIdleTimeout + 2*idleFileTimeout)
}

// dentryCache resolves absolute paths as the kernel does.
type dentryCache struct {
	*fixture
	entries  map[string]Entry
	expiries map[string]time.Time
}

func newDentryCache(f *fixture) *dentryCache {
	return &dentryCache{fixture: f, entries: map[string]Entry{}, expiries: map[string]time.Time{}}
}

func (c *dentryCache) resolveCachedPath(path string) (entry Entry, err error) {
	entry = c.GetRoot()
	for name := range strings.SplitSeq(path, "/") {
		parent, key := entry, entry.ID.Path+name
		entry = c.entries[key]
		if time.Now().Before(c.expiries[key]) {
			continue
		}
		startTime := time.Now()
		entry, err = c.LookUp(parent, name)
		if err != nil {
			return Entry{}, err
		}
		timeout := ComputeRemainingTimeout(GetKernelTimeout(parent), startTime)
		c.entries[key], c.expiries[key] = entry, time.Now().Add(timeout)
	}
	return entry, nil
}

// visitFiles uses absolute paths, like diff -r.
func (c *dentryCache) visitFiles(path string, visit func(Entry)) {
	entry, err := c.resolveCachedPath(path)
	require.NoError(c, err)
	if !entry.Mode.IsDir() {
		visit(entry)
		time.Sleep(fileProcessingTime)
		return
	}
	children, err := c.List(entry)
	require.NoError(c, err)
	for _, child := range children {
		c.visitFiles(path+"/"+child.GetName(), visit)
	}
}

func (f *fixture) requireReadable(entry Entry) {
	_, err := f.readFile(entry)
	require.NoError(f, err)
}

func TestSequentialReaderWaitsForFewRoundTrips(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.connectReader()
		paths := f.publishDirectories("lab/42", 200, 100)
		// From MaxObservationAge on, each absolute path must wait for a request.
		const delay = maxNameAge / 2
		f.setRoundTripTime(delay)
		countWaits := func(visit func(Entry)) int {
			startTime := time.Now()
			newDentryCache(f).visitFiles("lab/42", visit)
			return int((time.Since(startTime) - time.Duration(len(paths))*fileProcessingTime) / delay)
		}
		require.LessOrEqual(t, countWaits(f.requireReadable), 30)

		// The page cache now serves each read.
		time.Sleep(walkIdleTimeout + 2*idleFileTimeout)
		require.LessOrEqual(t, countWaits(func(entry Entry) {
			file, err := f.Open(entry)
			require.NoError(t, err)
			require.Nil(t, file.content.Load())
			file.Close()
		}), 100)

		// A reader that has ended causes no more requests.
		time.Sleep(walkIdleTimeout + 2*idleFileTimeout)
		f.requireNoOpenFile()
		require.Zero(t, countKeys(&f.segments)+countKeys(&f.currentManifests))
	})
}

func countKeys[Value any](cache *observationCache[Value]) int {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return len(cache.keys)
}

func TestRefreshesDelayNoChange(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 90 * time.Millisecond, roundTripTime} {
		t.Run(delay.String(), func(t *testing.T) {
			runInCluster(t, func(f *fixture) {
				f.publishRun("lab/42", contents{"Data/1": ""})
				f.setRoundTripTime(delay)
				cache := newDentryCache(f)
				// countEntries returns -1 once the run has disappeared.
				countEntries := func() int {
					directory, err := cache.resolveCachedPath("lab/42/Data")
					if err != nil {
						require.ErrorIs(t, err, fs.ErrNotExist)
						return -1
					}
					entries, err := f.List(directory)
					require.NoError(t, err)
					return len(entries)
				}
				requireVisibleWithin := func(maxAge time.Duration, change func(), expectedCount int) {
					for range 200 {
						countEntries()
						time.Sleep(3 * time.Millisecond)
					}
					change()
					deadline := time.Now().Add(maxAge)
					for time.Now().Before(deadline) {
						countEntries()
						time.Sleep(time.Millisecond)
					}
					require.Equal(t, expectedCount, countEntries())
				}
				requireVisibleWithin(300*time.Millisecond, func() {
					f.putObject("lab/42/Data/2", "", client.PutOptions{})
				}, 2)
				f.deleteObject("lab/42/Data/2")
				requireVisibleWithin(200*time.Millisecond, func() { f.deleteObject("lab/42/manifest.json") }, -1)
			})
		})
	}
}

func TestWalkServesAnotherOrderOfDirectories(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.connectReader()
		paths := f.publishDirectories("42", 30, 100)
		// The directories from the fourth on are read in swapped pairs.
		for start := 30; start+20 <= len(paths); start += 20 {
			copy(paths[start:], slices.Concat(paths[start+10:start+20], paths[start:start+10]))
		}
		run := f.requireEntry("42")
		f.setRoundTripTime(roundTripTime)
		require.LessOrEqual(t, countRoundTrips(func() {
			for _, path := range paths {
				entry, err := f.resolveRelativePath(run, path)
				require.NoError(t, err)
				f.requireReadable(entry)
			}
		}), 12)
	})
}

func TestInodeNumbersFollowTheManifest(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishDirectories("42", 10, 0)
		directories, err := f.List(f.requireEntry("42/Data"))
		require.NoError(t, err)
		for index := range len(directories) - 1 {
			require.Less(t,
				float64(directories[index].ComputeInodeNumber()), float64(directories[index+1].ComputeInodeNumber()))
		}
	})
}

func TestInodeNumbersAreDistinctAsDoubles(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		paths := f.publishDirectories("42", 10, 0)
		inodeNumbers := map[float64]bool{}
		for _, path := range paths {
			inodeNumber := f.requireEntry("42/" + path).ComputeInodeNumber()
			require.Less(t, inodeNumber, uint64(1<<53))
			inodeNumbers[float64(inodeNumber)] = true
		}
		require.Len(t, inodeNumbers, len(paths))
	})
}

func TestWalkFetchesAMultipleOfWhatItHasRead(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		const fileBytes = minCreditedBytes
		paths := f.publishDirectories("42", 10, fileBytes)
		for readCount, expectedCount := range map[int]int{2: 2, 3: 3 + walkGrowthFactor} {
			f.mountPrefix("42")
			f.requireEntry(paths[0])
			initialBytes := f.objects.GetReadBytes()
			for _, path := range paths[:readCount] {
				f.requireReadable(f.requireEntry(path))
			}
			time.Sleep(walkIdleTimeout + 2*idleFileTimeout)
			require.EqualValues(t, expectedCount, (f.objects.GetReadBytes()-initialBytes)/fileBytes)
		}
	})
}

func TestUnfinishedPublishTakesFewRoundTrips(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.connectReader()
		f.publishDirectories("42", 400, 0)
		f.deleteObject("42/manifest.json")
		f.setRoundTripTime(roundTripTime)
		require.LessOrEqual(t, countRoundTrips(func() { f.requireAbsent("42") }), 9)
	})
}

func TestWalkWaitsTwiceForTheMetadataServers(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.connectReader()
		paths := f.publishDirectories("42", 200, 100)
		var entries []Entry
		for _, path := range paths {
			entries = append(entries, f.requireEntry("42/"+path))
		}
		f.requireReadable(entries[0])
		f.requireReadable(entries[1])
		f.setRoundTripTime(roundTripTime)
		require.LessOrEqual(t, countRoundTrips(func() {
			for _, entry := range entries[2:] {
				f.requireReadable(entry)
			}
		}), 3, "one round trip opens the third file")
	})
}

func TestSlowLinkListsSingleDirectories(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		const directoryCount = 100
		f.publishDirectories("42", directoryCount, 0)
		f.putObject("42/Data/099/other", "", client.PutOptions{})
		directories, err := f.List(f.requireEntry("42/Data"))
		require.NoError(t, err)
		for _, node := range f.cluster.ListNodes("") {
			f.cluster.Network.SetBandwidth(node.Config.Name, "reader", 20_000)
		}
		measureListings := func(directories []Entry) (_ time.Duration, entryCount int) {
			time.Sleep(2 * maxSegmentAge)
			startTime := time.Now()
			for _, directory := range directories {
				entries, err := f.List(directory)
				require.NoError(t, err)
				entryCount += len(entries)
			}
			return time.Since(startTime), entryCount
		}
		segmentDuration, _ := measureListings(directories[:1])
		require.Greater(t, segmentDuration, maxSegmentAge)
		totalDuration, entryCount := measureListings(directories)
		require.Equal(t, 10*directoryCount+1, entryCount)
		require.Less(t, totalDuration, directoryCount*segmentDuration/10)
	})
}

func TestSegmentsStayOnALinkWithALongRoundTrip(t *testing.T) {
	var cost segmentCost
	cost.recordSegment(time.Second)
	require.False(t, cost.allowsSegments())
	cost.recordListing(10, time.Second)
	require.True(t, cost.allowsSegments())
}

func TestWalksThatSkipMostFilesFetchLess(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		const fileBytes = minFileAheadBytes
		paths := f.publishDirectories("42", 100, fileBytes)
		f.requireAbsent("42/absent")
		initialBytes := f.objects.GetReadBytes()
		for index, path := range paths {
			if index%100 < 10 {
				f.requireReadable(f.requireEntry("42/" + path))
			}
		}
		time.Sleep(walkIdleTimeout + 2*idleFileTimeout)
		require.Less(t, int(f.objects.GetReadBytes()-initialBytes)/fileBytes, len(paths)/2)
	})
}
