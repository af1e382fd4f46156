package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// This file decides which store may act under a server's name, and in which cluster.
// See docs/internals/formats/membership.md.

// errReleasedStore marks a store that the map lists neither for a node nor for a replica.
var errReleasedStore = errors.New("the cluster no longer uses this metadata store")

// checkStoreIsListed fails with errReleasedStore. view must be no older than m.self.
func (m *Member) checkStoreIsListed(view *clustermap.View) error {
	if view.IsStoreListed(m.self.Id, m.self.StoreId) {
		return nil
	}
	return fmt.Errorf("%w: store %016x has replaced it in the map at epoch %d",
		errReleasedStore, view.Node(m.self.Id).GetStoreId(), view.Epoch())
}

// checkStoreIsCurrent also fails if another store has registered under the name since admitReturnedStore.
func (m *Member) checkStoreIsCurrent(view *clustermap.View) error {
	err := m.checkStoreIsListed(view)
	if err != nil {
		return err
	}
	node := view.Node(m.self.Id)
	if (node.StoreId != m.self.StoreId) && (node.StartId != m.successorStartID) {
		return fmt.Errorf("store %016x has registered as %q at %s", node.StoreId, node.Name, node.Address)
	}
	return nil
}

// admitReturnedStore lets a replaced store run the replicas that the map still lists on it. It does not wait for a
// registration, because the control group may need one of them to elect a leader.
func (m *Member) admitReturnedStore(ctx context.Context) error {
	registered, err := m.waitForName(ctx, m.self.StoreId)
	if err != nil {
		return err
	}
	if registered.GetStoreId() != m.self.StoreId {
		m.options.Logger.Warn("a replaced metadata store has returned", "successor_store_id", registered.GetStoreId())
		m.successorStartID = registered.GetStartId()
	}
	return nil
}

// classifyReleasedStore makes a released store unusable, so that an empty one follows it, unless the name has
// moved to another address, or the store may be a better copy than the source of an unconfirmed recovery.
func (m *Member) classifyReleasedStore(cause error) error {
	view := m.options.Router.View()
	registered := view.NodeByName(m.self.Name)
	if (registered != nil) && (registered.Address != m.options.Node.Address) {
		return fmt.Errorf("%w; %q now runs at %s; to move it to %s, stop it and empty this data directory",
			cause, registered.Name, registered.Address, m.options.Node.Address)
	}
	for _, status := range m.host.ListGroups() {
		if view.Group(status.GroupID).HasUnconfirmedRecovery() {
			return fmt.Errorf("%w; it is kept until 'cpstore confirm-recovery', because it may have commits of group "+
				"%d that the recovery lacks; to start %q earlier, move this data directory aside",
				cause, status.GroupID, m.self.Name)
		}
	}
	return fmt.Errorf("%w: %w", errUnusableStore, cause)
}

// waitForName waits while the server's name belongs to another store, and either that store answers or the
// configured address does not lead to this one. It returns the node that has the name, or nil. It requires a map.
func (m *Member) waitForName(ctx context.Context, storeID uint64) (registered *protocol.Node, err error) {
	own := m.options.Node
	waitMessage := fmt.Sprintf("another metadata store is registered as %q; this one replaces it only when that "+
		"server is stopped and %s leads to this process", own.Name, own.Address)
	err = m.pollUntil(ctx, waitMessage, func() (bool, error) {
		registered = m.options.Router.View().NodeByName(own.Name)
		if (registered.GetStoreId() == 0) || (registered.StoreId == storeID) {
			return true, nil
		}
		isReachable := m.isStoreAt(ctx, own.Address, storeID)
		return isReachable && !m.isStoreAt(ctx, registered.Address, registered.StoreId), ctx.Err()
	})
	return registered, err
}

func (m *Member) isStoreAt(ctx context.Context, address string, storeID uint64) bool {
	var peer protocol.GetGenesisResponse
	err := m.callPeer(ctx, address, protocol.Method_GET_GENESIS, &protocol.GetGenesisRequest{}, &peer)
	return (err == nil) && (peer.Node.GetStoreId() == storeID)
}

// checkGenesis fails if the node's cached map is from another genesis than storeMap. A recovery dissolves an empty
// cluster in that way. A store that may hold objects is kept.
func (m *Member) checkGenesis(storeMap *protocol.ClusterMap) error {
	view := m.options.Router.View()
	if !view.IsForeign(storeMap) {
		return nil
	}
	mismatch := fmt.Sprintf("the store has genesis ID %d, but the node's cached map has %d",
		storeMap.GenesisId, view.GenesisID())
	isLive := func(bucket *protocol.Bucket) bool { return !bucket.IsDeleted }
	if slices.ContainsFunc(storeMap.Buckets, isLive) {
		return fmt.Errorf("%s; to keep the store, stop the metadata servers of the other cluster and remove the "+
			"agent directory; to give it up, empty the data directory", mismatch)
	}
	return fmt.Errorf("%w: %s", errUnusableStore, mismatch)
}

// waitWhileDuplicate keeps a cluster without disks from restarting beside one that has them, since new clients would
// take the map of either. It then returns only when ctx ends, so that a recovery can still reach and restart the node.
func (m *Member) waitWhileDuplicate(ctx context.Context) error {
	view := m.options.Router.View()
	if (len(view.Disks()) > 0) || !m.hasForeignPeerWithDisks(ctx, view) {
		return nil
	}
	m.options.Logger.Error("this server belongs to an empty cluster that formed beside the original one; " +
		"restore its original directory, empty it, or run 'cpstore recover' with a backup")
	<-ctx.Done()
	return ctx.Err()
}

func (m *Member) hasForeignPeerWithDisks(ctx context.Context, view *clustermap.View) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var isFound atomic.Bool
	var calls sync.WaitGroup
	for _, address := range m.options.Router.ListSeeds() {
		calls.Go(func() {
			var peer protocol.GetCachedMapResponse
			message := &protocol.SurveyRequest{Revision: protocol.LatestRevision}
			request := rpc.Request{Method: protocol.Method_GET_CACHED_MAP, Message: message, Response: &peer}
			payload, err := m.options.Router.GetPoolWithoutGenesis().Call(ctx, address, request)
			payload.Release()
			if (err == nil) && view.IsForeign(peer.Map) && (len(peer.Map.Disks) > 0) {
				isFound.Store(true)
			}
		})
	}
	calls.Wait()
	return isFound.Load()
}
