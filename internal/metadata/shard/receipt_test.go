package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestReceiptIsRecordedFromRevision1(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision0)
	applyPut := func(revision uint32, receiptBytes int) *protocol.CommandResult {
		command := r.newPut("key")
		r.revision = revision
		command.GetCommit().Receipt = make([]byte, receiptBytes)
		return r.applyEntries(r.encodeCommand(command))[0]
	}
	ignored := applyPut(protocol.Revision0, protocol.MaxReceiptBytes+1)
	require.Nil(t, ignored.Error)
	require.Empty(t, ignored.Outcome.Receipt)
	require.Len(t, applyPut(protocol.Revision1, protocol.MaxReceiptBytes).Outcome.Receipt, protocol.MaxReceiptBytes)
	refused := applyPut(protocol.Revision1, protocol.MaxReceiptBytes+1)
	require.Equal(t, protocol.Code_INVALID_ARGUMENT, refused.Error.GetCode())
}
