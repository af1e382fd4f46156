package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/test/history"
)

// callControl runs call with the timeout of an operator's request.
func (*nemesis) callControl(call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), drainRequestTimeout)
	defer cancel()
	return call(ctx)
}

// planCancelledDrain drains a server or one of its disks, may restart a server, and then cancels the drain.
// Only that restart excuses a failed read.
func (f *fault) planCancelledDrain() {
	servers := f.listHosts(f.pickDiskRole())
	if slices.ContainsFunc(servers, func(listed *host) bool { return listed.isDraining }) {
		return
	}
	server := pickElement(f.random, filterLargestRacks(servers)...)
	f.targets = []*host{server}
	f.isExclusive = true
	// A drain of fragments takes at least read_lease, so most are cancelled in time.
	f.duration = drawLogUniform(f.random, 10*time.Millisecond, 2*f.maxShortDuration)
	restarted := pickElement(f.random, nil, nil, f.targets, f.listHosts(config.RoleMetadata))
	f.inject = func() error {
		target := f.pickDrainTarget(server)
		server.isDraining = target.DiskID == 0
		f.cancelledDrainEnd.Store(new(time.Now().Add(f.duration + 2*recoveryTimeout)))
		err := f.callControl(func(ctx context.Context) error { return admin.StartDrain(ctx, f.router, target, false) })
		f.logger.Info("start drain", "target", target, "error", err) // A small cluster refuses it.
		f.addUndo(func() (err error) {
			if restarted != nil {
				err = f.restartServers(restarted)
			}
			cancelDrain := func(ctx context.Context) error { return f.cancelDrain(ctx, server, target) }
			f.waitUntil(history.Progress, recoveryTimeout, cancelDrain)
			f.cancelledDrainEnd.Store(new(time.Now().Add(maxStatusAge)))
			return err
		})
		return nil
	}
}

// pickDrainTarget returns server or one of its active disks.
func (f *fault) pickDrainTarget(server *host) admin.DrainTarget {
	targets := []admin.DrainTarget{{NodeName: server.Name}}
	view := f.router.View()
	for _, disk := range view.Disks() {
		if (view.Node(disk.NodeId).GetName() == server.Name) && (disk.State == protocol.State_STATE_ACTIVE) {
			targets = append(targets, admin.DrainTarget{DiskID: disk.Id})
		}
	}
	return pickElement(f.random, targets...)
}

func getDrainState(view *clustermap.View, target admin.DrainTarget) protocol.State {
	for _, disk := range view.Disks() {
		if disk.Id == target.DiskID {
			return disk.State
		}
	}
	for _, node := range view.Nodes() {
		if node.Name == target.NodeName {
			return node.State
		}
	}
	return protocol.State_STATE_REMOVED
}

// cancelDrain returns nil once the drain is cancelled, or has finished and refuses that.
func (f *fault) cancelDrain(ctx context.Context, server *host, target admin.DrainTarget) error {
	view, err := f.router.Refresh(ctx)
	if err != nil {
		return err
	}
	wasDraining := getDrainState(view, target) == protocol.State_STATE_DRAINING
	cancelErr := admin.CancelDrain(ctx, f.router, target)
	view, err = f.router.Refresh(ctx)
	if err != nil {
		return err
	}
	state := getDrainState(view, target)
	switch {
	case (cancelErr == nil) && (state >= protocol.State_STATE_DRAINING):
		f.workload.AddViolation(history.Contract, "the drain of %+v was cancelled, but its state is %s", target, state)
	case state == protocol.State_STATE_REMOVED:
		f.countAction("drain finished before its cancellation")
		return nil
	case cancelErr != nil:
		return fmt.Errorf("cancel the drain of %+v: %w", target, cancelErr)
	case wasDraining:
		f.countAction(server.Role + " drain cancelled")
	}
	server.isDraining = false
	return nil
}
