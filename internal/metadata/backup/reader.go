package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Reader reads a backup directory, to which a backup may still be writing. It changes no file, holds none open
// between calls, and is safe for concurrent use.
type Reader struct {
	// Manifest is as of Open, and must not be modified.
	Manifest
	fileSystem vfs.FS
	directory  string
}

// Open reads the manifest of a backup directory. The error matches fs.ErrNotExist if there is none.
func Open(fileSystem vfs.FS, directory string) (*Reader, error) {
	manifest, err := readManifest(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	return &Reader{Manifest: manifest, fileSystem: fileSystem, directory: directory}, nil
}

// MaterializeGroup writes a group's latest rows to db, which must hold none under multiraft.KeyPrefix(groupID).
// It loads machine from the snapshot and applies the log through it, so machine ends with that state published.
// It writes no Raft state, and the caller must flush db. After an error, db may hold a part of the rows.
//
// The result describes the copy that was read, which is newer than r.Groups[groupID] if a backup has replaced that.
func (r *Reader) MaterializeGroup(
	ctx context.Context, groupID protocol.GroupID, db *pebble.DB, machine multiraft.StateMachine,
) (Group, error) {
	files, err := r.openGroup(groupID)
	if err != nil {
		return Group{}, err
	}
	defer files.close()
	err = readRecords(ctx, files.snapshot, files.group.Snapshot, func(rows []byte) error {
		return multiraft.WriteExportedRows(db, groupID, rows)
	})
	if err != nil {
		return Group{}, err
	}
	err = machine.Load(db)
	if err != nil {
		return Group{}, err
	}
	err = readRecords(ctx, files.log, files.group.Log, func(entries []byte) error {
		return multiraft.ApplyExportedEntries(db, machine, entries)
	})
	return files.group, err
}

// ReadMap returns the complete cluster map in the control group's copy, with the secrets of the access keys.
func (r *Reader) ReadMap(ctx context.Context) (*protocol.ClusterMap, error) {
	options := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: errorLogger{pebble.DefaultLogger}}
	db, err := pebble.Open("", options)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	machine := control.NewStateMachine(nil, func(*protocol.ClusterMap) {})
	_, err = r.MaterializeGroup(ctx, protocol.ControlGroupID, db, machine)
	if err != nil {
		return nil, err
	}
	if machine.View() == nil {
		return nil, fmt.Errorf("%w: the copy of the control group holds no cluster map", ErrCorrupt)
	}
	return machine.View().Delta(0), nil
}

// errorLogger drops Pebble's informational messages.
type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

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
	for {
		files, openErr := r.openFiles(group)
		if !errors.Is(openErr, fs.ErrNotExist) {
			return files, openErr
		}
		latest, err := readManifest(r.fileSystem, r.directory)
		successor, exists := latest.Groups[groupID]
		if !exists || (latest.GenesisID != r.GenesisID) || (successor.Snapshot == group.Snapshot) {
			return groupFiles{}, errors.Join(fmt.Errorf("%w: %w", ErrCorrupt, openErr), err)
		}
		group = successor
	}
}

func (r *Reader) openFiles(group Group) (groupFiles, error) {
	snapshot, err := r.fileSystem.Open(r.fileSystem.PathJoin(r.directory, group.Snapshot.Name))
	if err != nil {
		return groupFiles{}, err
	}
	log, err := r.fileSystem.Open(r.fileSystem.PathJoin(r.directory, group.Log.Name))
	if err != nil {
		return groupFiles{}, errors.Join(err, snapshot.Close())
	}
	return groupFiles{group: group, snapshot: snapshot, log: log}, nil
}
