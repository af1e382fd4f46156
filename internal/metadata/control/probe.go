package control

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// The leader has up to maxPeerProbeCount other metadata servers repeat a probe that has not succeeded after
	// peerProbeDelay. Their timeout lets the results arrive before the leader's own.
	maxPeerProbeCount = 2
	peerProbeDelay    = time.Second
	peerProbeTimeout  = probeTimeout - 2*peerProbeDelay
)

const (
	probeInconclusive = protocol.ProbeResult_PROBE_RESULT_INCONCLUSIVE
	probeAnswered     = protocol.ProbeResult_PROBE_RESULT_ANSWERED
	probeFailed       = protocol.ProbeResult_PROBE_RESULT_FAILED
)

// probeDirectly opens a new connection to a storage server, and calls it on the pool's connection.
func probeDirectly(ctx context.Context, pool *rpc.Pool, node *protocol.Node) *protocol.ProbeServerResponse {
	// A resolver that hangs must not use up the time of the call.
	dialErrors := make(chan error, 1)
	go func() { dialErrors <- pool.CheckDial(ctx, node.Address) }()
	poll := admin.PollServer(ctx, pool, node)
	err := <-dialErrors
	result := probeFailed
	switch {
	case poll.HasAnswered && ((err == nil) || isProberFault(err)):
		result = probeAnswered
	case isProberFault(err):
		result = probeInconclusive
	}
	return &protocol.ProbeServerResponse{Result: result, Heartbeat: poll.Heartbeat}
}

// isProberFault reports whether a dial failed for a cause that says nothing about its address. All metadata servers may
// share a resolver, so a second one would not reveal its outage.
func isProberFault(err error) bool {
	lookupError, isLookupError := errors.AsType[*net.DNSError](err)
	return errors.Is(err, rpc.ErrLocalResource) || (isLookupError && !lookupError.IsNotFound)
}

func (s *Service) handleProbeServer(
	ctx context.Context, _ *rpc.Call, request *protocol.ProbeServerRequest,
) (rpc.Message, error) {
	view := s.options.Router.View()
	node := view.Node(request.NodeId)
	if (node.GetRole() != protocol.Role_ROLE_STORAGE) || (node.Address != request.Address) {
		return nil, protocol.Errorf(protocol.Code_STALE_MAP,
			"node %d is not a storage server at %.128q at epoch %d", request.NodeId, request.Address, view.Epoch())
	}
	ctx, cancel := context.WithTimeout(ctx, peerProbeTimeout)
	defer cancel()
	return probeDirectly(ctx, s.options.Router.Pool(), node), nil
}

// probeThroughPeer is inconclusive if the metadata server at peerAddress does not answer.
func probeThroughPeer(
	ctx context.Context, pool *rpc.Pool, peerAddress string, node *protocol.Node,
) *protocol.ProbeServerResponse {
	response := &protocol.ProbeServerResponse{}
	_, err := pool.Call(ctx, peerAddress, rpc.Request{
		Method: protocol.Method_PROBE_SERVER, Response: response,
		Message: &protocol.ProbeServerRequest{NodeId: node.Id, Address: node.Address},
	})
	if err != nil {
		return &protocol.ProbeServerResponse{Result: probeInconclusive}
	}
	return response
}

// listProbePeers returns the addresses of up to maxPeerProbeCount metadata servers that are up, besides selfID. It
// prefers responsive ones, and then the control group's replicas, which are in different failure domains.
func listProbePeers(view *clustermap.View, pool *rpc.Pool, selfID protocol.NodeID) (addresses []string) {
	ranks := map[string]int{}
	for _, node := range view.Nodes() {
		isUp := !node.IsDown && (node.State != stateRemoved)
		if (node.Role != protocol.Role_ROLE_METADATA) || !isUp || (node.Id == selfID) {
			continue
		}
		addresses = append(addresses, node.Address)
		isOnNode := func(replica *protocol.Replica) bool { return replica.NodeID() == node.Id }
		if !pool.IsResponsive(node.Address) {
			ranks[node.Address] = 2
		} else if !slices.ContainsFunc(view.Group(protocol.ControlGroupID).GetReplicas(), isOnNode) {
			ranks[node.Address] = 1
		}
	}
	slices.SortStableFunc(addresses, func(x, y string) int { return cmp.Compare(ranks[x], ranks[y]) })
	return addresses[:min(len(addresses), maxPeerProbeCount)]
}

// probeVerdict combines the probes of one storage server.
type probeVerdict struct {
	result protocol.ProbeResult
	// peerAddress is that of the metadata server whose probe gave result, or "" for the leader.
	peerAddress string
}

// probeWithPeers succeeds as soon as any probe does. It fails only if two do, or the leader's if there is no peer.
func probeWithPeers(ctx context.Context, pool *rpc.Pool, node *protocol.Node, peerAddresses []string) probeVerdict {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	verdicts := make(chan probeVerdict, 1+len(peerAddresses))
	go func() { verdicts <- probeVerdict{result: probeDirectly(ctx, pool, node).Result} }()
	select {
	case own := <-verdicts:
		if own.result == probeAnswered {
			return own
		}
		verdicts <- own
	case <-time.After(peerProbeDelay):
	}
	for _, address := range peerAddresses {
		go func() {
			verdicts <- probeVerdict{result: probeThroughPeer(ctx, pool, address, node).Result, peerAddress: address}
		}()
	}
	failureCount := 0
	for range cap(verdicts) {
		verdict := <-verdicts
		if verdict.result == probeAnswered {
			return verdict
		}
		if verdict.result == probeFailed {
			failureCount++
		}
	}
	if failureCount < min(2, cap(verdicts)) {
		return probeVerdict{result: probeInconclusive}
	}
	return probeVerdict{result: probeFailed}
}
