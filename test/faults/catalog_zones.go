package faults

// This file has the faults of a whole zone. Each is alone in its round, and starts once the status says that the
// cluster survives it. So it tests that statement.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/workload"
	"github.com/curlew-genomics/cpstore/test/history"
)

// isZoneKind reports whether a kind of fault selects zonedTopology. Such a kind is not among the default ones.
func isZoneKind(kind string) bool { return strings.HasPrefix(kind, "zone-") }

// zonedTopology has more than m machines in each zone, and k+m in any two.
var zonedTopology = topology{
	metadataCount: 4, storageCount: 12, shardCount: 6, replicaCount: 3, dataFragments: 4, parityFragments: 2,
	zoneCount: 3,
}

// selectZone sets the targets to the storage and metadata servers of one zone. It returns false while a server is
// damaged or draining.
func (f *fault) selectZone() bool {
	if slices.ContainsFunc(f.hosts, func(listed *host) bool { return listed.isDamaged() || listed.isDraining }) {
		return false
	}
	zone := pickElement(f.random, f.listHosts(config.RoleStorage)...).Zone
	f.targets = filterHosts(f.listServers(), func(listed *host) bool {
		return (listed.Zone == zone) && (listed.Role != config.RoleGateway)
	})
	f.isExclusive = true
	return true
}

// waitForZoneSurvival first outlasts the commits that an earlier fault may hold back, since no status counts them.
func (f *fault) waitForZoneSurvival() error {
	time.Sleep(workload.MaxHoldFactor * max(f.settings.ReadLease.Duration, f.settings.StageTimeout.Duration))
	f.waitUntil(history.Healing, 2*f.settings.RepairDelay.Duration+3*timerSlack, func(ctx context.Context) error {
		f.superviseServers()
		status, err := admin.GetStatus(ctx, f.router)
		if (err == nil) && !status.Survival.Zone.KeepsWrites {
			err = fmt.Errorf("the cluster does not survive the loss of a zone: %s", status.Survival.Zone.Obstacle)
		}
		return err
	})
	return nil
}

// requireServiceWithoutZone requires writes to every shard, a full stripe, and a count without an unreadable stripe.
func (f *fault) requireServiceWithoutZone() {
	f.waitUntil(history.Progress, recoveryTimeout, func(ctx context.Context) error {
		return errors.Join(f.prober.writeStripe(ctx), f.prober.writeEachShard(ctx))
	})
	f.waitUntil(history.Durability, recoveryTimeout, func(ctx context.Context) error {
		status, err := admin.GetStatus(ctx, f.router)
		if err != nil {
			return err
		}
		if (status.UncountedShardCount > 0) || (status.UnreadableStripeCount > 0) {
			return fmt.Errorf("without zone %s, %d stripes are unreadable and %d shards are not counted",
				f.targets[0].Zone, status.UnreadableStripeCount, status.UncountedShardCount)
		}
		f.countAction("zone loss survived")
		if status.Survival.ConcentratedStripeCount > 0 {
			f.countAction("stripes concentrated")
		}
		return nil
	})
}

// planZoneOutage cuts the power or the uplink of a zone, or pauses its servers.
func (f *fault) planZoneOutage() {
	if !f.selectZone() {
		return
	}
	switch f.random.IntN(3) {
	case 0:
		f.planPowerLoss(f.targets)
	case 1:
		f.inject = func() error { return f.addTwoWayRules(f.targets, f.listOthers(f.targets), blockBoth) }
	default:
		f.inject = func() error {
			f.markImpaired(f.targets...)
			f.addUndo(func() error { return setPaused(f.targets, false) })
			return setPaused(f.targets, true)
		}
	}
	injectOutage := f.inject
	f.prepare = f.waitForZoneSurvival
	f.inject = func() error {
		defer f.requireServiceWithoutZone()
		return injectOutage()
	}
}

// planZoneLoss destroys the storage and metadata servers of a zone.
func (f *fault) planZoneLoss() {
	if !f.selectZone() {
		return
	}
	lost := f.targets
	f.targets = nil
	f.prepare = func() error {
		err := f.waitForZoneSurvival()
		for _, target := range lost {
			f.markDamaged(target, false)
		}
		return err
	}
	f.inject = func() error {
		defer f.requireServiceWithoutZone()
		return f.loseServers(lost)
	}
}
