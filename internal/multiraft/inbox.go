package multiraft

import (
	"sync"

	"github.com/curlew-genomics/cpstore/internal/multiraft/raftlog"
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
		notify(i.wake)
	}
	return isOpen
}

func (i *inbox) addCommand(command func()) {
	i.add(true, func(e *events) { e.commands = append(e.commands, command) })
}

func (i *inbox) addMessages(messages []*incomingMessage, size int) (isAccepted bool) {
	const messageOverheadBytes = 300
	i.add(true, func(e *events) {
		if isAccepted = e.messageBytes < maxInboxBytes; isAccepted {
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
	*processed, i.events, i.isClosed = i.events, empty, shouldClose
}

// resetSlice empties a slice for reuse and releases what its elements point to.
func resetSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}
