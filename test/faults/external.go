package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/workload"
	"github.com/curlew-genomics/cpstore/test/history"
)

// ExternalOptions describes a run on an existing cluster, whose faults come from elsewhere. FaultKinds is ignored.
type ExternalOptions struct {
	Options
	Config client.Config
	// S3Addresses holds HOST:PORT of gateways. They use TLS if Config does.
	S3Addresses []string
	// MayLoseQuorum excuses ErrUnreadable while the faults last, for faults that take out more than m storage servers.
	MayLoseQuorum bool
	// MaxStall is the longest acceptable time without a commit.
	MaxStall time.Duration
	// RunsFsck requires an admin key, and that every server returns and all other load ends with this run's.
	RunsFsck bool
}

// RunExternal runs the workload for Duration, or until ctx ends, and then verifies and deletes its objects.
// Each run has its own keys, so any number may share a cluster.
func RunExternal(ctx context.Context, options ExternalOptions) (Report, error) {
	r := &run{logger: options.Logger}
	var err error
	r.router, err = config.Client(options.Config).NewRouter(slog.New(slog.DiscardHandler))
	if err != nil {
		return Report{}, err
	}
	defer r.router.Close()
	connectCtx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	view, err := r.router.WaitForView(connectCtx, 1)
	if err != nil {
		return Report{}, fmt.Errorf("fetch the cluster map: %w", err)
	}
	r.settings = config.NewSettingsFromProto(view.Settings())
	ctx, cancel = context.WithTimeout(ctx, options.Duration)
	defer cancel()
	r.workload, err = workload.Start(workload.Options{
		Seed: options.Seed, Bucket: bucketName, Prefix: rand.Text()[:10] + "/", Settings: r.settings,
		ClientNames: listClientNames(clientCount), NewClientConfig: func(string) client.Config {
			return options.Config
		},
		S3Endpoints: listEndpoints(options.Config, options.S3Addresses),
		WorkerCount: options.WorkerCount, ThinkTime: options.ThinkTime, ColdGroupCount: 4 * options.WorkerCount,
		MayHaveDrainedDisk: r.mayHaveDrainedDisk,
		// The final verification reports an object that stays unreadable.
		MayBeUnreadable: func(time.Time) bool { return options.MayLoseQuorum }, OutputDirectory: options.Directory,
	})
	if err != nil {
		return Report{}, err
	}
	defer r.workload.Close()
	r.watchProgress(ctx, options.MaxStall)
	r.workload.Stop()
	r.logger.Info("verified the remaining objects", "object_count", r.workload.VerifyObjects())
	if options.RunsFsck {
		waitForOrphans := r.watchOrphans()
		r.waitUntilHealthy(func(*admin.Status) {})
		waitForOrphans()
	}
	r.workload.RetireObjects()
	r.requireCoverage(len(options.S3Addresses) > 0)
	return r.buildReport(options.Seed), nil
}

// watchProgress logs the counts and kills a client every few seconds, until ctx ends or a promise is broken.
func (r *run) watchProgress(ctx context.Context, maxStall time.Duration) {
	const tickInterval, ticksPerKill = 100 * time.Millisecond, 100
	ticker := time.NewTicker(tickInterval)
	start := time.Now()
	defer ticker.Stop()
	r.faultCounts = map[string]int{}
	for tickCount := 1; ctx.Err() == nil && !r.workload.HasViolation(); tickCount++ {
		<-ticker.C
		stall := min(time.Since(r.workload.GetLastCommitTime()), time.Since(start))
		r.maxRecoveryTime = max(r.maxRecoveryTime, stall)
		if stall > maxStall {
			r.workload.AddViolation(history.Progress, "no write has committed for %s", stall)
		}
		if tickCount%ticksPerKill != 0 {
			continue
		}
		report := r.workload.GetReport()
		r.logger.Info("progress", "call_count", report.CallCount, "checked_count", report.CheckedCount)
		r.countFault("kill-client")
		err := r.workload.KillClient(tickCount / ticksPerKill % clientCount)
		if err != nil {
			r.workload.AddViolation(history.Contract, "replace a client: %v", err)
		}
	}
}
