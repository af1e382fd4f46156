package changelog

import (
	"strings"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxSubscriptionCount bounds the open watch requests of a Log.
const maxSubscriptionCount = 20_000

// Filter selects the keys of a bucket that have both Prefix and Suffix, which may overlap.
type Filter struct {
	BucketID       protocol.BucketID
	Prefix, Suffix string
}

// MatchesChange reports whether the filter selects the change's key.
func (f Filter) MatchesChange(change *Change) bool {
	return (change.BucketID == f.BucketID) &&
		strings.HasPrefix(change.Key, f.Prefix) && strings.HasSuffix(change.Key, f.Suffix)
}

// filterLengths holds the lengths of a filter's prefix and suffix. A key matches at most one filter of each.
type filterLengths struct{ prefixBytes, suffixBytes int }

func (f Filter) getLengths() filterLengths { return filterLengths{len(f.Prefix), len(f.Suffix)} }

// waiterGroup is shared by the subscriptions with one filter. It is woken at most once, and then leaves the index.
type waiterGroup struct {
	filter            Filter
	subscriptionCount int
	woken             chan struct{}
	// endIndexes is nil until the wake-up, and then holds each replica's end index from just before it.
	endIndexes []uint64
}

// waiterIndex finds the groups that match a key with one lookup per distinct filterLengths, however many they are.
type waiterIndex struct {
	groups map[Filter]*waiterGroup
	// groupCounts is keyed by bucket ID. It has no empty map and no count of 0.
	groupCounts       map[protocol.BucketID]map[filterLengths]int
	subscriptionCount int
	// countsByFilter divides subscriptionCount, and so includes woken subscriptions. It has no count of 0.
	countsByFilter map[Filter]int
}

func newWaiterIndex() waiterIndex {
	return waiterIndex{
		groups: map[Filter]*waiterGroup{}, groupCounts: map[protocol.BucketID]map[filterLengths]int{},
		countsByFilter: map[Filter]int{},
	}
}

func (w *waiterIndex) getOrAddGroup(filter Filter) *waiterGroup {
	group := w.groups[filter]
	if group != nil {
		return group
	}
	group = &waiterGroup{filter: filter, woken: make(chan struct{})}
	w.groups[filter] = group
	if w.groupCounts[filter.BucketID] == nil {
		w.groupCounts[filter.BucketID] = map[filterLengths]int{}
	}
	w.groupCounts[filter.BucketID][filter.getLengths()]++
	return group
}

func (w *waiterIndex) removeGroup(filter Filter) {
	delete(w.groups, filter)
	counts := w.groupCounts[filter.BucketID]
	lengths := filter.getLengths()
	counts[lengths]--
	if counts[lengths] == 0 {
		delete(counts, lengths)
	}
	if len(counts) == 0 {
		delete(w.groupCounts, filter.BucketID)
	}
}

// Subscription observes the commits after its Windows. It must be closed.
type Subscription struct {
	// Windows has one element for each position that was passed to Subscribe.
	Windows []Window
	// PeerCount is the number of other subscriptions with the same filter that were open at Subscribe.
	PeerCount int
	log       *Log
	group     *waiterGroup
}

// Subscribe atomically reads the windows of the positions' shards and begins to observe later commits.
func (l *Log) Subscribe(filter Filter, positions []*protocol.WatchPosition) (*Subscription, error) {
	subscription := &Subscription{log: l, Windows: make([]Window, len(positions))}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiters.subscriptionCount == maxSubscriptionCount {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED, "%d watch requests are open", maxSubscriptionCount)
	}
	for index, position := range positions {
		subscription.Windows[index] = l.getReplicaLocked(position.ShardId).Window
	}
	l.waiters.subscriptionCount++
	subscription.PeerCount = l.waiters.countsByFilter[filter]
	l.waiters.countsByFilter[filter]++
	subscription.group = l.waiters.getOrAddGroup(filter)
	subscription.group.subscriptionCount++
	return subscription, nil
}

// GetSignal returns a channel that is closed after a matching commit in any shard that the server leads, or after
// the loss of any leadership.
func (s *Subscription) GetSignal() <-chan struct{} { return s.group.woken }

// Close ends the subscription and returns end indexes by shard ID, which are read-only. A shard whose window has
// IsLeader has no matching commit in [Window.EndIndex, endIndexes[shardID]).
func (s *Subscription) Close() (endIndexes []uint64) {
	l := s.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiters.subscriptionCount--
	l.waiters.countsByFilter[s.group.filter]--
	if l.waiters.countsByFilter[s.group.filter] == 0 {
		delete(l.waiters.countsByFilter, s.group.filter)
	}
	if s.group.endIndexes != nil {
		return s.group.endIndexes
	}
	s.group.subscriptionCount--
	if s.group.subscriptionCount == 0 {
		l.waiters.removeGroup(s.group.filter)
	}
	return l.listEndIndexesLocked()
}

// CountSubscriptions returns the number of open subscriptions.
func (l *Log) CountSubscriptions() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.waiters.subscriptionCount
}

func (l *Log) listEndIndexesLocked() []uint64 {
	endIndexes := make([]uint64, len(l.replicas))
	for shardID := range l.replicas {
		endIndexes[shardID] = l.replicas[shardID].EndIndex
	}
	return endIndexes
}

func (l *Log) wakeGroupLocked(group *waiterGroup, endIndexes []uint64) {
	l.waiters.removeGroup(group.filter)
	group.endIndexes = endIndexes
	close(group.woken)
}

func (l *Log) wakeAllLocked() {
	endIndexes := l.listEndIndexesLocked()
	for _, group := range l.waiters.groups {
		l.wakeGroupLocked(group, endIndexes)
	}
}

func (l *Log) wakeMatchingLocked(changes []Change) {
	for _, change := range changes {
		key := change.Key
		for lengths := range l.waiters.groupCounts[change.BucketID] {
			if max(lengths.prefixBytes, lengths.suffixBytes) > len(key) {
				continue
			}
			filter := Filter{change.BucketID, key[:lengths.prefixBytes], key[len(key)-lengths.suffixBytes:]}
			group := l.waiters.groups[filter]
			if group != nil {
				l.wakeGroupLocked(group, l.listEndIndexesLocked())
			}
		}
	}
}
