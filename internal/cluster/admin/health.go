package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	healthPollInterval = 250 * time.Millisecond
	// healthyPeriod covers the age of the heartbeats that a status is computed from.
	healthyPeriod = 2 * time.Second
	// stateMissing is the DiskStatus.State of a configured disk that is not in the map.
	stateMissing = "missing"
	// stateReplaced is that of an offline disk whose path holds another store.
	stateReplaced = "replaced"
)

// WaitUntilHealthy returns a status once no node, disk, shard or stripe has needed attention for healthyPeriod.
// If ctx ends first, it returns the last status, which may be nil, and an error that names the problems.
func WaitUntilHealthy(ctx context.Context, router *routing.Router) (*Status, error) {
	var lastStatus *Status
	var lastProblems []string
	for healthyTime := time.Now(); ; {
		pollTime := time.Now()
		status, err := GetStatus(ctx, router)
		switch {
		case err != nil && (lastStatus == nil || ctx.Err() == nil):
			return lastStatus, err
		case err != nil && len(lastProblems) == 0:
			return lastStatus, fmt.Errorf("the wait ended before the cluster had been healthy for %s", healthyPeriod)
		case err != nil:
			return lastStatus, fmt.Errorf("the cluster is not healthy: %s", strings.Join(lastProblems, ", "))
		}
		lastStatus, lastProblems = status, status.ListProblems()
		if len(lastProblems) > 0 {
			healthyTime = time.Now()
		} else if time.Since(healthyTime) >= healthyPeriod {
			return status, nil
		}
		// Each status polls every server, which takes long in a large cluster.
		_ = async.Sleep(ctx, min(max(healthPollInterval, 2*time.Since(pollTime)), healthyPeriod))
	}
}

// ListProblems describes what keeps WaitUntilHealthy from returning. That check precedes the confirmation of a
// recovery, so it omits what only a suspended activity can resolve.
func (s *Status) ListProblems() (problems []string) {
	addCount := func(description string, count uint64) {
		if count > 0 {
			problems = append(problems, fmt.Sprintf("%d %s", count, description))
		}
	}
	view := clustermap.New(s.Details.Map)
	suspended := s.findSuspendedWork(view)
	problems = s.listCopyingDrains(suspended)
	for _, node := range s.Nodes {
		if (node.State == "draining") && suspended.drainCompletion {
			continue
		}
		if node.State != "active" {
			problems = append(problems, fmt.Sprintf("node %q is %s", node.Name, node.State))
		} else if node.IsDown || node.HeartbeatAgeMs >= uint64(healthyPeriod.Milliseconds()) {
			problems = append(problems,
				fmt.Sprintf("node %q sends no heartbeats, or does not answer at %s", node.Name, node.Address))
		}
		problems = append(problems, node.listMetadataProblems()...)
		for _, disk := range node.Disks {
			if disk.State == stateMissing {
				problems = append(problems, fmt.Sprintf("disk %q of node %q is missing", disk.Path, node.Name))
			}
			if disk.IsUnaudited {
				problems = append(problems, fmt.Sprintf("disk %q of node %q is not yet audited", disk.Path, node.Name))
			}
		}
	}
	problems = append(problems, s.listPlacementProblems(suspended)...)
	refusal := s.DescribePutRefusal()
	if (refusal != "") && !suspended.puts {
		problems = append(problems, refusal)
	}
	if s.HasUncheckedRuns {
		problems = append(problems, uncheckedRunsCause)
	}
	for _, divergence := range s.Divergences {
		problems = append(problems, divergence.String())
	}
	for _, mount := range s.MissingMounts {
		if !s.holdsOnlyLostDisks(mount) {
			problems = append(problems, mount.String())
		}
	}
	problems = append(problems, s.DescribeSwappedDisks()...)
	if s.Details.GetIsWitnessGroupChanging() && !suspended.witnessChange {
		problems = append(problems, "the witness group is changing")
	}
	// The restart of any metadata server would stop its shards. A full disk may be the cause until a confirmation.
	if (len(s.Witnesses.Problems) > 0) && !s.hasWritableWitnessQuorum(view) && !suspended.copying {
		problems = append(problems, "too few witnesses can save their state")
	}
	// A lost disk matters only until its stripes are rebuilt, and those count as degraded.
	addCount("offline disks", uint64(s.Capacity.OfflineDiskCount-s.lostOfflineDiskCount))
	if !suspended.drainCompletion {
		addCount("draining disks", uint64(s.Repair.DrainingDiskCount))
	}
	addCount("under-replicated groups", uint64(s.UnderReplicatedShardCount))
	addCount("groups without a leader", uint64(s.LeaderlessShardCount))
	addCount("shards whose stripes are not yet counted", uint64(s.UncountedShardCount))
	if !suspended.repair {
		addCount("degraded stripes", s.DegradedStripeCount)
	}
	addCount("unreadable stripes", s.UnreadableStripeCount)
	return problems
}

func (n NodeStatus) listMetadataProblems() (problems []string) {
	addProblemIf := func(condition bool, description string) {
		if condition {
			problems = append(problems, fmt.Sprintf("metadata server %q %s", n.Name, description))
		}
	}
	addProblemIf(n.MetadataDisk.IsFull(), "has a full disk")
	addProblemIf(n.IsDiskHung, "has a hung disk")
	addProblemIf(n.LacksGenerationLease, "has no answer from the witnesses")
	addProblemIf(n.isOnlyUnverified(), "is not verified by the witnesses; its log has the cause")
	addProblemIf(n.IsReadLogFailing, "cannot write its record of reads")
	return problems
}

// listCopyingDrains names the drains that can progress although none can finish.
func (s *Status) listCopyingDrains(suspended suspendedWork) (problems []string) {
	for _, drain := range s.Drains {
		if suspended.drainCompletion && !suspended.copying && !drain.IsFinished && !drain.awaitsConfirmation {
			problems = append(problems, drain.FormatTarget()+" is draining")
		}
	}
	return problems
}

// holdsOnlyLostDisks reports whether a missing mount belongs to a storage server, and all its disks are lost.
func (s *Status) holdsOnlyLostDisks(mount clustermap.MissingMount) bool {
	view := clustermap.New(s.Details.Map)
	node := view.NodeByName(mount.NodeName)
	isAwaited := func(disk *protocol.Disk) bool {
		isOnMount := (disk.NodeId == node.Id) && (disk.MountPoint == mount.MountPoint)
		return isOnMount && (disk.State == protocol.State_STATE_ACTIVE)
	}
	return (node.Role == protocol.Role_ROLE_STORAGE) && !slices.ContainsFunc(view.Disks(), isAwaited)
}

// FormatStripeCount formats DegradedStripeCount or UnreadableStripeCount, and marks it if it is not final.
func (s *Status) FormatStripeCount(stripeCount uint64) string {
	text := humanize.Comma(int64(stripeCount))
	switch {
	case s.UncountedShardCount == 0:
		return text
	case stripeCount == 0:
		return "?"
	}
	return text + "+"
}

// DescribePutRefusal returns why puts are refused, or "" if they are not.
func (s *Status) DescribePutRefusal() string {
	if s.ReadOnlyShardCount > 0 {
		return fmt.Sprintf("%d shards refuse writes: their ID horizon is ahead of the cluster's time",
			s.ReadOnlyShardCount)
	}
	if s.Capacity.MissingFailureDomainCount == 0 {
		return ""
	}
	refusal := fmt.Sprintf("puts are refused: a stripe needs %d more machines or racks",
		s.Capacity.MissingFailureDomainCount)
	switch {
	case s.exceedsHideableLimit:
		return refusal + " whose disk has displaced no other; " + placement.HideableDiskAdvice
	case s.Capacity.FullDiskCount > 0:
		return fmt.Sprintf("%s with free space (%d disks are full)", refusal, s.Capacity.FullDiskCount)
	}
	return refusal + " with a disk in service"
}

func isCountCurrent(shard *protocol.GroupStatus, basis clustermap.CountBasis) bool {
	return (shard.LeaderNodeId != 0) && basis.IsCountCurrent(shard.Report.GetRepair())
}

func isOnline(report *protocol.DiskReport) bool { return report != nil && !report.IsOffline }

func isFull(report *protocol.DiskReport) bool {
	return isOnline(report) && report.FreeBytes <= protocol.MaxFragmentBytes
}

// countMissingFailureDomains places a full stripe as a client does, and returns how many fragments got no disk.
// If all got one, it returns how many of those the shards would refuse, and sets exceedsHideableLimit if there are any.
func countMissingFailureDomains(
	view *clustermap.View, reports map[protocol.DiskID]*protocol.DiskReport,
) (missingCount int, exceedsHideableLimit bool) {
	isExcluded := func(diskID protocol.DiskID) bool { return !isOnline(reports[diskID]) || isFull(reports[diskID]) }
	fragmentCount := int(view.Settings().GetDataFragmentCount() + view.Settings().GetParityFragmentCount())
	picker := placement.NewFallbackPicker(view)
	diskIDs, err := picker.Pick(fragmentCount, nil, isExcluded)
	if err == nil {
		excessCount := placement.CountExcessHideableDisks(view, diskIDs)
		return excessCount, excessCount > 0
	}
	for len(diskIDs) < fragmentCount {
		picked, err := picker.Pick(1, diskIDs, isExcluded)
		if err != nil {
			break
		}
		diskIDs = append(diskIDs, picked...)
	}
	return fragmentCount - len(diskIDs), false
}
