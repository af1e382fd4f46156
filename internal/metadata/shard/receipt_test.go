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

func TestReceiptOfFailedPreconditionIsRecordedFromRevision1(t *testing.T) {
	for revision, expectedReceipt := range map[uint32]string{protocol.Revision0: "", protocol.Revision1: "receipt"} {
		r := newReplicaAtRevision(t, revision)
		command := r.newPut("key")
		command.GetCommit().Condition = &protocol.Condition{IfExists: true}
		command.GetCommit().Receipt = []byte("receipt")
		outcome := r.applyEntries(r.encodeCommand(command))[0].Outcome
		require.Equal(t, protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED, outcome.Kind)
		require.Equal(t, expectedReceipt, string(outcome.Receipt))
	}
}

func TestReceiptOfAbortIsRecordedFromRevision3(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	applyResolve := func(receiptBytes int) *protocol.CommandResult {
		resolve := &protocol.ResolveWrite{Write: r.newWrite(), Receipt: make([]byte, receiptBytes)}
		return r.apply(newCommand("key", resolve))
	}
	require.Empty(t, applyResolve(protocol.MaxReceiptBytes+1).Outcome.Receipt)
	r.revision = protocol.Revision3
	require.Len(t, applyResolve(protocol.MaxReceiptBytes).Outcome.Receipt, protocol.MaxReceiptBytes)
	require.Equal(t, protocol.Code_INVALID_ARGUMENT, applyResolve(protocol.MaxReceiptBytes+1).Error.GetCode())
}
