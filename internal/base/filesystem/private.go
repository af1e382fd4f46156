package filesystem

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// PrivateFS restricts the files that Create makes to their owner. It is for files that hold secrets.
type PrivateFS struct{ vfs.FS }

// Create implements vfs.FS.
func (p PrivateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	err = setMode(file, name, 0o600)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// RestrictDirectory makes an existing directory accessible to its owner only.
func (p PrivateFS) RestrictDirectory(path string) error {
	directory, err := p.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(setMode(directory, path, 0o700), directory.Close())
}

// setMode ignores a simulated file, which has no mode.
func setMode(file vfs.File, path string, mode uint32) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	err := unix.Fchmod(int(file.Fd()), mode)
	if err != nil {
		return fmt.Errorf("chmod %s: %w", path, err)
	}
	return nil
}
