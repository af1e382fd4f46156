package buffer

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// adviseHugePages covers each huge page that storage overlaps. The advice changes no content, so a failure is ignored.
func adviseHugePages(storage []byte) {
	address := uintptr(unsafe.Pointer(&storage[0]))
	start := address &^ (hugePageBytes - 1)
	end := (address + uintptr(len(storage)) + hugePageBytes - 1) &^ (hugePageBytes - 1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
}
