package segment

import (
	"errors"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/statefile"
)

// No header can be verified without the salt in FORMAT, so a copy keeps one flipped bit from losing the disk.

// isIdentityIntact reports whether contents have a valid checksum, whatever their version and cluster.
func isIdentityIntact(contents []byte) bool {
	_, err := decodeIdentity(contents)
	return !errors.Is(err, statefile.ErrCorrupt)
}

// loadIdentity parses the contents of FORMAT or, if they are corrupt, its copy. It then makes both files equal.
func (s *Store) loadIdentity(contents []byte) error {
	// An unreadable copy is replaced like a corrupt one.
	copyContents, _ := filesystem.ReadFile(s.options.FS, s.joinPath(formatCopyName))
	isEqual := string(contents) == string(copyContents)
	staleName := formatCopyName
	if !isIdentityIntact(contents) && isIdentityIntact(copyContents) {
		s.options.Logger.Warn("restoring a corrupt file", "name", formatName)
		contents = copyContents
		staleName = formatName
	}
	var err error
	s.identity, err = parseIdentity(contents, s.options.ClusterID)
	if (err != nil) || isEqual || s.options.IsReadOnly {
		return err
	}
	err = filesystem.ReplaceFile(s.options.FS, s.joinPath(staleName), contents)
	if filesystem.IsFull(err) {
		return nil // A full disk must open, so that it can delete.
	}
	return err
}

// ScrubFormat reads FORMAT and its copy from the device, and restores a corrupt one. It does not create a
// missing one, since the directory may have been emptied or unmounted. Calls must not overlap.
func (s *Store) ScrubFormat() error {
	return errors.Join(s.scrubFormatFile(formatName), s.scrubFormatFile(formatCopyName))
}

func (s *Store) scrubFormatFile(name string) error {
	path := s.joinPath(name)
	err := filesystem.SyncAndEvict(s.options.FS, path)
	if err != nil {
		return err
	}
	contents, err := filesystem.ReadFile(s.options.FS, path)
	if !s.isBadSectorError(err) && ((err != nil) || isIdentityIntact(contents)) {
		return err
	}
	s.options.Logger.Warn("restoring a corrupt file", "name", name)
	return statefile.Write(s.options.FS, path, stateFileVersion, s.identity)
}
