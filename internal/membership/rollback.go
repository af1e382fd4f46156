package membership

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// coVoterGracePeriod is how long the check requires every co-voter before it accepts a majority
// of all nodes. Co-voters witness each Raft message, other nodes only a count per heartbeat.
const coVoterGracePeriod = 2 * time.Second

// witnessAnswer is one node's answer about this store.
type witnessAnswer struct {
	// storeID is the answering metadata server's own store; 0 for a storage server.
	storeID        uint64
	witnessedCount uint64
}

// checkForRollback waits until enough nodes have said that they saw no sync count above the store's.
// The local map is as old as the disk, so each poll also fetches the witnesses' newer maps,
// and the newest one decides whose answers are required.
func (m *Member) checkForRollback(ctx context.Context) error {
	syncCount, startTime := m.host.SyncCount(), time.Now()
	answers := map[uint32]witnessAnswer{}
	return m.pollUntil(ctx, "waiting for witnesses of the metadata store", func() (bool, error) {
		m.collectAnswers(ctx, answers)
		for nodeID, answer := range answers {
			if answer.witnessedCount > syncCount {
				return false, fmt.Errorf("%w: it was rolled back to sync count %d, and node %d witnessed %d",
					errUnusableStore, syncCount, nodeID, answer.witnessedCount)
			}
		}
		view := m.options.Router.View()
		if err := m.checkStoreIsCurrent(view); err != nil {
			return false, err
		}
		witnesses := listWitnesses(view, m.self)
		hasQuorum := hasMajority(witnesses, answers) || hasRecoveryQuorum(view, witnesses, answers)
		return hasAllCoVoters(view, m.self, answers) || (time.Since(startTime) >= coVoterGracePeriod && hasQuorum), nil
	})
}

// checkStoreIsCurrent fails if the server has since registered another store. view must be no older than m.self.
func (m *Member) checkStoreIsCurrent(view *clustermap.View) error {
	if storeID := view.Node(m.self.Id).GetStoreId(); storeID != m.self.StoreId {
		return fmt.Errorf("%w: store %016x has replaced it in the map at epoch %d", errUnusableStore, storeID, view.Epoch())
	}
	return nil
}

// collectAnswers asks each witness that has not yet answered.
func (m *Member) collectAnswers(ctx context.Context, answers map[uint32]witnessAnswer) {
	view := m.options.Router.View()
	witnesses := slices.DeleteFunc(listWitnesses(view, m.self), func(node *protocol.Node) bool {
		_, hasAnswered := answers[node.Id]
		return hasAnswered
	})
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range witnesses {
		calls.Go(func() {
			if answer, hasAnswered := m.queryWitness(ctx, view, node); hasAnswered {
				mutex.Lock()
				defer mutex.Unlock()
				answers[node.Id] = answer
			}
		})
	}
	calls.Wait()
}

func (m *Member) queryWitness(ctx context.Context, view *clustermap.View, node *protocol.Node) (witnessAnswer, bool) {
	var peer protocol.GetGenesisResponse
	if node.Role == protocol.Role_ROLE_METADATA && !m.callPeer(ctx, node.Address, protocol.Method_GET_GENESIS, &protocol.GetGenesisRequest{}, &peer) {
		return witnessAnswer{}, false
	}
	var response protocol.GetWitnessResponse
	request := &protocol.GetWitnessRequest{StoreId: m.host.StoreID(), KnownEpoch: view.Epoch()}
	if !m.callPeer(ctx, node.Address, protocol.Method_GET_WITNESS, request, &response) {
		return witnessAnswer{}, false
	}
	if response.Changes != nil {
		m.options.Router.Install(response.Changes)
	}
	answer := witnessAnswer{storeID: peer.GetNode().GetStoreId(), witnessedCount: response.Count}
	return answer, isAnswerFrom(view, node, response.NodeName)
}

// isAnswerFrom reports whether node itself answered at its address, so that no witness is counted twice.
// A witness of revision 0 gives no name, and counts only if no other node has its address.
func isAnswerFrom(view *clustermap.View, node *protocol.Node, answeringName string) bool {
	if answeringName != "" {
		return answeringName == node.Name
	}
	return !slices.ContainsFunc(listWitnesses(view, node), func(other *protocol.Node) bool {
		return other.Address == node.Address
	})
}

// listWitnesses returns the other nodes that keep sync counts.
func listWitnesses(view *clustermap.View, self *protocol.Node) []*protocol.Node {
	return slices.DeleteFunc(slices.Clone(view.Nodes()), func(node *protocol.Node) bool {
		return node.Id == self.Id || node.Role == protocol.Role_ROLE_GATEWAY || node.State == protocol.State_STATE_REMOVED
	})
}

// hasAllCoVoters reports whether the store has co-voters, and each has answered from the very store that
// hosts its replica. A co-voter that was emptied has forgotten what it witnessed.
func hasAllCoVoters(view *clustermap.View, self *protocol.Node, answers map[uint32]witnessAnswer) bool {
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

// hasMajority reports whether this node and those that answered are a majority of it and witnesses.
func hasMajority(witnesses []*protocol.Node, answers map[uint32]witnessAnswer) bool {
	return 2*(countAnswers(witnesses, answers)+1) > len(witnesses)+1
}

// hasRecoveryQuorum applies while no witness knows a later map than the first after a recovery. That map is as
// old as its copy, so most of its storage servers may have been retired. A majority of the metadata servers
// and one storage server then suffice: a store that had served would have sent them a later map.
func hasRecoveryQuorum(view *clustermap.View, witnesses []*protocol.Node, answers map[uint32]witnessAnswer) bool {
	if view.Group(protocol.ControlGroupID).GetRecovery().GetEpoch() != view.Epoch() {
		return false
	}
	metadataServers := slices.DeleteFunc(slices.Clone(witnesses), func(node *protocol.Node) bool {
		return node.Role != protocol.Role_ROLE_METADATA
	})
	hasStorageAnswer := countAnswers(witnesses, answers) > countAnswers(metadataServers, answers)
	return hasStorageAnswer && hasMajority(metadataServers, answers)
}

func countAnswers(witnesses []*protocol.Node, answers map[uint32]witnessAnswer) (answerCount int) {
	for _, node := range witnesses {
		if _, hasAnswered := answers[node.Id]; hasAnswered {
			answerCount++
		}
	}
	return answerCount
}
