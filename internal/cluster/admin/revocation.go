package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const revocationPollInterval = 250 * time.Millisecond

// ErrRevocationUnconfirmed marks every error of WaitForRevocation, except that for a lost revocation.
var ErrRevocationUnconfirmed = errors.New("the key is revoked, but nodes that have not confirmed may still accept it")

var errRevocationLost = errors.New("a recovery has lost the revocation; repeat the command")

// WaitForRevocation follows RevokeKey. It returns once every node that is not removed refuses the key, also after a
// restart. A silent node counts as accepting it, because a partition looks like a crash.
func WaitForRevocation(ctx context.Context, router *routing.Router, id string) error {
	pendingNames, err := pollRevocation(ctx, router, id)
	switch {
	case (err == nil) || errors.Is(err, errRevocationLost):
		return err
	case len(pendingNames) == 0:
		return fmt.Errorf("%w; repeat the command, with another key if it revoked its own: read the status: %w",
			ErrRevocationUnconfirmed, err)
	}
	return fmt.Errorf("%w: %s; reconnect or drain them, and repeat the command",
		ErrRevocationUnconfirmed, strings.Join(pendingNames, ", "))
}

// pollRevocation returns, with an error, the nodes that had not confirmed at the last status.
func pollRevocation(ctx context.Context, router *routing.Router, id string) (pendingNames []string, _ error) {
	view, err := router.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	// The record of a revoked key never changes, until it is dropped, or a recovery loses or restamps it.
	epoch := view.Epoch()
	key := view.Key(id)
	if key.GetIsRevoked() {
		epoch = key.Epoch
	}
	fetchEpoch := func() (uint64, error) { return fetchRevocationEpoch(ctx, router, id) }
	return pollEnforcement(ctx, router, epoch, fetchEpoch, getEnforcedEpoch, isAnyNode)
}

func getEnforcedEpoch(node *protocol.NodeStatus) uint64 { return node.EnforcedEpoch }

func isAnyNode(*protocol.Node) bool { return true }

// pollEnforcement waits until getNodeEpoch of each required node has reached epoch, or the higher one of fetchEpoch.
func pollEnforcement(
	ctx context.Context, router *routing.Router, epoch uint64, fetchEpoch func() (uint64, error),
	getNodeEpoch func(*protocol.NodeStatus) uint64, isRequired func(*protocol.Node) bool,
) (pendingNames []string, _ error) {
	hasConfirmed := map[protocol.NodeID]bool{}
	for {
		status := new(protocol.ClusterStatus)
		request := rpc.Request{Method: protocol.Method_GET_STATUS, Message: new(protocol.Empty), Response: status}
		err := router.CallGroup(ctx, protocol.ControlGroupID, request)
		if err != nil {
			return pendingNames, err
		}
		currentEpoch, err := fetchEpoch()
		if err != nil {
			return pendingNames, err
		}
		if currentEpoch > epoch {
			epoch = currentEpoch
			clear(hasConfirmed)
		}
		for _, node := range status.Nodes {
			if getNodeEpoch(node) >= epoch {
				hasConfirmed[node.NodeId] = true
			}
		}
		pendingNames = listUnconfirmedNodes(clustermap.New(status.Map), hasConfirmed, isRequired)
		if len(pendingNames) == 0 {
			return nil, nil
		}
		err = async.Sleep(ctx, revocationPollInterval)
		if err != nil {
			return pendingNames, err
		}
	}
}

// fetchRevocationEpoch returns the epoch of the key's record, or 0 if it was dropped. It fails if the key is valid.
// It must follow each status, because a recovered map has a higher epoch but may lack the revocation.
func fetchRevocationEpoch(ctx context.Context, router *routing.Router, id string) (uint64, error) {
	view, err := router.RefreshConfirmed(ctx)
	if err != nil {
		return 0, err
	}
	key := view.Key(id)
	if (key != nil) && !key.IsRevoked {
		return 0, errRevocationLost
	}
	return key.GetEpoch(), nil
}

func listUnconfirmedNodes(
	view *clustermap.View, hasConfirmed map[protocol.NodeID]bool, isRequired func(*protocol.Node) bool,
) (names []string) {
	for _, node := range view.Nodes() {
		if (node.State == protocol.State_STATE_REMOVED) || hasConfirmed[node.Id] || !isRequired(node) {
			continue
		}
		names = append(names, node.Name)
	}
	slices.Sort(names)
	return names
}
