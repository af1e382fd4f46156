// Package scheduler divides the CPU time of a saturated gateway fairly among flows of requests.
//
// The Go runtime runs goroutines in FIFO order, and polls the network only when a processor has none left or after
// 10 ms. A request passes through that queue after each of its network waits, so hundreds of runnable transfers delay
// even a HEAD by seconds. A Scheduler keeps that queue short: it admits roundBytes of work, and the next round starts
// only after the runtime has polled the network. With an idle processor that takes microseconds. Nothing is held
// while the work runs, so a stalled client or server blocks no other flow. See journal/gateway-scheduling.md.
package scheduler

import (
	"container/heap"
	"sync"
)

// roundBytes is the cost that one round admits. It takes 1 to 2 ms of CPU time.
const roundBytes = 512 << 10

// Scheduler is a self-clocked fair queue: backlogged flows get equal numbers of bytes, each in FIFO order.
// It is safe for concurrent use.
type Scheduler[Flow comparable] struct {
	waitForRound func()

	mutex sync.Mutex
	// creditBytes is what the present round may still admit. Invariant: it is positive only if waiters is
	// empty, and otherwise exactly one goroutine is in runRounds.
	creditBytes int
	waiters     waiterHeap
	// virtualTime is the finishTime of the latest admitted waiter. Its unit is bytes per flow.
	virtualTime int64
	// finishTimes holds the finishTime of each flow's latest waiter.
	finishTimes map[Flow]int64
}

// New returns a Scheduler that calls waitForRound between two rounds. Outside tests that is WaitForNetworkPoll.
func New[Flow comparable](waitForRound func()) *Scheduler[Flow] {
	return &Scheduler[Flow]{waitForRound: waitForRound, creditBytes: roundBytes, finishTimes: map[Flow]int64{}}
}

// AdmitWork returns once flow may do work that costs as much CPU time as the transfer of costBytes.
// It needs no context, because the wait depends only on this process's CPU time.
func (s *Scheduler[Flow]) AdmitWork(flow Flow, costBytes int) {
	s.mutex.Lock()
	if s.creditBytes > 0 {
		s.creditBytes -= costBytes
		if s.creditBytes <= 0 {
			go s.runRounds()
		}
		s.mutex.Unlock()
		return
	}
	finishTime := max(s.finishTimes[flow], s.virtualTime) + int64(costBytes)
	s.finishTimes[flow] = finishTime
	queued := &waiter{finishTime: finishTime, costBytes: costBytes, admitted: make(chan struct{})}
	heap.Push(&s.waiters, queued)
	s.mutex.Unlock()
	<-queued.admitted
}

func (s *Scheduler[Flow]) runRounds() {
	for hasCredit := false; !hasCredit; {
		s.waitForRound()
		hasCredit = s.startRound()
	}
}

func (s *Scheduler[Flow]) startRound() (hasCredit bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.creditBytes += roundBytes
	for (s.creditBytes > 0) && (len(s.waiters) > 0) {
		next := heap.Pop(&s.waiters).(*waiter)
		s.creditBytes -= next.costBytes
		s.virtualTime = next.finishTime
		close(next.admitted)
	}
	if len(s.waiters) == 0 {
		clear(s.finishTimes)
	}
	return s.creditBytes > 0
}

type waiter struct {
	finishTime int64
	costBytes  int
	admitted   chan struct{}
}

// waiterHeap implements heap.Interface, ordered by finishTime.
type waiterHeap []*waiter

func (h *waiterHeap) Len() int           { return len(*h) }
func (h *waiterHeap) Less(i, j int) bool { return (*h)[i].finishTime < (*h)[j].finishTime }
func (h *waiterHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *waiterHeap) Push(added any)     { *h = append(*h, added.(*waiter)) }

func (h *waiterHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	*h = (*h)[:lastIndex]
	return last
}
