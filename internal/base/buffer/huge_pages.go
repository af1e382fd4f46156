package buffer

import "sync/atomic"

// minHugePagedBytes is the capacity of the buffers in which a client streams an object.
const minHugePagedBytes = 1 << 20

var commandArenaLimits = ArenaLimits{MinBufferBytes: 32 << 10, TotalBytes: 96 << 20}

var usesHugePages atomic.Bool

// EnableHugePages enables the arena, and asks for transparent huge pages for it and for the large buffers that the
// process allocates from now on.
//
// It saves a command that reads large objects about 20 ms of page faults. It is off for servers and other programs,
// which reuse their buffers, and whose page faults could then wait for the kernel to compact memory.
// See journal/detached-payloads.md.
func EnableHugePages() {
	usesHugePages.Store(true)
	EnableArena(commandArenaLimits)
}

func allocateStorage(capacity int) []byte {
	storage := make([]byte, capacity)
	if (capacity >= minHugePagedBytes) && usesHugePages.Load() {
		adviseHugePages(storage)
	}
	return storage
}
