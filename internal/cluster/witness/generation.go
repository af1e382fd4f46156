package witness

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// FetchMaps installs the later maps of a quorum. The router then has every recovered map that a ballot had decided
// when the call began. The router must have a map.
func (c *Client) FetchMaps(ctx context.Context) error {
	return c.pollMaps(ctx, poll{method: protocol.Method_GET_WITNESS}, 0)
}

// FetchMapsForLease is FetchMapsForLeader for the generation lease of a store, which a later recovery learns of.
func (c *Client) FetchMapsForLease(ctx context.Context, leaseStoreID uint64) error {
	return c.pollMaps(ctx, poll{method: protocol.Method_GET_WITNESS, usesTunnels: true}, leaseStoreID)
}

// FetchMapsForLeader is FetchMaps for a metadata server, whose own links to the witnesses may have failed.
func (c *Client) FetchMapsForLeader(ctx context.Context) error {
	return c.FetchMapsForLease(ctx, 0)
}

// HasDirectQuorum reports whether a quorum is responsive without tunnels. It is current only after a poll.
func (c *Client) HasDirectQuorum() bool {
	view := c.router.View()
	return view.IsWitnessQuorum(clustermap.BasicQuorum, func(nodeID protocol.NodeID) bool {
		return c.router.Pool().IsResponsive(c.getAddress(view.Node(nodeID)))
	})
}

// SaveMap succeeds once every later recovery of the control group finds the committed map at epoch.
func (c *Client) SaveMap(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	_, err := c.router.WaitForView(ctx, epoch)
	if err == nil {
		err = c.pollMaps(ctx, poll{method: protocol.Method_SAVE_MAP}, 0)
	}
	// The map of a later generation has a higher epoch, but may lack the change.
	if (err == nil) && (c.router.View().Group(protocol.ControlGroupID).GetRecovery().GetEpoch() > epoch) {
		return protocol.Errorf(protocol.Code_STALE_MAP, "the control group has been recovered after epoch %d", epoch)
	}
	return err
}

func (c *Client) pollMaps(ctx context.Context, p poll, leaseStoreID uint64) error {
	return c.retryOnGroupChange(func(view *clustermap.View) error {
		p.view, p.kind = view, clustermap.BasicQuorum
		p.message = &protocol.GetWitnessRequest{KnownEpoch: view.Epoch(), LeaseStoreId: leaseStoreID}
		_, err := runPoll[protocol.GetWitnessResponse](ctx, c, p)
		return err
	})
}
