package routing

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// The timeout of an RPC counts from its arrival, so a delayed write could enter the log at any later time.
// A proposal deadline is a time on the server's deadlineClock instead. The sender computes it from a reading
// that it has received, so any delay of a message only makes it earlier.

const (
	// maxClockDriftPercent is the most by which a server's monotonic clock may run slower than the sender's.
	maxClockDriftPercent = 1
	// maxClockReadingAge bounds the allowance for drift, and how long a pause of all the server's clocks matters.
	maxClockReadingAge = time.Minute
	// minBucketTryTimeout is the time in which a try of a bucket's change must enter the log, unless the previous one
	// was too slow for that. A cancelled call waits for it.
	minBucketTryTimeout = time.Second
)

// monotonicClocks holds the clock of this process, and the latest readings of the servers' clocks.
type monotonicClocks struct {
	id        uint64
	startTime time.Time
	ownClock  deadlineClock
	// readings maps an address to a receivedReading.
	readings sync.Map
}

type receivedReading struct {
	*protocol.ClockReading
	receiveTime time.Time
}

func newMonotonicClocks() *monotonicClocks {
	// No clock has ID 0, which is that of an empty reading.
	return &monotonicClocks{id: rand.Uint64() | 1, startTime: time.Now()}
}

// computeDeadline returns a reading that the clock of the server at address reaches no later than deadline.
// It is empty without a recent reading, which makes the server send one.
func (m *monotonicClocks) computeDeadline(address string, deadline time.Time) *protocol.ClockReading {
	value, _ := m.readings.Load(address)
	reading, isKnown := value.(receivedReading)
	if !isKnown || (time.Since(reading.receiveTime) > maxClockReadingAge) {
		return &protocol.ClockReading{}
	}
	intervalMs := deadline.Sub(reading.receiveTime).Milliseconds() * (100 - maxClockDriftPercent) / 100
	return &protocol.ClockReading{ClockId: reading.ClockId, ElapsedMs: reading.ElapsedMs + intervalMs}
}

// recordReading reports whether err is the refusal of a proposal deadline.
func (m *monotonicClocks) recordReading(address string, err error) bool {
	refusal, _ := errors.AsType[*protocol.Error](err)
	reading := refusal.GetClockReading()
	if reading != nil {
		m.readings.Store(address, receivedReading{ClockReading: reading, receiveTime: time.Now()})
	}
	return reading != nil
}

// DecodeProposalDeadline converts the proposal deadline of a request to this process. For nil it returns
// the zero time. The error implies no effect.
func (r *Router) DecodeProposalDeadline(encoded *protocol.ClockReading) (time.Time, error) {
	if encoded == nil {
		return time.Time{}, nil
	}
	now := time.Now()
	return r.monotonicClocks.decodeDeadline(encoded, now, now.Round(0))
}

// decodeDeadline is DecodeProposalDeadline at now, when the machine's wall clock reads wallTime.
func (m *monotonicClocks) decodeDeadline(encoded *protocol.ClockReading, now, wallTime time.Time) (time.Time, error) {
	elapsed := m.ownClock.computeElapsed(now.Sub(m.startTime), wallTime.Sub(m.startTime))
	elapsedMs := elapsed.Milliseconds()
	if (encoded.ClockId != m.id) || (encoded.ElapsedMs <= elapsedMs) {
		refusal := protocol.Errorf(protocol.Code_UNAVAILABLE,
			"the request's deadline has passed or is on another clock")
		refusal.ClockReading = &protocol.ClockReading{ClockId: m.id, ElapsedMs: elapsedMs}
		return time.Time{}, refusal
	}
	return now.Add(time.Duration(encoded.ElapsedMs)*time.Millisecond - elapsed), nil
}

// UnansweredWrites tracks the writes of a context that may still be in transit.
type UnansweredWrites struct {
	mutex        sync.Mutex
	lastDeadline time.Time
}

type unansweredWritesKey struct{}

// WithProposalDeadlines makes each write of the returned context enter a log by the deadline of its CallGroup, or
// never. That costs one more round trip per server and maxClockReadingAge. Servers before v0.4.0 ignore it.
func WithProposalDeadlines(ctx context.Context) (context.Context, *UnansweredWrites) {
	writes := &UnansweredWrites{}
	return context.WithValue(ctx, unansweredWritesKey{}, writes), writes
}

// HasProposalDeadlines reports whether ctx is from WithProposalDeadlines. Its writes then need a deadline.
func HasProposalDeadlines(ctx context.Context) bool { return ctx.Value(unansweredWritesKey{}) != nil }

// WaitForDeadlines returns once no write of an ended CallGroup can enter a log any more, or ctx has ended.
func (w *UnansweredWrites) WaitForDeadlines(ctx context.Context) error {
	w.mutex.Lock()
	remaining := time.Until(w.lastDeadline)
	w.mutex.Unlock()
	if remaining <= 0 {
		return nil
	}
	return async.Sleep(ctx, remaining)
}

func (w *UnansweredWrites) addDeadline(deadline time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if deadline.After(w.lastDeadline) {
		w.lastDeadline = deadline
	}
}

// tryDeadlines holds the proposal deadlines of one CallGroup.
type tryDeadlines struct {
	// timeout counts from the start of each try. If it is 0, each try has the call's deadline.
	timeout                     time.Duration
	lastStartTime, lastDeadline time.Time
	// writes is nil if CallGroup itself waits for lastDeadline.
	writes *UnansweredWrites
}

// recordRefusal gives the next try enough time on a slow link. d may be nil.
func (d *tryDeadlines) recordRefusal() {
	if (d != nil) && (d.timeout > 0) {
		d.timeout = max(d.timeout, minBucketTryTimeout+2*time.Since(d.lastStartTime))
	}
}

// abandonTries keeps the unanswered tries from entering a log after the failure is reported.
func (d *tryDeadlines) abandonTries() {
	if d.writes != nil {
		d.writes.addDeadline(d.lastDeadline)
		return
	}
	time.Sleep(time.Until(d.lastDeadline))
}

// newTryDeadlines returns nil unless request needs a proposal deadline.
func newTryDeadlines(ctx context.Context, request rpc.Request) *tryDeadlines {
	if (findDeadlineField(request.Message) == nil) || request.Deadline.IsZero() {
		return nil
	}
	proposal, isShardCommand := request.Message.(*protocol.ProposeRequest)
	if !isShardCommand {
		// No caller can resolve a change of a bucket, so each has a deadline.
		return &tryDeadlines{timeout: minBucketTryTimeout}
	}
	writes, _ := ctx.Value(unansweredWritesKey{}).(*UnansweredWrites)
	command := proposal.GetCommand()
	mayReplaceData := (command.GetWrite() != nil) || (command.GetFinishPart() != nil) || (command.GetSetTags() != nil)
	// A late ResolveWrite replaces nothing.
	if (writes == nil) || !mayReplaceData || (command.GetResolveWrite() != nil) {
		return nil
	}
	return &tryDeadlines{writes: writes}
}

// findDeadlineField returns nil if message has no field for a proposal deadline.
func findDeadlineField(message rpc.Message) **protocol.ClockReading {
	switch message := message.(type) {
	case *protocol.ProposeRequest:
		return &message.Deadline
	case *protocol.CreateBucketRequest:
		return &message.Deadline
	case *protocol.UpdateBucketRequest:
		return &message.Deadline
	case *protocol.DeleteBucketRequest:
		return &message.Deadline
	}
	return nil
}

// setProposalDeadline prepares request for a try at address, unless deadlines is nil.
func (r *Router) setProposalDeadline(address string, request rpc.Request, deadlines *tryDeadlines) {
	if deadlines == nil {
		return
	}
	deadlines.lastDeadline = request.Deadline
	if deadlines.timeout > 0 {
		now := time.Now()
		deadlines.lastStartTime = now
		deadlines.lastDeadline = now.Add(min(deadlines.timeout, request.Deadline.Sub(now)))
	}
	*findDeadlineField(request.Message) = r.monotonicClocks.computeDeadline(address, deadlines.lastDeadline)
}
