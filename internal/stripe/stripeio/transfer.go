// Package stripeio stages one stripe on storage servers and reads it back. It
// replaces or decodes around slow and failed servers, and verifies what it returns.
package stripeio

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// DefaultTimeout is the initial Transfer.Timeout.
	DefaultTimeout = 30 * time.Second
	// A payload above bulkBytes uses the bulk connection, so that it delays no small request.
	bulkBytes = 4 * (protocol.ChunkBytes + protocol.ChunkTagBytes)
	// Reports of bad fragments are hints, so those above this rate are dropped.
	reportsPerSecond = 20
	// maxPreconnectedServers bounds the handshakes that a client which reads one small object makes in vain.
	maxPreconnectedServers = 16
)

// Transfer holds what one process has observed about the storage servers. It is
// safe for concurrent use and owns no goroutine. Its router must have a map.
type Transfer struct {
	// Timeout bounds a call whose context has no deadline. Set it before the first call.
	Timeout time.Duration

	router         *routing.Router
	pickers        atomic.Pointer[pickers]
	pickersMutex   sync.Mutex
	reads, writes  tracker
	hardDiskReads  tracker
	zones          *zoneMonitor
	copyCounts     copyCounts
	writeSubset    *writeSubset
	reportLimiter  *rate.Limiter
	preconnectOnce sync.Once
	hedgeCount     atomic.Int64
	// lastQueuedAnswer may be nil.
	lastQueuedAnswer atomic.Pointer[queuedAnswer]
	// earlyReadCount counts the reads with avoidsHandshakes.
	earlyReadCount atomic.Int64
}

// pickers belong to one epoch of the map.
type pickers struct {
	view        *clustermap.View
	primary     *placement.Picker
	getFallback func() *placement.Picker
	caches      placement.CacheRing
	// serverCount counts the storage servers that are up.
	serverCount int
}

// New returns a Transfer that uses router's connections and map.
func New(router *routing.Router) *Transfer {
	return &Transfer{
		Timeout:       DefaultTimeout,
		router:        router,
		reads:         newTracker(minReadHedgeDelay),
		hardDiskReads: newTracker(minReadHedgeDelay),
		writes:        newTracker(minWriteHedgeDelay),
		zones:         newZoneMonitor(router),
		writeSubset:   newWriteSubset(),
		reportLimiter: rate.NewLimiter(reportsPerSecond, reportsPerSecond),
	}
}

// PreconnectServers dials the storage servers of a small cluster, so that their handshakes overlap the first lookup.
// It does not block, and only its first call has an effect.
func (t *Transfer) PreconnectServers() {
	t.preconnectOnce.Do(func() {
		addresses := listServerAddresses(t.router.View())
		if len(addresses) > maxPreconnectedServers {
			return
		}
		for _, address := range addresses {
			t.router.Pool().Connect(address)
		}
	})
}

// listServerAddresses returns those of the storage servers that are up.
func listServerAddresses(view *clustermap.View) (addresses []string) {
	for _, node := range view.Nodes() {
		if isStorageServerUp(node) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func isStorageServerUp(node *protocol.Node) bool {
	return (node.Role == protocol.Role_ROLE_STORAGE) && (node.State != protocol.State_STATE_REMOVED) && !node.IsDown
}

// GetHedgeCount returns the number of fragment requests that have been hedged.
func (t *Transfer) GetHedgeCount() int64 { return t.hedgeCount.Load() }

// getPickers builds them once per change of the servers, however many operations are waiting.
func (t *Transfer) getPickers() *pickers {
	cached := t.pickers.Load()
	if (cached != nil) && (cached.view == t.router.View()) {
		return cached
	}
	t.pickersMutex.Lock()
	defer t.pickersMutex.Unlock()
	view := t.router.View()
	cached = t.pickers.Load()
	next := &pickers{view: view}
	if (cached != nil) && cached.view.HasSameServers(view) {
		next.primary, next.getFallback, next.caches = cached.primary, cached.getFallback, cached.caches
		next.serverCount = cached.serverCount
	} else {
		next.primary, next.caches = placement.NewPicker(view), placement.NewCacheRing(view)
		next.serverCount = len(listServerAddresses(view))
		next.getFallback = sync.OnceValue(func() *placement.Picker { return placement.NewFallbackPicker(view) })
	}
	t.pickers.Store(next)
	return next
}

// health orders disks by how likely they are to answer promptly.
type health int

const (
	healthy health = iota
	// slow: several recent requests failed, or took far longer on this server than on the others.
	slow
	down
)

func (t *Transfer) getHealth(view *clustermap.View, tracker *tracker, diskID protocol.DiskID) health {
	disk := view.Disk(diskID)
	if disk == nil || disk.IsOffline || disk.State == protocol.State_STATE_LOST {
		return down
	}
	return t.getServerHealth(tracker, view.Node(disk.NodeId))
}

// getServerHealth ignores the states of the server's disks.
func (t *Transfer) getServerHealth(tracker *tracker, node *protocol.Node) health {
	if node == nil || node.IsDown || !t.router.Pool().IsResponsive(node.Address) {
		return down
	}
	return tracker.getHealth(node.Id)
}

// isTransportError reports whether err has a code that a request without a reply gets.
func isTransportError(err error) bool {
	code := protocol.GetCode(err)
	return (code == protocol.Code_UNAVAILABLE) || (code == protocol.Code_OUTCOME_UNKNOWN)
}

// isRefusal reports whether err concerns the caller's access, so that no other server would accept the request.
func isRefusal(err error) bool {
	code := protocol.GetCode(err)
	return code == protocol.Code_PERMISSION_DENIED || code == protocol.Code_UNAUTHENTICATED ||
		code == protocol.Code_BUCKET_NOT_FOUND
}
