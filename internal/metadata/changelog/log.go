// Package changelog keeps the recent commits of a metadata server's replicas in memory, and wakes the requests that
// wait for one. It is a cache: a watcher whose position precedes it reads the shard's commit history instead.
// See docs/internals/watch.md.
//
// Followers record their commits too, so that watchers need no scan after a failover. The package holds no state
// for a watcher between its requests.
package changelog

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// changeOverheadBytes is the size of a Change and of its element of Log.order, with the slices' unused capacity.
const changeOverheadBytes = 128

// Change is one commit. It is immutable.
type Change struct {
	BucketID protocol.BucketID
	Key      string
	Version  uint64
	// EncodedObject is the object field of a protocol.WatchEvent.
	EncodedObject []byte
	// AppliedAt has a monotonic clock reading.
	AppliedAt time.Time
}

func (c *Change) computeSize() int64 {
	return int64(changeOverheadBytes + len(c.Key) + len(c.EncodedObject))
}

// Window is an immutable view of one replica's recent commits.
type Window struct {
	// Changes holds every commit with a version in [FirstIndex, EndIndex), in order of version.
	// The commits of a batch share one, so an eviction may leave some with the version FirstIndex-1.
	Changes    []Change
	FirstIndex uint64
	// Every entry below EndIndex is applied to the database.
	EndIndex uint64
	IsLeader bool
	// LeadershipIndex is the EndIndex at which the latest leadership began. A commit below it may have been
	// applied long after it was acknowledged, by a replay or by a follower that was behind.
	LeadershipIndex uint64
	// Every commit below FirstIndex was applied by FirstTime.
	FirstTime time.Time
}

// ListChanges returns the commits from firstIndex on, which must not be below w.FirstIndex.
func (w *Window) ListChanges(firstIndex uint64) []Change {
	offset, _ := slices.BinarySearchFunc(w.Changes, firstIndex, func(change Change, index uint64) int {
		return cmp.Compare(change.Version, index)
	})
	return w.Changes[offset:]
}

// FindIndexAt returns the index that separates the commits applied by cutoff from the later ones.
// isFound is false if the window may lack a later one.
func (w *Window) FindIndexAt(cutoff time.Time) (index uint64, isFound bool) {
	offset := sort.Search(len(w.Changes), func(offset int) bool { return w.Changes[offset].AppliedAt.After(cutoff) })
	index = w.EndIndex
	if offset < len(w.Changes) {
		index = w.Changes[offset].Version
	}
	return index, !w.FirstTime.After(cutoff)
}

// replicaLog shares the array of Changes with the windows that were copied from it, so it never overwrites an element.
type replicaLog struct {
	Window
	// evictedCount bounds the evicted elements that the array of Changes still references.
	evictedCount int
}

// Log is safe for concurrent use.
type Log struct {
	maxBytes int64

	mutex sync.Mutex
	// replicas is indexed by shard ID.
	replicas []replicaLog
	// order has one element for each change, the oldest first. Those of a reset replica stay until their eviction.
	order     []changeReference
	sizeBytes int64
	waiters   waiterIndex
}

type changeReference struct {
	shardID   protocol.ShardID
	sizeBytes uint32
	version   uint64
}

// New returns a log that evicts the oldest changes of any replica above maxBytes.
func New(maxBytes int64) *Log {
	return &Log{maxBytes: maxBytes, waiters: newWaiterIndex()}
}

// getReplicaLocked returns a pointer that is valid until its next call.
func (l *Log) getReplicaLocked(shardID protocol.ShardID) *replicaLog {
	for int(shardID) >= len(l.replicas) {
		l.replicas = append(l.replicas, replicaLog{})
	}
	return &l.replicas[shardID]
}

// ResetReplica records that a replica has loaded the state after appliedIndex, at its start or from a snapshot.
func (l *Log) ResetReplica(shardID protocol.ShardID, appliedIndex uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.wakeAllLocked()
	replica := l.getReplicaLocked(shardID)
	replica.Changes = nil
	replica.FirstIndex = appliedIndex + 1
	replica.FirstTime = time.Now()
	replica.EndIndex = appliedIndex + 1
}

// GetWindow returns the current window of a shard.
func (l *Log) GetWindow(shardID protocol.ShardID) Window {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getReplicaLocked(shardID).Window
}

// SetLeader records whether the server leads a shard. Only a leader's commits wake subscriptions.
func (l *Log) SetLeader(shardID protocol.ShardID, isLeader bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isLeader {
		l.wakeAllLocked()
	}
	replica := l.getReplicaLocked(shardID)
	replica.IsLeader = isLeader
	if isLeader {
		replica.LeadershipIndex = replica.EndIndex
	}
}

// AppendChanges records all commits of a replica since its previous call or reset, up to appliedIndex.
// It does not retain the slice.
func (l *Log) AppendChanges(shardID protocol.ShardID, changes []Change, appliedIndex uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replica := l.getReplicaLocked(shardID)
	if replica.IsLeader {
		// The subscriptions must get the end index from before the changes.
		l.wakeMatchingLocked(changes)
	}
	replica.Changes = append(replica.Changes, changes...)
	replica.EndIndex = appliedIndex + 1
	for _, change := range changes {
		sizeBytes := change.computeSize()
		l.order = append(l.order, changeReference{shardID, uint32(sizeBytes), change.Version})
		l.sizeBytes += sizeBytes
	}
	for l.sizeBytes > l.maxBytes {
		l.evictOldestLocked()
	}
}

func (l *Log) evictOldestLocked() {
	oldest := l.order[0]
	l.order = l.order[1:]
	l.sizeBytes -= int64(oldest.sizeBytes)
	replica := &l.replicas[oldest.shardID]
	if (len(replica.Changes) == 0) || (replica.Changes[0].Version != oldest.version) {
		return // ResetReplica has removed the change.
	}
	replica.FirstTime = replica.Changes[0].AppliedAt
	replica.Changes = replica.Changes[1:]
	replica.FirstIndex = oldest.version + 1
	replica.evictedCount++
	if replica.evictedCount > len(replica.Changes)/4 {
		// Unlike slices.Clone, this releases the array of an empty slice too.
		replica.Changes = append([]Change(nil), replica.Changes...)
		replica.evictedCount = 0
	}
}
