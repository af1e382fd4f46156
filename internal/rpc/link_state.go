package rpc

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The persistent delay of a link is the highest round-trip time that occurred in persistentSlotCount of the last
// slotCount slots with a probe. The late probes of a single pause arrive together, so they fill too few slots. Its peak
// delay is the one that occurred in peakSlotCount of those or of the last slotCount slots, where a slot without a probe
// counts as a delay of its duration.
const (
	slotDuration        = 200 * time.Millisecond
	slotCount           = 10
	persistentSlotCount = 4
	peakSlotCount       = 2
	// The empty slots before a probe with minStallDelay count as one with that probe.
	minStallDelay = 3 * slotDuration
)

// LinkState describes the link to one server that exchanges probes with this process.
type LinkState struct {
	Address string
	// PersistentDelay is 0 if the link has too few samples.
	PersistentDelay, PeakDelay time.Duration
	// PeerHealth is the server's last SetLinkHealth. It is nil for a server of v0.4.0.
	PeerHealth *protocol.LinkHealth
}

// SetLinkHealth sets what the probes of SendWithProbe report about this process. health must not change afterwards.
func (p *Pool) SetLinkHealth(health *protocol.LinkHealth) { p.linkHealth.Store(health) }

// ListLinks returns the links that have recently answered a probe.
func (p *Pool) ListLinks() (links []LinkState) {
	now := time.Now()
	for _, value := range p.peers.Range {
		remote := value.(*peer)
		meter := &remote.roundTrips
		meter.mutex.Lock()
		if now.Sub(meter.sampleTime) < 2*slotCount*slotDuration {
			recentPeakDelay := meter.slots.computePeakDelay(now.Sub(meter.startTime))
			links = append(links, LinkState{
				Address: remote.address, PeerHealth: meter.peerHealth,
				PersistentDelay: meter.arrivals.computeDelay(persistentSlotCount),
				PeakDelay:       max(meter.arrivals.computeDelay(peakSlotCount), recentPeakDelay),
			})
		}
		meter.mutex.Unlock()
	}
	return links
}

// delaySlots is a ring buffer of the longest sample that arrived in each slot. elapsed counts from one origin.
type delaySlots [slotCount]struct {
	number   int64
	maxDelay time.Duration
}

func (s *delaySlots) addSample(elapsed, delay time.Duration) {
	number := int64(elapsed / slotDuration)
	slot := &s[number%slotCount]
	if slot.number != number {
		slot.number, slot.maxDelay = number, 0
	}
	slot.maxDelay = max(slot.maxDelay, delay)
}

func (s *delaySlots) computePeakDelay(elapsed time.Duration) time.Duration {
	var delays [slotCount]time.Duration
	currentNumber := int64(elapsed / slotDuration)
	for index, slot := range s {
		if currentNumber-slot.number < slotCount {
			delays[index] = slot.maxDelay
		} else if int64(index) != currentNumber%slotCount {
			delays[index] = slotDuration
		}
	}
	slices.Sort(delays[:])
	return delays[slotCount-peakSlotCount]
}

// arrivalSlots is a ring buffer of the longest sample in each of the latest slots that have one. Heavy loss stalls a
// link for seconds, so the slots of a fixed period would hold too few samples.
type arrivalSlots struct {
	maxDelays  [slotCount]time.Duration
	index      int
	lastNumber int64
}

func (s *arrivalSlots) addSample(elapsed, delay time.Duration) {
	number := int64(elapsed / slotDuration)
	addedCount := min(number-s.lastNumber, 1)
	if delay >= minStallDelay {
		addedCount = min(number-s.lastNumber, 2)
	}
	for range addedCount {
		s.index = (s.index + 1) % slotCount
		s.maxDelays[s.index] = delay
	}
	s.lastNumber = number
	s.maxDelays[s.index] = max(s.maxDelays[s.index], delay)
}

// computeDelay returns the rank-th highest delay.
func (s *arrivalSlots) computeDelay(rank int) time.Duration {
	delays := s.maxDelays
	slices.Sort(delays[:])
	return delays[slotCount-rank]
}
