package stripeio

// A client cannot learn the health of a zone's hundreds of servers one by one. If every operation hedged its way out
// of a silent zone, they would wait for the hedge budget, and the admission windows would take that for congestion.

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// journal/zones.md gives the reasons for these values.
const (
	// The interval between the probes of a silent zone doubles within these bounds.
	minProbeInterval = 50 * time.Millisecond
	maxProbeInterval = 500 * time.Millisecond
	// readAvoidanceDelay is the age of a silence from which reads prefer the other zones.
	readAvoidanceDelay = 100 * time.Millisecond
	// silenceIdleTimeout ends a silence, and its probes, if no operation has concerned its zone.
	silenceIdleTimeout = 2 * time.Second
)

// zoneSilence begins with a late request to a zone, and ends with any answer from it.
type zoneSilence struct {
	startedAt, usedAt time.Time
	// isConfirmed means that a stripe has waited concentrationDelay for this zone alone.
	isConfirmed bool
	probeTimer  *time.Timer
}

// zoneMonitor holds the silent zones, for reads and writes. It is safe for concurrent use.
type zoneMonitor struct {
	router *routing.Router
	// hasSilence saves the mutex while silencesByZone is empty.
	hasSilence atomic.Bool

	mutex          sync.Mutex
	silencesByZone map[string]*zoneSilence
}

func newZoneMonitor(router *routing.Router) *zoneMonitor {
	return &zoneMonitor{router: router, silencesByZone: map[string]*zoneSilence{}}
}

func (m *zoneMonitor) recordLateCall(zone string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	silence := m.silencesByZone[zone]
	if silence == nil {
		silence = &zoneSilence{startedAt: time.Now()}
		m.silencesByZone[zone] = silence
		m.hasSilence.Store(true)
		m.scheduleProbeLocked(zone, silence, minProbeInterval)
	}
	silence.usedAt = time.Now()
}

func (m *zoneMonitor) recordAnswer(zone string) {
	m.useSilence(zone, func(*zoneSilence) { m.endSilenceLocked(zone) })
}

func (m *zoneMonitor) confirmSilence(zone string) {
	m.useSilence(zone, func(silence *zoneSilence) { silence.isConfirmed = true })
}

func (m *zoneMonitor) isAvoidedByReads(zone string) (isAvoided bool) {
	m.useSilence(zone, func(silence *zoneSilence) { isAvoided = time.Since(silence.startedAt) >= readAvoidanceDelay })
	return isAvoided
}

// listZonesAvoidedByWrites requires more evidence than isAvoidedByReads, since it may concentrate a stripe.
func (m *zoneMonitor) listZonesAvoidedByWrites() (zones []string) {
	if !m.hasSilence.Load() {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for zone, silence := range m.silencesByZone {
		if silence.isConfirmed && (time.Since(silence.startedAt) >= concentrationDelay) {
			silence.usedAt = time.Now()
			zones = append(zones, zone)
		}
	}
	return zones
}

// useSilence calls use, with the mutex held, if zone is silent.
func (m *zoneMonitor) useSilence(zone string, use func(*zoneSilence)) {
	if !m.hasSilence.Load() {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	silence := m.silencesByZone[zone]
	if silence != nil {
		silence.usedAt = time.Now()
		use(silence)
	}
}

func (m *zoneMonitor) endSilenceLocked(zone string) {
	m.silencesByZone[zone].probeTimer.Stop()
	delete(m.silencesByZone, zone)
	m.hasSilence.Store(len(m.silencesByZone) > 0)
}

func (m *zoneMonitor) scheduleProbeLocked(zone string, silence *zoneSilence, interval time.Duration) {
	silence.probeTimer = time.AfterFunc(interval, func() {
		address := m.pickServerAddress(zone)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.silencesByZone[zone] != silence {
			return
		}
		if (address == "") || (time.Since(silence.usedAt) >= silenceIdleTimeout) {
			m.endSilenceLocked(zone)
			return
		}
		m.startProbe(zone, address)
		m.scheduleProbeLocked(zone, silence, min(2*interval, maxProbeInterval))
	})
}

// pickServerAddress returns that of a random storage server of zone, or "" if the map has all of them as down.
func (m *zoneMonitor) pickServerAddress(zone string) string {
	var addresses []string
	for _, node := range m.router.View().Nodes() {
		if isStorageServerUp(node) && (node.Zone == zone) {
			addresses = append(addresses, node.Address)
		}
	}
	if len(addresses) == 0 {
		return ""
	}
	return addresses[rand.N(len(addresses))]
}

// startProbe sends a read without a fragment ID, which a server of any release refuses without I/O.
func (m *zoneMonitor) startProbe(zone, address string) {
	request := rpc.Request{Method: protocol.Method_READ_FRAGMENT, Message: &protocol.ReadFragmentRequest{}}
	m.router.Pool().Start(address, request, func(payload *buffer.Buffer, err error) {
		payload.Release()
		if !isTransportError(err) {
			m.recordAnswer(zone)
		}
	})
}
