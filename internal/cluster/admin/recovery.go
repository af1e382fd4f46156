package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	recountPollInterval = 250 * time.Millisecond
	uncheckedRunsCause  = "'cpstore recover' has not finished its check of the runs; wait for it, or repeat it"
)

// suspendedWork says which work cannot finish before the confirmation, because it depends on a suspended activity.
// Each check before the confirmation consults it. The zero value describes a cluster without a recovery.
type suspendedWork struct {
	drainCompletion, spreading, witnessChange bool
	// copying is that of drains and new failure domains. Like puts and repair, it may need reclaimed space.
	copying, puts bool
	// repair is set only if the confirmation deletes nothing that could replace a repair: every stripe is readable,
	// and every disk has been searched or given up.
	repair bool
}

func (s *Status) findSuspendedWork(view *clustermap.View) suspendedWork {
	isSuspended := func(activity clustermap.Activity) bool { return activity.IsSuspendedAnywhere(view.Groups()) }
	isAbandonedWitness := func(node *protocol.Node) bool {
		return node.IsDown && (node.State == protocol.State_STATE_DRAINING) && view.GetWitnessGroup().HasMember(node.Id)
	}
	isUnsearched := func(disk *protocol.Disk) bool {
		return view.IsDiskUnreachable(disk) && (view.GetDiskState(disk) == protocol.State_STATE_ACTIVE)
	}
	awaitsSpace := isSuspended(clustermap.ActivityReclamation) && view.HasFullDisk()
	isSearchComplete := (s.SearchingShardCount == 0) && !slices.ContainsFunc(view.Disks(), isUnsearched)
	return suspendedWork{
		drainCompletion: isSuspended(clustermap.ActivityDrainCompletion),
		// Re-coding spreads the stripes whose coding cannot.
		spreading: isSuspended(clustermap.ActivitySpreading) || isSuspended(clustermap.ActivityRewrite),
		witnessChange: isSuspended(clustermap.ActivityWitnessAbandonment) &&
			slices.ContainsFunc(view.Nodes(), isAbandonedWitness),
		copying: awaitsSpace,
		puts:    awaitsSpace && (s.ReadOnlyShardCount == 0),
		repair:  awaitsSpace && isSearchComplete && (s.UnreadableStripeCount == 0),
	}
}

// hasRepairableStripes reports whether a stripe lacks a fragment that a search or a repair can yet supply.
func (s *Status) hasRepairableStripes() bool {
	return (s.DegradedStripeCount > 0) && !s.findSuspendedWork(clustermap.New(s.Details.Map)).repair
}

// ConfirmRecovery lets the recovered shards delete every fragment that they do not reference, and returns their number.
// Unless isForced is set, it fails while a stripe may lack a fragment, since one of those could replace it.
// The exception is a repair that waits for their space.
func ConfirmRecovery(ctx context.Context, router *routing.Router, isForced bool) (shardCount uint32, err error) {
	getStatus := CheckRecoveredStripes
	if isForced {
		getStatus = GetStatus
	}
	status, err := getStatus(ctx, router)
	if err != nil || status.UnconfirmedRecoveryShardCount == 0 {
		return 0, err
	}
	request := &protocol.ConfirmRecoveryRequest{KnownEpoch: status.Epoch}
	_, err = changeMap(ctx, router, protocol.Method_CONFIRM_RECOVERY, request)
	return status.UnconfirmedRecoveryShardCount, err
}

// CheckRecoveredStripes is GetStatus, but fails if a recovery is unconfirmed and a stripe may lack a fragment.
func CheckRecoveredStripes(ctx context.Context, router *routing.Router) (*Status, error) {
	status, err := GetStatus(ctx, router)
	if err != nil || status.UnconfirmedRecoveryShardCount == 0 {
		return status, err
	}
	// The leaders of a recovered cluster keep moving for a while, and each new one counts again.
	for !status.hasRepairableStripes() && (status.UncountedShardCount > 0) {
		refusal := status.newIncompleteRecoveryError()
		err = async.Sleep(ctx, recountPollInterval)
		if err == nil {
			status, err = GetStatus(ctx, router)
		}
		if err != nil {
			return nil, refusal
		}
	}
	if status.hasRepairableStripes() || (status.UncountedShardCount > 0) {
		return nil, status.newIncompleteRecoveryError()
	}
	return status, nil
}

// newIncompleteRecoveryError advises no removal while a search may still make an object readable.
func (s *Status) newIncompleteRecoveryError() error {
	advice := "start every storage server, remove the objects that 'cpstore fsck --list-unreadable' names " +
		"once no shard is searching, and run 'cpstore status --wait 1h'"
	if s.SearchingShardCount > 0 {
		advice = fmt.Sprintf("%d shards are still searching for moved fragments, so remove no object yet",
			s.SearchingShardCount)
		if s.Capacity.FullDiskCount > 0 {
			advice += "; if that lasts, add disks, since a stripe that cannot be adopted in place needs a copy"
		}
	}
	return fmt.Errorf("the recovery is incomplete, with %s degraded and %s unreadable stripes: %s",
		s.FormatStripeCount(s.DegradedStripeCount),
		s.FormatStripeCount(s.UnreadableStripeCount), advice)
}

// DescribeRecovery returns a notice about an unconfirmed recovery, or "" if there is none.
func (s *Status) DescribeRecovery() string {
	if s.UnconfirmedRecoveryShardCount == 0 {
		return ""
	}
	return fmt.Sprintf("%d recovered shards delete no fragment until 'cpstore confirm-recovery'; "+
		"%d are searching for moved fragments", s.UnconfirmedRecoveryShardCount, s.SearchingShardCount)
}
