package segment

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/filesystem"
)

// variant selects an alternative write or reclamation policy for BenchmarkWrite.
// It is off by default; journal/write-path.md and journal/space-reclamation.md have the results.
var variant = os.Getenv("CPSTORE_SEGMENT_VARIANT")

const preallocationBytes = 8 << 20

func getDescriptor(file filesystem.DataFile) uintptr { return file.(interface{ Fd() uintptr }).Fd() }

// prepareVariant runs before the write of a commit. Direct I/O needs page-aligned, page-sized buffers.
func (c *committer) prepareVariant(offset, size int64) error {
	isNewExtent := offset == 0 || offset/preallocationBytes != (offset+size)/preallocationBytes
	end := (offset+size)/preallocationBytes*preallocationBytes + preallocationBytes
	switch {
	case variant == "direct" && offset == 0:
		_, err := unix.FcntlInt(getDescriptor(c.file), unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME)
		return err
	case variant == "fallocate" && isNewExtent:
		return unix.Fallocate(int(getDescriptor(c.file)), 0, offset, end-offset)
	case variant == "truncate" && isNewExtent:
		return c.file.Truncate(end)
	}
	return nil
}

// delayVariant lets a commit grow.
func delayVariant() {
	if delay, err := time.ParseDuration(variant); err == nil {
		time.Sleep(delay)
	}
}

func getReclaimDelay() time.Duration {
	if variant == "seal-slow" {
		return 4 * reclaimDelay
	}
	return reclaimDelay
}
