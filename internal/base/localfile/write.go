package localfile

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

const temporaryFilePrefix = ".cpstore-get-"

// errOnlyModeDiffers means that chmod has failed, and that a file that is created with the mode admits no other user.
var errOnlyModeDiffers = errors.New("cannot keep the file's mode")

// WriteFile calls write with the file that receives the content for path.
//
// A regular or absent file is replaced atomically and durably, and keeps its access rights; isTemporary is then
// true. A symbolic link is followed. A device, a FIFO or a file descriptor such as /dev/stdout is written in place.
func WriteFile(ctx context.Context, path string, write func(file *os.File, isTemporary bool) error) error {
	// Unlike ResolveLinks, Stat is subject to the kernel's restrictions on following links.
	existing, err := os.Stat(path)
	_, name := filepath.Split(path)
	if err != nil && (name == "" || !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	if existing != nil && !existing.Mode().IsRegular() {
		return UseFile(ctx, path, os.O_WRONLY, func(file *os.File) error {
			err := write(file, false)
			isBlockDevice := existing.Mode().Type() == fs.ModeDevice
			if err == nil && isBlockDevice {
				return file.Sync()
			}
			return err
		})
	}
	path, err = ResolveLinks(path)
	if err != nil {
		return err
	}
	if !descriptorPattern.MatchString(path) {
		return replaceKeepingRights(path, existing, func(file *os.File) error { return write(file, true) })
	}
	file, err := openDescriptor(path)
	if err != nil {
		return err
	}
	return cmp.Or(write(file, false), syncAndClose(file, nil))
}

// WritePrivateFile atomically and durably replaces path by a file that only its owner can read.
// On Windows the file inherits the ACL of its directory instead.
func WritePrivateFile(path string, content []byte) error {
	parent, name := splitPath(path)
	parent, err := filepath.EvalSymlinks(parent)
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(parent, name), 0o600, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// replaceKeepingRights is replaceFile with the access rights of existing, which is nil if path is absent.
func replaceKeepingRights(path string, existing fs.FileInfo, write func(*os.File) error) error {
	if existing == nil {
		return replaceFile(path, 0o666, write)
	}
	writeWithRights := func(file *os.File) error {
		err := copyAccessRights(file, path, existing)
		if err != nil {
			return err
		}
		return write(file)
	}
	// Whoever opened the file before copyAccessRights could read all that is written later.
	err := replaceFile(path, 0o600, writeWithRights)
	if errors.Is(err, errOnlyModeDiffers) {
		return replaceFile(path, existing.Mode().Perm(), writeWithRights)
	}
	return err
}

// replaceFile writes a temporary sibling of path and renames it. Where the file system allows it,
// that file has no name until it is complete, so a killed process leaves nothing.
func replaceFile(path string, mode fs.FileMode, write func(*os.File) error) error {
	directory := filepath.Dir(path)
	temporaryPath := filepath.Join(directory, temporaryFilePrefix+rand.Text())
	file, err := createUnlinkedFile(temporaryPath, mode)
	isUnlinked := err == nil
	if !isUnlinked {
		file, err = os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	}
	if err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	defer file.Close()
	err = write(file)
	if err != nil {
		return err
	}
	if isUnlinked {
		err := flushAndLinkFile(file)
		if err != nil {
			return err
		}
	}
	// This sync follows the link, so that the inode's link count is durable too.
	err = syncAndClose(file, nil)
	if err != nil {
		return err
	}
	err = os.Rename(temporaryPath, path)
	if err != nil {
		return err
	}
	return syncDirectory(directory)
}

// flushAndLinkFile syncs a large file first, so that its temporary name exists only briefly.
func flushAndLinkFile(file *os.File) error {
	info, err := file.Stat()
	if (err == nil) && (info.Size() >= backgroundSyncBytes) {
		err = syncFile(file)
	}
	if err != nil {
		return err
	}
	return linkFile(file)
}
