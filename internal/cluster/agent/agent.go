// Package agent is a node's side of the control protocol. It registers the node, sends its heartbeats,
// witnesses the metadata servers' sync counts, and caches the cluster map on disk, so that the node can
// restart and serve while the control group is down.
package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/cluster/witness"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	witnessFileName = "witness"
	// The mean intervals between writes of a file whose content keeps changing. A power loss hides
	// the rollback of a metadata store to any sync count that was not saved.
	mapSaveInterval     = 10 * time.Second
	witnessSaveInterval = 2 * time.Second

	saveTimeout     = 5 * time.Second
	mapFetchTimeout = 5 * time.Second
)

// Options are the dependencies of an Agent.
type Options struct {
	// AcceptsEmptiedWitnesses is witness.Client.AcceptsEmptiedMembers.
	AcceptsEmptiedWitnesses bool

	FS vfs.FS
	// Directory is created if it is absent.
	Directory string
	// IsReadOnly means that Directory was not writable at the start.
	IsReadOnly bool
	ClusterID  string
	NodeName   string
	// IsStorageServer means that the node may become a member of the witness group.
	IsStorageServer bool
	Router          *routing.Router
	// Server is nil for a node without a native listener.
	Server *rpc.Server
	// Clock is reported and corrected by the heartbeats. It defaults to that of the operating system.
	Clock  *Clock
	Logger *slog.Logger
	// SysctlAdvisor, unless nil, supplies the recommendations that are logged and sent in heartbeats.
	SysctlAdvisor rpc.SysctlAdvisor
	// RestartNode asks for the node to be closed and started again. It must not block.
	RestartNode func()
	// Started, unless nil, delays Register until it is closed, so that a node which fails to start replaces no store.
	Started <-chan struct{}
	// PrepareNewDirectory must succeed before a lost Directory is created again. If it is nil, none is.
	PrepareNewDirectory func() error
	// Revision is the one that the node announces. 0 selects protocol.LatestRevision.
	Revision uint32
}

// Agent runs in every node.
type Agent struct {
	options     Options
	ctx         context.Context
	cancel      context.CancelFunc
	workers     async.Gate
	heardCounts heardCounts
	heartbeat   atomic.Pointer[heartbeatSource]
	// witnessClient calls the witness group. recordedCounts belongs to this node as a member of it.
	witnessClient  *witness.Client
	recordedCounts *witness.CountFile
	saveHealth     saveHealth
	activeStores   activeStores
	// s3Server is nil except in a gateway.
	s3Server atomic.Pointer[ConnectionCloser]
	// clockPolls holds the poll of the peers' clocks that is in progress.
	clockPolls singleflight.Group
	// loggedSysctls is the set of recommendations that have been logged.
	loggedSysctls sync.Map
	// registeredAddress is nil until Register has succeeded.
	registeredAddress atomic.Pointer[string]
	// registeredZone is nil until then too.
	registeredZone atomic.Pointer[string]

	// ballotMutex serializes the changes of ballotState, which is nil until the first ballot.
	ballotMutex sync.Mutex
	ballotState atomic.Pointer[protocol.BallotState]

	// checkedEpoch is that of the latest map whose revoked keys have lost their connections.
	checkedEpoch atomic.Uint64
	// durableEpoch is that of the map that loadState has read or saveMap has written.
	durableEpoch atomic.Uint64
	// isReadOnly is Options.IsReadOnly until saveWitness succeeds.
	isReadOnly atomic.Bool
	// lacksHeardCounts is set from a start with an unreadable witness file until restoreHeardCounts succeeds.
	lacksHeardCounts atomic.Bool

	// termStartsMutex guards termStarts, which is nil until its first use, and the files of the term starts.
	termStartsMutex sync.Mutex
	termStarts      *savedTermStarts

	// saveMutex serializes the file writes and guards the fields below.
	saveMutex            sync.Mutex
	savedEpoch           uint64
	savedWitnessRevision uint64
	completeMap          completeMapFile
}

// Open installs the cached map in the router, and starts to serve GET_WITNESS and to save changes.
// It refuses a directory of another cluster.
func Open(options Options) (*Agent, error) {
	options.Clock = cmp.Or(options.Clock, NewClock(time.Now))
	a := &Agent{options: options, witnessClient: witness.NewClient(options.Router)}
	a.witnessClient.AcceptsEmptiedMembers = options.AcceptsEmptiedWitnesses
	a.recordedCounts = witness.NewCountFile(
		options.FS, options.FS.PathJoin(options.Directory, countFileName), a.isStoreListed,
	)
	a.isReadOnly.Store(options.IsReadOnly)
	err := a.loadState()
	if err != nil {
		return nil, err
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	if options.Server != nil {
		rpc.Handle(options.Server, protocol.Method_GET_WITNESS, rpc.AccessNode, a.handleGetWitness)
		rpc.Handle(options.Server, protocol.Method_GET_CACHED_MAP, rpc.AccessNode, a.handleGetCachedMap)
		rpc.Handle(options.Server, protocol.Method_INSTALL_MAP, rpc.AccessNode, a.handleInstallMap)
		rpc.Handle(options.Server, protocol.Method_GET_HEARTBEAT, rpc.AccessAdmin, a.getHeartbeat)
		rpc.Handle(options.Server, protocol.Method_SAVE_MAP, rpc.AccessNode, a.handleSaveMap)
		rpc.Handle(options.Server, protocol.Method_MERGE_TERM_STARTS, rpc.AccessNode, a.handleMergeTermStarts)
		a.registerBallotHandlers()
		a.registerMemberHandlers()
	}
	a.workers.Go(func() { a.followMap(a.closeRevokedConnections) })
	a.workers.Go(func() { a.followMap(a.saveRevocations) })
	a.workers.Go(func() {
		a.followMap(func(*clustermap.View) {
			a.logSaveError(a.saveMap())
			a.sleepWithJitter(mapSaveInterval)
		})
	})
	a.workers.Go(func() {
		for a.sleepWithJitter(witnessSaveInterval) {
			a.logSaveError(a.saveWitness())
		}
	})
	a.workers.Go(a.runMapFallback)
	if options.IsStorageServer {
		a.workers.Go(a.runSaveChecks)
	}
	return a, nil
}

func (a *Agent) handleGetWitness(
	_ context.Context, _ *rpc.Call, request *protocol.GetWitnessRequest,
) (rpc.Message, error) {
	if (request.StoreId != 0) && a.isReadOnly.Load() {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE,
			"the data_directory of node %q is read-only, so its sync counts may be stale", a.options.NodeName)
	}
	if (request.StoreId != 0) && a.lacksHeardCounts.Load() && !a.heardCounts.hasCount(request.StoreId) {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE,
			"node %q cannot read the sync counts in its witness file", a.options.NodeName)
	}
	if request.LeaseStoreId != 0 {
		a.activeStores.recordRequest(&protocol.StoreCount{StoreId: request.LeaseStoreId})
	}
	response := &protocol.GetWitnessResponse{NodeName: a.options.NodeName}
	response.Count = a.heardCounts.getCount(request.StoreId)
	if (request.StoreId != 0) && a.options.IsStorageServer {
		recorded, err := a.recordedCounts.GetStore(request.StoreId)
		if err != nil {
			return nil, err
		}
		response.RecordedCount = recorded.GetCount()
	}
	// The view is read afterwards, so it includes the map of a ballot that is reported as closed.
	response.HasOpenBallot = a.HasOpenBallot()
	response.ClockUnixMs = a.options.Clock.readMachineClock().UnixMilli()
	view := a.options.Router.View()
	if request.KnownEpoch > 0 && view.Epoch() > request.KnownEpoch {
		response.Changes = view.Delta(request.KnownEpoch)
	}
	return response, nil
}

// GetWitnessClient returns the node's client of the witness group.
func (a *Agent) GetWitnessClient() *witness.Client { return a.witnessClient }

// AddWitnessSource adds another source of sync counts to the answers of GET_WITNESS.
func (a *Agent) AddWitnessSource(source func(storeID uint64) uint64) { a.heardCounts.addSource(source) }

// Close stops the heartbeats and saves what has changed.
func (a *Agent) Close() {
	a.cancel()
	a.workers.Close()
	a.saveWithTimeout(func() error {
		a.workers.Wait()
		return errors.Join(a.saveMap(), a.saveWitness())
	})
}

// saveWithTimeout leaves save running after saveTimeout, because the directory may share a device with a hung disk.
func (a *Agent) saveWithTimeout(save func() error) {
	result := make(chan error, 1)
	go func() { result <- save() }()
	select {
	case err := <-result:
		a.logSaveError(err)
	case <-time.After(saveTimeout):
		a.logSaveError(context.DeadlineExceeded)
	}
}

func (a *Agent) loadState() error {
	err := filesystem.CreateDirectory(a.options.FS, a.options.Directory)
	// A directory with a witness file is durable already. Without one, its creation below fails.
	if (err != nil) && !errors.Is(err, syscall.EROFS) {
		return err
	}
	ballotErr := a.loadBallotState()
	if (ballotErr != nil) && (!isUnreadable(ballotErr) || !a.options.IsStorageServer) {
		return ballotErr
	}
	hasCounts, countsErr := a.loadHeardCounts()
	_, a.savedWitnessRevision = a.heardCounts.listCounts()
	clusterMap, mapErr := a.loadMap()
	for _, err := range []error{countsErr, mapErr} {
		if (err != nil) && !isUnreadable(err) {
			return err
		}
	}
	if clusterMap != nil {
		a.savedEpoch = clusterMap.Epoch
		a.durableEpoch.Store(clusterMap.Epoch)
		a.options.Router.Install(clusterMap)
	}
	if ballotErr != nil {
		err = a.discardUnreadableBallot()
		if err != nil {
			return describeFailedReplacement(ballotErr, err)
		}
		a.options.Logger.Warn("discarded the unreadable ballot file, since this server is no witness")
	}
	// One of these two files must prove the cluster ID.
	readErr := cmp.Or(mapErr, countsErr)
	if (readErr != nil) && !hasCounts && (clusterMap == nil) {
		return readErr
	}
	if mapErr != nil {
		err = a.replaceUnreadableMap()
		if err != nil {
			return describeFailedReplacement(readErr, err)
		}
		a.options.Logger.Warn("replaced the unreadable cluster-map file with the cluster's map")
	}
	a.lacksHeardCounts.Store(isUnreadable(countsErr))
	if hasCounts || a.lacksHeardCounts.Load() {
		return nil
	}
	// This marks the directory with the cluster ID before any map or data is stored in it.
	return a.saveFile(witnessFileName, new(protocol.HeartbeatResponse))
}

func (a *Agent) saveMap() error {
	a.saveMutex.Lock()
	defer a.saveMutex.Unlock()
	view := a.options.Router.View()
	if view.Epoch() > a.savedEpoch {
		err := a.writeMapLocked(view)
		if err != nil {
			return err
		}
		a.savedEpoch = view.Epoch()
		a.durableEpoch.Store(view.Epoch())
	}
	return nil
}

func (a *Agent) saveWitness() error {
	err := a.restoreHeardCounts()
	if err == nil {
		err = a.restoreLostDirectory()
	}
	if err != nil {
		return err
	}
	a.saveMutex.Lock()
	defer a.saveMutex.Unlock()
	counts, revision := a.heardCounts.listCounts()
	if (revision > a.savedWitnessRevision) || a.isReadOnly.Load() {
		err = a.saveFile(witnessFileName, &protocol.HeartbeatResponse{SyncCounts: counts})
		if err != nil {
			return err
		}
		a.savedWitnessRevision = revision
		a.isReadOnly.Store(false)
	}
	return nil
}

// logSaveError does not stop the node: a full disk must still serve reads and deletes.
func (a *Agent) logSaveError(err error) {
	if err != nil {
		a.options.Logger.Warn("cannot save the node's control state", "error", err)
	}
}

// followMap calls handle with the present view and after changes, until the agent is closed.
func (a *Agent) followMap(handle func(*clustermap.View)) {
	changed, unsubscribe := a.options.Router.Subscribe()
	defer unsubscribe()
	for a.ctx.Err() == nil {
		view := a.options.Router.View()
		if view != nil {
			handle(view)
		}
		select {
		case <-changed:
		case <-a.ctx.Done():
		}
	}
}

// sleepWithJitter sleeps for 0.8 to 1.2 times interval, which spreads out nodes that started together.
// It returns false if the agent was closed.
func (a *Agent) sleepWithJitter(interval time.Duration) bool {
	return async.Sleep(a.ctx, async.AddJitter(interval, 80, 120)) == nil
}
