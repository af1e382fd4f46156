package membership

// A quarantined store shares the disk with its successor. It is deleted if the successor needs its space, and each
// commit that it may hold is also elsewhere. See docs/internals/formats/membership.md#space-of-a-quarantined-store.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	quarantineCheckInterval = time.Second
	// groupReadTimeout bounds one linearizable read of checkQuarantineIsRedundant.
	groupReadTimeout = 10 * time.Second
)

// reclaimQuarantineSpace returns once no quarantined Raft store is left, or ctx ends. The directory and its record
// stay, as the proof that the cluster exists.
func (m *Member) reclaimQuarantineSpace(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: waitLogInterval}
	for m.hasQuarantine && (async.Sleep(ctx, quarantineCheckInterval) == nil) {
		if !m.host.GetSpace().IsFull() && (len(m.host.ListRefusedGroups()) == 0) {
			continue
		}
		names, err := m.listQuarantines()
		for _, name := range names {
			err = errors.Join(err, m.deleteRedundantQuarantine(ctx, name))
		}
		if (err == nil) || (ctx.Err() != nil) {
			return
		}
		failureLog.Do(func() {
			m.options.Logger.Error("the metadata disk is full, and the quarantined store is kept", "error", err)
		})
	}
}

// deleteRedundantQuarantine returns nil once the directory called name has no Raft store.
func (m *Member) deleteRedundantQuarantine(ctx context.Context, name string) error {
	exists, err := m.hasDirectory(m.options.FS.PathJoin(name, raftDirectoryName))
	if !exists {
		return err
	}
	path := m.joinPath(name, raftDirectoryName)
	err = m.checkQuarantineIsRedundant(ctx, name)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	m.options.Logger.Warn("deleting the quarantined metadata store, since its space is needed", "directory", path)
	return m.options.FS.RemoveAll(path)
}

// checkQuarantineIsRedundant requires that each group has a leader in the generation that the quarantined store knew.
// Such a leader has every committed entry.
func (m *Member) checkQuarantineIsRedundant(ctx context.Context, name string) error {
	record, err := readRecord(m.options.FS, m.joinPath(name))
	if err != nil {
		return fmt.Errorf("its cluster is unknown: %w", err)
	}
	if (record.GetMap() == nil) || m.options.Router.View().IsForeign(record.Map) {
		return errors.New("it has no map of this cluster")
	}
	view, err := m.confirmLeaders(ctx)
	if err != nil {
		return err
	}
	for _, group := range view.Groups() {
		if group.HasUnconfirmedRecovery() || (group.GetRecovery().GetEpoch() > record.Map.Epoch) {
			return newLostCommitsError(group.Id)
		}
	}
	return nil
}

// confirmLeaders makes a linearizable read of each group, and returns the control group's map.
func (m *Member) confirmLeaders(ctx context.Context) (*clustermap.View, error) {
	for _, group := range m.options.Router.View().Groups() {
		if group.Id == protocol.ControlGroupID {
			continue
		}
		err := m.confirmShardLeader(ctx, group.Id)
		if err != nil {
			return nil, fmt.Errorf("it may have the last copy of shard %d: %w", group.Id, err)
		}
	}
	// This read confirms the control leader. It comes last, so it shows each recovery that has produced a shard's.
	ctx, cancel := context.WithTimeout(ctx, groupReadTimeout)
	defer cancel()
	view, err := m.options.Router.Refresh(ctx)
	if err != nil {
		return nil, fmt.Errorf("it may have the last copy of the cluster map: %w", err)
	}
	return view, nil
}

// confirmShardLeader makes a linearizable read of a shard.
func (m *Member) confirmShardLeader(ctx context.Context, shardID protocol.ShardID) error {
	ctx, cancel := context.WithTimeout(ctx, groupReadTimeout)
	defer cancel()
	return m.options.Router.CallGroup(ctx, shardID, rpc.Request{
		Method: protocol.Method_LIST_NONEMPTY_BUCKETS, Message: &protocol.ListNonemptyBucketsRequest{ShardId: shardID},
		Response: &protocol.ListNonemptyBucketsResponse{},
	})
}
