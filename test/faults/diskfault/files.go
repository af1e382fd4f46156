package diskfault

import (
	"errors"
	"path/filepath"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// The functions in this file change files durably, as another program would. Their server must be paused or stopped.

// ListTree returns the paths at or below root. A directory precedes its subdirectories.
func ListTree(fileSystem filesystem.FS, root string) (directoryPaths, filePaths []string) {
	info, err := fileSystem.Stat(root)
	if err != nil {
		return nil, nil // Another fault has unmounted the disk.
	}
	if !info.IsDir() {
		return nil, []string{root}
	}
	directoryPaths = []string{root}
	names, _ := fileSystem.List(root) // As above.
	for _, name := range names {
		subdirectories, files := ListTree(fileSystem, filepath.Join(root, name))
		directoryPaths = append(directoryPaths, subdirectories...)
		filePaths = append(filePaths, files...)
	}
	return directoryPaths, filePaths
}

// RemoveFile unlinks a file.
func RemoveFile(fileSystem filesystem.FS, path string) error {
	return errors.Join(fileSystem.Remove(path), filesystem.SyncDirectory(fileSystem, filepath.Dir(path)))
}

// TruncateFile shortens a file to keptFraction of its size.
func TruncateFile(fileSystem filesystem.FS, path string, keptFraction float64) error {
	file, err := fileSystem.OpenDataFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	sizeBytes, err := file.GetSize()
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(int64(keptFraction*float64(sizeBytes))), file.SyncData())
}

// ReplaceWithCopy gives a file or a directory tree new inodes with the same contents.
func ReplaceWithCopy(fileSystem filesystem.FS, root string) (err error) {
	directoryPaths, filePaths := ListTree(fileSystem, root)
	if len(filePaths) == 0 {
		return nil
	}
	getCopyPath := func(path string) string { return root + ".replacement" + strings.TrimPrefix(path, root) }
	for _, path := range directoryPaths {
		err = errors.Join(err, filesystem.CreateDirectory(fileSystem, getCopyPath(path)))
	}
	for _, path := range filePaths {
		err = errors.Join(err, copySparseFile(fileSystem, path, getCopyPath(path)))
	}
	if err != nil {
		return err
	}
	return errors.Join(fileSystem.RemoveAll(root), fileSystem.Rename(getCopyPath(root), root),
		filesystem.SyncDirectory(fileSystem, filepath.Dir(root)))
}

func copySparseFile(fileSystem filesystem.FS, sourcePath, destinationPath string) error {
	source, err := fileSystem.OpenDataFile(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := fileSystem.CreateDataFile(destinationPath)
	if err != nil {
		return err
	}
	defer destination.Close()
	sizeBytes, err := source.GetSize()
	if err != nil {
		return err
	}
	extents, err := source.ListExtents()
	for _, extent := range extents {
		data := make([]byte, min(extent.End, sizeBytes)-extent.Start)
		_, readErr := source.ReadAt(data, extent.Start)
		err = errors.Join(err, readErr, destination.WriteVectorAt([][]byte{data}, extent.Start))
	}
	return errors.Join(err, destination.Truncate(sizeBytes), destination.SyncData(),
		filesystem.SyncDirectory(fileSystem, filepath.Dir(destinationPath)))
}
