package filesystem

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// RemoveUnusedDatabaseFiles removes the files that every writable pebble.Open creates again, and that can only make it
// fail: the logs, which are empty with DisableWAL, and the options, which have no checksum. Open would flush the logs,
// and it retries a failed flush for ever.
func RemoveUnusedDatabaseFiles(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if strings.HasSuffix(name, ".log") || strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
		}
	}
	return err
}

// OpenDatabase is pebble.Open for a database with DisableWAL, in an existing directory. It refuses damage that
// Pebble would accept, and pebble.IsCorruptionError matches its error if a file is damaged or missing.
//
// The database may lack its latest flushes, because Pebble takes a damaged manifest record for a torn one.
// It then has the exact state of an earlier flush, which its owner must detect or replay from.
func OpenDatabase(directory string, options *pebble.Options) (*pebble.DB, error) {
	// A writable database starts compactions at once, which would overwrite the evidence.
	err := verifyDatabase(directory, options)
	if isDatabaseFileDamaged(err) {
		return nil, fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	if err != nil {
		return nil, err
	}
	return pebble.Open(directory, options)
}

// isDatabaseFileDamaged matches the errors of pebble.Open that prove damage, but that Pebble does not mark as such.
func isDatabaseFileDamaged(err error) bool {
	isTableTruncated := (err != nil) && strings.Contains(err.Error(), "object size mismatch")
	return isTableTruncated || errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine)
}

// verifyDatabase requires that the next write gets a higher sequence number than every stored row.
//
// The first record of a manifest lists the tables, and only later ones hold the last sequence number. If the second
// is damaged, Pebble numbers from the start again: the stored rows are invisible at first, and later hide newer ones.
func verifyDatabase(directory string, options *pebble.Options) error {
	readOnlyOptions := options.Clone()
	readOnlyOptions.ReadOnly = true
	// A scheduler serves one database only, and the goroutine of the default one outlives a failed Open.
	scheduler := pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	readOnlyOptions.Experimental.CompactionScheduler = scheduler
	db, err := pebble.Open(directory, readOnlyOptions)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(verifySequenceNumbers(db), db.Close())
}

func verifySequenceNumbers(db *pebble.DB) error {
	// Pebble exposes its next sequence number only as that of a snapshot.
	snapshot := db.NewSnapshot()
	defer snapshot.Close()
	nextNumber := db.Metrics().Snapshots.EarliestSeqNum
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	for _, tables := range levels {
		for _, table := range tables {
			if table.LargestSeqNum >= nextNumber {
				return fmt.Errorf("%w: table %s has sequence number %d, but the manifest continues at %d",
					pebble.ErrCorruption, table.FileNum, table.LargestSeqNum, nextNumber)
			}
		}
	}
	return nil
}
