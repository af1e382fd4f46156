package metadata

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// abortTerms keeps a recovery from committing a write that a leader has reported as not committed, or whose fragments
// it has reclaimed. The write may be in the log of a replica that has missed that leader. So once in each term, before
// such a reply, a DEAD verdict or a delete, the leader saves the term starts of its log on the storage servers.
// It saves them again when those servers change. See docs/recovery.md.
type abortTerms struct {
	// savedTerms maps a shard ID to the termStartsSave that this server has completed last.
	savedTerms sync.Map
	saves      singleflight.Group
	hashedView atomic.Pointer[hashedView]
}

type hashedView struct {
	view        *clustermap.View
	serversHash uint64
}

// termStartsSave identifies a save. A term of 0 records only that serversHash has required none.
type termStartsSave struct {
	term        uint64
	serversHash uint64
}

var storageServersSeed = maphash.MakeSeed()

// hashStorageServers changes when a storage server joins, restarts, is upgraded, begins to leave or is removed.
func hashStorageServers(view *clustermap.View) uint64 {
	var hash maphash.Hash
	hash.SetSeed(storageServersSeed)
	stayingIDs := findStayingNodeIDs(view)
	for _, node := range ballot.ListWitnessesByRole(view, protocol.Role_ROLE_STORAGE) {
		maphash.WriteComparable(&hash, [...]uint64{uint64(node.Id), uint64(node.Revision), node.StartId})
		maphash.WriteComparable(&hash, stayingIDs[node.Id])
	}
	return hash.Sum64()
}

// findStayingNodeIDs returns the nodes with a disk in service. Their removal needs a later report from every shard.
func findStayingNodeIDs(view *clustermap.View) map[protocol.NodeID]bool {
	nodeIDs := map[protocol.NodeID]bool{}
	for _, disk := range view.Disks() {
		if (disk.State == protocol.State_STATE_ACTIVE) || (disk.State == protocol.State_STATE_LOST) {
			nodeIDs[disk.NodeId] = true
		}
	}
	return nodeIDs
}

// needsTermStarts reports whether saveTermStarts must precede a reply with outcome, which may be nil. It never blocks.
func (s *Server) needsTermStarts(shardID protocol.ShardID, outcome *protocol.Outcome) bool {
	kind := outcome.GetKind()
	if (kind != protocol.OutcomeKind_OUTCOME_KIND_ABORTED) &&
		(kind != protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED) {
		return false
	}
	return s.hasUnsavedTermStarts(shardID)
}

// hasUnsavedTermStarts reports whether a recovery could commit an entry that the shard's log has overwritten.
func (s *Server) hasUnsavedTermStarts(shardID protocol.ShardID) bool {
	status, _ := s.host.GetStatus(shardID)
	// A healthy voter has an entry of the leader's term, and so none that the leader lacks.
	if status.IsLeader && (len(status.HealthyVoterIDs) == len(status.ReplicaIDs)) {
		return false
	}
	saved, _ := s.abortTerms.savedTerms.Load(shardID)
	return saved != termStartsSave{term: status.Term, serversHash: s.getStorageServersHash(s.options.Router.View())}
}

// getStorageServersHash caches hashStorageServers.
func (s *Server) getStorageServersHash(view *clustermap.View) uint64 {
	cached := s.abortTerms.hashedView.Load()
	if (cached == nil) || (cached.view != view) {
		cached = &hashedView{view: view, serversHash: hashStorageServers(view)}
		s.abortTerms.hashedView.Store(cached)
	}
	return cached.serversHash
}

// renewTermStarts starts a save if the storage servers have changed, or report would end a drain, since this leader or
// an earlier one may have relied on them. It removes the drained disks from report until then. It never blocks.
func (s *Server) renewTermStarts(report *protocol.GroupReport) {
	shardID := report.GroupId
	current := termStartsSave{serversHash: s.getStorageServersHash(s.options.Router.View())}
	previous, _ := s.abortTerms.savedTerms.LoadOrStore(shardID, current)
	saved, _ := previous.(termStartsSave)
	haveServersChanged := saved.serversHash != current.serversHash
	if !s.hasUnsavedTermStarts(shardID) {
		if haveServersChanged {
			s.abortTerms.savedTerms.CompareAndSwap(shardID, saved, current)
		}
		return
	}
	hasDrainedDisks := len(report.Repair.GetDrainedDiskIds()) > 0
	if hasDrainedDisks {
		report.Repair = report.Repair.CloneVT()
		report.Repair.DrainedDiskIds = nil
	}
	if haveServersChanged || hasDrainedDisks {
		go func() { _ = s.saveTermStarts(shardID) }() // The next heartbeat repeats a failed save.
	}
}

// saveTermStartsOrHoldVerdicts saves the term starts of each shard with a DEAD verdict, or else replaces those by HELD.
func (s *Server) saveTermStartsOrHoldVerdicts(indexesByShard map[protocol.ShardID][]int, verdicts []byte) {
	isDead := func(index int) bool { return verdicts[index] == byte(protocol.Verdict_VERDICT_DEAD) }
	var saves sync.WaitGroup
	for shardID, indexes := range indexesByShard {
		if !slices.ContainsFunc(indexes, isDead) || !s.hasUnsavedTermStarts(shardID) {
			continue
		}
		saves.Go(func() {
			err := s.saveTermStarts(shardID)
			for _, index := range indexes {
				if (err != nil) && isDead(index) {
					verdicts[index] = byte(protocol.Verdict_VERDICT_HELD)
				}
			}
		})
	}
	saves.Wait()
}

// saveTermStarts saves the term starts of a shard that the server leads on half of the storage servers.
// Those remain half, whichever of the current drains finish.
func (s *Server) saveTermStarts(shardID protocol.ShardID) error {
	status, _ := s.host.GetStatus(shardID)
	view := s.options.Router.View()
	save := termStartsSave{term: status.Term, serversHash: s.getStorageServersHash(view)}
	_, err, _ := s.abortTerms.saves.Do(fmt.Sprint(shardID, "/", save), func() (any, error) {
		starts, err := s.host.ListTermStarts(shardID, status.Term)
		if err != nil {
			return nil, protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "list the term starts: %v", err)
		}
		ctx, cancel := context.WithTimeout(s.ctx, guardPollTimeout)
		defer cancel()
		router := s.options.Router
		message := &protocol.TermStarts{GroupId: shardID, Starts: starts, GenesisId: view.GenesisID()}
		isSaved := pollStayingServers(ctx, view, func(ctx context.Context, node *protocol.Node) bool {
			// The guarantee begins once the storage servers are upgraded.
			if node.Revision < protocol.Revision3 {
				return true
			}
			request := rpc.Request{Method: protocol.Method_MERGE_TERM_STARTS, Message: message}
			payload, err := router.Pool().Call(ctx, router.GetAddress(node), request)
			payload.Release()
			return err == nil
		})
		if !isSaved {
			return nil, protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "a replica of shard %d and most storage "+
				"servers do not answer, so a recovery could still commit the write", shardID)
		}
		s.abortTerms.savedTerms.Store(shardID, save)
		return nil, nil
	})
	return err
}

// pollStayingServers is ballot.PollStorageServers, but the staying servers for which query succeeds must be at least as
// many as all those for which it does not.
func pollStayingServers(
	ctx context.Context, view *clustermap.View, query func(context.Context, *protocol.Node) bool,
) bool {
	nodes := ballot.ListWitnessesByRole(view, protocol.Role_ROLE_STORAGE)
	stayingIDs := findStayingNodeIDs(view)
	var totalWeight atomic.Int64
	return ballot.PollNodes(ctx, nodes, min(len(nodes), 1), func(ctx context.Context, node *protocol.Node) bool {
		weight := int64(1)
		if stayingIDs[node.Id] {
			weight = 2
		}
		if !query(ctx, node) {
			return false
		}
		return totalWeight.Add(weight) >= int64(len(nodes))
	})
}
