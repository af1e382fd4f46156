package faults

import (
	"context"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	day            = 24 * time.Hour
	maxClockOffset = 10 * 365 * day
)

// planClockJump leaves a client's clock within the range in which the cluster accepts and resolves its write IDs.
func (f *fault) planClockJump() {
	f.pickTargets(allRoles...)
	maxOffset := maxClockOffset
	if f.targets[0].Role == roleClient {
		maxOffset = min(25*time.Minute, f.cluster.settings.WriteIDRetention.Duration/8)
	}
	f.planClockOffset(drawLogUniform(f.random, time.Second, maxOffset))
}

// planClockOffset sets the targets' clocks ahead or behind by magnitude.
func (f *fault) planClockOffset(magnitude time.Duration) {
	offset := pickElement(f.random, -magnitude, magnitude)
	f.inject = func() error {
		for _, target := range f.targets {
			f.logger.Info("set the clock", "host", target.Name, "offset", offset)
			if target.Role == roleClient {
				continue
			}
			unmark := f.workload.MarkClockWrong(target.Name)
			f.addUndo(func() error {
				unmark()
				return nil
			})
		}
		return f.addRules(f.targets, func(r *rules) { r.ClockOffset = offset })
	}
}

// diskOpening distinguishes the replacements of a disk that has returned in between.
type diskOpening struct {
	diskID    protocol.DiskID
	openCount uint64
}

func (r *run) recordDiskTimes(clusterMap *protocol.ClusterMap) {
	for _, disk := range clusterMap.Disks {
		if disk.State == protocol.State_STATE_REMOVED {
			r.diskRemovalTimes.LoadOrStore(disk.Id, time.Now())
		}
		if disk.IsReplaced {
			r.diskReplacementTimes.LoadOrStore(diskOpening{disk.Id, disk.OpenCount}, time.Now())
		}
	}
}

func (r *run) mayHaveDrainedDisk(since time.Time) bool {
	drainEnd := r.cancelledDrainEnd.Load()
	if (drainEnd != nil) && drainEnd.After(since) {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	view, err := r.router.Refresh(ctx)
	return err != nil || slices.ContainsFunc(view.Disks(), func(disk *protocol.Disk) bool {
		removalTime, isRecorded := r.diskRemovalTimes.Load(disk.Id)
		if isRecorded {
			return removalTime.(time.Time).After(since)
		}
		replacementTime, isRecorded := r.diskReplacementTimes.Load(diskOpening{disk.Id, disk.OpenCount})
		wasReplacedEarlier := isRecorded && replacementTime.(time.Time).Before(since)
		return (disk.IsReplaced && !wasReplacedEarlier) || (disk.State >= protocol.State_STATE_DRAINING)
	})
}

// lastingClockFault is a wrong clock on one server that spans many rounds, as when nobody notices it.
type lastingClockFault struct {
	// active is nil while every clock is right between the rounds.
	active *fault
	end    time.Time
}

// advanceLastingClockFault ends the fault when its time has passed, and may start the next one. Call it between
// rounds. The last one is never undone, so the cluster must also heal and reclaim its space with a wrong clock.
func (n *nemesis) advanceLastingClockFault(lasting *lastingClockFault, runDuration time.Duration) {
	if !slices.Contains(n.kinds, "clock") || time.Now().Before(lasting.end) {
		return
	}
	if lasting.active != nil {
		n.logger.Info("undo", "fault", lasting.active.kind)
		n.reportFaultError(lasting.active, lasting.active.undo())
	}
	duration := max(runDuration, time.Minute)
	*lasting = lastingClockFault{end: time.Now().Add(drawLogUniform(n.random, duration/3, 2*duration))}
	if n.random.IntN(3) == 0 {
		return
	}

	f := &fault{nemesis: n, kind: "lasting-clock", random: n.random}
	role := pickElement(n.random, config.RoleMetadata, config.RoleMetadata, config.RoleStorage, config.RoleGateway)
	f.pickHosts(role, 1)
	retention := n.settings.WriteIDRetention.Duration
	f.planClockOffset(pickElement(n.random,
		drawLogUniform(n.random, day, 30*day),
		drawLogUniform(n.random, retention/2, 2*retention),
		drawLogUniform(n.random, time.Minute, maxClockOffset)))
	n.countFault(f.kind)
	n.reportFaultError(f, f.inject())
	lasting.active = f
}
