package rpc

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// See journal/raft-packets.md for the measurements behind these values.
const (
	// A shorter interval is below the resolution of the runtime's timers, so it disables pacing.
	minPacingInterval = 400 * time.Microsecond
	maxPacingInterval = 4 * time.Millisecond
	// intervalsPerRoundTrip limits the mean delay of a request and its response to half a round trip.
	intervalsPerRoundTrip = 2
	// probeInterval is below the heartbeat interval of multiraft, so an idle link is probed with each heartbeat.
	probeInterval      = 40 * time.Millisecond
	maxRoundTripSample = time.Second
	// The moving averages give their newest sample a weight of 1 divided by these.
	roundTripSampleCount = 8
	gapSampleCount       = 32
)

// SendPaced is Send for a stream of small batches, which share packets while the link is busy. The handler's message
// is a RoundTripProbe. Nothing is delayed unless the server sends batches back and both ends call ReceiveProbe.
func (p *Pool) SendPaced(address string, method protocol.Method, batch []byte) {
	target := p.getPeer(address)
	target.pacer.sendBatch(target.corkConnection, func(probe *protocol.RoundTripProbe) {
		p.Send(address, Request{Method: method, Message: probe, Payload: [][]byte{batch}})
	})
}

// ReceiveProbe takes a non-empty probe that came with a batch from the server at address.
func (p *Pool) ReceiveProbe(address string, probe *protocol.RoundTripProbe) {
	p.getPeer(address).pacer.receiveProbe(probe)
}

// GetMinRoundTripTime returns the least round-trip time among the servers that have recently answered a probe, or 0.
// If even that one is long, the cause is this process or its network link.
func (p *Pool) GetMinRoundTripTime() time.Duration {
	var roundTripTimes []time.Duration
	for _, value := range p.peers.Range {
		pacer := &value.(*peer).pacer
		pacer.mutex.Lock()
		if time.Since(pacer.sampleTime) < 2*maxRoundTripSample {
			roundTripTimes = append(roundTripTimes, pacer.roundTripTime)
		}
		pacer.mutex.Unlock()
	}
	if len(roundTripTimes) == 0 {
		return 0
	}
	return slices.Min(roundTripTimes)
}

// corkConnection holds the regular connection's frames until uncork is called. They leave earlier if they exceed
// maxInlineBytes or a write is in progress.
func (p *peer) corkConnection() (uncork func()) {
	c, err := p.getConnection(0)
	if err != nil {
		return func() {}
	}
	c.sender.cork()
	return c.sender.uncork
}

// pacer makes the batches to one peer share packets while that link is busy.
//
// The pacing interval is a fraction of the measured round-trip time, so it grows when the network or either server
// is congested. A link is busy while the mean gap between its batches is below the interval. A client with one
// request at a time cannot cause that, so it is never delayed. Pacing only delays batches, and keeps their order.
type pacer struct {
	mutex sync.Mutex
	// startTime is the origin of RoundTripProbe.clock_ns. It is zero until the first probe is sent.
	startTime time.Time
	// roundTripTime excludes pacing delays. It and interval are moving averages, as of sampleTime.
	// They stay 0 for a peer that answers no probe.
	roundTripTime time.Duration
	interval      time.Duration
	sampleTime    time.Time
	// peerStartTime is the peer's startTime plus the one-way delay. It is zero until a probe arrives.
	peerStartTime time.Time
	probeTime     time.Time

	batchTime time.Time
	meanGap   time.Duration
	flushTime time.Time
	// uncork is set while batches are held; flushTimer then runs.
	uncork     func()
	flushTimer *time.Timer
}

// sendBatch calls send once, after cork if the batch is the first to be held. Neither may block.
// The probe is nil for most batches. A batch with a probe is never held.
func (p *pacer) sendBatch(cork func() (uncork func()), send func(*protocol.RoundTripProbe)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	gap := min(now.Sub(p.batchTime), probeInterval)
	p.meanGap += (gap - p.meanGap) / gapSampleCount
	p.batchTime = now

	probe := p.takeProbeLocked(now)
	isBusy := p.interval >= minPacingInterval && p.meanGap < p.interval
	delay := p.flushTime.Add(p.interval).Sub(now)
	isHeld := isBusy && delay > 0 && probe == nil
	if isHeld && p.uncork == nil {
		p.uncork = cork()
		p.flushTimer = time.AfterFunc(delay, p.flush)
	}
	send(probe)
	if !isHeld {
		p.flushLocked(now)
	}
}

func (p *pacer) flush() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flushLocked(time.Now())
}

func (p *pacer) flushLocked(now time.Time) {
	p.flushTime = now
	if p.uncork != nil {
		p.flushTimer.Stop()
		p.uncork()
		p.uncork = nil
	}
}

// takeProbeLocked returns a probe if one is due, and otherwise nil.
func (p *pacer) takeProbeLocked(now time.Time) *protocol.RoundTripProbe {
	if now.Sub(p.probeTime) < probeInterval {
		return nil
	}
	if p.startTime.IsZero() {
		p.startTime = now.Add(-time.Nanosecond) // A clock_ns of 0 means that there is no probe.
	}
	p.probeTime = now
	probe := &protocol.RoundTripProbe{ClockNs: now.Sub(p.startTime).Nanoseconds()}
	if !p.peerStartTime.IsZero() {
		probe.EchoNs = now.Sub(p.peerStartTime).Nanoseconds()
	}
	return probe
}

// receiveProbe updates the round-trip time. Samples are clamped, which also bounds the effect of a pause and of an
// echo of the previous process's clock.
func (p *pacer) receiveProbe(probe *protocol.RoundTripProbe) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.peerStartTime = now.Add(-time.Duration(probe.ClockNs))
	if probe.EchoNs != 0 {
		sample := now.Sub(p.startTime) - time.Duration(probe.EchoNs)
		sample = min(max(sample, 0), maxRoundTripSample)
		p.sampleTime = now
		p.interval += (min(sample/intervalsPerRoundTrip, maxPacingInterval) - p.interval) / roundTripSampleCount
		p.roundTripTime += (sample - p.roundTripTime) / roundTripSampleCount
	}
}
