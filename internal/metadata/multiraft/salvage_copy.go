package multiraft

// A salvage copies the rows in key order, and empties each table of the source once the copy has all of its keys. So it
// fits into the disk's reserve. The copy's own last key is the only record of the progress, and cannot be ahead of it.
// A table with rows of a damaged replica is never emptied: see retained_tables.go.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
)

// salvageStepMemTableCount is the size of the rows that are copied before space is returned.
const salvageStepMemTableCount = 8

// databaseCopy copies the database in damagedDirectoryName to Host.db.
type databaseCopy struct {
	host *Host
	// copiedKey is the last key in Host.db, or nil. Each row up to it is there, unless its replica is damaged.
	copiedKey []byte
	// emptiedKey is the copiedKey up to which this process has emptied the source's tables.
	emptiedKey []byte
	// damagedSpans holds the key range of each damaged replica up to copiedKey.
	damagedSpans []pebble.KeyRange
}

// copyReplicas leaves each replica with all of its rows, or with none and a damage record.
func (c *databaseCopy) copyReplicas() error {
	err := filesystem.RemoveUnusedDatabaseFiles(c.host.options.FS, c.host.getPath(damagedDirectoryName))
	if err != nil {
		return err
	}
	iterator, err := c.host.db.NewIter(nil)
	if err != nil {
		return err
	}
	if iterator.Last() {
		c.copiedKey = bytes.Clone(iterator.Key())
	}
	err = iterator.Close()
	if err != nil {
		return err
	}
	groupLogs := c.host.loop.log.Groups()
	// The keys start with the big-endian group ID.
	for _, groupID := range slices.Sorted(maps.Keys(groupLogs)) {
		err := c.copyReplica(groupLogs[groupID].Replica)
		if err != nil {
			return fmt.Errorf("copy group %d: %w", groupID, err)
		}
	}
	return nil
}

func (c *databaseCopy) copyReplica(replica raftlog.Replica) error {
	span := getGroupSpan(replica.GroupID)
	damagedID, err := readReplicaRecord(c.host.db, makeDamageKey(replica.GroupID))
	isDamaged := damagedID == replica.ReplicaID
	if isDamaged {
		c.damagedSpans = append(c.damagedSpans, span)
	}
	isDone := isDamaged || (bytes.Compare(c.copiedKey, span.End) >= 0)
	for isFirstStep := true; (err == nil) && !isDone; isFirstStep = false {
		isDone, err = c.copyStep(replica, isFirstStep)
	}
	return err
}

// copyStep opens the source each time, because Pebble keeps tables open, and an open file keeps its space.
// The first step reads all remaining rows of replica, so that damage is found before any of its tables is emptied.
func (c *databaseCopy) copyStep(replica raftlog.Replica, isFirstStep bool) (isDone bool, err error) {
	h := c.host
	options := h.makeDatabaseOptions()
	options.ReadOnly = true
	// It would refuse the emptied tables. Reading one is a corruption error, so no row can be omitted silently.
	options.DisableConsistencyCheck = true
	// The iterators return the same errors.
	options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {}
	options.EventListener.BackgroundError = func(error) {}
	source, err := filesystem.OpenDatabase(h.getPath(damagedDirectoryName), options)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	tables := &incomingSnapshot{host: h}
	defer tables.discard()
	span := getGroupSpan(replica.GroupID)
	if bytes.Compare(c.copiedKey, span.Start) >= 0 {
		span.Start = append(slices.Clip(c.copiedKey), 0)
	}
	if isFirstStep {
		err = verifyRows(source, span)
	}
	if err == nil {
		isDone, err = c.readRows(source, span, tables)
	}
	if errors.Is(err, ErrUnreadableTable) || pebble.IsCorruptionError(err) {
		h.options.Logger.Error("a damaged replica is not copied", "group_id", replica.GroupID, "error", err)
		return true, c.recordDamage(replica, source)
	}
	if err == nil {
		err = tables.closeTable()
	}
	if (err != nil) || (len(tables.paths) == 0) {
		return isDone, err
	}
	return isDone, c.finishStep(source, tables.lastKey, h.db.Ingest(context.Background(), tables.paths))
}

// verifyRows returns the first error in reading the rows in span.
func verifyRows(source *pebble.DB, span pebble.KeyRange) error {
	iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		_, err := iterator.ValueAndErr()
		if err != nil {
			_ = iterator.Close() // It repeats err.
			return err
		}
	}
	return iterator.Close()
}

// readRows writes one step of the rows in span to tables. isDone means that none is left.
func (c *databaseCopy) readRows(
	source *pebble.DB, span pebble.KeyRange, tables *incomingSnapshot,
) (isDone bool, err error) {
	iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return false, err
	}
	defer func() {
		closeErr := iterator.Close()
		if err == nil {
			err = closeErr
		}
	}()
	stepBytes := uint64(salvageStepMemTableCount * c.host.options.Sizes.MemTableBytes)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if tables.getWrittenBytes() >= stepBytes {
			return false, nil
		}
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = tables.writeRow(iterator.Key(), value)
		}
		if err != nil {
			return false, err
		}
		tables.lastKey = append(tables.lastKey[:0], iterator.Key()...)
	}
	return true, nil
}

// recordDamage atomically replaces the copied rows of replica by a damage record.
func (c *databaseCopy) recordDamage(replica raftlog.Replica, source *pebble.DB) error {
	tables := &incomingSnapshot{host: c.host}
	defer tables.discard()
	key, err := writeDamageRows(tables, replica, source)
	if err == nil {
		err = tables.closeTable()
	}
	if err == nil {
		err = c.retainCopiedTables(getGroupSpan(replica.GroupID))
	}
	if err != nil {
		return err
	}
	_, err = c.host.db.IngestAndExcise(context.Background(), tables.paths, nil, nil, getGroupSpan(replica.GroupID))
	c.damagedSpans = append(c.damagedSpans, getGroupSpan(replica.GroupID))
	return c.finishStep(source, key, err)
}

// writeDamageRows writes the damage record of replica, and its history record if that is readable and comparable.
func writeDamageRows(tables *incomingSnapshot, replica raftlog.Replica, source *pebble.DB) (lastKey []byte, err error) {
	damageKey := makeDamageKey(replica.GroupID)
	damageRecord := codec.AppendUints(nil, comparisonVersion, replica.ReplicaID)
	historyKey := makeHistoryKey(replica.GroupID)
	encodedHistory := readIntactValue(source, historyKey)
	state, err := decodeAppliedState(readIntactValue(source, makeGroupKey(replica.GroupID, keyTagAppliedState)))
	if (err != nil) || (encodedHistory == nil) || !slices.Contains(state.configuration.replicaIDs, replica.ReplicaID) {
		return damageKey, tables.writeRow(damageKey, damageRecord)
	}
	err = tables.writeRow(damageKey, codec.AppendUints(damageRecord, state.index))
	if err != nil {
		return nil, err
	}
	return historyKey, tables.writeRow(historyKey, encodedHistory)
}

// readIntactValue returns nil if key is absent or unreadable.
func readIntactValue(source *pebble.DB, key []byte) []byte {
	value, closer, err := source.Get(key)
	if err != nil {
		return nil
	}
	defer closer.Close()
	return bytes.Clone(value)
}

// retainCopiedTables durably links the copy's tables that overlap span into the source's directory. If a read fails
// after the first step of a replica, they hold the only copy of the rows whose source tables have been emptied.
func (c *databaseCopy) retainCopiedTables(span pebble.KeyRange) error {
	h := c.host
	fileSystem := h.options.FS
	levels, err := h.db.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End))
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		path := fileSystem.PathJoin(h.getPath(copyDirectoryName), table.BackingSSTNum.String()+".sst")
		linkName := fmt.Sprintf("copied-%016x.sst", newRandomID())
		err := vfs.LinkOrCopy(fileSystem, path, fileSystem.PathJoin(h.getPath(damagedDirectoryName), linkName))
		if err != nil {
			return err
		}
	}
	return filesystem.SyncDirectory(fileSystem, h.getPath(damagedDirectoryName))
}

// finishStep follows an ingestion that ends with lastKey. If that is durable, it empties the tables which it completes.
func (c *databaseCopy) finishStep(source *pebble.DB, lastKey []byte, ingestErr error) error {
	h := c.host
	// Pebble reports a failed manifest write only to its logger.
	err := errors.Join(ingestErr, h.Err())
	if err != nil {
		return err
	}
	c.copiedKey = lastKey
	largestKeys, err := listLargestKeys(source, c.damagedSpans)
	if err != nil {
		return err
	}
	for name, largestKey := range largestKeys {
		if (bytes.Compare(largestKey, c.emptiedKey) <= 0) || (bytes.Compare(largestKey, c.copiedKey) > 0) {
			continue
		}
		// The file stays, since Pebble cannot list the tables of a database that lacks one.
		err := filesystem.ReplaceFile(h.options.FS, h.options.FS.PathJoin(h.getPath(damagedDirectoryName), name), nil)
		if err != nil {
			return err
		}
	}
	c.emptiedKey = c.copiedKey
	return nil
}

// listLargestKeys maps the name of each table file to the largest key of the tables that it backs.
// It omits each file with a table that overlaps one of omittedSpans.
func listLargestKeys(db *pebble.DB, omittedSpans []pebble.KeyRange) (map[string][]byte, error) {
	levels, err := db.SSTables()
	if err != nil {
		return nil, err
	}
	largestKeys := map[string][]byte{}
	var omittedNames []string
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + ".sst"
		if bytes.Compare(table.Largest.UserKey, largestKeys[name]) > 0 {
			largestKeys[name] = table.Largest.UserKey
		}
		overlapsTable := func(span pebble.KeyRange) bool {
			return (bytes.Compare(table.Smallest.UserKey, span.End) < 0) &&
				(bytes.Compare(table.Largest.UserKey, span.Start) >= 0)
		}
		if slices.ContainsFunc(omittedSpans, overlapsTable) {
			omittedNames = append(omittedNames, name)
		}
	}
	for _, name := range omittedNames {
		delete(largestKeys, name)
	}
	return largestKeys, nil
}
