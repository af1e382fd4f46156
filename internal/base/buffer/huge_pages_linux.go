package buffer

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// AdviseHugeHeap asks for transparent huge pages for about the next sizeBytes of the Go heap, whatever they will hold.
// It touches no page. It runs a collection, so call it while the heap is small. See journal/run-speed.md.
func AdviseHugeHeap(sizeBytes int) {
	// The runtime maps the heap as it grows, which resets the advice. So the heap grows now, by a slice that is freed
	// at once. The allocator prefers low addresses, and so uses those pages next.
	adviseHugePages(make([]byte, sizeBytes))
	runtime.GC()
}

// adviseHugePages covers each huge page that storage overlaps. The advice changes no content, so a failure is ignored.
func adviseHugePages(storage []byte) {
	address := uintptr(unsafe.Pointer(&storage[0]))
	start := address &^ (hugePageBytes - 1)
	end := (address + uintptr(len(storage)) + hugePageBytes - 1) &^ (hugePageBytes - 1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
}
