package metadata

import (
	"context"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// raftTransport is the multiraft.Transport. Its pool carries nothing else and snapshots
// use the pool's bulk connections, so Raft messages queue only behind each other.
type raftTransport struct {
	router *routing.Router
	pool   *rpc.Pool
}

func (t raftTransport) Send(nodeID protocol.NodeID, batch []byte) {
	node := t.router.View().Node(nodeID)
	if node != nil {
		t.pool.SendWithProbe(t.router.GetAddress(node), protocol.Method_RAFT_MESSAGES, batch)
	}
}

func (t raftTransport) IsReachable(nodeID protocol.NodeID) bool {
	return t.pool.IsResponsive(t.router.GetAddress(t.router.View().Node(nodeID)))
}

func (t raftTransport) SendSnapshotChunk(ctx context.Context, nodeID protocol.NodeID, chunk []byte) error {
	node := t.router.View().Node(nodeID)
	if node == nil {
		return protocol.Errorf(protocol.Code_STALE_MAP, "node %d is not in the cluster map", nodeID)
	}
	request := rpc.Request{Method: protocol.Method_RAFT_SNAPSHOT, Payload: [][]byte{chunk}, IsBulk: true}
	payload, err := t.pool.Call(ctx, t.router.GetAddress(node), request)
	payload.Release()
	return err
}

// isTunnelTarget reports whether the map has a metadata server at address that is not removed. A node may also name a
// storage server.
func (t raftTransport) isTunnelTarget(address string, isNode bool) bool {
	return slices.ContainsFunc(t.router.View().Nodes(), func(node *protocol.Node) bool {
		isRemoved := node.State == protocol.State_STATE_REMOVED
		isAllowed := (node.Role == protocol.Role_ROLE_METADATA) || (isNode && (node.Role == protocol.Role_ROLE_STORAGE))
		return isAllowed && !isRemoved && (node.Address == address)
	})
}

// isStoreListed prompts a refresh for an unknown store, which may have registered after the cached map.
func (s *Server) isStoreListed(nodeID protocol.NodeID, storeID uint64) bool {
	isListed := s.options.Router.View().IsStoreListed(nodeID, storeID)
	if !isListed {
		s.options.Router.PromptRefresh()
	}
	return isListed
}

func (s *Server) handleRaftMessages(call *rpc.Call, probe *protocol.RoundTripProbe) {
	if !s.member.AdmitBatch() {
		sendReply(call, nil, nil)
		return
	}
	batch := call.Payload().Bytes
	err := s.host.Receive(batch)
	if err == nil && probe.ClockNs != 0 {
		sender := s.options.Router.View().Node(multiraft.GetSenderID(batch))
		s.transport.pool.ReceiveProbe(s.options.Router.GetAddress(sender), probe)
	}
	sendReply(call, nil, err)
}

func (s *Server) handleRaftSnapshot(_ context.Context, call *rpc.Call, _ *protocol.Empty) (rpc.Message, error) {
	return nil, s.host.ReceiveSnapshotChunk(call.Payload().Bytes)
}
