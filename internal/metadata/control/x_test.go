package control

import (
	"fmt"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"os"
	"slices"
	"testing"
)

func TestX(t *testing.T) {
	for _, place := range []string{"", "triples", "mesh"} {
		os.Setenv("X_PLACE", place)
		const n = 33
		var racks []string
		for i := range n {
			racks = append(racks, []string{"a", "b", "c"}[i%3])
		}
		if place == "mesh" {
			racks = make([]string, n)
		}
		for _, unequal := range []bool{false, true} {
			if unequal {
				if place != "" {
					continue
				}
				racks = nil
				for i := range 32 {
					racks = append(racks, []string{"a", "b", "c"}[i/11])
				}
			}
			n := len(racks)
			m := newRaftModel(t, newTestSettings(256), racks...)
			m.load.rates = slices.Repeat(shardRates{800}, 256)
			m.runUntilStable()
			pairs := map[[2]protocol.NodeID]int{}
			triples := map[string]int{}
			for _, g := range m.Groups() {
				var ids []protocol.NodeID
				for _, r := range g.Replicas {
					ids = append(ids, r.NodeID())
				}
				slices.Sort(ids)
				triples[fmt.Sprint(ids)]++
				for i, a := range ids {
					for _, b := range ids[i+1:] {
						pairs[[2]protocol.NodeID{a, b}]++
					}
				}
			}
			sum := 0
			for _, c := range pairs {
				sum += c
			}
			before := m.measureImbalance()
			had := map[uint32][]protocol.NodeID{}
			for _, g := range m.Groups() {
				for _, r := range g.Replicas {
					had[uint32(g.Id)] = append(had[uint32(g.Id)], r.NodeID())
				}
			}
			m.silences[5] = 0
			m.runRounds(10)
			down := m.measureImbalance()
			lc := map[protocol.NodeID]int{}
			for _, g := range m.Groups() {
				lc[g.PreferredLeaderNodeId]++
			}
			fmt.Println(lc)
			m.runRounds(60)
			m.runUntilStable()
			senders := map[protocol.NodeID]bool{}
			receivers := map[protocol.NodeID]bool{}
			p2 := map[[2]protocol.NodeID]int{}
			for _, g := range m.Groups() {
				var ids []protocol.NodeID
				for _, r := range g.Replicas {
					ids = append(ids, r.NodeID())
					if slices.Contains(had[uint32(g.Id)], 5) {
						if slices.Contains(had[uint32(g.Id)], r.NodeID()) {
							senders[r.NodeID()] = true
						} else {
							receivers[r.NodeID()] = true
						}
					}
				}
				slices.Sort(ids)
				for i, a := range ids {
					for _, b := range ids[i+1:] {
						p2[[2]protocol.NodeID{a, b}]++
					}
				}
			}
			fmt.Printf("%q n=%d peers %.1f pairs %.1f%% shards/pair %.1f triples %.2f%% shards/triple %.1f imbalance %.2f down %.2f senders %d receivers %d peers after %.1f\n", place, n, 2*float64(len(pairs))/float64(n), 200*float64(len(pairs))/float64(n*(n-1)), float64(sum)/float64(len(pairs)), 600*float64(len(triples))/float64(n*(n-1)*(n-2)), 257/float64(len(triples)), before, down, len(senders), len(receivers), 2*float64(len(p2))/float64(n-1))
		}
	}
}
