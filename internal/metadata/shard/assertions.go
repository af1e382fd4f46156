package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// checker asserts a transaction's invariants, if invariants.Enabled. It reads past the row cache
// and recentIDs, so it also catches a decision that they got wrong.
type checker struct {
	reader
	transaction *transaction
}

func (t *transaction) newChecker() *checker {
	return &checker{reader: reader{keyspace: t.keyPrefix, source: t.batch}, transaction: t}
}

// assert ignores condition after a failed read, which looks like an absent row.
func (c *checker) assert(condition bool, format string, arguments ...any) {
	t := c.transaction
	if !condition && (c.err == nil) && (t.err == nil) {
		invariants.Assert(false, "shard %d, entry %d: "+format, append([]any{t.id, t.index}, arguments...)...)
	}
}

// checkWrite precedes the write of a row.
func (c *checker) checkWrite(key rowKey, value []byte) {
	table := c.getTable(key)
	position := c.trimTable(key)
	queue := slices.Index(queueTables[:], table)
	if queue >= 0 {
		processed := c.transaction.state.Cursors[queue].Processed
		c.assert(bytes.Compare(position, processed) >= 0, "row %x is below its queue's cursor %x", key, processed)
	}
	switch table {
	case tableVersions:
		c.checkVersion(key, value)
	case tableOutcomesV7, tableOutcomesV8:
		c.checkOutcome(key, value)
	case tableAttempts:
		c.assert(!c.hasDeadRow(position), "dead attempt %x is accepted", position)
	case tableDeadAttempts:
		c.assert(c.getAttempt(position) == nil, "accepted attempt %x is marked dead", position)
	case tableDeletes:
		c.checkDeletes(protocol.DiskID(binary.BigEndian.Uint32(position)), value)
	default:
	}
}

func (c *checker) checkVersion(key rowKey, value []byte) {
	t := c.transaction
	var previous, next row.Version
	c.getRow(key, &previous)
	c.decodeRow(key, value, &next)
	previousNumber := previous.Object.GetVersion()
	number := next.Object.GetVersion()
	isNew := (number == t.index) && (number > previousNumber)
	c.assert(isNew || (number == previousNumber), "row %q goes from version %d to %d", key, previousNumber, number)
	bucketID := protocol.BucketID(binary.BigEndian.Uint32(c.trimTable(key)))
	c.assert(!t.buckets[bucketID].GetIsSealed(), "row %q is written to sealed bucket %d", key, bucketID)
}

func (c *checker) checkOutcome(key rowKey, value []byte) {
	var previous, next row.Outcome
	c.decodeRow(key, value, &next)
	if c.getRow(key, &previous) {
		c.assert(previous.Outcome.EqualVT(next.Outcome),
			"outcome %x changes from %v to %v", key, previous.Outcome, next.Outcome)
	}
}

func (c *checker) checkDeletes(diskID protocol.DiskID, fragmentIDs []byte) {
	for id := range slices.Chunk(fragmentIDs, protocol.FragmentIDSize) {
		verdict := c.computeVerdict(diskID, protocol.FragmentID(id), func() *row.State { return c.transaction.state })
		c.assert(verdict == protocol.Verdict_VERDICT_DEAD,
			"fragment %x on disk %d is queued for deletion with verdict %s", id, diskID, verdict)
	}
}

// checkRowDeletion precedes the deletion of a row.
func (c *checker) checkRowDeletion(key rowKey) {
	if c.getTable(key) != tableAttempts {
		return
	}
	attemptID := c.trimTable(key)
	objectKey := c.getAttempt(attemptID).GetKey()
	current := c.getVersion(protocol.AttemptID(attemptID).BucketID(), objectKey)
	c.assert(!bytes.Equal(current.GetStripe().GetAttemptId(), attemptID),
		"attempt %x is dropped while key %q references it", attemptID, objectKey)
}

// checkEntry follows the application of a valid command.
func (c *checker) checkEntry() {
	t := c.transaction
	bucket := t.buckets[t.command.BucketId]
	c.assert(bucket.GetObjectCount() <= min(t.stats.ObjectCount, t.index*protocol.MaxBatchMembers),
		"bucket %d has %d of the shard's %d objects", t.command.BucketId, bucket.GetObjectCount(), t.stats.ObjectCount)
	version := c.getVersion(t.command.BucketId, t.command.Key)
	if bucket.GetObjectCount() == 0 {
		c.assert((version == nil) && (bucket.GetObjectBytes() == 0),
			"bucket %d counts no object, but has %d bytes and row %v",
			t.command.BucketId, bucket.GetObjectBytes(), version)
	}
	stripe := version.GetStripe()
	if stripe != nil {
		accepted := c.getAttempt(stripe.AttemptId).GetStripe()
		c.assert(stripe.EqualVT(accepted), "key %q has stripe %v, its attempt has %v", t.command.Key, stripe, accepted)
	}
}
