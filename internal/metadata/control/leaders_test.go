package control

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newPeakRates returns the rates of 256 shards under 170,000 requests/s with Zipf 1.1, and 40,000 uniform ones.
func newPeakRates(seed uint64) shardRates {
	const shardCount, keyCount, hottestKeyRate = 256, 20_000, 24_700
	random := rand.New(rand.NewPCG(seed, 0))
	sums := make([]float64, shardCount)
	for rank := range keyCount {
		sums[random.IntN(shardCount)] += hottestKeyRate * math.Pow(float64(rank+1), -1.1)
	}
	var rates shardRates
	for _, sum := range sums {
		rates = append(rates, uint32(sum)+40_000/shardCount)
	}
	return rates
}

// measureImbalance returns the highest rate of a server that leads several shards, divided by the mean of all.
func (m *raftModel) measureImbalance() float64 {
	nodeRates := map[protocol.NodeID]int64{}
	shardCounts := map[protocol.NodeID]int{}
	for shardID, rate := range m.load.rates {
		nodeID := m.Group(protocol.GroupID(shardID)).PreferredLeaderNodeId
		nodeRates[nodeID] += int64(rate)
		shardCounts[nodeID]++
	}
	maps.DeleteFunc(nodeRates, func(nodeID protocol.NodeID, _ int64) bool { return shardCounts[nodeID] == 1 })
	maxRate := slices.Max(slices.Collect(maps.Values(nodeRates)))
	return float64(maxRate) * float64(len(shardCounts)) / float64(m.load.rates.sumRates())
}

func TestLeadersFollowLoadWithoutFlapping(t *testing.T) {
	for seed := range uint64(3) {
		m := newRaftModel(t, newTestSettings(256), make([]string, 32)...)
		rates := newPeakRates(seed)
		m.load.rates = rates
		require.Greater(t, m.measureImbalance(), 4.0)
		require.Equal(t, 1, m.runUntilStable())
		require.Less(t, m.measureImbalance(), 1.4)
		require.Zero(t, m.addedCount)

		epoch := m.Epoch()
		random := rand.New(rand.NewPCG(seed, 1))
		for range 20 {
			m.load.rates = nil
			scale := 0.5 + random.Float64()
			for _, rate := range rates {
				noise := 0.95 + random.Float64()/10
				m.load.rates = append(m.load.rates, uint32(float64(rate)*scale*noise))
			}
			m.runRounds(1)
		}
		require.Equal(t, epoch, m.Epoch(), "noise moved a leader")
		m.load = loadObservation{}
		require.Zero(t, m.runUntilStable(), "a control leader without measurements moved a leader")

		m.load.isIdle = true
		m.runUntilStable()
		m.load.rates = slices.Repeat(shardRates{1}, 256)
		require.LessOrEqual(t, m.measureImbalance(), 1.25)
	}
}

func TestLoadOfServerThatIsDownSpreadsBeyondItsPeers(t *testing.T) {
	m := newRaftModel(t, newTestSettings(256), make([]string, 16)...)
	m.load.rates = slices.Repeat(shardRates{800}, 256)
	m.silences[5] = 0
	m.runRounds(6)
	for _, group := range m.Groups() {
		require.NotEqualValues(t, 5, group.PreferredLeaderNodeId)
	}
	require.Less(t, m.measureImbalance(), 1.15)
}

func TestReturnedServerLeadsItsShareOfLoadAndOfGroups(t *testing.T) {
	for seed := range uint64(3) {
		m := newRaftModel(t, newTestSettings(256), "", "", "")
		m.load.rates = newPeakRates(seed)
		m.runUntilStable()
		m.silences[2] = 0
		m.runRounds(10)
		delete(m.silences, 2)
		m.runUntilStable()
		groupCounts := map[protocol.NodeID]int{}
		for _, group := range m.Groups() {
			groupCounts[group.PreferredLeaderNodeId]++
		}
		t.Logf("groups by node: %v; imbalance: %.2f", groupCounts, m.measureImbalance())
		assert.Less(t, slices.Max(slices.Collect(maps.Values(groupCounts))), 120)
		assert.Less(t, m.measureImbalance(), 1.1)
	}
}
