package metadata

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// abortTerms keeps a recovery from committing a write that a leader has reported as not committed, or whose fragments
// it has reclaimed. The write may be in the log of a replica that has missed that leader. So once in each term, before
// such a reply, a DEAD verdict or a delete, the leader saves the term starts of its log on the storage servers.
// See docs/recovery.md.
type abortTerms struct {
	// savedTerms maps a shard ID to the latest term that this server has saved.
	savedTerms sync.Map
	saves      singleflight.Group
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
	savedTerm, _ := s.abortTerms.savedTerms.Load(shardID)
	return savedTerm != status.Term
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
func (s *Server) saveTermStarts(shardID protocol.ShardID) error {
	status, _ := s.host.GetStatus(shardID)
	_, err, _ := s.abortTerms.saves.Do(fmt.Sprint(shardID, "/", status.Term), func() (any, error) {
		starts, err := s.host.ListTermStarts(shardID, status.Term)
		if err != nil {
			return nil, protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "list the term starts: %v", err)
		}
		ctx, cancel := context.WithTimeout(s.ctx, guardPollTimeout)
		defer cancel()
		router := s.options.Router
		message := &protocol.TermStarts{GroupId: shardID, Starts: starts, GenesisId: router.View().GenesisID()}
		isSaved := ballot.PollStorageServers(ctx, router.View(), func(ctx context.Context, node *protocol.Node) bool {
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
		s.abortTerms.savedTerms.Store(shardID, status.Term)
		return nil, nil
	})
	return err
}
