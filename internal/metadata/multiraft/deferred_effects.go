package multiraft

// A fence applies entries above the commit index, which take effect only if ActivateGroup continues from that replica.
// So their effects outside the database are stored with the rows. ActivateGroup performs them; RemoveGroup drops them.
// An export includes them, so a replica that imports it performs them too.

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// EffectDeferrer must be implemented by a StateMachine whose Apply has effects that are visible without leadership.
type EffectDeferrer interface {
	// CaptureEffects calls apply, which calls Apply, and returns its encoded effects instead of performing them.
	CaptureEffects(apply func() error) (effects []byte, err error)
	// PerformEffects performs a result of CaptureEffects, possibly of an earlier process. A crash may repeat the call.
	PerformEffects(effects []byte) error
}

// makeDeferredEffectsPrefix returns the prefix of the records that hold the effects of one entry each, by its index.
// They are in the range of deleteHistoryRecords.
func makeDeferredEffectsPrefix(groupID protocol.GroupID) []byte {
	return append(makeLostCommitsKey(groupID), 1)
}

func getDeferredEffectsBounds(groupID protocol.GroupID) (lowerBound, upperBound []byte) {
	return makeDeferredEffectsPrefix(groupID), append(makeLostCommitsKey(groupID), 2)
}

// applyUncommittedEntries applies the commands among entries to batch, and adds their effects to it.
func (h *Host) applyUncommittedEntries(batch *pebble.Batch, g *group, entries []*raftpb.Entry) error {
	deferrer, hasEffects := g.stateMachine.(EffectDeferrer)
	if !hasEffects {
		return applyCommands(batch, g.stateMachine, entries...)
	}
	deferredEntryCount := 0
	for _, entry := range entries {
		effects, err := deferrer.CaptureEffects(func() error { return applyCommands(batch, g.stateMachine, entry) })
		if (err == nil) && (len(effects) > 0) {
			key := binary.BigEndian.AppendUint64(makeDeferredEffectsPrefix(g.GroupID), entry.GetIndex())
			err = batch.Set(key, append(codec.AppendUints(nil, comparisonVersion), effects...), nil)
			deferredEntryCount++
		}
		if err != nil {
			return err
		}
	}
	if deferredEntryCount > 0 {
		h.options.Logger.Warn("a fenced replica has entries above its commit index; this server records them only if "+
			"a recovery continues from that replica", "group_id", g.GroupID, "entry_count", deferredEntryCount,
			"first_index", entries[0].GetIndex(), "last_index", entries[len(entries)-1].GetIndex())
	}
	return nil
}

// performDeferredEffects performs the effects that applyUncommittedEntries has stored, in the order of their entries.
func (h *Host) performDeferredEffects(g *group) (err error) {
	deferrer, hasEffects := g.stateMachine.(EffectDeferrer)
	if !hasEffects {
		return nil
	}
	lowerBound, upperBound := getDeferredEffectsBounds(g.GroupID)
	iterator, err := h.db.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		record, err := newComparisonDecoder(iterator.Value())
		if err == nil {
			err = deferrer.PerformEffects(record.Remaining)
		}
		if err != nil {
			return fmt.Errorf("perform the deferred effects at key %x: %w", iterator.Key(), err)
		}
	}
	return nil
}
