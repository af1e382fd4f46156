package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Source is the kind of copy from which a group is recovered.
type Source string

// The sources. Only the control group can be recovered from the nodes' cached maps alone.
const (
	SourceReplica   Source = "replica"
	SourceBackup    Source = "backup"
	SourceCachedMap Source = "cached_map"
	SourceEmpty     Source = "empty"
)

// Plan lists the groups that lack a majority.
type Plan struct {
	// Groups has the control group first, and then the shards in order.
	Groups []GroupPlan
	// SilentServers are the metadata servers that do not answer.
	SilentServers []string
	// ResetNodes belong to an empty cluster that formed after the loss. They leave it.
	ResetNodes []string
}

// GroupPlan says how one group is recovered.
type GroupPlan struct {
	// GroupID is a shard ID or protocol.ControlGroupID.
	GroupID protocol.GroupID `json:"group_id"`
	// Server gets the first replica of the new generation.
	Server    string `json:"server"`
	Source    Source `json:"source"`
	LastIndex uint64 `json:"last_index"`
	// BackupTime is set for SourceBackup. Later writes may be lost.
	BackupTime time.Time `json:"backup_time,omitzero"`
	// IsBackupDamaged means that Source stands in for a copy in the backup, which may be later.
	IsBackupDamaged bool `json:"backup_damaged,omitzero"`
	// HasLostCommits means that the other replicas have lost commits of the source. Their later ones are discarded.
	HasLostCommits bool `json:"lost_commits,omitzero"`

	survey      *survey
	target      *server
	hasSurvivor bool
	// surveyedIndex is the highest log index of any copy.
	surveyedIndex uint64
	// sourceTerm is the term of the source's last entry, or 0 if it is unknown.
	sourceTerm uint64
	// replicaID is 0 unless the map already has this assignment.
	replicaID uint64
	// unusableServer, unless it is nil, has a damaged or diverged replica with a later log than the source.
	unusableServer *server
	// hasUnverifiedWrites is that field of the source's ReplicaReport.
	hasUnverifiedWrites bool
}

// FormatName returns the group's name in messages.
func (p GroupPlan) FormatName() string {
	if p.GroupID == protocol.ControlGroupID {
		return "control group"
	}
	return fmt.Sprint("shard ", p.GroupID)
}

// planner derives a Plan from a survey. It performs no I/O.
type planner struct {
	*survey
	coordinator *coordinator
	// groupCounts counts the groups that the plan gives to each server.
	groupCounts map[*server]int
}

// buildVerifiedPlan is buildPlan, but prefers no damaged copy to a survivor, which its import may delete.
func (c *coordinator) buildVerifiedPlan(ctx context.Context, s *survey) (*Plan, error) {
	plan, err := c.buildPlan(s)
	if err != nil {
		return nil, err
	}
	for _, group := range plan.Groups {
		if (group.Source != SourceBackup) || !group.hasSurvivor {
			continue
		}
		err := c.verifyCopy(ctx, group.GroupID)
		if err != nil {
			return nil, err
		}
	}
	plan, err = c.buildPlan(s)
	if err != nil {
		return nil, err
	}
	return plan, errors.Join(
		c.checkUnusableReplicas(plan), c.checkUnverifiedWrites(plan), c.checkLostCommits(s),
		c.checkLostServersAreStopped(s), c.checkOmittedBackup(plan), c.checkUnusedBackup(ctx, s, plan),
		c.checkQuarantinedStores(s, plan), c.checkAbandonedBackup(s, plan),
	)
}

// verifyCopy sets isCopyDamaged[groupID], unless it is already set.
func (c *coordinator) verifyCopy(ctx context.Context, groupID protocol.GroupID) error {
	_, isVerified := c.isCopyDamaged[groupID]
	if isVerified {
		return nil
	}
	err := c.Backup.VerifyGroup(ctx, groupID, func(int64) {})
	if (err != nil) && !errors.Is(err, backup.ErrCorrupt) {
		return fmt.Errorf("verify the backup of %s: %w", GroupPlan{GroupID: groupID}.FormatName(), err)
	}
	c.isCopyDamaged[groupID] = err != nil
	return nil
}

// checkOmittedBackup fails if a shard is lost and the caller has not said whether it has a backup. No server that
// answers need know of one.
func (c *coordinator) checkOmittedBackup(plan *Plan) error {
	if (c.Backup != nil) || c.IgnoresBackup {
		return nil
	}
	for _, group := range plan.Groups {
		if (group.GroupID != protocol.ControlGroupID) && !group.HasLostCommits {
			return fmt.Errorf("a backup may have later writes of %s than its surviving replicas; pass --backup, or "+
				"--ignore-backup if there is none or to give up those writes", group.FormatName())
		}
	}
	return nil
}

// checkUnusedBackup fails if no group is left to recover, but an unconfirmed recovery omits entries of an intact
// copy in the backup.
func (c *coordinator) checkUnusedBackup(ctx context.Context, s *survey, plan *Plan) error {
	if (c.Backup == nil) || (len(plan.Groups) > 0) {
		return nil
	}
	var shardIDs []protocol.ShardID
	for shardID := range protocol.ShardID(s.view.Settings().ShardCount) {
		group := s.view.Group(shardID)
		if group.HasUnconfirmedRecovery() && c.Backup.Groups[shardID].HasEntriesOmittedBy(group.Recovery) {
			shardIDs = append(shardIDs, shardID)
		}
	}
	// A run that has recovered groups itself has reported each copy that it could not use.
	if (len(shardIDs) == 0) || (c.installedEpoch != 0) {
		return nil
	}
	// A restore needs the copy of every shard.
	var damagedIDs []protocol.ShardID
	for shardID := range protocol.ShardID(s.view.Settings().ShardCount) {
		err := c.verifyCopy(ctx, shardID)
		if err != nil {
			return err
		}
		if c.isCopyDamaged[shardID] {
			damagedIDs = append(damagedIDs, shardID)
		}
	}
	shardIDs = slices.DeleteFunc(shardIDs, func(shardID protocol.ShardID) bool { return c.isCopyDamaged[shardID] })
	if len(shardIDs) == 0 {
		return nil
	}
	advice := "to restore the backup and give up all later writes, empty the metadata servers and repeat the command"
	if len(damagedIDs) > 0 {
		advice = fmt.Sprintf("the backup cannot be restored, because its copies of shards %v are damaged", damagedIDs)
	}
	return fmt.Errorf("shards %v already serve from a source that is older than the backup; %s; to keep the present "+
		"state, repeat the command without --backup", shardIDs, advice)
}

// checkAbandonedBackup fails if the plan restores entries that a confirmed recovery has omitted, unless that is
// allowed. The confirmation has deleted the fragments that those entries had stored, moved or rewritten.
func (c *coordinator) checkAbandonedBackup(s *survey, plan *Plan) error {
	var shardIDs []protocol.ShardID
	for _, group := range plan.Groups {
		if (group.Source != SourceBackup) || (group.GroupID == protocol.ControlGroupID) || c.AcceptsAbandonedBackup {
			continue
		}
		if c.Backup.Groups[group.GroupID].HasEntriesOutside(s.view.Group(group.GroupID).Recovery.ListLineage(true)) {
			shardIDs = append(shardIDs, group.GroupID)
		}
	}
	if len(shardIDs) == 0 {
		return nil
	}
	return fmt.Errorf("the backup has changes of shards %v that a confirmed recovery has omitted, and whose fragments "+
		"have since been deleted; pass a backup from after that recovery or the one that it used, or accept "+
		"unreadable objects with --accept-abandoned-backup", shardIDs)
}

// checkUnverifiedWrites fails if the plan may commit a write that was reported as aborted, unless that is allowed.
func (c *coordinator) checkUnverifiedWrites(plan *Plan) error {
	var descriptions []string
	for _, group := range plan.Groups {
		if group.hasUnverifiedWrites && !c.AcceptsUnverifiedWrites {
			descriptions = append(descriptions, fmt.Sprintf("%s on %q", group.FormatName(), group.Server))
		}
	}
	if len(descriptions) == 0 {
		return nil
	}
	return fmt.Errorf("the last writes of %s may have been either acknowledged or aborted, because the start of the "+
		"next Raft term is unknown; start a server with a later replica, pass a later --backup, or commit those "+
		"writes with --accept-unverified-writes", strings.Join(descriptions, ", "))
}

// checkLostCommits fails if the replicas with lost commits contradict the map. That map continues the other history,
// since every node has followed it after the rollback.
func (c *coordinator) checkLostCommits(s *survey) error {
	const advice = "see 'Commits were lost' in docs/operations/divergence.md"
	holders := s.listLostCommitHolders(protocol.ControlGroupID)
	if len(holders) > 0 {
		return fmt.Errorf("the control group cannot be recovered from %q: the cluster map has lost its commits, and "+
			"may have given their bucket and disk IDs to others; %s", holders[0].server.name, advice)
	}
	var bucketNames []string
	for _, group := range s.view.Groups() {
		for _, holder := range s.listLostCommitHolders(group.Id) {
			bucketNames = append(bucketNames, holder.DeletedBucketNames...)
		}
	}
	if (len(bucketNames) == 0) || c.DiscardsDamagedReplicas {
		return nil
	}
	slices.Sort(bucketNames)
	return fmt.Errorf("buckets %q were deleted after the rollback, but a replica with lost commits has objects of "+
		"them; give up those objects with --discard-damaged-replicas, or %s", slices.Compact(bucketNames), advice)
}

// checkUnusableReplicas fails if the plan gives up entries that a server which answers has, unless that is allowed.
func (c *coordinator) checkUnusableReplicas(plan *Plan) error {
	var descriptions []string
	for _, group := range plan.Groups {
		if (group.unusableServer != nil) && !c.DiscardsDamagedReplicas {
			description := fmt.Sprintf("%s has later entries on %q", group.FormatName(), group.unusableServer.name)
			descriptions = append(descriptions, description)
		}
	}
	if len(descriptions) == 0 {
		return nil
	}
	return fmt.Errorf("no intact copy is as recent as a damaged or diverged replica: %s; wait while a peer restores "+
		"it, start one of %q, pass a later --backup, or give up those entries with --discard-damaged-replicas",
		strings.Join(descriptions, ", "), plan.SilentServers)
}

// checkQuarantinedStores fails if a quarantined store may have commits that the plan gives up, unless that is allowed.
func (c *coordinator) checkQuarantinedStores(s *survey, plan *Plan) error {
	var descriptions []string
	for _, holder := range s.servers {
		for _, store := range holder.GetQuarantinedStores() {
			var groupNames []string
			for _, group := range plan.Groups {
				// A source with lost commits supersedes every other replica, even an intact one.
				if !group.HasLostCommits && s.mayHaveReplica(holder, store, s.view.Group(group.GroupID)) {
					groupNames = append(groupNames, group.FormatName())
				}
			}
			if len(groupNames) > 0 {
				description := fmt.Sprintf("%s on %q (%s)", store.Path, holder.name, strings.Join(groupNames, ", "))
				descriptions = append(descriptions, description)
			}
		}
	}
	if (len(descriptions) == 0) || c.DiscardsDamagedReplicas {
		return nil
	}
	return fmt.Errorf("a quarantined store may have later commits than every intact copy: %s; start the lost "+
		"metadata servers with their original disks, or give up those commits with --discard-damaged-replicas",
		strings.Join(descriptions, ", "))
}

// mayHaveReplica reports whether store, which holder has quarantined, may have a replica of group that no other
// replica has replaced.
func (s *survey) mayHaveReplica(holder *server, store *protocol.QuarantinedStore, group *protocol.Group) bool {
	// A store runs replicas only under the genesis in its record, even if the map has assigned it one. 0 is unknown.
	if (store.GenesisId != 0) && (s.view.GenesisID() != 0) && (store.GenesisId != s.view.GenesisID()) {
		return false
	}
	isOnStore := func(member *protocol.Replica) bool {
		if store.StoreId != 0 {
			return member.StoreId == store.StoreId
		}
		return (member.NodeID() == s.view.NodeByName(holder.name).GetId()) && (member.StoreId != holder.Node.StoreId)
	}
	if slices.ContainsFunc(group.Replicas, isOnStore) {
		return true
	}
	// The map does not list the passive replicas of an unconfirmed recovery.
	mayBePassive := group.HasUnconfirmedRecovery() && (store.GenesisId == s.view.GenesisID()) &&
		(store.Epoch >= group.Recovery.Epoch)
	usable, _ := s.classifySurvivors(group)
	isOnHolder := func(survivor replica) bool { return survivor.server == holder }
	return mayBePassive && !slices.ContainsFunc(usable, isOnHolder)
}

// buildPlan fails if a shard has no copy, unless that is allowed.
func (c *coordinator) buildPlan(s *survey) (*Plan, error) {
	plan := &Plan{}
	for _, node := range s.listServers() {
		if (node.Role == protocol.Role_ROLE_METADATA) && !s.hasAnswered(node.Name) {
			plan.SilentServers = append(plan.SilentServers, node.Name)
		}
	}
	for _, answered := range s.servers {
		if answered.isForeign {
			plan.ResetNodes = append(plan.ResetNodes, answered.name)
		}
	}
	p := &planner{survey: s, coordinator: c, groupCounts: map[*server]int{}}
	if len(p.listTargets()) == 0 {
		return nil, errors.New("no metadata server answers; start them, with empty data directories if theirs are lost")
	}
	var missingShardIDs []protocol.ShardID
	shardCount := s.view.Settings().ShardCount
	for _, group := range slices.Concat(s.view.Groups()[shardCount:], s.view.Groups()[:shardCount]) {
		if s.hasMajority(group.Id) {
			continue
		}
		groupPlan := p.planGroup(group)
		if (groupPlan.Source == SourceEmpty) && !c.AllowsEmptyShards {
			missingShardIDs = append(missingShardIDs, group.Id)
		}
		plan.Groups = append(plan.Groups, groupPlan)
	}
	if (len(plan.Groups) == 0) && (c.Backup == nil) && (len(s.view.Disks()) == 0) {
		return nil, errors.New(
			"the cluster has no disks; if its metadata servers have all started empty, pass --backup",
		)
	}
	if len(missingShardIDs) > 0 {
		return nil, fmt.Errorf("shards %v have no replica on the servers that answer, and no copy in a backup; "+
			"pass --backup, start one of %q, or give up their objects with --allow-empty-shards",
			missingShardIDs, plan.SilentServers)
	}
	return plan, nil
}

// listTargets returns the metadata servers that can receive a backup. Until the control group
// serves, that includes the empty ones, which will then register.
func (p *planner) listTargets() []*server {
	canRegister := p.hasMajority(protocol.ControlGroupID)
	return slices.DeleteFunc(slices.Clone(p.servers), func(answered *server) bool {
		isUnusable := (answered.GetReplicasResponse == nil) || p.view.IsNodeRemoved(answered.name)
		return isUnusable || (canRegister && !p.hasJoined(answered))
	})
}

func (p *planner) planGroup(group *protocol.Group) GroupPlan {
	plan := GroupPlan{GroupID: group.Id, Source: SourceEmpty, survey: p.survey}
	if group.Id == protocol.ControlGroupID {
		plan.Source = SourceCachedMap
	}
	replicas, unusable := p.classifySurvivors(group)
	var targets []*server
	for _, survivor := range replicas {
		if compareLogs(survivor, replicas[0]) == 0 {
			plan.Source = SourceReplica
			plan.LastIndex = survivor.LastIndex
			plan.sourceTerm = survivor.LastTerm
			targets = append(targets, survivor.server)
		}
	}
	plan.hasSurvivor = len(replicas) > 0
	plan.IsBackupDamaged = (plan.Source != SourceEmpty) && p.coordinator.isCopyDamaged[group.Id]
	plan.HasLostCommits = len(p.listLostCommitHolders(group.Id)) > 0
	var copied backup.Group
	if (p.coordinator.Backup != nil) && !plan.IsBackupDamaged && !plan.HasLostCommits {
		copied = p.coordinator.Backup.Groups[group.Id]
	}
	// A log that lacks a committed entry of a later term ends with entries that were never committed.
	hasLaterTerm := plan.hasSurvivor && (copied.Term > replicas[0].LastTerm)
	if hasLaterTerm || (copied.Index > plan.LastIndex) {
		plan.Source = SourceBackup
		plan.LastIndex = copied.Index
		plan.BackupTime = copied.Time
		plan.sourceTerm = copied.Term
	}
	for _, other := range unusable {
		// A backup of an earlier release has term 0.
		source := &protocol.ReplicaReport{LastTerm: cmp.Or(plan.sourceTerm, other.LastTerm), LastIndex: plan.LastIndex}
		if compareLogs(other, replica{ReplicaReport: source}) > 0 {
			plan.unusableServer = other.server
		}
	}
	plan.surveyedIndex = max(plan.LastIndex, multiraft.ImportIndex)
	for _, survivor := range p.replicas[group.Id] {
		plan.surveyedIndex = max(plan.surveyedIndex, survivor.LastIndex)
	}
	if plan.Source != SourceReplica {
		targets = p.listTargets()
	}
	plan.target = slices.MinFunc(targets, func(a, b *server) int {
		return cmp.Compare(len(a.Replicas)+p.groupCounts[a], len(b.Replicas)+p.groupCounts[b])
	})
	for _, target := range targets {
		replicaID := p.findAssignedReplica(group, plan, target)
		if replicaID != 0 {
			plan.target = target
			plan.replicaID = replicaID
		}
	}
	plan.hasUnverifiedWrites = slices.ContainsFunc(replicas, func(survivor replica) bool {
		return (plan.Source == SourceReplica) && (survivor.server == plan.target) && survivor.HasUnverifiedWrites
	})
	plan.Server = plan.target.name
	p.groupCounts[plan.target]++
	return plan
}

// classifySurvivors returns the replicas from which group may continue, with the latest log first, and those whose rows
// are missing or wrong. It accepts a replica in the minority only if no other has survived.
// A replica with lost commits excludes the others: an operator who prefers their history stops it.
func (s *survey) classifySurvivors(group *protocol.Group) (usable, unusable []replica) {
	holders := s.listLostCommitHolders(group.Id)
	if len(holders) > 0 {
		return holders, nil
	}
	var diverged []replica
	for _, survivor := range s.replicas[group.Id] {
		isPassive := !slices.Contains(survivor.VoterIds, survivor.ReplicaId)
		switch {
		case isPassive && (survivor.LastIndex == multiraft.ImportIndex):
			// An interrupted import has left a part of the backup.
		case survivor.IsInMinority:
			diverged = append(diverged, survivor)
		default:
			usable = append(usable, survivor)
		}
	}
	if len(usable) == 0 {
		return diverged, s.damagedReplicas[group.Id]
	}
	return usable, slices.Concat(diverged, s.damagedReplicas[group.Id])
}

// findAssignedReplica returns the ID of the replica on target that awaits its activation from plan's source, or 0.
func (p *planner) findAssignedReplica(group *protocol.Group, plan GroupPlan, target *server) uint64 {
	var importID uint64
	if plan.Source != SourceReplica {
		importID = p.coordinator.importID
	}
	recovery := group.Recovery
	if !group.HasUnconfirmedRecovery() || (recovery.FirstIndex <= plan.LastIndex) || (recovery.ImportId != importID) {
		return 0
	}
	first := group.Replicas[0]
	isFirst := (len(group.Replicas) == 1) && (uint32(first.Id) == recovery.ReplicaSequence)
	if !isFirst || (first.StoreId != target.Node.StoreId) {
		return 0
	}
	return first.Id
}
