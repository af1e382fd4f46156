package main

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

func sumSizes(files []file) (totalBytes int64) {
	for _, file := range files {
		totalBytes += file.value.Size
	}
	return totalBytes
}

// selectFiles returns the files of each run that have isSelected.
func selectFiles(runs [][]file) [][]file {
	selected := make([][]file, len(runs))
	for index, files := range runs {
		for _, file := range files {
			if file.isSelected {
				selected[index] = append(selected[index], file)
			}
		}
	}
	return selected
}

func createFiles(directory string, files []file) error {
	var group errgroup.Group
	group.SetLimit(fileConcurrency)
	for _, file := range files {
		group.Go(func() error { return payloadfile.Create(filepath.Join(directory, file.path), file.value) })
	}
	return group.Wait()
}

// verifyDirectory checks every byte of expectedFiles, and that directory holds no other file.
func verifyDirectory(directory string, expectedFiles []file) error {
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
		path := filepath.Join(directory, file.path)
		// An empty file has one section.
		for offset := int64(0); offset < max(file.value.Size, 1); offset += payloadfile.SectionBytes {
			group.Go(func() error { return payloadfile.VerifySection(path, file.value, offset) })
		}
	}
	return group.Wait()
}

// truncateFiles frees the space of the files below directory, and keeps their inodes. ext4 without a journal avoids
// recently deleted inodes by a linear search, which would dominate the next download.
func truncateFiles(directory string) error {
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
