// Package witness calls the witness group: the few storage servers whose quorums safeguard the metadata. Package agent
// has a member's handlers, package control chooses the members, and docs/internals/witnesses.md has the safety
// argument.
//
// A member's state only grows by merging, and is durable before the member answers. A member reads its map after it has
// handled a request, and attaches that map if the group has changed. Such an answer counts toward no quorum.
package witness

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// pollTimeout bounds the wait for one quorum.
	pollTimeout = 5 * time.Second
	// maxDescribedFailures bounds the members that an error names.
	maxDescribedFailures = 8
)

// errGroupChanged means that a member has a later group. The router has installed its map.
var errGroupChanged = errors.New("the witness group has changed during the request")

// Client is safe for concurrent use. It depends on neither the control group nor the generation lease.
type Client struct {
	// AcceptsEmptiedMembers makes FenceStore succeed although the members may have lost the store's count.
	// Set it before the first use.
	AcceptsEmptiedMembers bool

	router *routing.Router
	// registrations maps the ID of a storage server to its latest registration at an address that the map lacks.
	registrations sync.Map
}

type registration struct {
	address string
	// previousStartID is the Node.start_id that the registration would replace.
	previousStartID uint64
}

// NewClient returns a client of the group in router's map.
func NewClient(router *routing.Router) *Client { return &Client{router: router} }

// RecordRegistration remembers the address at which a node tries to register. A member that has moved cannot change
// the map while the control group needs its answer. requested may be nil.
func (c *Client) RecordRegistration(requested *protocol.Node) {
	view := c.router.View()
	if view == nil {
		return
	}
	node := view.NodeByName(requested.GetName())
	if (node.GetRole() == protocol.Role_ROLE_STORAGE) && (requested.GetAddress() != node.Address) {
		c.registrations.Store(node.Id, registration{address: requested.Address, previousStartID: node.StartId})
	}
}

// GetRequestedAddress returns the address of node's unfinished registration, or "".
func (c *Client) GetRequestedAddress(node *protocol.Node) string {
	value, _ := c.registrations.Load(node.Id)
	requested, _ := value.(registration)
	if requested.previousStartID != node.StartId {
		return ""
	}
	return requested.address
}

// getAddress prefers the address of an unfinished registration, unless nothing answers there.
func (c *Client) getAddress(node *protocol.Node) string {
	requestedAddress := c.GetRequestedAddress(node)
	if (requestedAddress != "") && c.router.Pool().IsResponsive(requestedAddress) {
		return requestedAddress
	}
	return node.Address
}

func newRequest(view *clustermap.View) *protocol.WitnessRequest {
	return &protocol.WitnessRequest{MapEpoch: view.Epoch(), GenesisId: view.GenesisID()}
}

// response is the answer of a member.
type response[Message any] interface {
	*Message
	rpc.Message
	GetNodeName() string
	GetChanges() *protocol.ClusterMap
}

// poll is one request to the members of a view's group.
type poll struct {
	view    *clustermap.View
	method  protocol.Method
	message rpc.Message
	kind    clustermap.QuorumKind
	// sets are called, and must each have a quorum. It defaults to view.ListWitnessSets.
	sets []clustermap.WitnessSet
	// gracePeriod is how long the poll waits for the other members once it has a quorum.
	gracePeriod time.Duration
	// acceptsUnnamedAnswers is for a method whose answer has no node name in v0.4.0.
	acceptsUnnamedAnswers bool
	// usesTunnels is set for what a shard needs to elect a leader and to serve.
	usesTunnels bool
}

type answer[Response any] struct {
	node     *protocol.Node
	response Response
	err      error
}

// runPoll returns the answers of a quorum, by node ID. It starts no goroutine, and leaves no call open.
func runPoll[Message any, Response response[Message]](
	ctx context.Context, c *Client, p poll,
) (map[protocol.NodeID]Response, error) {
	if p.sets == nil {
		p.sets = p.view.ListWitnessSets()
	}
	members := p.view.ListWitnessMembers(p.sets...)
	answers := make(chan answer[Response], len(members))
	var calls []*rpc.Pending
	defer func() {
		for _, call := range calls {
			call.Cancel()
		}
	}()
	for _, node := range members {
		addressed, isAddressed := p.message.(*protocol.WitnessRequest)
		if isAddressed {
			addressed.NodeName = node.Name // Start encodes the message before it returns.
		}
		received := Response(new(Message))
		request := rpc.Request{Method: p.method, Message: p.message, Response: received}
		address := c.getAddress(node)
		if p.usesTunnels && (address == node.Address) {
			address = c.router.SelectWitnessAddress(node)
		}
		calls = append(calls, c.router.Pool().Start(address, request, func(payload *buffer.Buffer, err error) {
			payload.Release()
			answers <- answer[Response]{node: node, response: received, err: err}
		}))
	}
	responses := map[protocol.NodeID]Response{}
	failures := map[protocol.NodeID]error{}
	hasAnswered := func(nodeID protocol.NodeID) bool { return responses[nodeID] != nil }
	hasQuorum := clustermap.IsQuorumOfAll(p.sets, p.kind, hasAnswered)
	timer := time.NewTimer(pollTimeout)
	defer timer.Stop()
	for openCount := len(calls); (openCount > 0) && (!hasQuorum || (p.gracePeriod > 0)); openCount-- {
		var next answer[Response]
		select {
		case next = <-answers:
		case <-timer.C:
			openCount = 0
			continue
		case <-ctx.Done():
			return nil, errors.Join(newQuorumError(members, hasAnswered, failures), ctx.Err())
		}
		err := next.err
		if err == nil {
			err = c.checkResponse(p, next.node, next.response.GetNodeName(), next.response.GetChanges())
		}
		if errors.Is(err, errGroupChanged) {
			return nil, err
		}
		if err != nil {
			failures[next.node.Id] = err
			continue
		}
		responses[next.node.Id] = next.response
		if !hasQuorum && clustermap.IsQuorumOfAll(p.sets, p.kind, hasAnswered) {
			hasQuorum = true
			timer.Reset(p.gracePeriod)
		}
	}
	if !hasQuorum {
		return nil, newQuorumError(members, hasAnswered, failures)
	}
	return responses, nil
}

// checkResponse installs changes, and fails unless an answer from node's address counts toward a quorum of p.
func (c *Client) checkResponse(p poll, node *protocol.Node, nodeName string, changes *protocol.ClusterMap) error {
	if p.view.IsForeign(changes) {
		return errors.New("it belongs to a cluster that formed separately")
	}
	if changes != nil {
		c.router.Install(changes)
		if c.router.View().GetWitnessEpoch() > p.view.Epoch() {
			return errGroupChanged
		}
	}
	if (nodeName != node.Name) && ((nodeName != "") || !p.acceptsUnnamedAnswers) {
		return fmt.Errorf("node %q answers at its address", nodeName)
	}
	return nil
}

func newQuorumError(
	members []*protocol.Node, hasAnswered func(protocol.NodeID) bool, failures map[protocol.NodeID]error,
) error {
	var descriptions []string
	for _, node := range members {
		if hasAnswered(node.Id) || (len(descriptions) == maxDescribedFailures) {
			continue
		}
		cause := "no answer"
		if failures[node.Id] != nil {
			cause = failures[node.Id].Error()
		}
		descriptions = append(descriptions, fmt.Sprintf("%s (%s)", node.Name, cause))
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "too few of the %d witnesses answer: %s",
		len(members), strings.Join(descriptions, ", "))
}

// retryOnGroupChange calls operation with the router's view, and again whenever a member has a later group.
func (c *Client) retryOnGroupChange(operation func(*clustermap.View) error) error {
	for {
		err := operation(c.router.View())
		if !errors.Is(err, errGroupChanged) {
			return err
		}
	}
}
