package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// coVoterGracePeriod is how long the check requires every co-voter before it accepts a quorum
// of the witnesses. Co-voters witness each Raft message, other nodes only a count per heartbeat.
const coVoterGracePeriod = 2 * time.Second

// witnessAnswer is one node's answer about this store.
type witnessAnswer struct {
	// storeID is the answering metadata server's own store; 0 for a storage server.
	storeID        uint64
	witnessedCount uint64
	hasOpenBallot  bool
}

// checkForRollback waits until enough nodes have said that they saw no sync count above the store's.
// The local map is as old as the disk, so each poll also fetches the witnesses' newer maps,
// and the newest one decides whose answers are required.
func (m *Member) checkForRollback(ctx context.Context) error {
	syncCount := m.host.SyncCount()
	startTime := time.Now()
	answers := map[protocol.NodeID]witnessAnswer{}
	silenceLog := rate.Sometimes{Interval: waitLogInterval}
	return m.pollUntil(ctx, "waiting for witnesses of the metadata store", func() (bool, error) {
		m.collectAnswers(ctx, answers)
		view := m.options.Router.View()
		err := cmp.Or(checkWitnessedCounts(answers, syncCount), m.checkStoreIsListed(view))
		if err != nil {
			return false, err
		}
		hasQuorum := hasWitnessQuorum(view, m.self, answers)
		if !hasQuorum && time.Since(startTime) > waitLogInterval {
			silenceLog.Do(func() {
				m.options.Logger.Warn("a co-voter and too many witnesses do not answer; start them",
					"silent_nodes", listSilentNames(view, m.self, answers))
			})
		}
		isWitnessed := hasAllCoVoters(view, m.self, answers) ||
			((time.Since(startTime) >= coVoterGracePeriod) && hasQuorum)
		return isWitnessed && m.closeOpenBallots(ctx, answers), nil
	})
}

func checkWitnessedCounts(answers map[protocol.NodeID]witnessAnswer, syncCount uint64) error {
	for nodeID, answer := range answers {
		if answer.witnessedCount > syncCount {
			return fmt.Errorf("%w: it was rolled back to sync count %d, and node %d witnessed %d",
				errUnusableStore, syncCount, nodeID, answer.witnessedCount)
		}
	}
	return nil
}

// hasWitnessQuorum reports whether answers intersect the quorum of every ballot.
func hasWitnessQuorum(view *clustermap.View, self *protocol.Node, answers map[protocol.NodeID]witnessAnswer) bool {
	hasQuorum := view.IsWitnessQuorum(clustermap.BasicQuorum, func(nodeID protocol.NodeID) bool {
		_, hasAnswered := answers[nodeID]
		return hasAnswered
	})
	if view.HasWitnessGroup() {
		return hasQuorum
	}
	// Without a group, there may be no storage server. This node and those that answered must be a majority.
	return hasQuorum && (2*len(listSilentNames(view, self, answers)) < len(listWitnesses(view, self))+1)
}

// collectAnswers asks each witness that has not yet answered.
func (m *Member) collectAnswers(ctx context.Context, answers map[protocol.NodeID]witnessAnswer) {
	view := m.options.Router.View()
	witnesses := slices.DeleteFunc(listWitnesses(view, m.self), func(node *protocol.Node) bool {
		_, hasAnswered := answers[node.Id]
		return hasAnswered
	})
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range witnesses {
		calls.Go(func() {
			answer, hasAnswered := m.queryWitness(ctx, view, node)
			if hasAnswered {
				mutex.Lock()
				defer mutex.Unlock()
				answers[node.Id] = answer
			}
		})
	}
	calls.Wait()
}

func (m *Member) queryWitness(ctx context.Context, view *clustermap.View, node *protocol.Node) (witnessAnswer, bool) {
	address := m.options.Router.GetAddress(node)
	answer, hasAnswered := m.queryWitnessAt(ctx, view, node, address)
	requestedAddress := m.options.Agent.GetWitnessClient().GetRequestedAddress(node)
	if hasAnswered || (requestedAddress == "") || (requestedAddress == address) {
		return answer, hasAnswered
	}
	// A storage server that has moved cannot register while the control group waits for this check.
	// Its count distinguishes it from an empty server with the same name.
	answer, hasAnswered = m.queryWitnessAt(ctx, view, node, requestedAddress)
	return answer, hasAnswered && (answer.witnessedCount > 0)
}

func (m *Member) queryWitnessAt(
	ctx context.Context, view *clustermap.View, node *protocol.Node, address string,
) (witnessAnswer, bool) {
	var peer protocol.GetGenesisResponse
	if node.Role == protocol.Role_ROLE_METADATA {
		err := m.callPeer(ctx, address, protocol.Method_GET_GENESIS, &protocol.GetGenesisRequest{}, &peer)
		hasAnswered := err == nil
		if !hasAnswered {
			return witnessAnswer{}, false
		}
	}
	var response protocol.GetWitnessResponse
	request := &protocol.GetWitnessRequest{StoreId: m.host.StoreID(), KnownEpoch: view.Epoch()}
	err := m.callPeer(ctx, address, protocol.Method_GET_WITNESS, request, &response)
	if err != nil {
		return witnessAnswer{}, false
	}
	if response.Changes != nil {
		m.options.Router.Install(response.Changes)
	}
	answer := witnessAnswer{storeID: peer.GetNode().GetStoreId(), hasOpenBallot: response.HasOpenBallot}
	// The verification compares the recorded count too, but only after the start, when a failure makes the server exit.
	answer.witnessedCount = max(response.Count, response.RecordedCount)
	// Another node may have taken over the address, and must not be counted twice.
	return answer, response.NodeName == node.Name
}

// listWitnesses returns the nodes that the check asks: the other metadata servers and the witness group. They include
// the co-voters in any later map.
func listWitnesses(view *clustermap.View, self *protocol.Node) []*protocol.Node {
	group := view.GetWitnessGroup()
	return slices.DeleteFunc(view.ListServers(), func(node *protocol.Node) bool {
		isOtherStorageServer := (node.Role == protocol.Role_ROLE_STORAGE) && (group != nil) && !group.HasMember(node.Id)
		return (node.Id == self.Id) || isOtherStorageServer
	})
}

// hasAllCoVoters reports whether the store has co-voters, and each has answered from the very store that
// hosts its replica. A co-voter that was emptied has forgotten what it witnessed.
func hasAllCoVoters(view *clustermap.View, self *protocol.Node, answers map[protocol.NodeID]witnessAnswer) bool {
	hasCoVoter := false
	for _, group := range view.Groups() {
		if findReplica(group, self) == nil {
			continue
		}
		for _, replica := range group.Replicas {
			if replica.NodeID() == self.Id {
				continue
			}
			if answers[replica.NodeID()].storeID != replica.StoreId {
				return false
			}
			hasCoVoter = true
		}
	}
	return hasCoVoter
}

// listSilentNames returns the witnesses that have not answered.
func listSilentNames(
	view *clustermap.View, self *protocol.Node, answers map[protocol.NodeID]witnessAnswer,
) (names []string) {
	for _, node := range listWitnesses(view, self) {
		_, hasAnswered := answers[node.Id]
		if !hasAnswered {
			names = append(names, node.Name)
		}
	}
	return names
}
