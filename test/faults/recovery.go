package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/test/faults/workload"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	// recoverKind is no fault of a round, since it loses writes that the checks of the rounds require.
	recoverKind = "recover"
	// recoverTimeout bounds the repetitions of `cpstore recover`. Each one gets a quarter of it.
	recoverTimeout = 8 * time.Minute
	// maxLagTime exceeds the short leases, so that fragments which the copy refers to are sometimes reclaimed.
	maxLagTime = 8 * time.Second
)

// majorityLoss loses a metadata majority under load, and follows the procedure of docs/operations/recovery.md.
type majorityLoss struct {
	*fault
	load   *workload.RecoveryLoad
	backup *backupFollower
	// usesBackup passes the backup to the recovery.
	usesBackup bool
	// lost is a majority of each group that has replicas on all of them.
	lost, survivors []*host
}

// runRecoveries loses and recovers a majority at least once, and until duration has passed.
// The cluster must be healthy and empty, and is left so.
func (n *nemesis) runRecoveries(ctx context.Context, duration time.Duration) {
	follower := newBackupFollower(n.run)
	defer func() { follower.stopFollowing() }()
	deadline := time.Now().Add(duration)
	for isDue := true; isDue && (ctx.Err() == nil) && !n.workload.HasViolation(); isDue = time.Now().Before(deadline) {
		f := &fault{nemesis: n, kind: recoverKind, random: n.random}
		servers := f.pickHosts(config.RoleMetadata, len(n.hosts))
		quorumSize := n.settings.ReplicaCount/2 + 1
		m := &majorityLoss{
			fault: f, backup: follower, usesBackup: n.random.IntN(2) == 0,
			lost: servers[:quorumSize], survivors: servers[quorumSize:],
		}
		n.countFault(recoverKind)
		n.reportFaultError(f, m.loseAndRecover())
	}
}

func (m *majorityLoss) loseAndRecover() (err error) {
	m.load, err = m.workload.StartRecoveryLoad(m.random)
	if err != nil {
		return err
	}
	// Until the shards have searched for their fragments, any read may fail.
	m.markImpaired(m.listHosts(config.RoleStorage)...)
	err = m.loseMajority()
	if err == nil {
		m.recoverMajority()
	}
	m.load.StopLoad()
	if (err == nil) && !m.workload.HasViolation() {
		m.load.VerifyRecovery()
	}
	err = errors.Join(err, m.undo())
	if (err != nil) || m.workload.HasViolation() {
		return err
	}
	m.confirmRecovery()
	// The fragments of the lost puts must go, and no others.
	m.waitForOrphans()
	m.load.RetireLoad()
	m.waitForEmptyDisks()
	return nil
}

func (m *majorityLoss) sleepRandomly(limit time.Duration) {
	time.Sleep(drawLogUniform(m.random, limit/16, limit))
}

// commitToEachShard returns once a majority of each shard has every write that had returned before the call.
func (m *majorityLoss) commitToEachShard() {
	m.waitUntil(history.Progress, recoveryTimeout, m.prober.deleteKeys)
}

// loseMajority stops the lost servers, and sets the clocks of the load's Recovery.
func (m *majorityLoss) loseMajority() error {
	m.sleepRandomly(maxLagTime / 2)
	// While the minority is down, each of its groups commits only on all of its other replicas.
	minority := &fault{nemesis: m.nemesis}
	err := minority.stopServers(m.lost[1:], (*host).stopServer)
	m.load.Recovery.CopyClock = m.load.ReadClock()
	m.commitToEachShard()
	if m.usesBackup {
		err = errors.Join(err, m.backup.updateBackup(m.random.IntN(2) == 0))
	}
	scenarios := []string{"current survivor", "stopped survivor", "isolated survivor", "isolated survivor"}
	if m.usesBackup {
		scenarios = append(scenarios, "no survivor", "no survivor", "no survivor")
	}
	scenario := pickElement(m.random, scenarios...)
	m.logger.Info("lose a metadata majority", "scenario", scenario, "uses_backup", m.usesBackup)
	m.countAction("recovery with " + scenario)
	if scenario != "current survivor" {
		err = errors.Join(err, minority.undo())
		m.commitToEachShard()
	}

	lag := &fault{nemesis: m.nemesis}
	lagging := m.survivors[:len(m.lost)-1]
	switch scenario {
	case "stopped survivor":
		err = errors.Join(err, lag.stopServers(lagging, (*host).stopServer))
	case "isolated survivor":
		// It regains leaderships first, so that it logs writes which its successors then abort.
		m.sleepRandomly(maxLagTime / 2)
		err = errors.Join(err, lag.addTwoWayRules(lagging, m.listHosts(config.RoleMetadata), blockBoth))
	case "no survivor":
		m.lost = m.targets
	}
	m.sleepRandomly(maxLagTime)
	for _, lost := range m.lost {
		m.markDamaged(lost, false)
	}
	err = errors.Join(err, m.loseServers(m.lost))
	m.load.Recovery.LossClock = m.load.ReadClock()
	if scenario == "current survivor" {
		m.load.Recovery.CopyClock = m.load.Recovery.LossClock
	}
	return errors.Join(err, lag.undo())
}

// recoverMajority ends when every server runs and no shard is searching for fragments.
func (m *majorityLoss) recoverMajority() {
	m.sleepRandomly(maxLagTime / 4)
	hasSurvivor := len(m.lost) < len(m.listHosts(config.RoleMetadata))
	if !hasSurvivor || (m.random.IntN(2) == 0) {
		m.replaceLostServers()
	}
	for m.random.IntN(3) == 0 {
		m.countAction("recovery interrupted")
		timeout := drawLogUniform(m.random, 5*time.Millisecond, 10*time.Second)
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		_ = m.runRecover(ctx) // It is repeated below.
		cancel()
	}
	m.waitUntil(history.Progress, recoverTimeout, m.runRecover)
	m.load.Recovery.EndClock = m.load.ReadClock()
	m.sleepRandomly(maxLagTime / 4)
	if m.random.IntN(2) == 0 {
		m.replaceLostServers()
	}
	for _, returned := range filterHosts(m.lost, func(server *host) bool { return server.isLost }) {
		m.countAction("lost server returned with its disk")
		returned.isLost = false
	}
	m.waitUntil(history.Healing, 3*timerSlack, func(ctx context.Context) error {
		m.superviseServers()
		status, err := admin.GetStatus(ctx, m.router)
		if (err == nil) && ((status.SearchingShardCount > 0) || (status.LeaderlessShardCount > 0)) {
			err = fmt.Errorf("%d shards are searching for fragments, and %d have no leader",
				status.SearchingShardCount, status.LeaderlessShardCount)
		}
		return err
	})
	m.sleepRandomly(maxLagTime / 4)
}

// runRecover does what `cpstore recover --accept-data-loss` does.
func (m *majorityLoss) runRecover(ctx context.Context) error {
	nodeConfig, err := m.cluster.newNodeClientConfig("admin")
	if err != nil {
		return err
	}
	options := recovery.Options{
		Addresses: slices.Clone(nodeConfig.MetadataAddresses), CheckRuns: m.checkRuns, IgnoresBackup: !m.usesBackup,
		AcceptsUnverifiedWrites: m.load.Recovery.AcceptsUnverifiedWrites,
		OnGroupRecovered: func(plan recovery.GroupPlan) {
			m.countAction("group recovered from " + string(plan.Source))
		},
	}
	if m.usesBackup {
		options.Backup, err = m.backup.openBackup()
		if err != nil {
			return err
		}
	}
	options.Router, err = nodeConfig.NewRouter(slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer options.Router.Close()
	err = recovery.RecoverGroups(ctx, options)
	m.logger.Info("recover", "error", err)
	if (err != nil) && strings.Contains(err.Error(), "--accept-unverified-writes") {
		m.countAction("unverified writes accepted")
		m.load.Recovery.AcceptsUnverifiedWrites = true
	}
	return err
}

func (m *majorityLoss) checkRuns(ctx context.Context, router *routing.Router) error {
	store, err := objectio.New(objectio.Config{}, objectio.WithRouter(router))
	if err != nil {
		return err
	}
	defer store.Close()
	return runs.New(store).CheckRecoveredRuns(ctx, func(run runs.RecoveredRun) {
		if run.NewKey != "" {
			m.countAction("manifest renamed")
		}
	})
}

// confirmRecovery requires that the confirmation needs no force, and that the cluster then heals.
func (m *majorityLoss) confirmRecovery() {
	// A replaced version may count as unreadable until its lease ends.
	m.waitUntil(history.Healing, m.getReclamationLimit()+3*timerSlack, func(ctx context.Context) error {
		m.superviseServers()
		_, err := admin.ConfirmRecovery(ctx, m.router, false)
		return err
	})
	m.backup.resumeFollowing()
	if m.waitUntilHealthy(m.operateCluster) {
		for _, healed := range m.lost {
			healed.markHealed()
		}
	}
}
