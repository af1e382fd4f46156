package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// keyDigestSize is the number of bytes of the object key's SHA-256 that end the row key of an outcome or a closed
// upload from Revision3 on. Keys with an equal scope can be constructed.
const keyDigestSize = 16

// uncertainAbortFingerprint marks the abort of a write that a lost entry may have committed. Other aborts have 0.
// It refuses every later try, but a caller that only asks for the outcome does not get it.
const uncertainAbortFingerprint = 1

func isUncertainAbort(recorded *row.Outcome) bool {
	return (recorded.GetOutcome().GetKind() == protocol.OutcomeKind_OUTCOME_KIND_ABORTED) &&
		(recorded.Fingerprint == uncertainAbortFingerprint)
}

func (k rowKey) addKeyDigest(key string) rowKey {
	// A conversion would allocate for a key above 32 bytes.
	var buffer [256]byte
	digest := sha256.Sum256(append(buffer[:0], key...))
	return k.addBytes(digest[:keyDigestSize])
}

// writeRecord locates the outcome row of one write ID.
type writeRecord struct {
	id           []byte
	key          rowKey
	issuedUnixMs int64
	// isV7 means that the row's key begins with its issue time. Other rows need an expiry row.
	isV7 bool
	// keyWithoutDigest is the key of a row from before Revision3. It is nil if key has that form.
	keyWithoutDigest rowKey
}

// getRecentID returns the ID of a UUIDv7's row in recentIDs. It has the key's scope, since a batch shares its write ID.
func (p keyspace) getRecentID(write writeRecord) []byte {
	return p.trimTable(write.key)[:protocol.UUIDSize+hashedScopeSize]
}

func (t *transaction) locateWrite(bucketID protocol.BucketID, key string, write *protocol.Write) writeRecord {
	return t.locateWriteAtRevision(bucketID, key, write, t.getRevision())
}

func (p keyspace) locateWriteAtRevision(
	bucketID protocol.BucketID, key string, write *protocol.Write, revision uint32,
) writeRecord {
	issuedUnixMs, isV7 := protocol.ParseUUIDv7Time(write.Id)
	table := tableOutcomesV7
	if !isV7 {
		table = tableOutcomesV8
		issuedUnixMs = write.IssuedUnixMs
	}
	record := writeRecord{
		id: write.Id, key: p.makeKey(table).addBytes(write.Id).addScope(bucketID, key), issuedUnixMs: issuedUnixMs,
		isV7: isV7,
	}
	if revision >= protocol.Revision3 {
		record.keyWithoutDigest = slices.Clip(record.key)
		record.key = record.key.addKeyDigest(key)
	}
	return record
}

// readOutcome fills recorded and returns the key of its row, or returns nil.
func (r *reader) readOutcome(write writeRecord, recorded *row.Outcome) rowKey {
	for _, key := range []rowKey{write.key, write.keyWithoutDigest} {
		if (key != nil) && r.getRow(key, recorded) {
			return key
		}
	}
	return nil
}

// computeFingerprint identifies what a write does, apart from where its bytes are. object is nil for a delete.
func computeFingerprint(object *protocol.Object, condition *protocol.Condition) uint64 {
	encoded := make([]byte, 0, 128)
	for _, flag := range []bool{object != nil, condition.GetIfAbsent(), condition.GetIfExists()} {
		encoded = append(encoded, 0)
		if flag {
			encoded[len(encoded)-1] = 1
		}
	}
	encoded = binary.BigEndian.AppendUint64(encoded, object.GetSize())
	encoded = binary.BigEndian.AppendUint64(encoded, condition.GetIfVersion())
	for _, field := range []string{string(object.GetChecksum()), condition.GetIfEtag(), condition.GetIfNotEtag()} {
		encoded = append(append(encoded, byte(len(field))), field...)
	}
	return xxh3.Hash(encoded)
}

func newWriteExpiredError(write writeRecord) *protocol.Error {
	return protocol.Errorf(
		protocol.Code_WRITE_ID_EXPIRED,
		"write ID %x was issued at Unix time %d ms, before the retention period, so its outcome is unknown", write.id,
		write.issuedUnixMs,
	)
}

// findOutcome returns the recorded outcome, or nil if the write may still be decided.
func (t *transaction) findOutcome(write writeRecord) (*row.Outcome, *protocol.Error) {
	if write.issuedUnixMs < t.computeOldestWriteMs() {
		return nil, newWriteExpiredError(write)
	}
	futureError := t.checkIssueTime("write", write.id, write.issuedUnixMs)
	if write.isV7 && !t.recentWrites.mayHaveRow(t.getRecentID(write)) {
		return nil, futureError
	}
	recorded := &row.Outcome{}
	write.key = t.readOutcome(write, recorded)
	if write.key == nil {
		return nil, futureError
	}
	if !write.isV7 && write.issuedUnixMs > recorded.IssuedUnixMs && futureError == nil {
		// A duplicate of this retry passes the horizon for longer than the first request does.
		t.deleteRow(t.makeExpiryKey(write, recorded.IssuedUnixMs))
		t.recordOutcome(write, recorded.Fingerprint, recorded.Outcome)
	}
	return recorded, nil
}

// replayOutcome sets the result to the write's recorded outcome, if it has one.
func (t *transaction) replayOutcome(write writeRecord, fingerprint uint64) (isDecided bool, _ *protocol.Error) {
	recorded, err := t.findOutcome(write)
	if recorded == nil {
		return false, err
	}
	if recorded.Outcome.GetKind() != protocol.OutcomeKind_OUTCOME_KIND_ABORTED && recorded.Fingerprint != fingerprint {
		return false, protocol.Errorf(
			protocol.Code_WRITE_ID_CONFLICT, "write ID %x was used with another operation, content or condition",
			write.id,
		)
	}
	t.result.Outcome = recorded.Outcome
	return true, nil
}

// recordOutcome makes outcome the permanent result of the write.
func (t *transaction) recordOutcome(write writeRecord, fingerprint uint64, outcome *protocol.Outcome) {
	t.result.Outcome = outcome
	t.buffers.outcome = row.Outcome{Outcome: outcome, Fingerprint: fingerprint}
	recorded := &t.buffers.outcome
	if write.isV7 {
		t.recentWrites.addID(t.getRecentID(write))
	} else {
		recorded.IssuedUnixMs = write.issuedUnixMs
		if t.getRevision() >= protocol.Revision1 {
			// A retry may carry a new issue time, so the row must last for the retention period from now,
			// however far behind the writer's clock is.
			recorded.IssuedUnixMs = max(write.issuedUnixMs, t.state.ClockUnixMs)
		}
		t.setBytes(t.makeExpiryKey(write, recorded.IssuedUnixMs), nil)
	}
	t.setRow(write.key, recorded)
}

func (t *transaction) makeExpiryKey(write writeRecord, issuedUnixMs int64) rowKey {
	return t.makeKey(tableOutcomeExpiries).addUnixMilli(issuedUnixMs).addBytes(t.trimTable(write.key))
}

// expireOutcomes drops the UUIDv8 outcomes below the horizon.
func (t *transaction) expireOutcomes() {
	t.processQueue(queueOutcomeExpiries, rowKey{}.addUnixMilli(t.state.HorizonUnixMs),
		func(position, _ []byte, _ *int) bool {
			t.deleteRow(t.makeKey(tableOutcomesV8).addBytes(position[unixMilliSize:]))
			return true
		})
}

func (t *transaction) applyResolveWrite(resolve *protocol.ResolveWrite) *protocol.Error {
	write := t.locateWrite(t.command.BucketId, t.command.Key, resolve.Write)
	recorded, err := t.findOutcome(write)
	if err != nil {
		return err
	}
	// A refusal is the result of a try, so it decides the write as a repeated commit would.
	isRefusal := (t.command.Revision >= protocol.Revision3) && (len(resolve.Receipt) > 0)
	if isUncertainAbort(recorded) && !isRefusal {
		return t.newLostOutcomeError(write)
	}
	if recorded != nil {
		t.result.Outcome = recorded.Outcome
		return nil
	}
	if t.getRevision() >= protocol.Revision1 {
		err := t.checkBucket()
		if err != nil {
			return err
		}
	}
	var fingerprint uint64
	if t.mayHaveLostOutcome(write) {
		if !isRefusal {
			return t.newLostOutcomeError(write)
		}
		fingerprint = uncertainAbortFingerprint
	}
	outcome := &protocol.Outcome{Kind: protocol.OutcomeKind_OUTCOME_KIND_ABORTED}
	if isRefusal {
		outcome.Receipt = resolve.Receipt
	}
	t.recordOutcome(write, fingerprint, outcome)
	return nil
}

func (t *transaction) newLostOutcomeError(write writeRecord) *protocol.Error {
	return protocol.Errorf(protocol.Code_WRITE_ID_EXPIRED,
		"the outcome of write ID %x is unknown: shard %d was recovered from a copy that may lack it", write.id, t.id)
}

// GetOutcome returns a write's recorded outcome, or one of kind UNRECORDED. It does not fence the write.
func (s *Shard) GetOutcome(db *pebble.DB, request *protocol.GetOutcomeRequest) (*protocol.Outcome, error) {
	err := validateWrite(request.Write)
	if err != nil {
		return nil, err
	}
	return runQuery(s, db, func(r *reader) (*protocol.Outcome, error) {
		write := r.locateWriteAtRevision(request.BucketId, request.Key, request.Write, protocol.LatestRevision)
		recorded := &row.Outcome{Outcome: &protocol.Outcome{}}
		if (r.readOutcome(write, recorded) != nil) && !isUncertainAbort(recorded) {
			return recorded.Outcome, nil
		}
		if write.issuedUnixMs < s.GetStats().HorizonUnixMs {
			return nil, newWriteExpiredError(write)
		}
		_, err := s.checkQueriedBucket(request.BucketId)
		if err != nil {
			return nil, err
		}
		return &protocol.Outcome{}, nil
	})
}
