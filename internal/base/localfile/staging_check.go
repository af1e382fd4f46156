package localfile

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
)

// minListedFileCount is the mean number of files in a directory from which a listing costs less than their stats.
const minListedFileCount = 4

// checkEntriesExist detects a removal by a program that ignores the lock. finishDirectories has opened the directories.
func (t *Tree) checkEntriesExist() error {
	isFound := make([]bool, t.layout.Files.CountFiles())
	if len(isFound) >= minListedFileCount*len(t.directoryCreations) {
		for directoryPath := range t.directoryCreations {
			t.markListedFiles(directoryPath, isFound)
		}
	}
	// A file system that normalizes names may list a file under another one.
	for index := range isFound {
		if isFound[index] {
			continue
		}
		err := t.checkEntryExists(t.layout.Files.GetPath(index))
		if err != nil {
			return err
		}
	}
	for linkPath := range t.layout.LinkTargets {
		err := t.checkEntryExists(linkPath)
		if err != nil {
			return err
		}
	}
	return nil
}

// markListedFiles sets isFound, which corresponds to layout.Files. It leaves each error to checkEntryExists.
func (t *Tree) markListedFiles(directoryPath string, isFound []bool) {
	directory, err := openBeneath(t.root, t.directory, directoryPath+"/.", os.O_RDONLY, 0)
	if err != nil {
		return
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	for _, name := range names {
		index, isListed := t.layout.Files.FindFile(path.Join(directoryPath, name))
		if isListed {
			isFound[index] = true
		}
	}
}

// statEntry is a variable so that tests can count its calls.
var statEntry = os.Lstat

func (t *Tree) checkEntryExists(entryPath string) error {
	// Root opens each element of a path, but also accepts one that is too long for one system call.
	_, err := statEntry(filepath.Join(t.root.Name(), entryPath))
	if err != nil {
		_, err = t.root.Lstat(entryPath)
	}
	if err != nil {
		return fmt.Errorf("check the staging directory %s: %w", t.root.Name(), err)
	}
	return nil
}
