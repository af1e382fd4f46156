package multiraft

import (
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
)

// A busy host collects proposals for a short window, because system calls and
// wake-ups per iteration cost more than the entries. See journal/raft-event-loop.md.
const (
	proposalWindow = time.Millisecond
	// windowMinPendingCount proposals in progress make a host busy.
	windowMinPendingCount = 8
	windowProposalCount   = 64
)

// events is the work of one iteration of the event loop.
type events struct {
	commands     []func()
	messages     []*incomingMessage
	messageBytes int
	proposals    []proposal
	appliedTasks []*applyTask
	syncedFrame  *raftlog.Frame
}

// inbox passes events to the event loop.
type inbox struct {
	mutex    sync.Mutex
	events   events
	isClosed bool
	wake     chan struct{}
	// While isWindowOpen, proposals stay in events until there are windowProposalCount.
	isWindowOpen bool
	windowTimer  *time.Timer
}

// add calls update unless the event loop has stopped, and returns whether it did.
func (i *inbox) add(shouldWake bool, update func(*events)) bool {
	i.mutex.Lock()
	isOpen := !i.isClosed
	if isOpen {
		update(&i.events)
	}
	i.mutex.Unlock()
	if shouldWake {
		async.Notify(i.wake)
	}
	return isOpen
}

func (i *inbox) addCommand(command func()) {
	i.add(true, func(e *events) { e.commands = append(e.commands, command) })
}

func (i *inbox) addProposal(p proposal) bool {
	shouldWake := false
	isOpen := i.add(false, func(e *events) {
		e.proposals = append(e.proposals, p)
		shouldWake = !i.isHoldingProposals()
	})
	if shouldWake {
		async.Notify(i.wake)
	}
	return isOpen
}

func (i *inbox) isHoldingProposals() bool {
	return i.isWindowOpen && len(i.events.proposals) < windowProposalCount
}

// openWindow holds the proposals that arrive during the next proposalWindow.
func (i *inbox) openWindow() {
	i.add(false, func(*events) { i.isWindowOpen = true })
	if i.windowTimer == nil {
		i.windowTimer = time.AfterFunc(proposalWindow, func() { i.add(true, func(*events) { i.isWindowOpen = false }) })
	} else {
		i.windowTimer.Reset(proposalWindow)
	}
}

func (i *inbox) addMessages(messages []*incomingMessage, size int) (isAccepted bool) {
	const messageOverheadBytes = 300
	i.add(true, func(e *events) {
		isAccepted = e.messageBytes < maxInboxBytes
		if isAccepted {
			e.messages = append(e.messages, messages...)
			e.messageBytes += size + len(messages)*messageOverheadBytes
		}
	})
	return isAccepted
}

// swap exchanges the processed events, whose slices are reused, for the queued ones.
func (i *inbox) swap(processed *events, shouldClose bool) {
	empty := events{
		commands: resetSlice(processed.commands), messages: resetSlice(processed.messages),
		proposals: resetSlice(processed.proposals), appliedTasks: resetSlice(processed.appliedTasks),
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isHoldingProposals() && !shouldClose {
		empty.proposals, i.events.proposals = i.events.proposals, empty.proposals
	}
	*processed = i.events
	i.events = empty
	i.isClosed = shouldClose
}

// resetSlice empties a slice for reuse and releases what its elements point to.
func resetSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}
