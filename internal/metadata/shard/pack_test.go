package shard

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const testSpanSize = 25

func formatMemberKey(memberIndex int) string { return fmt.Sprint("member", memberIndex) }

// runTransaction applies change as one log entry.
func (r *replica) runTransaction(change func(*transaction)) {
	r.index++
	require.NoError(r.t, r.shard.changeRows(r.db, testBucketID, func(t *transaction) {
		t.index = r.index
		t.result = &protocol.CommandResult{}
		change(t)
		t.flushPackUsages()
		t.flushDeletes()
	}))
	r.shard.appliedIndex = r.index
	r.shard.Publish()
}

// putMembers stores the keys of formatMemberKey in one new pack, each with its own version.
func (r *replica) putMembers(memberCount int) (*protocol.Stripe, []*protocol.Span) {
	stripe := r.newStripe("key")
	stripe.Size = uint32(memberCount * testSpanSize)
	stripe.SpanCount = uint32(memberCount)
	r.runTransaction(func(t *transaction) { t.saveAttempt(&row.Attempt{Stripe: stripe}) })
	var spans []*protocol.Span
	for index := range memberCount {
		span := &protocol.Span{
			PackId: stripe.AttemptId, PackOffset: uint32(index * testSpanSize), Size: testSpanSize,
			Key: make([]byte, protocol.SpanKeyBytes), LastTag: make([]byte, protocol.ChunkTagBytes),
		}
		spans = append(spans, span)
		r.runTransaction(func(t *transaction) {
			t.command.Key = formatMemberKey(index)
			object := &protocol.Object{Version: t.index, Size: testSpanSize}
			t.replaceVersion(nil, &row.Version{Object: object, Span: span})
		})
	}
	return stripe, spans
}

func (r *replica) deleteMembers(memberIndexes ...int) {
	for _, index := range memberIndexes {
		r.requireOutcome(kindCommitted, r.newDelete(formatMemberKey(index)))
	}
}

// requireNoPackRows checks that no row of a pack or a span is left.
func (r *replica) requireNoPackRows() {
	r.t.Helper()
	for _, table := range []table{tableAttempts, tablePackLocations, tablePackUsages, tableReferences} {
		prefix := keyspace(testPrefix).makeKey(table)
		iterator, err := r.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: prefix.computeEnd()})
		require.NoError(r.t, err)
		hasRow := iterator.First()
		require.NoError(r.t, iterator.Close())
		require.False(r.t, hasRow, "table %c has a row", table)
	}
}

func TestPackLivesUntilLeaseOfItsLastSpanEnds(t *testing.T) {
	for lastIndex := range 3 {
		r := newReplica(t)
		stripe, _ := r.putMembers(3)
		r.deleteMembers((lastIndex+1)%3, (lastIndex+2)%3)
		r.advanceTime(pastLeaseMs)
		r.reload()
		r.deleteMembers(lastIndex)
		r.advanceTime(testLeaseMs)
		r.requireVerdict(verdictKeep, stripe)
		require.Empty(t, r.drainDeletes())

		r.advanceTime(pastLeaseMs - testLeaseMs)
		require.ElementsMatch(t, listCopies(stripe), r.drainDeletes())
		r.requireNoPackRows()
	}
}

func TestRepeatedDeathOfSpanSparesItsNeighbour(t *testing.T) {
	r := newReplica(t)
	stripe, spans := r.putMembers(2)
	for range 2 {
		r.runTransaction(func(t *transaction) {
			t.releaseSpan(spans[0])
			t.releaseSpan(spans[0])
		})
	}
	r.requireVerdict(verdictKeep, stripe)
}

func TestMembersOfOnePackHaveSeparateReferenceCounts(t *testing.T) {
	r := newReplica(t)
	_, spans := r.putMembers(3)
	keys := keyspace(testPrefix)
	for index, span := range spans {
		for _, other := range spans[:index] {
			key := keys.makeReferenceKey(&row.Version{Span: span})
			require.False(t, bytes.Equal(key, keys.makeReferenceKey(&row.Version{Span: other})), "key is %x", key)
		}
	}
}
