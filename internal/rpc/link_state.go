package rpc

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The persistent delay of a link is the highest round-trip time that occurred in persistentSlotCount of the last
// slotCount slots. The late probes of a single pause arrive together, so they fill too few slots. Its peak delay
// is the one that occurred in peakSlotCount of them, where a slot without a probe counts as a delay of its duration.
const (
	slotDuration        = 200 * time.Millisecond
	slotCount           = 10
	persistentSlotCount = 4
	peakSlotCount       = 2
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
			elapsed := now.Sub(meter.startTime)
			links = append(links, LinkState{
				Address: remote.address, PeerHealth: meter.peerHealth,
				PersistentDelay: meter.slots.computeDelay(elapsed, persistentSlotCount, 0),
				PeakDelay:       meter.slots.computeDelay(elapsed, peakSlotCount, slotDuration),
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

// computeDelay returns the rank-th highest delay of the slots. A past slot without a sample counts as emptySlotDelay.
func (s *delaySlots) computeDelay(elapsed time.Duration, rank int, emptySlotDelay time.Duration) time.Duration {
	var delays [slotCount]time.Duration
	currentNumber := int64(elapsed / slotDuration)
	for index, slot := range s {
		if currentNumber-slot.number < slotCount {
			delays[index] = slot.maxDelay
		} else if int64(index) != currentNumber%slotCount {
			delays[index] = emptySlotDelay
		}
	}
	slices.Sort(delays[:])
	return delays[slotCount-rank]
}
