package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// registrationRetryDelay follows a refusal by the control leader.
const registrationRetryDelay = 10 * time.Second

const maxOfflineReasonBytes = 400

var errUnregistered = errors.New("the disk is open and waits for its registration")

// listedSlot is the state of a slot in a registration. disk is nil if the slot was listed without a store, which
// makes the control group take the slot's disk offline, and nothing else.
type listedSlot struct {
	slot       *diskSlot
	mountPoint string
	disk       *disk
}

func (l listedSlot) isUnregistered() bool {
	return (l.disk != nil) && (l.disk.registration.Load() == nil)
}

func (s *Server) listSlotStates() []listedSlot {
	var listing []listedSlot
	for _, slot := range s.getSlots() {
		listed := listedSlot{slot: slot, mountPoint: *slot.latestMountPoint.Load()}
		listed.disk, _ = slot.getUsableDisk()
		if listed.disk != nil {
			listed.mountPoint = listed.disk.mountPoint
		}
		listing = append(listing, listed)
	}
	return listing
}

// registrar announces the node, and again whenever its disks change or the metadata has been recovered.
type registrar struct {
	server *Server
	// listing is that of the latest accepted registration, or nil if the map may lack it.
	listing []listedSlot
}

func (r *registrar) run(ctx context.Context) {
	r.waitForDisksOfNewNode(ctx)
	for ctx.Err() == nil {
		listing := r.server.listSlotStates()
		epoch, err := r.registerSlots(ctx, listing)
		if (protocol.GetCode(err) == protocol.Code_PRECONDITION_FAILED) && !r.mayMetadataBeLost(listing) {
			epoch, err = r.registerSeparately(ctx, listing)
		}
		r.server.isRefused.Store(err != nil)
		if err == nil {
			r.waitForChange(ctx, epoch)
		} else if ctx.Err() == nil {
			r.server.options.Logger.Error("cannot register with the cluster", "error", err)
			_ = async.Sleep(ctx, registrationRetryDelay)
		}
	}
}

// waitForDisksOfNewNode delays the first registration of a node that the map may lack, for up to maxReadinessDelay.
// Only an open disk shows whether the node has fragments of a cluster whose metadata is lost.
func (r *registrar) waitForDisksOfNewNode(ctx context.Context) {
	s := r.server
	view := s.options.Router.View()
	if (view != nil) && (view.NodeByName(s.options.Node.Name) != nil) {
		return
	}
	for _, slot := range s.getSlots() {
		_ = async.WaitForSignal(ctx, slot.firstAttemptDone, maxReadinessDelay-time.Since(s.startTime))
	}
}

// mayMetadataBeLost reports whether the map lacks both the node and one of its disks with fragments. The node must then
// not join even with its other disks: it would cache the map of a cluster that has formed again.
func (r *registrar) mayMetadataBeLost(listing []listedSlot) bool {
	view := r.server.options.Router.View()
	if view == nil {
		return true
	}
	if view.NodeByName(r.server.options.Node.Name) != nil {
		return false
	}
	return slices.ContainsFunc(listing, func(listed listedSlot) bool {
		record := r.newRecord(listed)
		isSameStore := func(disk *protocol.Disk) bool { return disk.StoreId == record.StoreId }
		return (record.StoredBytes > 0) && !slices.ContainsFunc(view.Disks(), isSameStore)
	})
}

// registerSeparately adds the unregistered disks of listing one by one, and closes those that are refused.
func (r *registrar) registerSeparately(ctx context.Context, listing []listedSlot) (epoch uint64, err error) {
	accepted := slices.Clone(listing)
	for index, listed := range listing {
		if listed.isUnregistered() {
			accepted[index].disk = nil
		}
	}
	epoch, err = r.registerSlots(ctx, accepted)
	if err != nil {
		return 0, err
	}
	for index, listed := range listing {
		if !listed.isUnregistered() {
			continue
		}
		extended := slices.Clone(r.listing)
		extended[index] = listed
		_, err = r.registerSlots(ctx, extended)
		if err != nil {
			listed.disk.refuse(err)
		}
	}
	return epoch, nil
}

// registerSlots sends one registration, and starts the heartbeats if it is accepted.
func (r *registrar) registerSlots(ctx context.Context, listing []listedSlot) (epoch uint64, err error) {
	options := &r.server.options
	records := make([]*protocol.Disk, len(listing))
	for index, listed := range listing {
		records[index] = r.newRecord(listed)
	}
	response, err := options.Agent.Register(ctx, options.Node, records)
	if err != nil {
		return 0, err
	}
	if len(response.DiskIds) != len(listing) {
		return 0, fmt.Errorf("the response has %d disk IDs, expected %d", len(response.DiskIds), len(listing))
	}
	for index, listed := range listing {
		record := options.Router.View().Disk(response.DiskIds[index])
		current := listed.slot.current.Load()
		switch {
		case listed.disk == nil:
			if current != nil {
				current.registration.Store(nil)
			}
		case record == nil:
			listed.disk.refuse(fmt.Errorf("%w: its directory is on the file system at %q",
				errNotMounted, listed.mountPoint))
		default:
			listed.disk.registration.Store(record)
			listed.slot.reindexedDiskID.Store(0)
		}
	}
	r.listing = listing
	options.Agent.StartHeartbeats(response.NodeId, r.server.fillHeartbeat)
	return response.Epoch, nil
}

func (r *registrar) newRecord(listed listedSlot) *protocol.Disk {
	record := &protocol.Disk{Path: listed.slot.config.Path, MountPoint: listed.mountPoint}
	if listed.disk == nil {
		return record
	}
	stats := listed.disk.getStats()
	record.StoreId = listed.disk.store.ID()
	record.Class = listed.disk.getClass()
	record.CapacityBytes = stats.CapacityBytes
	record.FreeBytes = stats.FreeBytes
	record.StoredBytes = stats.StoredBytes
	if r.listing != nil {
		record.OpenCount = listed.disk.registration.Load().GetOpenCount()
	}
	return record
}

// waitForChange returns once the registration at knownEpoch is out of date, or ctx ends.
func (r *registrar) waitForChange(ctx context.Context, knownEpoch uint64) {
	router := r.server.options.Router
	mapChanges, unsubscribe := router.Subscribe()
	defer unsubscribe()
	for {
		view := router.View()
		if view.MayBeRecoveredSince(knownEpoch) {
			r.listing = nil
			return
		}
		knownEpoch = view.Epoch()
		isUnchanged := func(previous, current listedSlot) bool {
			needsNewID := (current.disk != nil) && current.disk.findRecord(view).NeedsNewID()
			isSameSlot := (previous.slot == current.slot) && (previous.mountPoint == current.mountPoint)
			return isSameSlot && !needsNewID && !current.isUnregistered()
		}
		if !slices.EqualFunc(r.listing, r.server.listSlotStates(), isUnchanged) {
			return
		}
		select {
		case <-mapChanges:
		case <-r.server.diskChanges:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) fillHeartbeat(heartbeat *protocol.HeartbeatRequest) {
	if s.options.MeasureStealPercent != nil {
		heartbeat.StealPercent = s.options.MeasureStealPercent()
	}
	for _, slot := range s.getSlots() {
		d, err := slot.getUsableDisk()
		if errors.Is(err, errDrained) {
			continue
		}
		report := slot.newReport()
		if err == nil {
			// The registration makes the shards audit a reopened store, which may have been rolled back.
			record := d.registration.Load()
			report.DiskId = record.GetId()
			// No stripe predates the first opening.
			report.IsUnaudited = (record.GetOpenCount() > 1) && !d.isAudited.Load()
			err = errUnregistered
		}
		if (report.DiskId == 0) && (slot.writeGate.getError() == nil) {
			report.DiskId = protocol.DiskID(slot.reindexedDiskID.Load())
		}
		if report.DiskId == 0 {
			slot.markReportOffline(report, err)
		}
		heartbeat.Disks = append(heartbeat.Disks, report)
	}
}

// markReportOffline attributes report to the disk that the map has at the slot's path, or else to the path.
func (s *diskSlot) markReportOffline(report *protocol.DiskReport, reason error) {
	text := reason.Error()
	report.IsOffline = true
	report.OfflineReason = strings.ToValidUTF8(text[:min(len(text), maxOfflineReasonBytes)], "")
	report.DiskId = s.findNodeRecord(s.options.Router.View(), func(record *protocol.Disk) bool {
		return (record.Path == s.config.Path) && (record.State != protocol.State_STATE_REMOVED) && !record.IsReplaced
	}).GetId()
	if report.DiskId == 0 {
		report.Path = s.config.Path
	}
}

func (s *diskSlot) newReport() *protocol.DiskReport {
	stats := s.getStats()
	unconfirmed := s.backlog.Load()
	return &protocol.DiskReport{
		Class:                    s.getClass(),
		CapacityBytes:            stats.CapacityBytes,
		FreeBytes:                stats.FreeBytes,
		StoredBytes:              stats.StoredBytes,
		FragmentCount:            stats.FragmentCount,
		UnconfirmedFragmentCount: unconfirmed.fragmentCount,
		OldestUnconfirmedAgeMs:   uint64(unconfirmed.getOldestAge().Milliseconds()),
		ReclaimedBytes:           stats.ReclaimedBytes,
		UnreclaimedBytes:         stats.UnreclaimedBytes,
	}
}
