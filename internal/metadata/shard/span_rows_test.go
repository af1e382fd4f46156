package shard

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// encryptedSpanSize has three chunks, so its stored size differs from it.
const encryptedSpanSize = 2*protocol.ChunkBytes + 1

// encryptCommand gives a Commit or AttachAttempt an encrypted span of encryptedSpanSize, and returns that.
func encryptCommand(command *protocol.Command, keyByte byte) *protocol.Span {
	span := &protocol.Span{
		Size: encryptedSpanSize, Key: bytes.Repeat([]byte{keyByte}, protocol.SpanKeyBytes),
		LastTag: bytes.Repeat([]byte{keyByte}, protocol.ChunkTagBytes),
	}
	command.ObjectLayout = protocol.ObjectLayout2
	commit, attach := command.GetCommit(), command.GetAttachAttempt()
	if commit != nil {
		commit.Span, commit.Object.Size, commit.Stripe.Size = span, encryptedSpanSize, uint32(span.ComputeStoredSize())
	} else {
		attach.Span, attach.Stripe.Size = span, uint32(span.ComputeStoredSize())
	}
	return span
}

func TestRetryWithAnotherKeyReplaysItsOutcome(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	retry := r.restagePut(put)
	span := encryptCommand(put, 1)
	span.PackId = []byte("a client cannot choose the pack")
	encryptCommand(retry, 2)
	version := r.requireOutcome(kindCommitted, put).Version
	require.Equal(t, version, r.requireOutcome(kindCommitted, retry).Version)

	response := r.lookUpRange("key", 0, 1)
	require.Empty(t, response.Stripes, "a client of v0.4.0 would deliver the ciphertext")
	require.Equal(t, span.Key, response.Spans[0].Span.Key)
	require.Equal(t, put.GetCommit().Stripe.AttemptId, response.Spans[0].Span.PackId)
	require.NoError(t, response.Spans[0].Validate())
	r.requireVerdict(verdictDead, retry.GetCommit().Stripe)
}

func TestInvalidSpansAreRefused(t *testing.T) {
	r := newReplica(t)
	for name, change := range map[string]func(*protocol.Command, *protocol.Commit){
		"layout 1":    func(command *protocol.Command, _ *protocol.Commit) { command.ObjectLayout = 1 },
		"no key":      func(_ *protocol.Command, c *protocol.Commit) { c.Span.Key = nil },
		"no tag":      func(_ *protocol.Command, c *protocol.Commit) { c.Span.LastTag = nil },
		"offset":      func(_ *protocol.Command, c *protocol.Commit) { c.Span.PackOffset = 1 },
		"stripe size": func(_ *protocol.Command, c *protocol.Commit) { c.Stripe.Size = encryptedSpanSize },
		"object size": func(_ *protocol.Command, c *protocol.Commit) { c.Object.Size = uint64(c.Stripe.Size) },
		"header":      func(_ *protocol.Command, c *protocol.Commit) { c.Stripe.HeaderSize = 1 },
		"span count":  func(_ *protocol.Command, c *protocol.Commit) { c.Stripe.SpanCount = 2 },
		"no stripe":   func(_ *protocol.Command, c *protocol.Commit) { c.Stripe = nil },
	} {
		put := r.newPut("key")
		encryptCommand(put, 1)
		change(put, put.GetCommit())
		require.NotNil(t, r.apply(put).Error, name)
	}
	require.Nil(t, r.lookUpRange("key", 0, 1))
}

// A replica of v0.4.0 accepts this command as plaintext, so all replicas must.
func TestSpanIsIgnoredBeforeRevision4(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision3)
	put := r.newPut("key")
	put.GetCommit().Span = &protocol.Span{Size: 1}
	put.GetCommit().Stripe.HeaderSize = 1
	r.requireOutcome(kindCommitted, put)
	require.Zero(t, r.lookUpStripe().HeaderSize)
}

func TestUploadMixesEncryptedAndPlaintextSpans(t *testing.T) {
	r := newReplica(t)
	uploadID := r.createUpload("key", true)
	first, plaintextStripes := r.uploadPart(uploadID, 1, 1)
	second := &protocol.Part{Number: 2, PartId: r.newUUID(), Size: 2 * encryptedSpanSize}
	attachSpan := func(offset uint64, keyByte byte) *protocol.Command {
		attach := r.newAttach("key", uploadID, second.PartId, offset)
		encryptCommand(attach, keyByte)
		return attach
	}
	replaced := attachSpan(encryptedSpanSize, 1)
	r.requireSuccess(replaced)
	r.requireSuccess(attachSpan(0, 2))
	r.requireSuccess(attachSpan(encryptedSpanSize, 3))
	r.requireRefusal(protocol.Code_INVALID_PART, attachSpan(2*encryptedSpanSize-1, 4))
	r.requireVerdict(verdictDead, replaced.GetAttachAttempt().Stripe)
	r.requireSuccess(newFinishPart("key", uploadID, second))
	r.requireOutcome(kindCommitted, r.newCompletion("key", uploadID, first, second))

	spans := r.lookUpRange("key", 0, wholeObject).Spans
	require.Len(t, spans, 3)
	require.Equal(t, plaintextStripes[0].AttemptId, spans[0].Stripe.AttemptId)
	require.False(t, spans[0].Span.IsEncrypted())
	for index, located := range spans[1:] {
		require.EqualValues(t, testStripeSize+index*encryptedSpanSize, located.ObjectOffset)
		require.EqualValues(t, 2+index, located.Span.Key[0])
	}
	last := r.lookUpRange("key", testStripeSize+encryptedSpanSize, 1).Spans
	require.Len(t, last, 1)
	require.True(t, last[0].EqualVT(spans[2]))

	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.requireNoLeak()
}
