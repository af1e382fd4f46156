package netfault

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// BatchRule describes the faults of the Raft batches that a process sends. The connection stays
// open, as it does when a full queue drops a batch. The rule has no effect on TLS connections.
type BatchRule struct {
	LossProbability float64 `json:",omitempty"`
	// ReorderProbability is the chance that a batch is held for up to MaxReorderDelay while later ones pass.
	ReorderProbability float64       `json:",omitempty"`
	MaxReorderDelay    time.Duration `json:",omitempty"`
	// StepOutageProbability is the chance that a step of a configuration change starts an outage of this link.
	StepOutageProbability float64 `json:",omitempty"`
	// OutageStepName, if set, limits the outages to the steps of that name, and makes all of them long.
	OutageStepName string `json:",omitempty"`
	// IsOutageLinkWide makes an outage drop whole batches, and not only the messages of the step's group.
	IsOutageLinkWide bool `json:",omitempty"`
}

// batchFilter applies a BatchRule to the bytes that one connection sends.
type batchFilter struct {
	scanner frameScanner
	// incomplete starts at a frame boundary and ends inside a frame.
	incomplete []byte
	reordered  []segment
}

// filterSent returns the bytes to send in place of data. A reordered batch follows the first write after its delay.
func (c *connection) filterSent(data []byte, rule BatchRule) (sent []byte) {
	filter := &c.batchFilter
	isActive := rule != BatchRule{} || len(filter.reordered) > 0
	isFiltered := len(filter.incomplete) > 0 || (isActive && filter.scanner.isAtBoundary())
	filter.scanner.scan(data, func([]byte) {}, func([]byte) {})
	if !isFiltered {
		return data
	}
	filter.incomplete = append(filter.incomplete, data...)
	if !filter.scanner.isAtBoundary() {
		return nil
	}
	for frames := filter.incomplete; len(frames) > 0; {
		frameBytes := frameHeaderBytes + getBodyBytes(frames)
		sent = append(sent, c.filterFrame(frames[:frameBytes], rule)...)
		frames = frames[frameBytes:]
	}
	filter.incomplete = nil
	now := time.Now()
	filter.reordered = slices.DeleteFunc(filter.reordered, func(held segment) bool {
		isDue := !now.Before(held.dueTime)
		if isDue {
			sent = append(sent, held.data...)
		}
		return isDue
	})
	return sent
}

// filterFrame returns the frame to send now, or nil.
func (c *connection) filterFrame(frame []byte, rule BatchRule) []byte {
	kind := binary.BigEndian.Uint16(frame)
	method := protocol.Method(binary.BigEndian.Uint16(frame[methodOffset:]))
	if kind != kindOneWay || method != protocol.Method_RAFT_MESSAGES {
		return frame
	}
	if rule.StepOutageProbability > 0 {
		payloadOffset := len(frame) - int(binary.BigEndian.Uint32(frame[payloadLengthOffset:]))
		batch := c.links.outages.filterBatch(c.address, frame[payloadOffset:], rule)
		if batch == nil {
			return nil
		}
		frame = slices.Concat(frame[:payloadOffset], batch)
		binary.BigEndian.PutUint32(frame[payloadLengthOffset:], uint32(len(batch)))
	}
	if c.links.random.Float64() < rule.LossProbability {
		return nil
	}
	if c.links.random.Float64() < rule.ReorderProbability {
		held := segment{data: frame, dueTime: time.Now().Add(c.links.random.DrawDuration(rule.MaxReorderDelay))}
		c.batchFilter.reordered = append(c.batchFilter.reordered, held)
		return nil
	}
	return frame
}
