package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTickReadsNoQueueWithoutDueRows(t *testing.T) {
	r := newFaultyReplica(t)
	r.putObject("key")
	r.putObject("key")
	r.openIntentFor("file")
	r.applyTick(1)
	require.Zero(t, r.countFileReads(func() {
		tick := r.beginTransaction()
		tick.collectGarbage()
		tick.expireTimers(queueStageTimers, MaxTickElapsedMs)
	}))
}

func TestQueueHeadKeepsLowestPosition(t *testing.T) {
	var head queueHead
	head.addRow([]byte("b"))
	require.True(t, head.mayHaveRowBelow([]byte("a")), "the queue has not been scanned")
	head.isEmpty = true
	require.False(t, head.mayHaveRowBelow([]byte("z")))
	for _, position := range []string{"c", "b", "d"} {
		head.addRow([]byte(position))
	}
	require.False(t, head.mayHaveRowBelow([]byte("b")))
	require.True(t, head.mayHaveRowBelow([]byte("b0")))
}
