package control

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// checkAvailabilityDuring refuses a maintenance, unless it is forced, if stopping its nodes could make objects
// unreadable. Nodes that are already down or in maintenance make nothing worse, so they cause no refusal.
func (d *draft) checkAvailabilityDuring(request *protocol.SetMaintenanceRequest, observed *observation) error {
	if request.IsForced || (request.DurationMs == 0) {
		return nil
	}
	isStopping := func(node *protocol.Node) bool {
		return !node.IsDown && !node.IsInMaintenance() && slices.Contains(request.NodeIds, node.Id)
	}
	// A node remains only if it has answered the poll behind observed.
	isAbsent := func(node *protocol.Node) bool {
		return node.IsDown || node.IsInMaintenance() || (observed.nodes[node.Id].heartbeat == nil)
	}
	view := clustermap.New(d.CloneVT())
	return survival.Observe(view, buildStatus(view, observed)).CheckStop(isStopping, isAbsent)
}
