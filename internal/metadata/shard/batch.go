package shard

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A batch applies each of its members as the command for that key alone, so every rule is written once. The members
// share the entry's log index. Therefore a row that is keyed by a version also needs the key's digest.

// minSeekedMemberCount is the number of keys from which an iterator costs less than their reads, which use filters.
const minSeekedMemberCount = 8

func validateBatch(command *protocol.Command) error {
	memberCount := command.CountMembers()
	switch {
	case command.Revision < protocol.Revision4:
		return newInvalidError("a batch needs v0.5.0 on every metadata server")
	case (memberCount == 0) || (memberCount > protocol.MaxBatchMembers):
		return newInvalidError("batch has %d members, expected 1 to %d", memberCount, protocol.MaxBatchMembers)
	case command.Key != command.GetMemberKey(0):
		return newInvalidError("batch has key %.100q, expected that of its first member", command.Key)
	}
	previousKey := ""
	for range command.SelectMembers() {
		err := cmp.Or(protocol.ValidateKey(command.Key), validateKeyOperation(command))
		if err != nil {
			return err
		}
		if command.Key <= previousKey {
			return newInvalidError("member %.100q follows %.100q, expected ascending keys", command.Key, previousKey)
		}
		previousKey = command.Key
	}
	if command.GetCommitMembers() != nil {
		return validateCommitMembers(command.GetPack())
	}
	return validatePack(command, command.GetPack().GetStripe(), command.GetPack().GetMembers())
}

// applyBatch is the operation of a batch whose members need nothing but their own commands.
func (t *transaction) applyBatch() *protocol.Error {
	for index := range t.command.CountMembers() {
		t.applyMember(index, t.dispatchCommand)
	}
	return t.findBatchError()
}

// prepareBatchReads replaces the point reads that each member would make by one iterator and one seek. It changes no
// result, and finishBatchReads must follow it.
func (t *transaction) prepareBatchReads() {
	memberCount := t.command.CountMembers()
	readsVersions := (t.command.GetStagePack() == nil) && (t.command.GetResolveBatch() == nil)
	if (memberCount < minSeekedMemberCount) || !readsVersions || t.usesPointReads {
		return
	}
	lastKey := t.command.GetMemberKey(memberCount - 1)
	t.openCursor(t.makeVersionBounds(t.command.BucketId, t.command.GetMemberKey(0), lastKey))
	if t.command.IsWriteOnce && (t.command.GetPack() != nil) {
		t.openMemberCursor(func(key string) rowKey { return t.makeTombstoneKey(t.command.BucketId, key) })
	}
	writeID := t.command.GetWrite().GetId()
	issuedUnixMs, isV7 := protocol.ParseUUIDv7Time(writeID)
	if !isV7 || (issuedUnixMs >= t.recentWrites.firstUnixMs) {
		return
	}
	for range t.scanPrefix(t.makeKey(tableOutcomesV7).addBytes(writeID)) {
		return
	}
	t.recentWrites.trackPrefix(writeID)
}

// openMemberCursor is openKeyCursor for the members of the command, until finishBatchReads.
func (t *transaction) openMemberCursor(makeRowKey func(key string) rowKey) {
	if !t.usesPointReads {
		memberCount := t.command.CountMembers()
		t.openKeyCursor(memberCount, t.command.Key, t.command.GetMemberKey(memberCount-1), makeRowKey)
	}
}

func (t *transaction) finishBatchReads() {
	t.closeCursors()
	t.recentWrites.trackPrefix(nil)
}

// detectNewKeys precedes the members of a batch that commits. A new run has no key between those of a pack.
func (t *transaction) detectNewKeys() {
	cursor := t.findCursor(t.makeVersionKey(t.command.BucketId, t.command.Key))
	t.hasOnlyNewKeys = (cursor != nil) && !cursor.iterator.Valid()
}

// makeVersionBounds returns the range of the rows from firstKey up to and including lastKey.
func (p keyspace) makeVersionBounds(bucketID protocol.BucketID, firstKey, lastKey string) (start, end rowKey) {
	return p.makeVersionKey(bucketID, firstKey), p.makeVersionKey(bucketID, lastKey).addByte(0)
}

// applyMember calls apply while t.command and t.result are those of a member, and adds the result to the batch's.
// The members of one entry must have distinct keys.
func (t *transaction) applyMember(index int, apply func() *protocol.Error) *protocol.MemberResult {
	batch := t.command.SelectMember(t.command.LoadMember(index, &t.buffers.member))
	batchResult := t.result
	t.buffers.memberResult = protocol.CommandResult{}
	t.result = &t.buffers.memberResult
	t.minEventUnixMs = 0
	t.isInMember = true
	t.result.Error = apply()
	t.isInMember = false
	t.closeCommittedIntent()
	t.finishCommand(len(batchResult.MemberResults))
	result := protocol.NewMemberResult(t.result)
	t.command.SelectMember(batch)
	t.result = batchResult
	t.result.MemberResults = append(t.result.MemberResults, result)
	return result
}

// findBatchError returns the refusal of the first member, if all were refused for reasons other than their keys.
// So a batch gets the refusal of a fence, and its sender reacts as for one key.
func (t *transaction) findBatchError() *protocol.Error {
	results := t.result.MemberResults
	hasOwnResult := func(result *protocol.MemberResult) bool {
		switch result.Error.GetCode() {
		case protocol.Code_NOT_FOUND, protocol.Code_PRECONDITION_FAILED, protocol.Code_WRITE_ID_CONFLICT:
			return true
		default:
			return result.Error == nil
		}
	}
	if (len(results) == 0) || slices.ContainsFunc(results, hasOwnResult) {
		return nil
	}
	t.result.MemberResults = nil
	return results[0].Error
}
