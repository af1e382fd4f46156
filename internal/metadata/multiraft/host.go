package multiraft

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// failedCloseTimeout bounds how long Close waits for goroutines that a failed disk may block forever.
const failedCloseTimeout = 5 * time.Second

var errStopped = protocol.Errorf(protocol.Code_UNAVAILABLE, "the Raft host has stopped")

// Host runs the local replicas of all groups. Its methods are safe for concurrent use.
type Host struct {
	options         Options
	metrics         *metrics
	db              *pebble.DB
	databaseOptions *pebble.Options
	storeID         uint64
	// incarnation distinguishes this Open from every other.
	incarnation uint64

	nodeID    atomic.Uint32 // 0 until Start
	syncCount atomic.Uint64
	tickCount atomic.Int64
	// applyEndTick is tickCount at the end of the latest batch of any applier.
	applyEndTick atomic.Int64
	// catchUpEndTick ends IsCatchingUp.
	catchUpEndTick atomic.Int64
	// syncNanoseconds is a moving average over the log writes.
	syncNanoseconds atomic.Int64
	groups          atomic.Pointer[map[protocol.GroupID]*group] // copy-on-write, replaced by the event loop

	// databaseMonitor tracks the reads of tables and the appliers' commits.
	databaseMonitor filesystem.Monitor
	// hangTickCount is reset by each tick of the event loop at which the disk works.
	hangTickCount atomic.Int64
	// databaseStallEndTick ends IsDatabaseStalled.
	databaseStallEndTick atomic.Int64

	pendingProposalCount, pendingProposalBytes atomic.Int64
	heldRedirectCount                          atomic.Int64

	space       atomic.Pointer[Space]
	spaceChecks chan struct{} // wakes watchSpace
	// compactionRequests wakes compactWhileFull.
	compactionRequests chan struct{}
	// spaceFlags holds the spaceFlagMask bits of each node. It is nil unless this host or a peer is full.
	spaceFlags atomic.Pointer[map[protocol.NodeID]byte]

	loop                *eventLoop
	inbox               inbox
	peers               peerTable
	reads               readTracker
	backgroundReadSlots *semaphore.Weighted
	snapshots           snapshotTransfers
	verification        verification
	// witnessFailure is the error of the last call of the witnesses, or nil if that has succeeded.
	witnessFailure atomic.Pointer[error]
	// rangeScanSlots has maxRangeScans units.
	rangeScanSlots *semaphore.Weighted
	// rangeScanLock limits the scans to one core.
	rangeScanLock chan struct{}
	// lifecycleLock serializes adding, removing and restoring replicas.
	lifecycleLock chan struct{}

	ctx       context.Context // ends when the host fails or closes
	cancel    context.CancelFunc
	tasks     async.Gate
	failOnce  sync.Once
	failed    chan struct{}
	failure   error
	closeLock chan struct{}
	isClosed  bool
}

// Open recovers or creates the store in options.Directory. The host sends and
// answers nothing until Start. Damaged synced data is reported as ErrCorrupt.
func Open(options Options) (*Host, error) {
	options.setDefaults()
	h := &Host{
		options: options, incarnation: newRandomID(),
		rangeScanSlots: semaphore.NewWeighted(maxRangeScans), rangeScanLock: make(chan struct{}, 1),
		lifecycleLock: make(chan struct{}, 1), closeLock: make(chan struct{}, 1), failed: make(chan struct{}),
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.backgroundReadSlots = semaphore.NewWeighted(maxBackgroundReadCount)
	h.inbox.wake = make(chan struct{}, 1)
	h.groups.Store(&map[protocol.GroupID]*group{})
	h.space.Store(&Space{})
	h.spaceChecks = make(chan struct{}, 1)
	h.compactionRequests = make(chan struct{}, 1)
	h.verification.requiredCount.Store(1)
	h.verification.required = make(chan struct{}, 1)
	h.reads.initialize(h)
	h.snapshots.initialize()
	err := h.recoverStore()
	if err != nil {
		h.cancel()
		return nil, errors.Join(
			fmt.Errorf("open Raft store %s: %w", options.Directory, markCorruption(err)), h.closeStore(), h.Err(),
		)
	}
	// Metrics are registered last, so the caller can retry a failed Open with the same Registerer.
	h.metrics = newMetrics(options.Registerer)
	for range min(max(runtime.NumCPU(), 2), 8) {
		worker := &applier{host: h, wake: make(chan struct{}, 1)}
		h.loop.applyQueue.appliers = append(h.loop.applyQueue.appliers, worker)
		h.tasks.Go(func() { worker.run(&h.loop.applyQueue) })
		h.tasks.Go(h.reads.runCallbacks)
	}
	h.tasks.Go(h.loop.writeFrames)
	h.tasks.Go(h.loop.run)
	h.tasks.Go(h.watchSpace)
	h.tasks.Go(h.countHangTicks)
	h.tasks.Go(h.compactWhileFull)
	h.tasks.Go(h.reclaimRetainedDatabases)
	return h, nil
}

func (h *Host) recoverStore() (err error) {
	defer recoverPanic(&err)
	h.storeID, err = h.loadIdentity()
	if err != nil {
		return err
	}
	log, err := h.openLog()
	if err != nil {
		return err
	}
	h.loop = newEventLoop(h, log)
	h.syncCount.Store(log.StoreCount())
	h.peers.initialize(log.CopyWitnessedCounts())
	err = h.openOrSalvageDatabase()
	if err != nil {
		return err
	}
	return h.recoverGroups()
}

// recoverPanic converts a panic, which is how Raft reports inconsistent state, into *err.
func recoverPanic(err *error) {
	switch cause := recover().(type) {
	case nil:
	case invariants.Violation:
		panic(cause) // A fault test would take a failed host for one of its own faults.
	case runtime.Error:
		stack := make([]byte, 8<<10)
		*err = fmt.Errorf("panic: %w\n%s", cause, stack[:runtime.Stack(stack, false)])
	case error:
		*err = fmt.Errorf("raft: %w", cause)
	default:
		*err = fmt.Errorf("raft: %v", cause)
	}
}

// Start lets the host communicate and hold elections as node nodeID, which must not be 0.
func (h *Host) Start(nodeID protocol.NodeID) {
	h.nodeID.Store(uint32(nodeID))
	h.inbox.addCommand(h.loop.tick)
	h.tasks.Go(h.runVerifications)
	h.tasks.Go(h.reads.runWitnessRounds)
}

// StoreID returns the random ID that the directory received when it was created.
func (h *Host) StoreID() uint64 { return h.storeID }

// SyncCount returns raftlog.Log.StoreCount.
func (h *Host) SyncCount() uint64 { return h.syncCount.Load() }

// GetSyncDuration returns the mean duration of the last few log writes.
func (h *Host) GetSyncDuration() time.Duration { return time.Duration(h.syncNanoseconds.Load()) }

// DB returns the database. It is valid until Close, and only state machines write to it.
func (h *Host) DB() *pebble.DB { return h.db }

// Done returns a channel that is closed when the host fails or is closed.
func (h *Host) Done() <-chan struct{} { return h.ctx.Done() }

// Err returns the failure that stopped the host, or nil. Close is still required.
func (h *Host) Err() error {
	select {
	case <-h.failed:
		return h.failure
	default:
		return nil
	}
}

func (h *Host) fail(err error) {
	h.failOnce.Do(func() {
		h.failure = markCorruption(err)
		h.options.Logger.Error("Raft host failed", "error", err)
		close(h.failed)
		h.cancel()
	})
}

// beginTask registers work that Close must wait for, unless the host has stopped.
// The caller calls h.tasks.Done.
func (h *Host) beginTask() bool {
	return (h.ctx.Err() == nil) && h.tasks.TryEnter()
}

// Close completes all pending requests with errors and releases the store. It is idempotent.
func (h *Host) Close() error {
	h.closeLock <- struct{}{}
	defer func() { <-h.closeLock }()
	if h.isClosed {
		return nil
	}
	h.isClosed = true
	h.metrics.unregister(h.options.Registerer)
	h.cancel()
	h.tasks.Close()

	closed := make(chan error, 1)
	go func() {
		h.tasks.Wait()
		h.snapshots.discardAll()
		var err error
		if h.Err() == nil && h.nodeID.Load() != 0 {
			err = errors.Join(h.loop.writeFinalFrame(), h.flushDatabase())
		}
		closed <- errors.Join(err, h.closeStore())
	}()
	select {
	case err := <-closed:
		return err
	case <-h.failed:
	}
	select {
	case err := <-closed:
		return err
	case <-time.After(failedCloseTimeout):
		return fmt.Errorf("the store did not close within %s of its failure: %w", failedCloseTimeout, h.Err())
	}
}

func (h *Host) closeStore() (err error) {
	if h.db != nil {
		err = h.db.Close()
	}
	if h.loop != nil {
		err = errors.Join(err, h.loop.log.Close())
	}
	return err
}

func (h *Host) getGroup(groupID protocol.GroupID) *group { return (*h.groups.Load())[groupID] }

// WaitForEventLoop returns once the event loop has taken the events that are queued now, or has stopped.
func (h *Host) WaitForEventLoop() {
	_ = h.runInLoop(func() error { return nil }) // It fails only if the host has stopped.
}

// runInLoop runs command on the event loop and waits for it.
func (h *Host) runInLoop(command func() error) error {
	result := make(chan error, 1)
	h.inbox.addCommand(func() { result <- command() })
	return h.waitForResult(result)
}

func (h *Host) waitForResult(result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-h.ctx.Done():
		return errors.Join(errStopped, h.Err())
	}
}

// postToGroup runs command on the event loop if the group is running there.
func (h *Host) postToGroup(groupID protocol.GroupID, command func(g *group)) {
	h.inbox.addCommand(func() {
		g := h.getGroup(groupID)
		if g != nil && g.node != nil {
			command(g)
		}
	})
}

func getNodeID(replicaID uint64) protocol.NodeID { return protocol.NodeID(replicaID >> 32) }
