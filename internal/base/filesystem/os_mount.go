package filesystem

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

func (o osFS) FindMountPoint(path string) (string, error) {
	resolvedPath, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		return o.FindMountPoint(filepath.Dir(path))
	}
	if err != nil {
		return "", err
	}
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		return "", err
	}
	return selectMountPoint(mounts, resolvedPath), nil
}

func (osFS) FindMountID(path string) (int, error) {
	mounts, err := mountinfo.GetMounts(nil)
	return selectMountID(mounts, path), err
}

// selectMountID returns the ID of the last mount at the deepest mount point that contains path, or 0.
func selectMountID(mounts []*mountinfo.Info, path string) int {
	selected := &mountinfo.Info{}
	for _, mount := range mounts {
		if isWithin(path, mount.Mountpoint) && (len(mount.Mountpoint) >= len(selected.Mountpoint)) {
			selected = mount
		}
	}
	return selected.ID
}

// selectMountPoint returns the deepest mount point that changes which directory path names. A directory that is
// bound onto itself, as systemd does with a StateDirectory, hides nothing and is skipped. It reorders mounts.
func selectMountPoint(mounts []*mountinfo.Info, path string) string {
	type location struct {
		major, minor int
		path         string
	}
	slices.SortStableFunc(mounts, func(a, b *mountinfo.Info) int { return len(a.Mountpoint) - len(b.Mountpoint) })
	mountPoint := "/"
	var selected location
	for _, mount := range mounts {
		if !isWithin(path, mount.Mountpoint) {
			continue
		}
		relativePath := strings.TrimPrefix(path, mount.Mountpoint)
		mounted := location{major: mount.Major, minor: mount.Minor, path: filepath.Join(mount.Root, relativePath)}
		if mounted != selected {
			selected = mounted
			mountPoint = mount.Mountpoint
		}
	}
	return mountPoint
}

// isWithin reports whether path is directory or below it.
func isWithin(path, directory string) bool {
	relativePath, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relativePath)
}
