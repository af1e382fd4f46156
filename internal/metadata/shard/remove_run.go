package shard

import (
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// applyRemoveRun hides every version below the prefix with one row. Ticks delete them.
func (t *transaction) applyRemoveRun(removal *protocol.RemoveRun) *protocol.Error {
	bucketID, key := t.command.BucketId, t.command.Key
	delegation := t.FindDelegation(bucketID, key).CloneVT()
	if (delegation == nil) || (key != delegation.Prefix+protocol.DelegationOwnerName) {
		return newInvalidError("key %.100q is not the manifest of a delegated prefix", key)
	}
	if t.getVersion(bucketID, key).GetObject().GetVersion() != removal.IfVersion {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the manifest has another version")
	}
	delegation.RemovalIndex = t.index
	delegation.PurgeKey = delegation.Prefix
	t.saveDelegation(bucketID, delegation)
	return nil
}

// isRemovedWithRun reports whether a RemoveRun hides the version of key, which may be nil.
func (s *Shard) isRemovedWithRun(bucketID protocol.BucketID, key string, version *row.Version) bool {
	return (version != nil) && s.hasRemovedRun.Load() &&
		(version.Object.Version <= s.FindDelegation(bucketID, key).GetRemovalIndex())
}

// purgeRemovedRun deletes up to maxRowsPerQueue hidden versions. They need no outcome rows.
func (t *transaction) purgeRemovedRun() {
	if len(t.purgedPrefixes) == 0 {
		return
	}
	name := t.purgedPrefixes[0]
	delegation := t.FindDelegation(name.bucketID, name.prefix).CloneVT()
	start := t.makeVersionKey(name.bucketID, delegation.PurgeKey)
	keyOffset := len(t.makeVersionKey(name.bucketID, ""))
	delegation.PurgeKey = ""
	t.command.BucketId = name.bucketID
	t.isInMember = true
	rowCount := 0
	for key, value := range t.scanRange(start, t.makeVersionKey(name.bucketID, name.prefix).computeEnd()) {
		t.command.Key = string(key[keyOffset:])
		if rowCount == maxRowsPerQueue {
			delegation.PurgeKey = t.command.Key
			break
		}
		version := &row.Version{}
		if t.decodeRow(key, value, version) {
			t.replaceVersion(version, nil)
		}
		rowCount++
	}
	t.isInMember = false
	t.flushBucket()
	t.command.BucketId, t.command.Key = 0, ""
	t.saveDelegation(name.bucketID, delegation)
	t.state.HasMoreWork = t.state.HasMoreWork || (len(t.purgedPrefixes) > 0)
}

// skipRemovedRuns moves a positioned iterator past the prefixes whose versions are hidden.
func (i *ObjectIterator) skipRemovedRuns(isValid bool) bool {
	for isValid && i.shard.hasRemovedRun.Load() {
		delegation := i.shard.FindDelegation(i.bucketID, string(i.Key()))
		if (delegation.GetRemovalIndex() == 0) || (i.Object().Version > delegation.RemovalIndex) {
			break
		}
		// No key of the prefix is written before the last hidden one has been deleted.
		isValid = i.iterator.SeekGE(i.makeVersionKey(i.bucketID, delegation.Prefix).computeEnd())
	}
	return isValid
}
