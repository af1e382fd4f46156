package buffer

import (
	"sync"
	"sync/atomic"
)

const (
	// minHugePagedBytes is the capacity of the buffers in which a client streams an object. Smaller ones share a slab.
	minHugePagedBytes = 1 << 20
	// The first minHugePagedBytes of small buffers use no slab, so a small command faults in no huge page.
	// One live buffer keeps its whole slab, so a process creates at most maxSlabCount of them.
	slabBytes    = 8 << 20
	maxSlabCount = 12
)

var usesHugePages atomic.Bool

// EnableHugePages asks for transparent huge pages for the buffers that the process allocates from now on.
//
// It saves a command that reads large objects about 20 ms of page faults. It is off for servers and other programs,
// which reuse their buffers, and whose page faults could then wait for the kernel to compact memory.
// See journal/detached-payloads.md.
func EnableHugePages() { usesHugePages.Store(true) }

func allocateStorage(capacity int) []byte {
	if !usesHugePages.Load() {
		return make([]byte, capacity)
	}
	if capacity < minHugePagedBytes {
		return smallStorage.allocateBytes(capacity)
	}
	storage := make([]byte, capacity)
	adviseHugePages(storage)
	return storage
}

var smallStorage slabAllocator

// slabAllocator cuts small buffers out of slabs of huge pages. The garbage collector frees a slab as a whole.
type slabAllocator struct {
	mutex sync.Mutex
	// remainder is the unused end of the latest slab.
	remainder                 []byte
	requestedBytes, slabCount int
}

// allocateBytes requires a capacity of at most slabBytes.
func (a *slabAllocator) allocateBytes(capacity int) []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requestedBytes = min(a.requestedBytes+capacity, minHugePagedBytes)
	if len(a.remainder) < capacity {
		a.remainder = nil
		if (a.requestedBytes < minHugePagedBytes) || (a.slabCount == maxSlabCount) {
			return make([]byte, capacity)
		}
		a.slabCount++
		a.remainder = make([]byte, slabBytes)
		adviseHugePages(a.remainder)
	}
	storage := a.remainder[:capacity:capacity]
	a.remainder = a.remainder[capacity:]
	return storage
}
