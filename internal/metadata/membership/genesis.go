package membership

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A store with no record cannot tell a first boot from a wiped disk. Three rules keep any
// interleaving of crashes and wipes from bootstrapping a group twice (journal/genesis.md):
//
//  1. Only the coordinator, the first initial server, forms a genesis, and only after two consecutive
//     polls in which the same stores on all initial and all configured servers knew of no cluster. A store
//     never forgets a cluster, so at an instant between the polls no store held a genesis.
//  2. A store that reports no cluster to the coordinator discards the answers that it is waiting for,
//     so a genesis that was in transit at that instant is never adopted.
//  3. Only the stores that a genesis lists bootstrap groups from it.

const (
	peerTimeout     = time.Second
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	waitLogInterval = 10 * time.Second
)

// pollUntil calls poll until it succeeds or fails, at intervals that grow with the time spent.
func (m *Member) pollUntil(ctx context.Context, waitMessage string, poll func() (isDone bool, err error)) error {
	startTime := time.Now()
	waitLog := rate.Sometimes{Interval: waitLogInterval}
	for {
		isDone, err := poll()
		if isDone || err != nil {
			return err
		}
		elapsed := time.Since(startTime)
		if elapsed > waitLogInterval {
			waitLog.Do(func() { m.options.Logger.Warn(waitMessage, "elapsed", elapsed.Round(time.Second)) })
		}
		if async.Sleep(ctx, min(max(elapsed/10, minPollInterval), maxPollInterval)) != nil {
			return ctx.Err()
		}
	}
}

// discoverCluster waits until the cluster exists, forming it if this is the coordinator, and saves the record.
func (m *Member) discoverCluster(ctx context.Context) error {
	addresses := m.options.InitialAddresses
	isCoordinator := len(addresses) > 0 && addresses[0] == m.options.Node.Address
	if m.hasQuarantine {
		return m.saveRecord(nil, nil)
	}
	startTime := time.Now()
	defer m.unformedError.Store(nil)
	var previousPoll genesisPoll
	return m.pollUntil(ctx, "waiting for the other metadata servers", func() (bool, error) {
		reportCount := m.getUnformedReportCount()
		poll := m.pollServers(ctx, isCoordinator)
		areInitialServersStable := poll.isStable(previousPoll, len(addresses))
		areAllServersStable := poll.isStable(previousPoll, len(poll.addresses))
		previousPoll = poll
		if time.Since(startTime) >= formationGracePeriod {
			m.reportMissingServers(poll)
		}
		switch {
		case poll.genesis != nil:
			return m.adoptGenesis(poll.genesis, reportCount)
		case m.isSuperseded() || (areInitialServersStable && poll.isFormed):
			return true, m.saveRecord(nil, nil)
		case areAllServersStable && isCoordinator && m.options.Router.View() == nil:
			return true, m.formGenesis(poll.nodes[:len(addresses)])
		}
		return false, nil
	})
}

// isSuperseded reports whether a map is known, from any source, that does not list this store or
// descends from a recovery of the control group.
func (m *Member) isSuperseded() bool {
	view := m.options.Router.View()
	if view == nil {
		return false
	}
	return (m.findOwnNode(view.Delta(0)) == nil) || (view.Group(protocol.ControlGroupID).GetRecovery() != nil)
}

// genesisPoll is what the metadata servers know together.
type genesisPoll struct {
	// addresses has the initial servers, and then the other configured ones, which may have replaced them all.
	addresses []string
	// nodes has one element per address, nil if the server did not answer.
	nodes []*protocol.Node
	// failures has the error of each server that did not answer, at the same index.
	failures []error
	genesis  *protocol.ClusterMap
	isFormed bool
}

// isStable reports whether the first serverCount servers have answered, from the same stores as in previous.
func (p genesisPoll) isStable(previous genesisPoll, serverCount int) bool {
	nodes := p.nodes[:serverCount]
	return (previous.nodes != nil) && !slices.Contains(nodes, nil) && (p.isFormed == previous.isFormed) &&
		slices.EqualFunc(nodes, previous.nodes[:serverCount], (*protocol.Node).EqualVT)
}

func (m *Member) pollServers(ctx context.Context, isCoordinator bool) (poll genesisPoll) {
	poll.addresses = slices.Clone(m.options.InitialAddresses)
	for _, seed := range m.options.Router.ListSeeds() {
		if !slices.Contains(poll.addresses, seed) {
			poll.addresses = append(poll.addresses, seed)
		}
	}
	responses := make([]*protocol.GetGenesisResponse, len(poll.addresses))
	poll.failures = make([]error, len(responses))
	var calls sync.WaitGroup
	for index, address := range poll.addresses {
		if address == m.options.Node.Address {
			responses[index] = &protocol.GetGenesisResponse{Node: m.describeNode(m.host.StoreID())}
			continue
		}
		calls.Go(func() {
			response := new(protocol.GetGenesisResponse)
			request := &protocol.GetGenesisRequest{IsCoordinator: isCoordinator}
			poll.failures[index] = m.callPeer(ctx, address, protocol.Method_GET_GENESIS, request, response)
			if poll.failures[index] == nil {
				responses[index] = response
			}
		})
	}
	calls.Wait()
	for _, response := range responses {
		poll.nodes = append(poll.nodes, response.GetNode())
		poll.isFormed = poll.isFormed || response.GetIsClusterFormed()
		if response.GetGenesis() != nil {
			poll.genesis = response.Genesis
		}
	}
	return poll
}

// callPeer fails unless the peer answers within peerTimeout.
func (m *Member) callPeer(
	ctx context.Context, address string, method protocol.Method, request, response rpc.Message,
) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	payload, err := m.options.Router.Pool().Call(ctx, address, rpc.Request{
		Method: method, Message: request, Response: response,
	})
	payload.Release()
	code := protocol.GetCode(err)
	if code == protocol.Code_UNAUTHENTICATED || code == protocol.Code_PERMISSION_DENIED {
		m.refusalLog.Do(func() { m.options.Logger.Warn("a peer refused this node", "address", address, "error", err) })
	}
	return err
}

func (m *Member) getUnformedReportCount() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.unformedReportCount
}

// adoptGenesis saves a genesis, unless the store has reported no cluster since it asked, when the count was
// reportCount.
func (m *Member) adoptGenesis(genesis *protocol.ClusterMap, reportCount uint64) (isAdopted bool, err error) {
	m.mutex.Lock()
	m.isAdopting = m.unformedReportCount == reportCount
	m.mutex.Unlock()
	if !m.isAdopting {
		return false, nil
	}
	return true, m.saveRecord(genesis, nil)
}

func (m *Member) formGenesis(nodes []*protocol.Node) error {
	err := m.options.Settings.Validate()
	if err != nil {
		return fmt.Errorf("form the cluster: %w", err)
	}
	m.options.Logger.Info(
		"forming a new cluster", "metadata_server_count", len(nodes), "shard_count", m.options.Settings.ShardCount,
	)
	return m.saveRecord(control.NewGenesis(m.options.Settings, nodes, m.options.AdminKey), nil)
}

// bootstrapGroups creates this store's replicas of the genesis. It is idempotent.
func (m *Member) bootstrapGroups(genesis *protocol.ClusterMap) error {
	var replicas []multiraft.InitialReplica
	for _, group := range genesis.Groups {
		replica := findReplica(group, m.self)
		if replica != nil {
			replicas = append(replicas, multiraft.InitialReplica{
				GroupID: group.Id, ReplicaID: replica.Id, VoterIDs: listVoterIDs(group),
			})
		}
	}
	return m.host.BootstrapGroups(replicas)
}

func (m *Member) handleGetGenesis(
	_ context.Context, _ *rpc.Call, request *protocol.GetGenesisRequest,
) (rpc.Message, error) {
	view := m.options.Router.View()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.host == nil {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "the metadata store is closed")
	}
	response := &protocol.GetGenesisResponse{
		Node:            m.describeNode(m.host.StoreID()),
		Genesis:         m.record.GetGenesis(),
		IsClusterFormed: m.record != nil || m.isAdopting || m.hasQuarantine || view != nil,
	}
	if request.IsCoordinator && !response.IsClusterFormed {
		m.unformedReportCount++
	}
	return response, nil
}
