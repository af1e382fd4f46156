package changelog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const modelShardCount = 2

// logModel compares a Log with the complete history of each shard.
type logModel struct {
	log            *Log
	histories      [modelShardCount][]Change
	appliedIndexes [modelShardCount]uint64
	subscriptions  []*Subscription
}

func drawShardID(t *rapid.T) protocol.ShardID {
	return protocol.ShardID(rapid.Uint32Max(modelShardCount-1).Draw(t, "shard_id"))
}

// drawChanges applies commits to the model only.
func (m *logModel) drawChanges(t *rapid.T, shardID protocol.ShardID) (changes []Change) {
	for range rapid.IntRange(0, 3).Draw(t, "change_count") {
		m.appliedIndexes[shardID] += rapid.Uint64Range(1, 2).Draw(t, "index_step")
		changes = append(changes, Change{
			BucketID: protocol.BucketID(rapid.Uint32Max(1).Draw(t, "bucket_id")),
			Key:      rapid.StringMatching("[ab]{1,3}").Draw(t, "key"),
			Version:  m.appliedIndexes[shardID],
		})
	}
	m.histories[shardID] = append(m.histories[shardID], changes...)
	return changes
}

func (m *logModel) listChanges(shardID int, firstIndex, endIndex uint64) (changes []Change) {
	for _, change := range m.histories[shardID] {
		if (change.Version >= firstIndex) && (change.Version < endIndex) {
			changes = append(changes, change)
		}
	}
	return changes
}

func (m *logModel) addSubscription(t *rapid.T) {
	text := rapid.StringMatching("[ab]{0,2}")
	filter := Filter{Prefix: text.Draw(t, "prefix"), Suffix: text.Draw(t, "suffix")}
	subscription, err := m.log.Subscribe(filter, []*protocol.WatchPosition{{ShardId: 0}, {ShardId: 1}})
	require.NoError(t, err)
	for shardID, window := range subscription.Windows {
		require.Equal(t, m.appliedIndexes[shardID]+1, window.EndIndex)
	}
	m.subscriptions = append(m.subscriptions, subscription)
}

// closeSubscription checks the windows only now, since later changes must not alter them.
func (m *logModel) closeSubscription(t *rapid.T) {
	if len(m.subscriptions) == 0 {
		return
	}
	offset := rapid.IntRange(0, len(m.subscriptions)-1).Draw(t, "offset")
	subscription := m.subscriptions[offset]
	m.subscriptions = slices.Delete(m.subscriptions, offset, offset+1)
	endIndexes := subscription.Close()
	for shardID, window := range subscription.Windows {
		expected := m.listChanges(shardID, window.FirstIndex, window.EndIndex)
		require.Equal(t, expected, append([]Change(nil), window.ListChanges(window.FirstIndex)...))
		for _, change := range m.listChanges(shardID, window.EndIndex, endIndexes[shardID]) {
			require.False(t, window.IsLeader && subscription.group.filter.MatchesChange(&change), "%v", change)
		}
	}
}

func TestLogAgreesWithCompleteHistory(t *testing.T) {
	const maxChangeCount = 6
	rapid.Check(t, func(t *rapid.T) {
		m := &logModel{log: New(maxChangeCount * changeOverheadBytes)}
		for shardID := range protocol.ShardID(modelShardCount) {
			m.log.ResetReplica(shardID, 0)
			m.log.SetLeader(shardID, true)
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				shardID := drawShardID(t)
				changes := m.drawChanges(t, shardID)
				m.log.AppendChanges(shardID, changes, m.appliedIndexes[shardID])
			},
			"install snapshot": func(t *rapid.T) {
				shardID := drawShardID(t)
				m.drawChanges(t, shardID)
				m.log.ResetReplica(shardID, m.appliedIndexes[shardID])
			},
			"set leader": func(t *rapid.T) { m.log.SetLeader(drawShardID(t), rapid.Bool().Draw(t, "is_leader")) },
			"subscribe":  m.addSubscription,
			"close":      m.closeSubscription,
			"": func(t *rapid.T) {
				require.LessOrEqual(t, len(m.log.replicas[0].Changes)+len(m.log.replicas[1].Changes), maxChangeCount)
			},
		})
		for len(m.subscriptions) > 0 {
			m.closeSubscription(t)
		}
		require.Equal(t, newWaiterIndex(), m.log.waiters)
	})
}

func TestSubscriptionCountIsLimited(t *testing.T) {
	log := New(0)
	var last *Subscription
	for range maxSubscriptionCount {
		var err error
		last, err = log.Subscribe(Filter{}, nil)
		require.NoError(t, err)
	}
	_, err := log.Subscribe(Filter{}, nil)
	require.Equal(t, protocol.Code_OVERLOADED, protocol.GetCode(err))
	last.Close()
	_, err = log.Subscribe(Filter{}, nil)
	require.NoError(t, err)
}

func TestIndexAtATimeIsFoundOnlyWithinTheWindow(t *testing.T) {
	log := New(2 * changeOverheadBytes)
	log.ResetReplica(0, 0)
	startTime := time.Now().Add(time.Hour)
	for version := range uint64(3) {
		change := Change{Version: 10 + version, AppliedAt: startTime.Add(time.Duration(version) * time.Second)}
		log.AppendChanges(0, []Change{change}, 10+version)
	}
	window := log.GetWindow(0)
	_, isFound := window.FindIndexAt(startTime.Add(-1))
	require.False(t, isFound, "version 10 is evicted")
	for offset, expected := range map[time.Duration]uint64{0: 11, time.Second - 1: 11, time.Second: 12, time.Hour: 13} {
		index, isFound := window.FindIndexAt(startTime.Add(offset))
		require.True(t, isFound)
		require.Equal(t, expected, index)
	}
}
