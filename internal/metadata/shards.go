package metadata

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// shardState is what the server keeps for a shard, whether or not it hosts a replica now.
type shardState struct {
	id protocol.ShardID
	// machine belongs to the latest replica. It is set before the replica can lead.
	machine atomic.Pointer[shard.Shard]
	// leadershipChangeCount is odd while the server leads the shard.
	leadershipChangeCount atomic.Uint64
	// progressTime is when a proposal last succeeded, in nanoseconds since progressOrigin, or 0.
	progressTime atomic.Int64
	waiters      waiterSet
	lookups      shardLookups
	clock        shardClock
	deletes      deleteProgress
	// hasConfirmedWatch means that a watch request has confirmed a read since the replica was loaded.
	hasConfirmedWatch atomic.Bool
}

func (state *shardState) isLeader() bool { return state.leadershipChangeCount.Load()%2 == 1 }

// shardRead brackets the database reads that follow a confirmation of leadership. If the reading
// goroutine is delayed, the replica may be removed meanwhile, and its keys would then read as absent.
type shardRead struct {
	shard                 *shardState
	machine               *shard.Shard
	leadershipChangeCount uint64
}

func (state *shardState) beginRead() shardRead {
	return shardRead{
		shard: state, leadershipChangeCount: state.leadershipChangeCount.Load(), machine: state.machine.Load(),
	}
}

// checkResult returns the read's own error if the server has led the shard since beginRead, and otherwise NOT_LEADER.
func (r shardRead) checkResult(readErr error) error {
	count := r.shard.leadershipChangeCount.Load()
	if count != r.leadershipChangeCount || count%2 == 0 {
		return protocol.Errorf(protocol.Code_NOT_LEADER, "the leader of shard %d changed during the read", r.shard.id)
	}
	return readErr
}

// auditedControlMachine makes the control group's state machine a multiraft.EffectDeferrer.
type auditedControlMachine struct {
	*control.StateMachine
	*auditRecorder
}

func (s *Server) newStateMachine(groupID protocol.GroupID, genesis *protocol.ClusterMap) multiraft.StateMachine {
	audit := s.newAuditRecorder()
	if groupID == protocol.ControlGroupID {
		machine := control.NewStateMachine(genesis, s.options.Router.Install)
		machine.OnAuditedChanges = audit.logMapChanges
		s.controlMachine.Store(machine)
		return auditedControlMachine{StateMachine: machine, auditRecorder: audit}
	}
	state := s.shardStates.getState(groupID)
	cacheBytes := int(cmp.Or(s.options.CacheBytes, multiraft.DefaultBlockCacheBytes))
	shardCount := s.getShardCount(genesis)
	recorder := &changeRecorder{auditRecorder: audit, state: state, changeLogs: s.changeLogs}
	recorder.Shard = shard.New(groupID, shard.Options{
		KeyPrefix: multiraft.KeyPrefix(groupID), OnKeysChanged: recorder.recordKeys, Tombstones: &s.tombstones,
		CachedRowCount:    s.computeCachedRowCount(shardCount, shardCount),
		CachedDeleteBytes: cacheBytes / 4 / shardCount,
		BucketNames:       &s.shardStates.bucketNames,
		GetBucket: func(bucketID protocol.BucketID) *protocol.Bucket {
			return s.options.Router.View().Bucket(bucketID)
		},
		OnApplied: func(index uint64, memberIndex int, command *protocol.Command, result *protocol.CommandResult) {
			audit.logAppliedCommand(groupID, index, memberIndex, command, result)
		},
	})
	state.machine.Store(recorder.Shard)
	return recorder
}

// getShardCount may be called before the server has joined. A store that joined a formed cluster may have no
// genesis. If the cached map is lost too, the result is the largest count, which selects the smallest caches.
func (s *Server) getShardCount(genesis *protocol.ClusterMap) int {
	view := s.options.Router.View()
	if view != nil {
		return int(view.Settings().ShardCount)
	}
	return int(cmp.Or(genesis.GetSettings().GetShardCount(), protocol.MaxShardCount))
}

func (s *Server) handleLeaderChange(groupID protocol.GroupID, isLeader bool) {
	s.announcer.recordChange(groupID, isLeader)
	if groupID == protocol.ControlGroupID {
		return
	}
	state := s.shardStates.getState(groupID)
	if state.isLeader() != isLeader {
		state.leadershipChangeCount.Add(1)
		state.waiters.wakeAll()
		s.changeLogs.setLeader(groupID, isLeader)
		s.rangeGuard.ReportLeaderChange(groupID)
		if !isLeader {
			s.watchdog.hasLostLeadership.Store(true)
		}
	}
}

// confirmShards confirms distinct shards together. Each of them is in either reads or redirects.
func (s *Server) confirmShards(ctx context.Context, shardIDs []protocol.ShardID) (
	reads []shardRead, redirects []*protocol.Redirect, err error,
) {
	return s.confirmShardsWith(ctx, shardIDs, s.confirmReads)
}

// confirmFunction is the type of multiraft.Host.ConfirmBackgroundReads.
type confirmFunction func(context.Context, []protocol.ShardID, func(index int, err error)) error

func (s *Server) confirmReads(_ context.Context, shardIDs []protocol.ShardID, done func(int, error)) error {
	for index, shardID := range shardIDs {
		s.host.ConfirmRead(shardID, func(err error) { done(index, err) })
	}
	return nil
}

func (s *Server) confirmShardsWith(ctx context.Context, shardIDs []protocol.ShardID, confirm confirmFunction) (
	reads []shardRead, redirects []*protocol.Redirect, err error,
) {
	err = s.shards.checkShardIDs(shardIDs...)
	if err != nil {
		return nil, nil, err
	}
	type confirmation struct {
		shardID protocol.ShardID
		err     error
	}
	confirmations := make(chan confirmation, len(shardIDs))
	err = confirm(ctx, shardIDs, func(index int, err error) { confirmations <- confirmation{shardIDs[index], err} })
	if err != nil {
		return nil, nil, err
	}
	for range shardIDs {
		select {
		case c := <-confirmations:
			if c.err == nil {
				reads = append(reads, s.shards[c.shardID].beginRead())
			} else {
				redirects = append(redirects, s.newRedirect(c.shardID))
			}
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
	return reads, redirects, nil
}

func (s *Server) newRedirect(shardID protocol.ShardID) *protocol.Redirect {
	status, _ := s.host.GetStatus(shardID)
	return &protocol.Redirect{ShardId: shardID, LeaderNodeId: status.LeaderNodeID}
}

// checkResults is checkResult for several shards.
func checkResults(reads []shardRead, readErr error) error {
	for _, read := range reads {
		readErr = read.checkResult(readErr)
	}
	return readErr
}
