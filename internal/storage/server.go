// Package storage is the storage server: it serves the fragments of several
// disks, collects those that no object references, and scrubs the rest.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/agent"
	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/clustermap"
	"github.com/curlew-genomics/cpstore/internal/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/routing"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// registrationRetryDelay follows a refusal by the control leader.
const registrationRetryDelay = 10 * time.Second

// Options are the dependencies of a Server.
type Options struct {
	// Node has the name, address and failure domains to register.
	Node      *protocol.Node
	DiskPaths []string
	// MountedPaths holds the DiskPaths that are never created, so that a disk which is not mounted stays offline.
	MountedPaths []string
	FS           filesystem.FS
	ClusterID    string
	Router       *routing.Router
	Server       *rpc.Server
	Agent        *agent.Agent
	// DiskClasses overrides the detected class of some DiskPaths.
	DiskClasses map[string]protocol.DiskClass
	// WallClock schedules scrubs across restarts. It defaults to time.Now.
	WallClock  func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server is a running storage server.
type Server struct {
	options   Options
	disks     []*disk
	rebuilder *rebuilder
	copies    *admission.Queue
	readRates readRates
	cache     *fragmentCache
	cancel    context.CancelFunc
	running   sync.WaitGroup
	// isRefused is set while the control leader refuses the registration.
	isRefused atomic.Bool
}

// Start recovers the disks and serves them; registration continues in the
// background until ctx ends. A disk that cannot be opened is logged and left
// offline. Start fails if that is every disk.
func Start(ctx context.Context, options Options) (*Server, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.WallClock == nil {
		options.WallClock = time.Now
	}
	s := &Server{options: options, rebuilder: newRebuilder(options.Router), copies: newCopyQueue()}
	if err := s.openDisks(); err != nil {
		return nil, err
	}
	ctx, s.cancel = context.WithCancel(ctx)
	for _, d := range s.disks {
		d.registerMetrics()
		s.running.Go(func() { d.supervise(ctx) })
	}
	s.cache = newFragmentCache(options.Router, options.Registerer)
	s.registerHandlers()
	rpc.Handle(options.Server, protocol.Method_COPY_FRAGMENTS, rpc.AccessNode, s.copyFragments)
	s.running.Go(func() { s.register(ctx) })
	return s, nil
}

func (s *Server) openDisks() error {
	paths := s.options.DiskPaths
	if len(paths) == 0 || len(slices.Compact(slices.Sorted(slices.Values(paths)))) != len(paths) {
		return fmt.Errorf("disk paths are %q, expected one or more distinct directories", paths)
	}
	openErrors := make([]error, len(paths))
	var opening sync.WaitGroup
	for i, path := range paths {
		d := newDisk(&s.options, path)
		s.disks = append(s.disks, d)
		opening.Go(func() {
			d.readMountPoint()
			openErrors[i] = d.open()
		})
	}
	opening.Wait()
	if !slices.Contains(openErrors, nil) {
		return errors.Join(openErrors...)
	}
	pathByStoreID := map[uint64]string{}
	for i, d := range s.disks {
		if openErrors[i] != nil {
			d.logger.Error("the disk is offline", "error", openErrors[i])
			continue
		}
		d.storeID.Store(d.store.Load().ID())
		if original, isCopy := pathByStoreID[d.storeID.Load()]; isCopy {
			return errors.Join(fmt.Errorf("disks %s and %s have the same store ID, so one is a copy of the other", original, d.path), s.closeDisks())
		}
		pathByStoreID[d.storeID.Load()] = d.path
	}
	return nil
}

func (s *Server) closeDisks() error {
	var err error
	for _, d := range s.disks {
		if store := d.store.Load(); store != nil {
			err = errors.Join(err, store.Close())
		}
	}
	return err
}

// Close stops the background work and closes the disks. Later requests fail with DISK_OFFLINE.
func (s *Server) Close() error {
	s.cancel()
	s.running.Wait()
	return s.closeDisks()
}

// IsReady reports whether a disk is online and the map, possibly a cached one, lists every disk that is.
func (s *Server) IsReady() bool {
	view, isReady := s.options.Router.View(), false
	for _, d := range s.disks {
		if d.isOnline() {
			if d.findRecord(view) == nil {
				return false
			}
			isReady = true
		}
	}
	return isReady && !s.isRefused.Load()
}

// register announces the node and then starts its heartbeats.
// It repeats that after each recovery of the metadata, which may have lost the registration.
func (s *Server) register(ctx context.Context) {
	for {
		records := make([]*protocol.Disk, len(s.disks))
		for i, d := range s.disks {
			stats := d.getStats()
			records[i] = &protocol.Disk{
				Path: d.path, MountPoint: d.mountPoint, StoreId: d.storeID.Load(), Class: d.getClass(),
				CapacityBytes: stats.CapacityBytes, FreeBytes: stats.FreeBytes, StoredBytes: stats.StoredBytes,
			}
		}
		response, err := s.options.Agent.Register(ctx, s.options.Node, records)
		s.isRefused.Store(err != nil)
		if err == nil {
			s.closeUnmountedDisks(response)
			s.startHeartbeats(response)
			err = s.waitUntilUnregistered(ctx, response.Epoch)
		}
		if err == nil {
			continue
		}
		if ctx.Err() == nil {
			s.options.Logger.Error("cannot register with the cluster", "error", err)
		}
		if async.Sleep(ctx, registrationRetryDelay) != nil {
			return
		}
	}
}

// waitUntilUnregistered returns nil once the map's epoch jumps as it does in a recovery, or a disk needs a new ID.
// Otherwise it returns the error of ctx.
func (s *Server) waitUntilUnregistered(ctx context.Context, knownEpoch uint64) error {
	mapChanges, unsubscribe := s.options.Router.Subscribe()
	defer unsubscribe()
	for {
		view := s.options.Router.View()
		needsNewID := slices.ContainsFunc(s.disks, func(d *disk) bool { return d.findRecord(view).NeedsNewID() })
		if needsNewID || view.MayBeRecoveredSince(knownEpoch) {
			return nil
		}
		knownEpoch = view.Epoch()
		select {
		case <-mapChanges:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// startHeartbeats reports the registered disks, and each directory that neither opened nor has a disk in the map.
func (s *Server) startHeartbeats(registration *protocol.RegisterNodeResponse) {
	var missingDisks []*protocol.DiskReport
	for _, d := range s.disks {
		isListed := slices.ContainsFunc(s.options.Router.View().Disks(), func(record *protocol.Disk) bool {
			isRemoved := record.State == protocol.State_STATE_REMOVED
			return record.NodeId == registration.NodeId && record.Path == d.path && !isRemoved
		})
		if d.storeID.Load() == 0 && !isListed {
			missingDisks = append(missingDisks, &protocol.DiskReport{Path: d.path, IsOffline: true})
		}
	}
	diskIDs := registration.DiskIds[:min(len(registration.DiskIds), len(s.disks))]
	s.options.Agent.StartHeartbeats(registration.NodeId, func(heartbeat *protocol.HeartbeatRequest) {
		for index, diskID := range diskIDs {
			if diskID != 0 {
				heartbeat.Disks = append(heartbeat.Disks, s.disks[index].newReport(diskID))
			}
		}
		heartbeat.Disks = append(heartbeat.Disks, missingDisks...)
	})
}

// findDisk returns the disk that the map knows as diskID, if it has a store.
func (s *Server) findDisk(view *clustermap.View, diskID uint32) (*disk, error) {
	name := s.options.Node.Name
	if view == nil || view.NodeByDisk(diskID).GetName() != name {
		s.options.Router.PromptRefresh()
		return nil, protocol.Errorf(protocol.Code_STALE_MAP, "node %s has no disk %d at map epoch %d", name, diskID, view.Epoch())
	}
	record := view.Disk(diskID)
	if record.State == protocol.State_STATE_REMOVED {
		return nil, protocol.Errorf(protocol.Code_DISK_OFFLINE, "disk %d of node %s has been removed", diskID, name)
	}
	for _, d := range s.disks {
		if record.StoreId != 0 && d.storeID.Load() == record.StoreId {
			return d, nil
		}
	}
	return nil, protocol.Errorf(protocol.Code_DISK_OFFLINE, "disk %d of node %s has been replaced or could not be opened", diskID, name)
}
