package backup

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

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
