package faults

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/test/history"
)

// planMaintenance announces a rack outage. The maintenance expires during the outage, or is ended after it.
func (f *fault) planMaintenance() {
	f.planRackOutage()
	selector := admin.NodeSelector{Kind: "rack", Label: f.targets[0].Rack}
	if selector.Label == "" {
		selector = admin.NodeSelector{Kind: "node", Label: f.targets[0].Name}
	}
	// With short timers, this exceeds repair_delay.
	f.duration = max(f.duration, 4*f.maxShortDuration)
	maintenanceDuration := pickElement(f.random, f.duration/4, 2*f.duration, 2*f.duration)
	injectOutage := f.inject
	f.inject = func() error {
		f.requestMaintenance(selector, maintenanceDuration)
		f.addUndo(func() error {
			f.requestMaintenance(selector, 0)
			return nil
		})
		err := injectOutage()
		f.addUndo(func() error {
			f.checkSuspendedRepair()
			return nil
		})
		return err
	}
}

func (f *fault) requestMaintenance(selector admin.NodeSelector, duration time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), drainRequestTimeout)
	defer cancel()
	_, _ = admin.SetMaintenance(ctx, f.router, selector, duration, true) // Another fault may stop the control group.
}

// checkSuspendedRepair requires that no node in maintenance has the state that starts a rebuild.
func (f *fault) checkSuspendedRepair() {
	ctx, cancel := context.WithTimeout(context.Background(), drainRequestTimeout)
	defer cancel()
	view, err := f.router.Refresh(ctx)
	if err != nil {
		return // Another fault may stop the control group.
	}
	for _, node := range view.Nodes() {
		if !node.IsInMaintenance() {
			continue
		}
		f.countAction("node checked in maintenance")
		if node.State == protocol.State_STATE_LOST {
			f.workload.AddViolation(history.Contract, "node %s is lost although it is in maintenance", node.Name)
		}
	}
}
