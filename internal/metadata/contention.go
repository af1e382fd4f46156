package metadata

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// journal/conditional-writers.md gives the reasons for these values.
const (
	// A key is contended once a swap fails while minContenderCount others are undecided.
	minContenderCount = 4
	// The reply to a failed swap is held for up to refusalDelay. If the client's deadline is known, each such period
	// with minProgressTurnCount turns starts another, up to maxRefusalDelay in all.
	refusalDelay         = time.Second
	maxRefusalDelay      = 2500 * time.Millisecond
	minProgressTurnCount = 64
	// turnTimeout bounds how long a proposal is deferred, and how long a key stays contended without a commit.
	turnTimeout = 250 * time.Millisecond
	// Proposals are deferred for at most one part in deferralDivisor of the time, after a burst of turnTimeout.
	deferralDivisor = 5
	// Beyond these limits, refusals are sent at once.
	maxContendedKeyCount = 256
	maxWriterCountPerKey = 4096
)

// swapScheduler lets the writers of a contended key take turns. A swap is a write on condition of a version or an
// ETag. Unscheduled, n writers in a read-modify-write loop cost n lookups and n log entries for each commit.
//
// The scheduler holds the replies to failed swaps, and each commit releases the one whose writer has waited longest.
// Other writers' proposals are then deferred, within a budget, until that writer's arrives. It only delays proposals
// and replies, as a network may, and never delays the reply to a commit. The log alone decides every outcome.
//
// The zero value is ready for use.
type swapScheduler struct {
	mutex sync.Mutex
	// keys holds the keys that are contended or have an undecided swap.
	keys              map[swapKey]*swapQueue
	contendedKeyCount int
	// actions run in order when mutex is released.
	actions []func()
}

type swapKey struct {
	bucketID protocol.BucketID
	key      string
}

// swapRequest is one swap. Its functions must not block.
type swapRequest struct {
	key swapKey
	// expectedVersion is 0 if the condition is an ETag.
	expectedVersion uint64
	// writer is a comparable value that identifies the client's connection.
	writer any
	// deadline is the client's, or zero.
	deadline time.Time
	propose  func(done func(*protocol.CommandResult, error))
	reply    func(*protocol.CommandResult, error)
}

// swapQueue is the state of one key. All but undecidedCount is zero unless the key is contended.
type swapQueue struct {
	// undecidedCount includes the deferred proposals.
	undecidedCount int

	// version is that of the latest committed swap.
	version uint64
	// refusals is sorted by ticket.
	refusals []*heldRefusal
	// ticketsByWriter orders the writers by their first failure since their last commit.
	ticketsByWriter map[any]uint64
	lastTicket      uint64
	// maxServedTicket is the highest ticket that has had a turn.
	maxServedTicket uint64

	turnCount int
	// turnTimer is set exactly while the key is contended.
	turnTimer *time.Timer
	// priorityWriter, unless nil, is the writer whose proposal deferredProposals wait for.
	priorityWriter    any
	deferredProposals []func()
	deferralStart     time.Time
	// budgetTime is the time from which the budget allows another deferral.
	budgetTime time.Time
}

type heldRefusal struct {
	writer any
	ticket uint64
	send   func()
	timer  *time.Timer
}

func (s *swapScheduler) unlockAndRunActions() {
	actions := s.actions
	s.actions = nil
	s.mutex.Unlock()
	for _, action := range actions {
		action()
	}
}

// submitSwap calls request.propose once, and then request.reply once with its result.
func (s *swapScheduler) submitSwap(request swapRequest) {
	s.mutex.Lock()
	defer s.unlockAndRunActions()
	if s.keys == nil {
		s.keys = map[swapKey]*swapQueue{}
	}
	queue := s.keys[request.key]
	if queue == nil {
		queue = &swapQueue{}
		s.keys[request.key] = queue
	}
	queue.undecidedCount++
	propose := func() {
		request.propose(func(result *protocol.CommandResult, err error) { s.finishSwap(queue, &request, result, err) })
	}
	if queue.priorityWriter == nil || queue.priorityWriter == request.writer {
		s.actions = append(s.actions, propose)
		s.endPriorityLocked(queue)
		return
	}
	// A swap that is certain to fail cannot take the turn, and deferring it would waste the budget.
	if request.expectedVersion != 0 && request.expectedVersion < queue.version {
		s.actions = append(s.actions, propose)
		return
	}
	if len(queue.deferredProposals) == 0 {
		queue.deferralStart = time.Now()
	}
	queue.deferredProposals = append(queue.deferredProposals, propose)
}

// endPriorityLocked sends the deferred proposals, and charges their wait to the budget.
func (s *swapScheduler) endPriorityLocked(queue *swapQueue) {
	queue.priorityWriter = nil
	if len(queue.deferredProposals) == 0 {
		return
	}
	credit := min(queue.deferralStart.Sub(queue.budgetTime), deferralDivisor*turnTimeout)
	queue.budgetTime = queue.deferralStart.Add(deferralDivisor*time.Since(queue.deferralStart) - credit)
	s.actions = append(s.actions, queue.deferredProposals...)
	queue.deferredProposals = nil
}

func (s *swapScheduler) finishSwap(queue *swapQueue, request *swapRequest, result *protocol.CommandResult, err error) {
	s.mutex.Lock()
	defer s.unlockAndRunActions()
	queue.undecidedCount--
	send := func() { request.reply(result, err) }
	kind := result.GetOutcome().GetKind()
	if kind == protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED && s.canHoldRefusalLocked(queue) {
		s.holdRefusalLocked(queue, request, send)
		return
	}
	if kind == protocol.OutcomeKind_OUTCOME_KIND_COMMITTED && queue.turnTimer != nil {
		queue.version = max(queue.version, result.Outcome.Version)
		delete(queue.ticketsByWriter, request.writer)
		s.startTurnLocked(request.key, queue)
	}
	s.actions = append(s.actions, send)
	s.removeIfIdleLocked(request.key, queue)
}

func (s *swapScheduler) removeIfIdleLocked(key swapKey, queue *swapQueue) {
	if queue.undecidedCount == 0 && queue.turnTimer == nil {
		delete(s.keys, key)
	}
}

func (s *swapScheduler) canHoldRefusalLocked(queue *swapQueue) bool {
	if len(queue.refusals) > 0 {
		return len(queue.refusals) < maxWriterCountPerKey
	}
	hasCapacity := queue.turnTimer != nil || s.contendedKeyCount < maxContendedKeyCount
	return hasCapacity && queue.undecidedCount >= minContenderCount
}

func (s *swapScheduler) holdRefusalLocked(queue *swapQueue, request *swapRequest, send func()) {
	if queue.turnTimer == nil {
		s.contendedKeyCount++
		queue.ticketsByWriter = map[any]uint64{}
		s.restartTurnTimerLocked(request.key, queue)
	}
	refusal := &heldRefusal{writer: request.writer, ticket: queue.assignTicket(request.writer), send: send}
	queue.refusals = slices.Insert(queue.refusals, queue.findIndexAfter(refusal.ticket), refusal)

	maxDelay := refusalDelay
	if !request.deadline.IsZero() {
		maxDelay = min(maxRefusalDelay, time.Until(request.deadline)/2)
	}
	s.scheduleReleaseLocked(queue, refusal, time.Now().Add(maxDelay))
}

// scheduleReleaseLocked releases a refusal that gets no turn, at expiry or earlier if the key commits slowly.
func (s *swapScheduler) scheduleReleaseLocked(queue *swapQueue, refusal *heldRefusal, expiry time.Time) {
	startTurnCount := queue.turnCount
	delay := min(async.AddJitter(refusalDelay, 50, 100), time.Until(expiry))
	refusal.timer = time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.unlockAndRunActions()
		index := slices.Index(queue.refusals, refusal)
		switch {
		case index < 0:
		case queue.turnCount-startTurnCount >= minProgressTurnCount && time.Until(expiry) > 0:
			s.scheduleReleaseLocked(queue, refusal, expiry)
		default:
			s.releaseRefusalsLocked(queue, index, index+1)
		}
	})
}

// findIndexAfter returns the index of the first refusal with a higher ticket, or the number of refusals.
func (q *swapQueue) findIndexAfter(ticket uint64) int {
	return sort.Search(len(q.refusals), func(index int) bool { return q.refusals[index].ticket > ticket })
}

// assignTicket returns the writer's ticket, and issues one if it has none.
func (q *swapQueue) assignTicket(writer any) uint64 {
	ticket, isFound := q.ticketsByWriter[writer]
	if isFound {
		return ticket
	}
	// Writers that give up leave their tickets behind.
	if len(q.ticketsByWriter) >= maxWriterCountPerKey {
		clear(q.ticketsByWriter)
	}
	q.lastTicket++
	q.ticketsByWriter[writer] = q.lastTicket
	return q.lastTicket
}

func (s *swapScheduler) releaseRefusalsLocked(queue *swapQueue, startIndex, endIndex int) {
	for _, refusal := range queue.refusals[startIndex:endIndex] {
		refusal.timer.Stop()
		s.actions = append(s.actions, refusal.send)
	}
	queue.refusals = slices.Delete(queue.refusals, startIndex, endIndex)
}

// startTurnLocked releases the refusal with the lowest ticket, and gives its writer priority. While the budget
// allows no priority, it skips the writers that have already lost a turn, since they may be too slow to win a race.
func (s *swapScheduler) startTurnLocked(key swapKey, queue *swapQueue) {
	s.endPriorityLocked(queue)
	if len(queue.refusals) == 0 {
		return
	}
	queue.turnCount++
	index := 0
	if time.Until(queue.budgetTime) <= 0 {
		queue.priorityWriter = queue.refusals[0].writer
	} else {
		index = min(queue.findIndexAfter(queue.maxServedTicket), len(queue.refusals)-1)
	}
	queue.maxServedTicket = max(queue.maxServedTicket, queue.refusals[index].ticket)
	s.releaseRefusalsLocked(queue, index, index+1)
	s.restartTurnTimerLocked(key, queue)
}

func (s *swapScheduler) restartTurnTimerLocked(key swapKey, queue *swapQueue) {
	if queue.turnTimer != nil {
		queue.turnTimer.Stop()
	}
	var timer *time.Timer
	timer = time.AfterFunc(turnTimeout, func() {
		s.mutex.Lock()
		defer s.unlockAndRunActions()
		if queue.turnTimer == timer {
			s.expireTurnLocked(key, queue)
		}
	})
	queue.turnTimer = timer
}

// expireTurnLocked sends the deferred proposals. If there is none, no writer is retrying, so the contention ends.
func (s *swapScheduler) expireTurnLocked(key swapKey, queue *swapQueue) {
	if len(queue.deferredProposals) > 0 {
		s.endPriorityLocked(queue)
		s.restartTurnTimerLocked(key, queue)
		return
	}
	s.releaseRefusalsLocked(queue, 0, len(queue.refusals))
	*queue = swapQueue{undecidedCount: queue.undecidedCount}
	s.contendedKeyCount--
	s.removeIfIdleLocked(key, queue)
}
