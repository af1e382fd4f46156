package runshape

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/tools/internal/payloadfile"
)

const fileConcurrency = 16

// SumSizes returns the logical size of files.
func SumSizes(files []File) (totalBytes int64) {
	for _, file := range files {
		totalBytes += file.Value.Size
	}
	return totalBytes
}

// SelectFiles returns the files of each run that have isSelected.
func SelectFiles(runs [][]File) [][]File {
	selected := make([][]File, len(runs))
	for index, files := range runs {
		for _, file := range files {
			if file.isSelected {
				selected[index] = append(selected[index], file)
			}
		}
	}
	return selected
}

// CreateFiles writes files below directory.
func CreateFiles(directory string, files []File) error {
	var group errgroup.Group
	group.SetLimit(fileConcurrency)
	for _, file := range files {
		group.Go(func() error { return payloadfile.Create(filepath.Join(directory, file.Path), file.Value) })
	}
	return group.Wait()
}

// VerifyDirectory checks every byte of expectedFiles, and that directory holds no other file.
func VerifyDirectory(directory string, expectedFiles []File) error {
	fileCount := 0
	err := filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if (err == nil) && !entry.IsDir() {
			fileCount++
		}
		return err
	})
	if err != nil {
		return err
	}
	if fileCount != len(expectedFiles) {
		return fmt.Errorf("%s has %d files, expected %d", directory, fileCount, len(expectedFiles))
	}
	var group errgroup.Group
	group.SetLimit(fileConcurrency)
	for _, file := range expectedFiles {
		path := filepath.Join(directory, file.Path)
		// An empty file has one section.
		for offset := int64(0); offset < max(file.Value.Size, 1); offset += payloadfile.SectionBytes {
			group.Go(func() error { return payloadfile.VerifySection(path, file.Value, offset) })
		}
	}
	return group.Wait()
}

// TruncateFiles frees the space of the files below directory, and keeps their inodes. ext4 without a journal avoids
// recently deleted inodes by a linear search, which would dominate the next download.
func TruncateFiles(directory string) error {
	var group errgroup.Group
	group.SetLimit(fileConcurrency)
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if (err == nil) && !entry.IsDir() {
			group.Go(func() error { return os.Truncate(path, 0) })
		}
		return err
	})
	return errors.Join(err, group.Wait())
}
