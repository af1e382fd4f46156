package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/test/faults/workload"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	bucketName = "faults"
	// recoveryTimeout bounds the time from the end of a round's faults to the next commit.
	recoveryTimeout = time.Minute
	// offlineDiskTimeout leaves a corrupted disk the time to rebuild its index.
	offlineDiskTimeout = 15 * time.Second
	// maxStatusAge bounds the age of the heartbeats from which a status is computed.
	maxStatusAge = 3 * time.Second
	// timerSlack stands in for the delays that do not shrink with the cluster's timers.
	timerSlack = time.Minute
	// replicaMoveInterval bounds the mean time between moves for balance: 8 run at once, each for some heartbeats.
	replicaMoveInterval = time.Second
)

// Report is the result of one run.
type Report struct {
	Seed     uint64 `json:"seed"`
	Topology string `json:"topology,omitempty"`
	workload.Report
	// FaultCount is the sum of FaultCounts, without the other events in parentheses.
	FaultCount         int            `json:"fault_count"`
	FaultCounts        map[string]int `json:"fault_counts"`
	MaxRecoverySeconds float64        `json:"max_recovery_seconds"`
	// ReclamationSeconds is the time from the end of the workload until waitForOrphans ended.
	ReclamationSeconds float64 `json:"reclamation_seconds"`
}

// run holds what every kind of run shares.
type run struct {
	logger   *slog.Logger
	router   *routing.Router
	settings config.Settings
	workload *workload.Workload

	maxRecoveryTime, reclamationTime time.Duration

	// diskRemovalTimes maps a disk ID to the time.Time at which a status first showed it as removed.
	diskRemovalTimes sync.Map
	// diskReplacementTimes maps a diskOpening to the time.Time at which a status first showed it as replaced.
	diskReplacementTimes sync.Map
	// cancelledDrainEnd is the time until which the last cancelled drain may have had effects, or nil.
	cancelledDrainEnd atomic.Pointer[time.Time]

	faultCountsMutex sync.Mutex
	faultCounts      map[string]int
}

func (r *run) countFault(kind string) {
	r.faultCountsMutex.Lock()
	defer r.faultCountsMutex.Unlock()
	r.faultCounts[kind]++
}

// countAction counts an event that the report lists beside the faults, in parentheses.
func (r *run) countAction(description string) { r.countFault("(" + description + ")") }

// waitUntil calls check at growing intervals until it returns nil, or another promise is broken. A timeout breaks
// promise.
func (r *run) waitUntil(promise history.Promise, timeout time.Duration, check func(context.Context) error) {
	r.waitWithVariableTimeout(promise, func() time.Duration { return timeout }, check)
}

// waitWithVariableTimeout is waitUntil for a timeout that check may change.
func (r *run) waitWithVariableTimeout(
	promise history.Promise, getTimeout func() time.Duration, check func(context.Context) error,
) bool {
	for start := time.Now(); !r.workload.HasViolation(); {
		ctx, cancel := context.WithTimeout(context.Background(), getTimeout()/4)
		err := check(ctx)
		cancel()
		timeout := getTimeout()
		elapsed := time.Since(start)
		if err == nil {
			return true
		}
		if elapsed >= timeout {
			r.workload.AddViolation(promise, "after %s: %v", elapsed.Round(time.Second), err)
			break
		}
		if elapsed > timeout/8 {
			r.logger.Info("still waiting", "promise", promise, "reason", err)
		}
		time.Sleep(min(50*time.Millisecond+elapsed/8, timeout/32, timeout-elapsed))
	}
	return false
}

// waitUntilHealthy requires full redundancy, with every byte verified. operate gets each status, or nil.
func (r *run) waitUntilHealthy(operate func(*admin.Status)) bool {
	r.logger.Info("wait until healthy")
	var firstEpoch uint64
	var moveCount uint32
	getTimeout := func() time.Duration {
		balanceTime := time.Duration(min(moveCount, r.settings.ShardCount)) * replicaMoveInterval
		return 2*r.settings.RepairDelay.Duration + 3*timerSlack + balanceTime
	}
	return r.waitWithVariableTimeout(history.Healing, getTimeout, func(ctx context.Context) error {
		status, err := admin.GetStatus(ctx, r.router)
		operate(status)
		if err != nil {
			return err
		}
		firstEpoch = cmp.Or(firstEpoch, status.Epoch)
		moveCount = countReplicasAddedAfter(firstEpoch, status.Details.Map)
		r.recordDiskTimes(status.Details.Map)
		if status.UnderReplicatedShardCount > 0 || status.DownNodeCount > 0 || status.Capacity.OfflineDiskCount > 0 ||
			status.Repair.DrainingDiskCount > 0 {
			return fmt.Errorf("%d groups are under-replicated, %d nodes are down, %d disks are offline and %d "+
				"are draining",
				status.UnderReplicatedShardCount, status.DownNodeCount, status.Capacity.OfflineDiskCount,
				status.Repair.DrainingDiskCount)
		}
		if len(status.Divergences) > 0 {
			r.workload.AddViolation(history.Contract, "status reports diverged replicas: %+v", status.Divergences)
		}
		for _, reported := range status.Nodes {
			if reported.State != "active" {
				return fmt.Errorf("node %s is %s", reported.Name, reported.State)
			}
			if !reported.MaintenanceEnd.IsZero() {
				return fmt.Errorf("node %s is in maintenance until %s", reported.Name, reported.MaintenanceEnd)
			}
		}
		if slices.ContainsFunc(status.Details.Map.Nodes, (*protocol.Node).GetIsRelabeling) {
			return errors.New("the shards have not checked the stripes of a relabeled node")
		}
		result, err := admin.CheckCluster(ctx, r.router, admin.CheckOptions{VerifyData: true})
		if (err == nil) && (result.IndexMismatchCount > 0) {
			r.workload.AddViolation(history.Healing, "the index by disk differs from the stripes: %+v", *result)
		}
		if err == nil &&
			(result.DegradedStripeCount > 0 || result.UnreadableObjectCount > 0 || len(result.UnreachableDisks) > 0) {
			err = fmt.Errorf("fsck found %+v", *result)
		}
		return err
	})
}

// countReplicasAddedAfter relies on the low half of a replica ID, which is the epoch that added it.
func countReplicasAddedAfter(epoch uint64, clusterMap *protocol.ClusterMap) (replicaCount uint32) {
	isNew := func(replica *protocol.Replica) bool { return uint32(replica.Id) > uint32(epoch) }
	for _, group := range clusterMap.Groups {
		replicaCount += uint32(countMatches(group.Replicas, isNew))
	}
	return replicaCount
}

// getReclamationLimit returns the 15 minutes of the promise at the default timers.
func (r *run) getReclamationLimit() time.Duration {
	return max(3*max(r.settings.StageTimeout.Duration, r.settings.ReadLease.Duration), timerSlack)
}

// requireCoverage fails a run in which a basic kind of call never succeeded.
func (r *run) requireCoverage(hasGateways bool) {
	names := []string{
		"put: committed", "conditional put: committed", "delete: committed", "get: found", "range get: found",
		"stat: found", "list: found", "watch event", "publish: committed", "download: found", "remove run: committed",
	}
	if hasGateways {
		names = append(names, "s3 put: committed", "s3 get: found")
	}
	counts := r.workload.GetReport().Counts
	for _, name := range names {
		if counts[name] == 0 && !r.workload.HasViolation() {
			r.workload.AddViolation(history.Progress, "no call had the result %q", name)
		}
	}
}

func (r *run) buildReport(seed uint64) Report {
	report := Report{
		Seed: seed, Report: r.workload.GetReport(), FaultCounts: r.faultCounts,
		MaxRecoverySeconds: r.maxRecoveryTime.Seconds(), ReclamationSeconds: r.reclamationTime.Seconds(),
	}
	for kind, count := range r.faultCounts {
		if !strings.HasPrefix(kind, "(") {
			report.FaultCount += count
		}
	}
	return report
}

func listEndpoints(clientConfig client.Config, addresses []string) (endpoints []*url.URL) {
	scheme := "http"
	if clientConfig.CACertificate != "" {
		scheme = "https"
	}
	for _, address := range addresses {
		endpoints = append(endpoints, &url.URL{Scheme: scheme, Host: address})
	}
	return endpoints
}

func listClientNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("client-%d", index+1))
	}
	return names
}
