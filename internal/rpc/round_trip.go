package rpc

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// probeInterval is the mean of a random interval. With a fixed one, the probes would stay in phase with Raft's
	// ticks, and could always miss a periodic pause.
	probeInterval      = 40 * time.Millisecond
	maxRoundTripSample = time.Second
	// The tail round-trip time is the tailRank-th longest of the last roundTripSampleCount samples: about the 90th
	// percentile of 2 s. A mean would hide intermittent pauses: 50 ms in every 100 add only 12.5 ms to it.
	roundTripSampleCount = 32
	tailRank             = 3
)

// SendWithProbe is Send for a stream of batches that also measures the link. The handler's message is a
// RoundTripProbe. There is no result unless the server sends batches back and both ends call ReceiveProbe.
func (p *Pool) SendWithProbe(address string, method protocol.Method, batch []byte) {
	probe := p.getPeer(address).roundTrips.takeProbe()
	if probe != nil {
		probe.Health = p.linkHealth.Load()
	}
	p.Send(address, Request{Method: method, Message: probe, Payload: [][]byte{batch}})
}

// ReceiveProbe takes a non-empty probe that came with a batch from the server at address.
func (p *Pool) ReceiveProbe(address string, probe *protocol.RoundTripProbe) {
	p.getPeer(address).roundTrips.receiveProbe(probe)
}

// GetTailRoundTripTime returns the lower median of the tail round-trip times to the servers that have recently
// answered a probe, or 0. If most are long, the cause is this process or its network link. The minimum would miss
// pauses of this process, because a peer that only replies sends no probe during them.
func (p *Pool) GetTailRoundTripTime() time.Duration {
	var roundTripTimes []time.Duration
	for _, value := range p.peers.Range {
		meter := &value.(*peer).roundTrips
		meter.mutex.Lock()
		if time.Since(meter.sampleTime) < 2*maxRoundTripSample {
			roundTripTimes = append(roundTripTimes, meter.computeTailLocked())
		}
		meter.mutex.Unlock()
	}
	if len(roundTripTimes) == 0 {
		return 0
	}
	slices.Sort(roundTripTimes)
	return roundTripTimes[(len(roundTripTimes)-1)/2]
}

// roundTripMeter measures the round-trip time to one peer with probes on one-way requests. It needs no common clock.
type roundTripMeter struct {
	mutex sync.Mutex
	// startTime is the origin of RoundTripProbe.clock_ns. It is zero until the first probe is sent.
	startTime time.Time
	// samples is a ring buffer of round-trip times, last written at sampleTime. Unused entries are 0.
	samples    [roundTripSampleCount]time.Duration
	nextIndex  int
	sampleTime time.Time
	slots      delaySlots
	arrivals   arrivalSlots
	peerHealth *protocol.LinkHealth
	// peerStartTime is the peer's startTime plus the one-way delay. It is zero until a probe arrives.
	peerStartTime time.Time
	nextProbeTime time.Time
}

func (m *roundTripMeter) computeTailLocked() time.Duration {
	sorted := m.samples
	slices.Sort(sorted[:])
	return sorted[len(sorted)-tailRank]
}

// takeProbe returns a probe if one is due, and otherwise nil.
func (m *roundTripMeter) takeProbe() *protocol.RoundTripProbe {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if !now.After(m.nextProbeTime) {
		return nil
	}
	if m.startTime.IsZero() {
		m.startTime = now.Add(-time.Nanosecond) // A clock_ns of 0 means that there is no probe.
	}
	m.nextProbeTime = now.Add(rand.N(2 * probeInterval))
	probe := &protocol.RoundTripProbe{ClockNs: now.Sub(m.startTime).Nanoseconds()}
	if !m.peerStartTime.IsZero() {
		probe.EchoNs = now.Sub(m.peerStartTime).Nanoseconds()
	}
	return probe
}

// receiveProbe records a round-trip time. Samples are clamped, which also bounds the effect of a pause and of an
// echo of the previous process's clock.
func (m *roundTripMeter) receiveProbe(probe *protocol.RoundTripProbe) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.peerStartTime = now.Add(-time.Duration(probe.ClockNs))
	m.peerHealth = probe.Health
	if probe.EchoNs != 0 {
		sample := now.Sub(m.startTime) - time.Duration(probe.EchoNs)
		sample = min(max(sample, 0), maxRoundTripSample)
		m.sampleTime = now
		m.slots.addSample(now.Sub(m.startTime), sample)
		m.arrivals.addSample(now.Sub(m.startTime), sample)
		m.samples[m.nextIndex] = sample
		m.nextIndex = (m.nextIndex + 1) % len(m.samples)
	}
}
