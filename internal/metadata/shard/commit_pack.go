package shard

import (
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// validatePack checks that each member has exactly its content, and that their spans tile stripe, which may be nil.
func validatePack(command *protocol.Command, stripe *protocol.Stripe, members []*protocol.PackMember) error {
	var spans []*protocol.Span
	for _, member := range members {
		if member.GetSpan() != nil {
			spans = append(spans, member.Span)
		}
		inlineSize := uint64(len(member.GetInlineData()))
		contentSize := inlineSize + uint64(member.GetSpan().GetSize())
		object := member.GetObject()
		if ((member.GetSpan() != nil) && (inlineSize > 0)) || (contentSize != object.GetSize()) ||
			(object.GetPartCount() > 0) {
			return newInvalidError("member %.100q has size %d and %d parts, with %d bytes inline and %d in a span; "+
				"expected no parts, and one content of that size",
				member.GetKey(), object.GetSize(), object.GetPartCount(), inlineSize, member.GetSpan().GetSize())
		}
	}
	if (stripe == nil) && (len(spans) == 0) {
		return nil
	}
	return validatePackSpans(command, stripe, spans)
}

// bindSpans sets the fields of a valid pack that its sender must not choose.
func bindSpans(stripe *protocol.Stripe, members []*protocol.PackMember) {
	if stripe == nil {
		return
	}
	stripe.SpanCount = 0
	for _, member := range members {
		if member.Span != nil {
			member.Span.PackId = stripe.AttemptId
			stripe.SpanCount++
		}
	}
}

// applyCommitPack accepts the pack with its first member that commits. Only this entry can give a member its span,
// since the attempt is pending only once. So the spans that it leaves without a version are dead, and no others.
func (t *transaction) applyCommitPack(pack *protocol.CommitPack) *protocol.Error {
	stripe := pack.Stripe
	// The fence refuses the inline members too, so that it decides either all undecided members or none.
	fencePack := sync.OnceValue(func() *protocol.Error {
		if stripe == nil {
			return nil
		}
		return t.fenceAttempt(stripe.AttemptId, stripe.DiskIds)
	})
	bindSpans(stripe, pack.Members)
	t.detectNewKeys()
	var unownedSpans []*protocol.Span
	isAccepted := false
	for index, member := range pack.Members {
		accept := func(version *row.Version) {
			version.Span = member.Span
			if (member.Span != nil) && !isAccepted {
				t.saveAttempt(&row.Attempt{Stripe: stripe})
				isAccepted = true
			}
		}
		result := t.applyMember(index, func() *protocol.Error {
			return t.decideCommit(t.command.GetCommit(), commitContent{check: fencePack, accept: accept})
		})
		if (member.Span != nil) && (result.Outcome.GetVersion() != t.index) {
			unownedSpans = append(unownedSpans, member.Span)
		}
	}
	switch {
	case isAccepted:
		for _, span := range unownedSpans {
			t.releaseSpan(span)
		}
	case stripe != nil:
		if !slices.ContainsFunc(t.result.MemberResults, mayCommitOnRetry) {
			t.abortAttempt(stripe.AttemptId)
		}
		t.releaseRefusedStripe(stripe)
	}
	return t.findBatchError()
}

func mayCommitOnRetry(result *protocol.MemberResult) bool {
	return (result.Error != nil) && (result.Error.Code != protocol.Code_WRITE_ID_CONFLICT)
}
