package admin

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// DrainTarget is a disk or, if DiskID is 0, a node.
type DrainTarget struct {
	NodeName string          `json:"node,omitempty"`
	DiskID   protocol.DiskID `json:"disk_id,omitempty"`
}

// StartDrain starts to move the target's fragments or replicas elsewhere. It leaves the status once it holds nothing.
// isForced skips the check that the fragments fit on the other disks.
func StartDrain(ctx context.Context, router *routing.Router, target DrainTarget, isForced bool) error {
	view, err := router.Refresh(ctx)
	if err != nil {
		return err
	}
	if target.DiskID == 0 {
		request := &protocol.DrainNodeRequest{Name: target.NodeName, KnownEpoch: view.Epoch(), IsForced: isForced}
		_, err = changeMap(ctx, router, protocol.Method_DRAIN_NODE, request)
		return err
	}
	request := &protocol.DrainDiskRequest{DiskId: target.DiskID, KnownEpoch: view.Epoch(), IsForced: isForced}
	_, err = changeMap(ctx, router, protocol.Method_DRAIN_DISK, request)
	return err
}

// DrainNode is StartDrain for a node, with every check.
func DrainNode(ctx context.Context, router *routing.Router, name string) error {
	return StartDrain(ctx, router, DrainTarget{NodeName: name}, false)
}

// DrainDisk is StartDrain for a disk, with every check.
func DrainDisk(ctx context.Context, router *routing.Router, diskID protocol.DiskID) error {
	return StartDrain(ctx, router, DrainTarget{DiskID: diskID}, false)
}

// CancelDrain returns the target to service. It fails if the drain has finished, and does nothing if there is none.
func CancelDrain(ctx context.Context, router *routing.Router, target DrainTarget) error {
	view, err := router.Refresh(ctx)
	if err != nil {
		return err
	}
	request := &protocol.CancelDrainRequest{NodeName: target.NodeName, DiskId: target.DiskID, KnownEpoch: view.Epoch()}
	_, err = changeMap(ctx, router, protocol.Method_CANCEL_DRAIN, request)
	return err
}
