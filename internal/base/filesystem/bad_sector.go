package filesystem

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// confirmingReadCount is the number of times that an EIO must repeat to count as a bad sector.
const confirmingReadCount = 2

// DetectBadSector calls read, and repeats it after an EIO. isBadSector means that each repetition has failed after a
// successful writeProbe, which an outage of the whole device would not allow.
func DetectBadSector(read, writeProbe func() error) (isBadSector bool, _ error) {
	for repeatCount := 0; ; repeatCount++ {
		err := read()
		if !errors.Is(err, syscall.EIO) {
			return false, err
		}
		if repeatCount == confirmingReadCount {
			return true, err
		}
		probeErr := writeProbe()
		if probeErr != nil {
			return false, errors.Join(err, probeErr)
		}
	}
}

// WriteProbeFile returns nil if the device completes a synced write. It removes path afterwards.
func WriteProbeFile(fileSystem vfs.FS, path string) error {
	err := ReplaceFile(fileSystem, path, []byte{0})
	return errors.Join(err, fileSystem.RemoveAll(path))
}
