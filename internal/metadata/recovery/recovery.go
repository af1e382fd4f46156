// Package recovery gives the Raft groups that have lost their majority a new generation, while the others serve.
//
// A run repeats one step until no group lacks a majority. The step surveys the servers and plans from their answers:
//
//  1. A lost group is assigned to one server, by a change of the cluster map. That map fences its old replicas.
//  2. A ballot makes the map durable on a majority of the witnesses, where every returning server finds it.
//  3. If the assigned server has the best copy after the fence, or once it has the backup, its replica is activated.
//
// The control group comes first, since it records the shards' assignments. The coordinator keeps no state that
// a later run needs. docs/internals/recovery.md has the safety argument.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// maxConcurrentGroups bounds the memory of a run, which holds a few chunks for each.
	maxConcurrentGroups = 8
	// groupCallTimeout bounds a request to a group that has a majority.
	groupCallTimeout = time.Minute
	// A run yields to other proposers up to maxPreemptionCount times, each for a random delay.
	maxPreemptionCount = 20
	maxPreemptionDelay = 10 * time.Second
)

// Options configures PlanRecovery and RecoverGroups.
type Options struct {
	// Router needs the node credential. It must not have fetched a map, which might be from another genesis.
	Router *routing.Router
	// Addresses holds the metadata servers, and any node that the known maps may not lead to.
	Addresses []string
	// Backup may be nil.
	Backup *backup.Reader
	// IgnoresBackup gives up the log entries that only a backup has. A lost shard requires either it or Backup.
	IgnoresBackup bool
	// AllowsEmptyShards restarts a shard without any copy as an empty one.
	AllowsEmptyShards bool
	// DiscardsDamagedReplicas gives up the log entries that only damaged, diverged or quarantined replicas have.
	DiscardsDamagedReplicas bool
	// AcceptsUnverifiedWrites continues from a survivor whose last writes a later leader may have aborted.
	AcceptsUnverifiedWrites bool
	// AcceptsAbandonedBackup restores a copy of a history that a confirmed recovery has omitted.
	AcceptsAbandonedBackup bool
	// AreLostServersStopped is required before Revision4, if no server answers at any metadata server's address.
	AreLostServersStopped bool
	// OnGroupRecovered, if set, is called for each group as it starts to serve. The calls are serialized.
	OnGroupRecovered func(GroupPlan)
	// CheckRuns is called with Router once every group serves, and removes the manifests that lack files.
	// If it is nil, the manifests are served unchecked.
	CheckRuns func(context.Context, *routing.Router) error
}

// coordinator is the state of one run.
type coordinator struct {
	Options
	// view is the latest map that the backup or any node has had.
	view *clustermap.View
	// firstEpoch is that of the map after the first survey, or 0. A later assignment of another run is concurrent.
	firstEpoch uint64
	// installedEpoch is that of the latest map that this run has made durable on a majority.
	installedEpoch uint64
	// fencedAt is zero until a survey shows that every metadata server that answers has applied that map.
	fencedAt time.Time
	// preparedRound is nil, or the round in which the next step may recover the control group.
	preparedRound *ballot.Round
	importID      uint64
	reportMutex   sync.Mutex
	// isCopyDamaged has an element for each group whose copy in the backup has been verified.
	isCopyDamaged map[protocol.GroupID]bool
	// survivorStoreIDs holds, by server name, each store that has reported a replica to this run.
	// The ID 0 matches any store. It marks a server that has reported only damaged replicas or quarantined stores.
	survivorStoreIDs map[string]uint64
	// replacedGroups has an element for each group that this run has tried to assign.
	replacedGroups map[protocol.GroupID]replacedGroup
}

func newCoordinator(ctx context.Context, options Options) (*coordinator, error) {
	c := &coordinator{
		Options: options, importID: max(rand.Uint64(), 1),
		isCopyDamaged: map[protocol.GroupID]bool{}, survivorStoreIDs: map[string]uint64{},
		replacedGroups: map[protocol.GroupID]replacedGroup{},
	}
	if c.Backup == nil {
		return c, nil
	}
	// Without a valid copy of the control group, the backup only selects the genesis among the nodes' maps.
	c.view = clustermap.New(&protocol.ClusterMap{GenesisId: c.Backup.GenesisID})
	_, hasCopy := c.Backup.Groups[protocol.ControlGroupID]
	if !hasCopy {
		return c, nil
	}
	clusterMap, err := c.Backup.ReadMap(ctx)
	if errors.Is(err, backup.ErrCorrupt) {
		c.isCopyDamaged[protocol.ControlGroupID] = true
		return c, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the cluster map in the backup: %w", err)
	}
	c.view = clustermap.New(clusterMap)
	return c, nil
}

// PlanRecovery returns what RecoverGroups would do now. It changes nothing.
func PlanRecovery(ctx context.Context, options Options) (*Plan, error) {
	c, err := newCoordinator(ctx, options)
	if err != nil {
		return nil, err
	}
	s, err := c.surveyUntilConclusive(ctx)
	if err != nil {
		return nil, err
	}
	return c.buildVerifiedPlan(ctx, s)
}

// RecoverGroups recovers every group that lacks a majority among the servers that answer. The entries that neither
// those servers nor the backup have are lost. After an error or an interruption, another call continues the work.
func RecoverGroups(ctx context.Context, options Options) error {
	c, err := newCoordinator(ctx, options)
	preemptionCount := 0
	for isDone := false; (err == nil) && !isDone; {
		isDone, err = c.runStep(ctx)
		if errors.Is(err, ballot.ErrPreempted) && (preemptionCount < maxPreemptionCount) {
			c.installedEpoch = 0
			err = async.Sleep(ctx, async.ComputeBackoff(preemptionCount, surveyInterval, maxPreemptionDelay))
			preemptionCount++
		}
	}
	if err == nil {
		err = c.restoreUnlistedBuckets(ctx)
	}
	if err != nil {
		return err
	}
	return c.checkRuns(ctx)
}

func (c *coordinator) runStep(ctx context.Context) (isDone bool, err error) {
	round := c.preparedRound
	c.preparedRound = nil
	s, err := c.surveyUntilConclusive(ctx)
	if err != nil {
		return false, err
	}
	c.firstEpoch = cmp.Or(c.firstEpoch, c.view.Epoch())
	plan, err := c.buildVerifiedPlan(ctx, s)
	switch {
	case err != nil:
		return true, err
	case len(plan.ResetNodes) > 0:
		return false, c.replaceGenesis(ctx, s)
	case len(plan.Groups) == 0:
		return true, nil
	case c.view.HasRecoveryAfter(c.installedEpoch):
		return false, c.installMap(ctx, s)
	}
	groups := plan.Groups
	if groups[0].GroupID == protocol.ControlGroupID {
		groups = groups[:1]
	}
	unassigned := slices.DeleteFunc(slices.Clone(groups), func(group GroupPlan) bool { return group.replicaID != 0 })
	c.recordReplacedGroups(s, unassigned)
	if c.fencedAt.IsZero() {
		c.fencedAt = time.Now()
	}
	delay := c.computeFenceDelay(unassigned) - time.Since(c.fencedAt)
	switch {
	case delay > 0:
		return false, async.Sleep(ctx, delay)
	case len(unassigned) == 0:
		return false, c.activateGroups(ctx, s, groups)
	case unassigned[0].GroupID != protocol.ControlGroupID:
		return false, c.assignShards(ctx, s, unassigned)
	case round == nil:
		err = c.checkWitnessesOfShards(ctx, s, plan.Groups[1:])
		if err != nil {
			return true, err
		}
		c.preparedRound, err = c.prepareRound(ctx, s)
		return false, err
	}
	return false, c.assignControlGroup(ctx, round, s, unassigned[0])
}

func (c *coordinator) newAssignment(group GroupPlan) *protocol.GroupAssignment {
	assignment := &protocol.GroupAssignment{
		GroupId: group.GroupID, StoreId: group.target.Node.StoreId, LastIndex: group.surveyedIndex,
	}
	// After lost commits, the terms of the other copies belong to the history that is discarded.
	if !group.HasLostCommits {
		assignment.SourceTerm = group.sourceTerm
		assignment.SourceIndex = group.LastIndex
	}
	if group.Source != SourceReplica {
		assignment.ImportId = c.importID
	}
	if !group.BackupTime.IsZero() {
		assignment.BackupUnixMs = group.BackupTime.UnixMilli()
	}
	return assignment
}

// assignControlGroup changes the map without the control group. round must have been prepared before s began:
// whatever lets that group serve after s first preempts the round.
func (c *coordinator) assignControlGroup(ctx context.Context, round *ballot.Round, s *survey, group GroupPlan) error {
	if round.PreviousMap.GetEpoch() > c.view.Epoch() {
		return c.decideMap(ctx, round, nil)
	}
	for _, answered := range s.servers {
		if (answered.GetReplicasResponse != nil) && !round.HasPromise(answered.name) {
			return fmt.Errorf("metadata server %q cannot save a ballot, or %w", answered.name, ballot.ErrPreempted)
		}
	}
	view := c.view
	// The lost replicas may have committed the entries that the survivor has not applied.
	for _, delta := range group.target.UnappliedDeltas {
		if (delta.BaseEpoch == view.Epoch()) && (delta.Epoch == view.Epoch()+1) {
			view, _ = view.Apply(delta) // A delta at the view's epoch always applies.
		}
	}
	assignment := c.newAssignment(group)
	assignment.UnverifiedDeltaEpoch = findUnverifiedDeltaEpoch(view, group.target.UnappliedDeltas)
	recoveredMap, err := control.NewRecoveredMap(view.Delta(0), group.target.Node, assignment, s.readClusterTime())
	if err != nil {
		return fmt.Errorf("recover the control group on %s: %w", group.Server, err)
	}
	return c.decideMap(ctx, round, recoveredMap)
}

func (c *coordinator) assignShards(ctx context.Context, s *survey, groups []GroupPlan) error {
	request := &protocol.RecoverGroupsRequest{KnownEpoch: s.startEpoch}
	termStarts, err := c.readCompleteTermStarts(ctx, s, groups)
	if err != nil {
		return fmt.Errorf("read the term starts: %w", err)
	}
	for _, group := range groups {
		assignment := c.newAssignment(group)
		assignment.TermStarts = selectTermStarts(group, termStarts[group.GroupID])
		assignment.FirstOverwrittenIndex = findFirstOverwrittenIndex(group, termStarts[group.GroupID])
		request.Assignments = append(request.Assignments, assignment)
	}
	err = c.callGroup(ctx, protocol.ControlGroupID, protocol.Method_RECOVER_GROUPS, request, new(protocol.MapChange))
	if err == nil {
		err = c.refreshView(ctx)
	}
	if err != nil {
		return fmt.Errorf("assign the lost shards: %w", err)
	}
	return c.installMap(ctx, s)
}

func (c *coordinator) callGroup(
	ctx context.Context, groupID protocol.GroupID, method protocol.Method, request, response rpc.Message,
) error {
	ctx, cancel := context.WithTimeout(ctx, groupCallTimeout)
	defer cancel()
	c.Router.Install(c.view.Delta(0))
	return c.Router.CallGroup(ctx, groupID, rpc.Request{Method: method, Message: request, Response: response})
}

func (c *coordinator) refreshView(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, groupCallTimeout)
	defer cancel()
	c.Router.Install(c.view.Delta(0))
	c.view, err = c.Router.Refresh(ctx)
	return err
}

// activateGroups continues after the failure of one group, whose copy may be the only damaged one.
func (c *coordinator) activateGroups(ctx context.Context, s *survey, groups []GroupPlan) error {
	err := cmp.Or(c.checkReplacedGroups(s, groups), c.checkLateTermStarts(ctx, s, groups))
	if err != nil {
		return err
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentGroups)
	for _, group := range groups {
		tasks.Go(func() error {
			err := c.activateGroup(ctx, group)
			if err != nil {
				return fmt.Errorf("recover %s on %s: %w", group.FormatName(), group.Server, err)
			}
			return nil
		})
	}
	return tasks.Wait()
}

func (c *coordinator) activateGroup(ctx context.Context, group GroupPlan) error {
	if group.Source == SourceBackup {
		err := c.importBackup(ctx, group)
		if err != nil {
			return err
		}
	}
	err := c.callReplica(ctx, group, protocol.Method_ACTIVATE_REPLICA, nil)
	if protocol.GetCode(err) == protocol.Code_STALE_MAP {
		return fmt.Errorf("%w: %w", ballot.ErrPreempted, err)
	}
	if (err == nil) && (c.OnGroupRecovered != nil) {
		c.reportMutex.Lock()
		defer c.reportMutex.Unlock()
		c.OnGroupRecovered(group)
	}
	return err
}

// restoreUnlistedBuckets gives the map a bucket for each ID under which a shard holds objects.
func (c *coordinator) restoreUnlistedBuckets(ctx context.Context) error {
	if !slices.ContainsFunc(c.view.Groups(), (*protocol.Group).HasUnconfirmedRecovery) {
		return nil
	}
	err := c.refreshView(ctx)
	if err != nil {
		return err
	}
	request := &protocol.RecoverGroupsRequest{KnownEpoch: c.view.Epoch()}
	for shardID := range protocol.ShardID(c.view.Settings().ShardCount) {
		var response protocol.ListNonemptyBucketsResponse
		query := &protocol.ListNonemptyBucketsRequest{ShardId: shardID}
		err := c.callGroup(ctx, shardID, protocol.Method_LIST_NONEMPTY_BUCKETS, query, &response)
		if err != nil {
			return fmt.Errorf("list the buckets of shard %d: %w", shardID, err)
		}
		for _, bucketID := range response.BucketIds {
			bucket := c.view.Bucket(bucketID)
			if ((bucket == nil) || bucket.IsDeleted) && !slices.Contains(request.UnlistedBucketIds, bucketID) {
				request.UnlistedBucketIds = append(request.UnlistedBucketIds, bucketID)
			}
		}
	}
	return c.callGroup(ctx, protocol.ControlGroupID, protocol.Method_RECOVER_GROUPS, request, new(protocol.MapChange))
}
