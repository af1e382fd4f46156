package segment

import (
	"errors"
	"fmt"
	"io/fs"
)

const (
	// reserveFileBytes is released when the store opens on a full file system, since Pebble must write to open.
	reserveFileBytes = 512 << 10
	// Writes leave 1% of the file system, within these bounds, for the index and the delete logs.
	minReserveBytes = 2 << 20
	maxReserveBytes = 1 << 30
)

// reserveContent is only read, so it never becomes resident.
var reserveContent [reserveFileBytes]byte

// releaseLegacyReserveFile frees the space of the file. Its name remains until recovery has checked the summaries.
func (s *Store) releaseLegacyReserveFile() error {
	file, err := s.options.FS.OpenDataFile(s.joinPath(legacyReserveName))
	if err != nil {
		return ignoreNotExist(err)
	}
	return errors.Join(file.Truncate(0), file.SyncData(), file.Close())
}

// adjustReserveFile releases the reserve file if the file system is full, and allocates it otherwise.
// Either way it proves that the file system can punch holes.
func (s *Store) adjustReserveFile() error {
	_, freeBytes, err := s.measureSpace()
	if err == nil {
		err = s.releaseLegacyReserveFile()
	}
	if err != nil {
		return err
	}
	path := s.joinPath(reserveName)
	file, err := s.options.FS.OpenDataFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.options.FS.CreateDataFile(path)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	err = file.PunchHole(0, reserveFileBytes)
	if errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("the file system must support hole punching: %w", err)
	}
	if (err == nil) && (freeBytes > 0) {
		err = file.WriteVectorAt([][]byte{reserveContent[:]}, 0)
	}
	if err != nil {
		return err
	}
	return file.SyncData()
}

// measureSpace returns the file system's size and the space that is left for fragments.
func (s *Store) measureSpace() (capacityBytes, freeBytes uint64, err error) {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	reserveBytes := computeReserveBytes(usage.TotalBytes)
	return usage.TotalBytes, max(usage.AvailBytes, reserveBytes) - reserveBytes, err
}

func computeReserveBytes(capacityBytes uint64) uint64 {
	return min(max(capacityBytes/100, minReserveBytes), maxReserveBytes)
}

// runChange runs a checkpoint's change to the store's directory, and fails the store if it fails. It waits for
// space if the store serves deletes, which can free some.
func (s *Store) runChange(change func() error) error {
	if s.Err() != nil {
		return s.newOfflineError()
	}
	s.activeSyncCount.Add(1)
	defer s.activeSyncCount.Add(-1)
	err := change()
	if s.isRecovered.Load() {
		err = retryWhileFull(s.ctx, s.isClosing, err, change)
	}
	if err != nil {
		return s.fail(err)
	}
	return nil
}
