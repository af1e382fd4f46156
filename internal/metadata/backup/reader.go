package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Reader reads a backup directory, to which a backup may still be writing. It changes no file, holds none open
// between calls, and is safe for concurrent use.
type Reader struct {
	// Manifest is as of Open, and must not be modified.
	Manifest
	fileSystem vfs.FS
	directory  string
	// groupDirectories holds the path of each copy that is in a subdirectory.
	groupDirectories map[protocol.GroupID]string
}

// Open reads the manifest of a backup directory. The error matches fs.ErrNotExist if there is none.
func Open(fileSystem vfs.FS, directory string) (*Reader, error) {
	manifest, err := readManifest(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	r := &Reader{Manifest: manifest, fileSystem: fileSystem, directory: directory}
	err = r.addOmittedCommits()
	if err != nil {
		return nil, err
	}
	return r, nil
}

// groupFiles holds the open files of a group's copy, which stay readable if a backup removes them.
type groupFiles struct {
	group    Group
	snapshot vfs.File
	log      vfs.File
}

func (f groupFiles) close() {
	_ = f.snapshot.Close()
	_ = f.log.Close()
}

// openGroup opens the copy that r.Manifest names or, if a running backup has replaced it, its successor.
func (r *Reader) openGroup(groupID protocol.GroupID) (groupFiles, error) {
	group, exists := r.Groups[groupID]
	if !exists {
		return groupFiles{}, fmt.Errorf("the backup in %s is incomplete: it has no copy of %s",
			r.directory, formatGroupName(groupID))
	}
	directory := cmp.Or(r.groupDirectories[groupID], r.directory)
	for {
		files, openErr := r.openFiles(directory, group)
		if !errors.Is(openErr, fs.ErrNotExist) {
			return files, classifyFileError(openErr)
		}
		latest, err := readManifest(r.fileSystem, directory)
		successor, exists := latest.Groups[groupID]
		if !exists || (latest.GenesisID != r.GenesisID) || (successor.Snapshot == group.Snapshot) {
			return groupFiles{}, errors.Join(fmt.Errorf("%w: %w", ErrCorrupt, openErr), err)
		}
		group = successor
	}
}

func (r *Reader) openFiles(directory string, group Group) (groupFiles, error) {
	snapshot, err := r.fileSystem.Open(r.fileSystem.PathJoin(directory, group.Snapshot.Name))
	if err != nil {
		return groupFiles{}, err
	}
	log, err := r.fileSystem.Open(r.fileSystem.PathJoin(directory, group.Log.Name))
	if err != nil {
		return groupFiles{}, errors.Join(err, snapshot.Close())
	}
	return groupFiles{group: group, snapshot: snapshot, log: log}, nil
}
