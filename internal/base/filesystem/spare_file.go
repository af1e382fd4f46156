package filesystem

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReplaceFileFromSpare is like ReplaceFile, but succeeds on a full file system while contents has grown by less than
// headroomBytes since the last call that found free space. The file is padded with spaces.
//
// It overwrites the preallocated path.spare and renames that to path. The replaced file is the next spare.
func ReplaceFileFromSpare(fileSystem vfs.FS, path string, contents []byte, headroomBytes int) error {
	sparePath, replacedPath := path+".spare", path+".replaced"
	// A link that an interrupted call has left may still name the current file.
	err := fileSystem.Remove(replacedPath)
	if (err != nil) && !IsMissing(err) {
		return err
	}
	// Only the next call needs the headroom, and it tries again.
	_ = extendSpare(fileSystem, sparePath, int64(len(contents)+headroomBytes))
	err = writePaddedFile(fileSystem, sparePath, contents, int64(len(contents)))
	if err != nil {
		return err
	}
	err = fileSystem.Link(path, replacedPath)
	isReplacement := err == nil
	if !isReplacement && !IsMissing(err) {
		return err
	}
	err = fileSystem.Rename(sparePath, path)
	if err == nil {
		// The replaced file must not be overwritten while a crash could make it current again.
		err = SyncDirectory(fileSystem, fileSystem.PathDir(path))
	}
	if (err == nil) && isReplacement {
		err = fileSystem.Rename(replacedPath, sparePath)
	}
	if err == nil {
		_ = extendSpare(fileSystem, sparePath, int64(len(contents)+headroomBytes))
	}
	return err
}

// extendSpare creates or extends the file at path, unless it has minBytes.
func extendSpare(fileSystem vfs.FS, path string, minBytes int64) error {
	info, err := fileSystem.Stat(path)
	if (err == nil) && (info.Size() >= minBytes) {
		return nil
	}
	return writePaddedFile(fileSystem, path, nil, minBytes+minBytes/4)
}

// writePaddedFile durably writes contents and then spaces, up to minBytes or the file's size. It frees no block.
func writePaddedFile(fileSystem vfs.FS, path string, contents []byte, minBytes int64) error {
	var file vfs.File
	info, err := fileSystem.Stat(path)
	switch {
	case err == nil:
		minBytes = max(minBytes, info.Size())
		file, err = fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	case IsMissing(err):
		file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	padded := bytes.Repeat([]byte{' '}, int(minBytes))
	copy(padded, contents)
	_, err = file.WriteAt(padded, 0)
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
