package control

import "github.com/curlew-genomics/cpstore/internal/protocol"

// minStealChangePercent bounds the changes of the map, each of which wakes every client. It is also the least
// Node.steal_percent above 0.
const minStealChangePercent = 15

// recordStealTimes follows a rise of a storage server's steal time at once. A fall may be the effect of the lower load,
// so the map follows half of it, together with the updates of free space.
func (d *draft) recordStealTimes(observed *observation) {
	if d.Settings.Revision < protocol.Revision5 {
		return
	}
	for _, node := range d.Nodes {
		measuredPercent := min(observed.nodes[node.Id].heartbeat.GetStealPercent(), 100)
		switch {
		case measuredPercent >= node.StealPercent+minStealChangePercent:
			node.StealPercent = measuredPercent
		case observed.isSpaceUpdateDue && (measuredPercent+minStealChangePercent/2 < node.StealPercent):
			node.StealPercent = (node.StealPercent + measuredPercent) / 2
			if node.StealPercent < minStealChangePercent {
				node.StealPercent = 0
			}
		}
	}
}
