package multiraft

// A damaged table costs only the replicas whose rows cannot be read. The next Open copies all others to a new database.
// See docs/internals/formats/raft.md#damaged-tables, and damaged_replica.go for the replicas that were not copied.

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const (
	// damagedDirectoryName holds the database from ScheduleSalvage until its copy is durable.
	damagedDirectoryName = "damaged"
	// salvagedDirectoryName holds it until the copy has taken its place. See retained_tables.go for the rest.
	salvagedDirectoryName = "salvaged"
	// copyDirectoryName holds the new database until it is complete. No replica runs on it.
	copyDirectoryName = "copy"
)

// ErrDamagedTable is an ErrCorrupt after which the directory may be used again, following ScheduleSalvage.
var ErrDamagedTable = fmt.Errorf("%w: a table is damaged", ErrCorrupt)

// ScheduleSalvage makes the next Open of a closed store replace its database by a copy of the readable replicas.
func ScheduleSalvage(fileSystem vfs.FS, directory string) error {
	statePath := fileSystem.PathJoin(directory, stateDirectoryName)
	damagedPath := fileSystem.PathJoin(directory, damagedDirectoryName)
	_, err := fileSystem.Stat(damagedPath)
	if err == nil {
		return nil // The next Open continues the unfinished salvage.
	}
	err = fileSystem.Rename(statePath, damagedPath)
	if err != nil {
		return err
	}
	return filesystem.SyncDirectory(fileSystem, directory)
}

// openOrSalvageDatabase opens the database, and first carries out or continues a scheduled salvage.
func (h *Host) openOrSalvageDatabase() error {
	err := h.finishSalvage()
	if err != nil {
		return fmt.Errorf("salvage the damaged database: %w", err)
	}
	return h.openDatabase(stateDirectoryName)
}

func (h *Host) finishSalvage() error {
	isScheduled, err := h.hasAnyFile(damagedDirectoryName)
	if isScheduled {
		err = h.copyDamagedDatabase()
	}
	if err != nil {
		return err
	}
	hasCopy, copyErr := h.hasAnyFile(copyDirectoryName)
	isCopyComplete, salvagedErr := h.hasAnyFile(salvagedDirectoryName)
	err = errors.Join(copyErr, salvagedErr)
	switch {
	case err != nil:
		return err
	case hasCopy && !isCopyComplete:
		return fmt.Errorf("%w: %s/ is incomplete, and %s/ is missing", ErrCorrupt, copyDirectoryName,
			damagedDirectoryName)
	case !isCopyComplete:
		return nil
	}
	// Each rename is durable before the next step, even if an earlier process has made it.
	fileSystem := h.options.FS
	err = filesystem.SyncDirectory(fileSystem, h.options.Directory)
	if (err == nil) && hasCopy {
		err = fileSystem.Rename(h.getPath(copyDirectoryName), h.getPath(stateDirectoryName))
	}
	if err == nil {
		err = filesystem.SyncDirectory(fileSystem, h.options.Directory)
	}
	if err != nil {
		return err
	}
	retainedName := fmt.Sprintf("%s%016x", retainedDirectoryPrefix, newRandomID())
	return fileSystem.Rename(h.getPath(salvagedDirectoryName), h.getPath(retainedName))
}

// copyDamagedDatabase completes the copy, and records that by renaming its source.
func (h *Host) copyDamagedDatabase() error {
	// The rename of ScheduleSalvage must be durable before a table is emptied.
	err := filesystem.SyncDirectory(h.options.FS, h.options.Directory)
	if err == nil {
		err = h.changeCopy((&databaseCopy{host: h}).copyReplicas)
	}
	if err == nil {
		err = h.changeCopy(h.rotateManifest)
	}
	if err != nil {
		return err
	}
	return h.options.FS.Rename(h.getPath(damagedDirectoryName), h.getPath(salvagedDirectoryName))
}

// changeCopy runs change while Host.db is the new database.
func (h *Host) changeCopy(change func() error) error {
	err := h.openDatabase(copyDirectoryName)
	if err == nil {
		err = change()
	}
	if err != nil {
		return err
	}
	db := h.db
	h.db = nil
	return errors.Join(db.Close(), h.Err())
}

// rotateManifest makes the first change after an open, for which Pebble writes a manifest that lists all tables in one
// record. With one record for each step, the loss of the last records would leave a replica with some of its rows.
func (h *Host) rotateManifest() error {
	unusedKey := []byte{0}
	err := h.db.Delete(unusedKey, pebble.NoSync)
	if err != nil {
		return err
	}
	return h.flushDatabase()
}
