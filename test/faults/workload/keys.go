package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	keysPerGroup  = 8
	hotGroupCount = 8
	zipfExponent  = 1.1
	// These hot groups get 12% and 7% of the calls.
	recreatedSlotIndex = 2
	writeOnceSlotIndex = 4
)

// key is an object name with its history.
type key struct {
	name  string
	group *group
	// hasDerivedWriteIDs means that the cluster reports other write IDs than those in the history.
	hasDerivedWriteIDs bool
	// seenVersion is the version of the latest reply, which conditions and waits name.
	seenVersion atomic.Uint64

	mutex      sync.Mutex
	operations []history.Operation
	usedSizes  map[int64]bool
	// isResolvedByID tells for each write ID whether its complete outcome is known.
	isResolvedByID map[client.WriteID]bool
	finishedWrites []write
	// newest is the first reply with the highest version.
	newest history.Operation
	// contentCount is the number of different contents that puts have drawn.
	contentCount int
	// contentIDsByWriteID has the puts that repeat earlier bytes.
	contentIDsByWriteID map[client.WriteID]client.WriteID
	lastCommittedPut    history.Operation
	// Once the key is retired, retiredPuts replaces its history. A watch may still report those puts.
	isRetired   bool
	retiredPuts []putSummary
}

type putSummary struct {
	version uint64
	writeID client.WriteID
	size    int64
}

func summarizePut(put history.Operation) putSummary {
	return putSummary{put.Version, put.WriteID, put.Size}
}

func (k *key) getBucketName() string { return k.group.bucket.name }

func (k *key) getPath() string { return k.getBucketName() + "/" + k.name }

func (k *key) addFinishedWrite(finished write) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.finishedWrites = append(k.finishedWrites, finished)
}

// pickResolvedWrite draws a finished write, more often a recent one. isFound is false if its outcome is unknown.
func (k *key) pickResolvedWrite(random *rand.Rand) (picked write, isFound bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	writeCount := len(k.finishedWrites)
	if writeCount == 0 {
		return write{}, false
	}
	laterCount := int(float64(writeCount) * math.Pow(random.Float64(), 3))
	picked = k.finishedWrites[writeCount-1-laterCount]
	return picked, k.isResolvedByID[picked.WriteID]
}

// trackWrite notes a reply about a write ID, and reports whether it is the first.
func (k *key) trackWrite(operation history.Operation) (isFirst bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	wasResolved, isTracked := k.isResolvedByID[operation.WriteID]
	k.isResolvedByID[operation.WriteID] = wasResolved || hasCompleteOutcome(operation)
	return !isTracked
}

func (k *key) isResolved(writeID client.WriteID) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.isResolvedByID[writeID]
}

// takeHistory retires the key and returns its history.
func (k *key) takeHistory() []history.Operation {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	operations := k.operations
	for _, put := range history.ListCommittedPuts(operations) {
		k.retiredPuts = append(k.retiredPuts, summarizePut(put))
	}
	k.isRetired = true
	k.resetHistory()
	return operations
}

// resetHistory requires mutex, or a key that is not yet shared.
func (k *key) resetHistory() {
	k.operations = nil
	k.finishedWrites = nil
	k.usedSizes = map[int64]bool{}
	k.isResolvedByID = map[client.WriteID]bool{}
	k.contentIDsByWriteID = map[client.WriteID]client.WriteID{}
}

func (k *key) getNewestVersion() uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.newest.Version
}

// addEvent adds event to the history. If the key is retired, it instead reports whether a put matches event.
func (k *key) addEvent(event history.Operation) (isAccepted bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.isRetired {
		return slices.Contains(k.retiredPuts, summarizePut(event))
	}
	k.operations = append(k.operations, event)
	return true
}

// group is the keys under one prefix. It is hot for a number of calls, then cold for
// a while, and then retired, which bounds the histories and the stored bytes.
type group struct {
	bucket *bucket
	prefix string
	keys   [keysPerGroup]*key
	// repeatsContent makes some puts immutable, and gives some the size or the bytes of an earlier one.
	repeatsContent bool
	// remainingCallCount is guarded by keySpace.mutex.
	remainingCallCount int
	userCount          atomic.Int64
}

// keySpace hands out keys. Hot groups, and the keys in a group, follow a Zipf distribution.
type keySpace struct {
	prefix            string
	maxColdGroupCount int
	// hotBuckets has the bucket of each element of hotGroups.
	hotBuckets [hotGroupCount]*bucket
	// recreatedCallCount is the number of further calls that go to the group at recreatedSlotIndex.
	recreatedCallCount atomic.Int64
	// keysByName maps each name that was ever used to its *key.
	keysByName sync.Map

	mutex      sync.Mutex
	hotGroups  [hotGroupCount]*group
	coldGroups []*group
	groupCount int
}

// newPrivateGroup returns a group that acquireKey does not hand out.
func (s *keySpace) newPrivateGroup(parent *bucket) *group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newGroupLocked(parent)
}

func (s *keySpace) newGroupLocked(parent *bucket) *group {
	s.groupCount++
	created := &group{bucket: parent, prefix: fmt.Sprintf("%s%07d/", s.prefix, s.groupCount)}
	created.repeatsContent = s.groupCount%3 == 0
	for index := range created.keys {
		// A numbered name would put the keys of a group into one shard.
		k := &key{name: fmt.Sprintf("%sk%c", created.prefix, 'a'+index), group: created}
		k.resetHistory()
		created.keys[index] = k
		s.keysByName.Store(k.name, k)
	}
	return created
}

// findKey returns nil for a name that was never used.
func (s *keySpace) findKey(name string) *key {
	value, _ := s.keysByName.Load(name)
	found, _ := value.(*key)
	return found
}

// acquireKey returns a key whose group is not retired before releaseKey. One key in eight is cold.
func (s *keySpace) acquireKey(random *rand.Rand, zipf *rand.Zipf) (acquired *key, isCold bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var chosen *group
	isCold = len(s.coldGroups) > 0 && random.IntN(8) == 0
	if isCold {
		chosen = s.coldGroups[random.IntN(len(s.coldGroups))]
	} else {
		slotIndex := s.drawSlotIndex(zipf)
		slot := &s.hotGroups[slotIndex]
		if *slot == nil {
			parent := s.hotBuckets[slotIndex]
			*slot = s.newGroupLocked(parent)
			(*slot).remainingCallCount = parent.drawHotCallCount(random)
		}
		chosen = *slot
		chosen.remainingCallCount--
		if chosen.remainingCallCount == 0 {
			s.coldGroups = append(s.coldGroups, chosen)
			*slot = nil
		}
	}
	chosen.userCount.Add(1)
	return chosen.keys[zipf.Uint64()%keysPerGroup], isCold
}

func (s *keySpace) drawSlotIndex(zipf *rand.Zipf) uint64 {
	slotIndex := zipf.Uint64() % hotGroupCount
	remainingCount := s.recreatedCallCount.Add(-1)
	if remainingCount >= 0 {
		slotIndex = recreatedSlotIndex
	}
	if s.hotBuckets[slotIndex].isPaused.Load() {
		return 0
	}
	return slotIndex
}

// acquireGroups returns the groups of a bucket that are not being retired, and increments their userCount.
func (s *keySpace) acquireGroups(parent *bucket) (groups []*group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range slices.Concat(s.coldGroups, s.hotGroups[:]) {
		if listed != nil && listed.bucket == parent {
			listed.userCount.Add(1)
			groups = append(groups, listed)
		}
	}
	return groups
}

func releaseKey(released *key) { released.group.userCount.Add(-1) }

// takeSurplusGroup removes an unused cold group if there are too many, or returns nil.
// It prefers recent ones, so some objects live through the whole run.
func (s *keySpace) takeSurplusGroup(random *rand.Rand) *group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.coldGroups) <= s.maxColdGroupCount {
		return nil
	}
	index := len(s.coldGroups) - 1 - int(float64(len(s.coldGroups))*math.Pow(random.Float64(), 8)*random.Float64())
	taken := s.coldGroups[index]
	if taken.userCount.Load() > 0 {
		return nil
	}
	s.coldGroups = slices.Delete(s.coldGroups, index, index+1)
	return taken
}

func (s *keySpace) addColdGroup(added *group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.coldGroups = append(s.coldGroups, added)
}

func (s *keySpace) listGroups() []*group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Concat(s.coldGroups, s.hotGroups[:]), func(listed *group) bool {
		return listed == nil
	})
}
