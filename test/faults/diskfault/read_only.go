package diskfault

import (
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
)

func isWithin(path, directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }

// checkWritable returns EROFS for a path at or below one of the ReadOnlyDirectories.
func (d *Disk) checkWritable(operation, path string) error {
	containsPath := func(directory string) bool { return isWithin(path, directory) }
	if slices.ContainsFunc(d.rules.Load().ReadOnlyDirectories, containsPath) {
		return &fs.PathError{Op: operation, Path: path, Err: syscall.EROFS}
	}
	return nil
}

// guardChange returns a function that calls change unless path is write-protected.
func (d *Disk) guardChange(operation, path string, change func() error) func() error {
	return func() error {
		err := d.checkWritable(operation, path)
		if err != nil {
			return err
		}
		return change()
	}
}

func (f *faultyFS) MkdirAll(path string, mode os.FileMode) error {
	info, err := f.Stat(path)
	if (err == nil) && info.IsDir() {
		return nil
	}
	return f.disk.guardChange("mkdir", path, func() error { return f.FS.MkdirAll(path, mode) })()
}
