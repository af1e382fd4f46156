package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/routing"
)

const (
	healthPollInterval = 250 * time.Millisecond
	// healthyPeriod covers the age of the heartbeats that a status is computed from.
	healthyPeriod = 2 * time.Second
)

// WaitUntilHealthy returns a status once no node, disk, shard or stripe has needed attention for healthyPeriod.
// If ctx ends first, it returns the last status, which may be nil, and an error that names the problems.
func WaitUntilHealthy(ctx context.Context, router *routing.Router) (*Status, error) {
	var lastStatus *Status
	var lastProblems []string
	for healthyTime := time.Now(); ; {
		status, err := GetStatus(ctx, router)
		switch {
		case err != nil && (lastStatus == nil || ctx.Err() == nil):
			return lastStatus, err
		case err != nil && len(lastProblems) == 0:
			return lastStatus, fmt.Errorf("the wait ended before the cluster had been healthy for %s", healthyPeriod)
		case err != nil:
			return lastStatus, fmt.Errorf("the cluster is not healthy: %s", strings.Join(lastProblems, ", "))
		}
		if lastStatus, lastProblems = status, status.listProblems(); len(lastProblems) > 0 {
			healthyTime = time.Now()
		} else if time.Since(healthyTime) >= healthyPeriod {
			return status, nil
		}
		_ = async.Sleep(ctx, healthPollInterval)
	}
}

func (s *Status) listProblems() (problems []string) {
	addCount := func(description string, count uint64) {
		if count > 0 {
			problems = append(problems, fmt.Sprintf("%d %s", count, description))
		}
	}
	for _, node := range s.Nodes {
		if node.State != "active" {
			problems = append(problems, fmt.Sprintf("node %q is %s", node.Name, node.State))
		} else if node.IsDown || node.HeartbeatAgeMs >= uint64(healthyPeriod.Milliseconds()) {
			problems = append(problems, fmt.Sprintf("node %q sends no heartbeats", node.Name))
		}
	}
	addCount("offline disks", uint64(s.Capacity.OfflineDiskCount))
	addCount("draining disks", uint64(s.Repair.DrainingDiskCount))
	addCount("under-replicated shards", uint64(s.UnderReplicatedShardCount))
	addCount("shards without a leader", uint64(s.LeaderlessShardCount))
	addCount("degraded stripes", s.DegradedStripeCount)
	addCount("unreadable stripes", s.UnreadableStripeCount)
	return problems
}
