package admin

import (
	"context"
	"fmt"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// WaitForSettings follows UpdateSettings. It returns once every metadata server and gateway that is up has the present
// settings, so that none gives a new client earlier ones. It needs no node that is down or cannot save its map.
func WaitForSettings(ctx context.Context, router *routing.Router) error {
	getMapEpoch := func(node *protocol.NodeStatus) uint64 { return max(node.MapEpoch, node.EnforcedEpoch) }
	isRequired := func(node *protocol.Node) bool { return (node.Role != protocol.Role_ROLE_STORAGE) && !node.IsDown }
	return pollSettings(ctx, router, getMapEpoch, isRequired)
}

// WaitForObjectLayout follows UpdateSettings. It returns once every node that is not removed enforces the present
// layout, also after a restart. A silent node may still serve clients, because a partition looks like a crash.
func WaitForObjectLayout(ctx context.Context, router *routing.Router) error {
	return pollSettings(ctx, router, getEnforcedEpoch, isAnyNode)
}

func pollSettings(
	ctx context.Context, router *routing.Router,
	getNodeEpoch func(*protocol.NodeStatus) uint64, isRequired func(*protocol.Node) bool,
) error {
	fetchEpoch := func() (uint64, error) {
		view, err := router.Refresh(ctx)
		if err != nil {
			return 0, err
		}
		return view.Settings().Epoch, nil
	}
	pendingNames, err := pollEnforcement(ctx, router, 0, fetchEpoch, getNodeEpoch, isRequired)
	return convertEnforcementError(err, pendingNames, "may still use the earlier one")
}

// convertEnforcementError describes a failure of pollEnforcement after a setting was stored. err may be nil.
func convertEnforcementError(err error, pendingNames []string, consequence string) error {
	switch {
	case err == nil:
		return nil
	case len(pendingNames) == 0:
		return fmt.Errorf("%w: the setting is stored; read the status: %w", ErrOutcomeUnknown, err)
	}
	return fmt.Errorf("%w: the setting is stored, but these nodes %s: %s; "+
		"reconnect or drain them, and repeat the command",
		ErrOutcomeUnknown, consequence, strings.Join(pendingNames, ", "))
}
