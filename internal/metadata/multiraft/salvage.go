package multiraft

// A damaged table costs only the replicas whose rows cannot be read. The next Open copies all others to a new database.
// See docs/formats/raft.md#damaged-tables, and damaged_replica.go for the replicas that were not copied.

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
)

const (
	// damagedDirectoryName holds the database from ScheduleSalvage until its copy is durable.
	damagedDirectoryName = "damaged"
	// salvagedDirectoryName holds it during its deletion.
	salvagedDirectoryName = "salvaged"
)

// ErrDamagedTable is an ErrCorrupt after which the directory may be used again, following ScheduleSalvage.
var ErrDamagedTable = fmt.Errorf("%w: a table is damaged", ErrCorrupt)

// ScheduleSalvage makes the next Open of a closed store replace its database by a copy of the readable replicas.
// The peers must have Revision3, because they restore the other replicas.
func ScheduleSalvage(fileSystem vfs.FS, directory string) error {
	statePath := fileSystem.PathJoin(directory, stateDirectoryName)
	damagedPath := fileSystem.PathJoin(directory, damagedDirectoryName)
	_, err := fileSystem.Stat(damagedPath)
	if err == nil {
		return nil // The unfinished copy was damaged, and is repeated.
	}
	err = fileSystem.Rename(statePath, damagedPath)
	if err != nil {
		return err
	}
	return filesystem.SyncDirectory(fileSystem, directory)
}

// openOrSalvageDatabase opens the database, and first carries out a scheduled salvage.
func (h *Host) openOrSalvageDatabase() error {
	fileSystem := h.options.FS
	err := fileSystem.RemoveAll(h.getPath(salvagedDirectoryName))
	if err != nil {
		return err
	}
	if !h.hasFile(damagedDirectoryName) {
		return h.openDatabase()
	}
	err = fileSystem.RemoveAll(h.getPath(stateDirectoryName))
	if err == nil {
		err = h.openDatabase()
	}
	if err == nil {
		err = h.copyReadableReplicas()
	}
	if err == nil {
		err = fileSystem.Rename(h.getPath(damagedDirectoryName), h.getPath(salvagedDirectoryName))
	}
	if err == nil {
		err = filesystem.SyncDirectory(fileSystem, h.options.Directory)
	}
	if err != nil {
		return fmt.Errorf("salvage the damaged database: %w", err)
	}
	return fileSystem.RemoveAll(h.getPath(salvagedDirectoryName))
}

func (h *Host) copyReadableReplicas() (err error) {
	options := h.makeDatabaseOptions()
	options.ReadOnly = true
	// The iterators return the same errors.
	options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {}
	options.EventListener.BackgroundError = func(error) {}
	source, err := filesystem.OpenDatabase(h.getPath(damagedDirectoryName), options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	for _, groupLog := range h.loop.log.Groups() {
		err := h.copyReplica(source, groupLog.Replica)
		if err != nil {
			return fmt.Errorf("copy group %d: %w", groupLog.GroupID, err)
		}
	}
	return h.flushDatabase()
}

// copyReplica copies all rows of a replica, or none and a damage record.
func (h *Host) copyReplica(source *pebble.DB, replica raftlog.Replica) error {
	span := getGroupSpan(replica.GroupID)
	iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	tables := &incomingSnapshot{host: h}
	defer tables.discard()
	for iterator.First(); iterator.Valid() && (err == nil); iterator.Next() {
		var value []byte
		value, err = iterator.ValueAndErr()
		if err == nil {
			err = tables.writeRow(iterator.Key(), value)
		}
	}
	readErr := iterator.Close()
	isUnreadable := errors.Is(errors.Join(err, readErr), ErrUnreadableTable)
	if isUnreadable || pebble.IsCorruptionError(readErr) || pebble.IsCorruptionError(err) {
		h.options.Logger.Error("discarding the rows of a damaged replica", "group_id", replica.GroupID,
			"error", errors.Join(err, readErr))
		record := codec.AppendUints(nil, comparisonVersion, replica.ReplicaID)
		return h.db.Set(makeDamageKey(replica.GroupID), record, pebble.NoSync)
	}
	err = errors.Join(err, readErr, tables.closeTable())
	if (err != nil) || (len(tables.paths) == 0) {
		return err
	}
	return h.db.Ingest(context.Background(), tables.paths)
}
