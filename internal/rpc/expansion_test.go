package rpc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func newCommitRequest(part *protocol.Part, partCount int) *protocol.ProposeRequest {
	commit := &protocol.Commit{Parts: slices.Repeat([]*protocol.Part{part}, partCount)}
	return &protocol.ProposeRequest{Command: &protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}}}
}

func TestRequestThatExpandsIsRefusedBeforeDecoding(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		HandleAsync(f.server, methodCustom, AccessKey, func(call *Call, _ *protocol.ProposeRequest) { call.Reply(nil) })
		pool := f.newPool(t)
		send := func(request *protocol.ProposeRequest) error {
			_, err := pool.Call(t.Context(), f.address, Request{Method: methodCustom, Message: request})
			return err
		}
		validPart := &protocol.Part{Number: 1, PartId: make([]byte, 16)}
		require.NoError(t, send(newCommitRequest(validPart, 10_000)))

		unknownField := new(protocol.ProposeRequest)
		require.NoError(
			t,
			unknownField.UnmarshalVT(protowire.AppendBytes(
				protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, 2<<10),
			)),
		)
		emptyIDs := &protocol.Command_AbortAttempts{
			AbortAttempts: &protocol.AbortAttempts{AttemptIds: make([][]byte, 1000)},
		}
		for _, request := range []*protocol.ProposeRequest{
			newCommitRequest(&protocol.Part{}, 1000), newCommitRequest(&protocol.Part{}, 2_000_000),
			newCommitRequest(validPart, 100_000),
			{Command: &protocol.Command{Operation: emptyIDs}}, unknownField,
		} {
			err := send(request)
			testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, err)
			require.ErrorContains(t, err, "the limit")
		}
	})
}

// FuzzExpansion requires that an accepted request decodes to a bounded number of parts.
func FuzzExpansion(f *testing.F) {
	seed, err := newCommitRequest(&protocol.Part{Number: 1}, 20).MarshalVT()
	require.NoError(f, err)
	f.Add(seed, uint8(40))
	f.Fuzz(func(t *testing.T, unit []byte, repeatCount uint8) {
		encoded := bytes.Repeat(unit, int(repeatCount))
		request := new(protocol.ProposeRequest)
		if checkExpansion(request, encoded) == nil && request.UnmarshalVT(encoded) == nil {
			require.LessOrEqual(
				t, len(request.GetCommand().GetCommit().GetParts()), baseElementCount+len(encoded)/minElementBytes,
			)
		}
	})
}
