package clustermap

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Activity is background work that an unconfirmed recovery suspends. The code that does the work asks IsSuspended, and
// so does each check that precedes the confirmation.
//
// Invariant: no such check waits for a suspended activity.
type Activity int

// The activities. activityScopes gives the reason for each.
const (
	ActivityReclamation Activity = iota
	ActivityHorizonAdvance
	ActivityRewrite
	ActivitySpreading
	ActivityBalancing
	ActivityDrainCompletion
	ActivityExpiry
	ActivityWitnessAbandonment
)

// suspensionScope says which recoveries suspend an activity.
type suspensionScope int

const (
	// scopeShard is a recovery of the shard or of the control group; see View.HasUnconfirmedRecovery.
	scopeShard suspensionScope = iota
	// scopeCluster is a recovery of any group.
	scopeCluster
)

var activityScopes = [...]suspensionScope{
	// An unreferenced fragment may belong to a lost entry.
	ActivityReclamation: scopeShard,
	// The ID horizon would make the attempts of lost entries dead, which an adoption has yet to accept.
	ActivityHorizonAdvance: scopeShard,
	// Compaction and re-coding would free no space, and the shard may yet adopt another stripe.
	ActivityRewrite: scopeShard,
	// A move to another zone would free no space.
	ActivitySpreading: scopeShard,
	// Neither would rebalancing and demotion, and the disks' sizes include unreferenced fragments.
	ActivityBalancing: scopeShard,
	// A better copy, from which the recovery can be repeated, may reference fragments on a drained disk.
	ActivityDrainCompletion: scopeCluster,
	// A recovery may have restored deleted lifecycle rules.
	ActivityExpiry: scopeCluster,
	// A dead witness may have the only term start that another recovery from a replaced replica needs.
	ActivityWitnessAbandonment: scopeCluster,
}

// IsSuspended reports whether a shard must not perform activity.
func (v *View) IsSuspended(activity Activity, shardID protocol.ShardID) bool {
	if activityScopes[activity] == scopeCluster {
		return activity.IsSuspendedAnywhere(v.Groups())
	}
	return v.HasUnconfirmedRecovery(shardID)
}

// IsSuspendedAnywhere reports whether some shard, or the control group, must not perform the activity.
func (Activity) IsSuspendedAnywhere(groups []*protocol.Group) bool {
	return slices.ContainsFunc(groups, (*protocol.Group).HasUnconfirmedRecovery)
}

// HasFullDisk reports whether an active disk may refuse a fragment for lack of space.
// Any work that stores fragments may then depend on ActivityReclamation.
func (v *View) HasFullDisk() bool {
	return slices.ContainsFunc(v.Disks(), func(disk *protocol.Disk) bool {
		isActive := v.GetDiskState(disk) == protocol.State_STATE_ACTIVE
		return isActive && (disk.FreeBytes <= protocol.MaxRewrittenFragmentBytes)
	})
}
