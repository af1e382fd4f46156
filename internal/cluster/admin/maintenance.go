package admin

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// NodeSelector selects the nodes that have a name, a machine, a rack or a zone.
type NodeSelector struct {
	// Kind is "node", "machine", "rack" or "zone".
	Kind  string
	Label string
}

func (s NodeSelector) matchesNode(node *protocol.Node) bool {
	labels := map[string]string{"node": node.Name, "machine": node.Machine, "rack": node.Rack, "zone": node.Zone}
	return (s.Label != "") && (labels[s.Kind] == s.Label) && (node.State != protocol.State_STATE_REMOVED)
}

// SetMaintenance suspends the rebuilding of the selected nodes' data for duration, or resumes it if that is 0.
// It returns their names. Unless isForced is set, it refuses nodes without which objects could be unreadable.
func SetMaintenance(
	ctx context.Context, router *routing.Router, selector NodeSelector, duration time.Duration, isForced bool,
) (names []string, err error) {
	view, err := router.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	request := &protocol.SetMaintenanceRequest{KnownEpoch: view.Epoch(), DurationMs: uint64(duration.Milliseconds())}
	request.IsForced = isForced
	for _, node := range view.Nodes() {
		if selector.matchesNode(node) {
			request.NodeIds = append(request.NodeIds, node.Id)
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return nil, protocol.Errorf(protocol.Code_NOT_FOUND, "%s %q does not exist", selector.Kind, selector.Label)
	}
	_, err = changeMap(ctx, router, protocol.Method_SET_MAINTENANCE, request)
	return names, err
}
