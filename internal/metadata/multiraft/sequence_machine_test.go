package multiraft

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// sequenceMachine stores each entry under its position in the group's history, and returns that position.
type sequenceMachine struct {
	prefix []byte
	count  uint64
	// applyNanoseconds is the simulated duration of each Apply.
	applyNanoseconds atomic.Int64
}

func makeRowKey(prefix []byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(prefix), position)
}

// readCount returns the number of entries, which row 0 holds.
func readCount(reader pebble.Reader, prefix []byte) (uint64, error) {
	value, closer, err := reader.Get(makeRowKey(prefix, 0))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	return binary.BigEndian.Uint64(value), nil
}

func (m *sequenceMachine) Load(reader pebble.Reader) (err error) {
	m.count, err = readCount(reader, m.prefix)
	return err
}

func (m *sequenceMachine) Apply(batch *pebble.Batch, _ uint64, data []byte) (any, error) {
	time.Sleep(time.Duration(m.applyNanoseconds.Load()))
	m.count++
	return m.count, errors.Join(
		batch.Set(makeRowKey(m.prefix, m.count), data, nil),
		batch.Set(makeRowKey(m.prefix, 0), makeRowKey(nil, m.count), nil),
	)
}

func (m *sequenceMachine) Publish() {}

func newSequenceMachine(groupID protocol.GroupID) StateMachine {
	return &sequenceMachine{prefix: KeyPrefix(groupID)}
}

func readHistory(t testing.TB, host *Host, groupID protocol.GroupID) (history []string) {
	iterator, err := host.DB().NewIter(&pebble.IterOptions{
		LowerBound: makeRowKey(KeyPrefix(groupID), 1), UpperBound: getGroupSpan(groupID).End,
	})
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		history = append(history, string(iterator.Value()))
	}
	require.NoError(t, iterator.Close())
	return history
}
