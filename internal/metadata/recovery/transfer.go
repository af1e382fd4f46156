package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// entryBatchBytes amortizes the flush that ends each IMPORT_ENTRIES.
	entryBatchBytes = 4 << 20
	// replicaCallTimeout covers an activation that empties a large bucket.
	replicaCallTimeout = 30 * time.Minute
	// leaseMarginDivisor allows for clocks that run at different rates.
	leaseMarginDivisor = 10
)

// prepareRound starts a ballot among the servers that have answered s.
func (c *coordinator) prepareRound(ctx context.Context, s *survey) (*ballot.Round, error) {
	var addresses []string
	for _, answered := range s.servers {
		addresses = append(addresses, answered.address)
	}
	round, err := ballot.PrepareRound(ctx, c.Router.Pool(), c.view, addresses)
	if err != nil {
		return nil, fmt.Errorf("prepare to distribute the cluster map: %w", err)
	}
	return round, nil
}

// decideMap makes proposal, or the later map of another run, durable on a quorum. That map becomes the present one.
func (c *coordinator) decideMap(ctx context.Context, round *ballot.Round, proposal *protocol.ClusterMap) error {
	decidedMap, err := round.DecideMap(ctx, proposal)
	if err != nil {
		return fmt.Errorf("distribute the cluster map: %w", err)
	}
	c.view = clustermap.New(decidedMap)
	c.installedEpoch = decidedMap.Epoch
	c.fencedAt = time.Time{}
	return nil
}

// checkLostServersAreStopped fails if metadata servers of v0.4.0 may all run behind a partition, where they renew each
// other's leases. It can be removed with the upgrade from that release.
func (c *coordinator) checkLostServersAreStopped(s *survey) error {
	if c.AreLostServersStopped || (c.view.Settings().GetRevision() >= protocol.Revision4) {
		return nil
	}
	nodes := slices.DeleteFunc(c.view.ListServers(), func(node *protocol.Node) bool {
		return node.Role != protocol.Role_ROLE_METADATA
	})
	hasAnswerAtAddress := func(node *protocol.Node) bool {
		return slices.ContainsFunc(s.servers, func(answered *server) bool { return answered.address == node.Address })
	}
	if (len(nodes) == 0) || slices.ContainsFunc(nodes, hasAnswerAtAddress) {
		return nil
	}
	return fmt.Errorf("no server answers at the address of any of the %d metadata servers of the cluster map; if "+
		"they are only cut off, they go on serving beside the recovered cluster; make sure that they do not run, "+
		"and pass --lost-servers-are-stopped", len(nodes))
}

// computeFenceDelay returns how long the next step must follow fencedAt.
func (c *coordinator) computeFenceDelay(unassigned []GroupPlan) time.Duration {
	lease := c.view.GetGenerationLease()
	leaseDelay := lease + lease/leaseMarginDivisor
	hasConcurrentImport := func(group GroupPlan) bool {
		recovery := c.view.Group(group.GroupID).GetRecovery()
		return (recovery.GetEpoch() > c.firstEpoch) && (recovery.ImportId != 0) && (recovery.ImportId != c.importID)
	}
	switch {
	case len(unassigned) == 0:
		// A metadata server that missed the installed map may still answer clients. One may run even if every address
		// answers, since replacements can take over the addresses outside a partition.
		return leaseDelay
	case slices.ContainsFunc(unassigned, hasConcurrentImport):
		// The other run waits for the lease. Two runs that reassigned the group meanwhile would never finish.
		return 2 * leaseDelay
	}
	return 0
}

// installMap is decideMap for the present map, in a new round.
func (c *coordinator) installMap(ctx context.Context, s *survey) error {
	round, err := c.prepareRound(ctx, s)
	if err != nil {
		return err
	}
	return c.decideMap(ctx, round, c.view.Delta(0))
}

// replaceGenesis makes the nodes of another genesis restart with the present map, and waits until they answer again.
func (c *coordinator) replaceGenesis(ctx context.Context, s *survey) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	request := &protocol.InstallMapRequest{Map: c.view.Delta(0), ReplacesGenesis: true}
	var calls errgroup.Group
	for _, target := range slices.DeleteFunc(slices.Clone(s.servers), func(other *server) bool {
		return !other.isForeign
	}) {
		calls.Go(func() error {
			for {
				// The restart may precede the reply.
				err := c.callNode(ctx, target.address, protocol.Method_INSTALL_MAP, request, nil)
				answer := c.queryNode(ctx, target.address)
				if (answer.err == nil) && !c.view.IsForeign(answer.cached.Map) {
					return nil
				}
				if async.Sleep(ctx, surveyInterval) != nil {
					return fmt.Errorf(
						"node %q has not left its empty cluster: %w", target.name, errors.Join(ctx.Err(), err),
					)
				}
			}
		})
	}
	return calls.Wait()
}

// callReplica sends a request about the first replica of a group. It repeats only a request that had no effect.
func (c *coordinator) callReplica(ctx context.Context, group GroupPlan, method protocol.Method, payload []byte) error {
	ctx, cancel := context.WithTimeout(ctx, replicaCallTimeout)
	defer cancel()
	message := &protocol.ReplicaRequest{
		GroupId: group.GroupID, ReplicaId: group.replicaID, ClusterUnixMs: group.survey.readClusterTime().UnixMilli(),
	}
	request := rpc.Request{Method: method, Message: message, Payload: [][]byte{payload}, IsBulk: len(payload) > 0}
	for {
		reply, err := c.Router.Pool().Call(ctx, group.target.address, request)
		reply.Release()
		if (protocol.GetCode(err) != protocol.Code_OVERLOADED) || (async.Sleep(ctx, surveyInterval) != nil) {
			return err
		}
	}
}

// backupImport streams one group's copy to its empty first replica.
type backupImport struct {
	send func(method protocol.Method, payload []byte) error
	// rows is nil once the snapshot is installed.
	rows    *multiraft.RowImport
	entries []byte
}

func (c *coordinator) importBackup(ctx context.Context, group GroupPlan) error {
	transfer := &backupImport{
		send: func(method protocol.Method, payload []byte) error { return c.callReplica(ctx, group, method, payload) },
		rows: multiraft.NewRowImport(group.GroupID, group.replicaID),
	}
	_, err := c.Backup.StreamGroup(ctx, group.GroupID, transfer.sendRows, transfer.addEntries)
	if err != nil {
		return err
	}
	return transfer.flushEntries()
}

func (i *backupImport) sendRows(rows []byte) error {
	return i.send(protocol.Method_RAFT_SNAPSHOT, i.rows.EncodeChunk(rows, false))
}

func (i *backupImport) addEntries(chunk []byte) error {
	if len(i.entries)+len(chunk) > entryBatchBytes {
		err := i.flushEntries()
		if err != nil {
			return err
		}
	}
	i.entries = codec.AppendBytes(i.entries, chunk)
	return nil
}

// flushEntries ends the snapshot, if it is open, and sends the collected entries.
func (i *backupImport) flushEntries() error {
	if i.rows != nil {
		err := i.send(protocol.Method_RAFT_SNAPSHOT, i.rows.EncodeChunk(nil, true))
		if err != nil {
			return err
		}
		i.rows = nil
	}
	if len(i.entries) == 0 {
		return nil
	}
	err := i.send(protocol.Method_IMPORT_ENTRIES, i.entries)
	i.entries = nil
	return err
}
