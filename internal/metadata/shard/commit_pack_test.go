package shard

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newCommitPack returns a pack with a span of testStripeSize bytes for each key.
func (r *replica) newCommitPack(keys ...string) *protocol.Command {
	pack := &protocol.CommitPack{Write: r.newWrite(), Stripe: r.newStripe(keys[0])}
	pack.Stripe.Size = uint32(len(keys)) * testStripeSize
	for index, key := range keys {
		span := &protocol.Span{
			PackOffset: uint32(index) * testStripeSize, Size: testStripeSize,
			Key:     bytes.Repeat([]byte{byte(index)}, protocol.SpanKeyBytes),
			LastTag: make([]byte, protocol.ChunkTagBytes),
		}
		object := &protocol.Object{Size: testStripeSize, Checksum: []byte(key)}
		pack.Members = append(pack.Members, &protocol.PackMember{Key: key, Object: object, Span: span})
	}
	command := newCommand(keys[0], pack)
	command.ObjectLayout = protocol.ObjectLayout2
	return command
}

// restagePack returns command with the same write ID and a new attempt.
func (r *replica) restagePack(command *protocol.Command) *protocol.Command {
	command = command.CloneVT()
	command.GetCommitPack().Stripe.AttemptId = r.newAttemptID(command.Key)
	return command
}

// requirePackLivesUntilDeleted requires that each of keys, and no other, holds the pack of command.
func (r *replica) requirePackLivesUntilDeleted(command *protocol.Command, keys ...string) {
	r.t.Helper()
	stripe := command.GetCommitPack().Stripe
	for _, key := range keys {
		r.advanceTime(pastLeaseMs)
		r.requireVerdict(verdictKeep, stripe)
		r.requireOutcome(kindCommitted, r.newDelete(key))
	}
	r.requireVerdict(verdictKeep, stripe)
	r.advanceTime(pastLeaseMs)
	r.requireVerdict(verdictDead, stripe)
}

func TestPackLivesAsLongAsItsCommittedMembers(t *testing.T) {
	r := newReplica(t)
	r.putObject("b")
	command := r.newCommitPack("a", "b", "c")
	command.GetCommitPack().Members[1].Condition = &protocol.Condition{IfAbsent: true}
	command.GetCommitPack().Members[0].Span.PackId = r.newAttemptID("other")
	// The duplicate must not release the spans, although it commits no member.
	for range 2 {
		r.requireMemberOutcomes(command, kindCommitted, kindFailed, kindCommitted)
	}
	r.requirePackLivesUntilDeleted(command, "a", "c")
	r.requireOutcome(kindCommitted, r.newDelete("b"))
	r.requireNoLeak()
}

func TestPackWithoutCommittedSpanIsDeleted(t *testing.T) {
	r := newReplica(t)
	command := r.newCommitPack("a", "b")
	pack := command.GetCommitPack()
	for _, member := range pack.Members {
		member.Condition = &protocol.Condition{IfExists: true}
	}
	pack.Members = append(pack.Members, r.newInlinePack("c").GetCommitPack().Members...)
	r.requireMemberOutcomes(command, kindFailed, kindFailed, kindCommitted)
	r.requireVerdict(verdictDead, pack.Stripe)
	r.applyTick(0)
	require.ElementsMatch(t, listCopies(pack.Stripe), r.drainDeletes())
}

func TestRestagedPackCommitsEachMemberOnce(t *testing.T) {
	r := newReplica(t)
	first := r.newCommitPack("a", "b")
	r.requireMemberOutcomes(first, kindCommitted, kindCommitted)
	repeated := r.restagePack(first)
	r.requireMemberOutcomes(repeated, kindCommitted, kindCommitted)
	r.requireVerdict(verdictDead, repeated.GetCommitPack().Stripe)

	extended := r.newCommitPack("a", "b", "c")
	extended.GetCommitPack().Write = first.GetWrite()
	r.requireMemberOutcomes(extended, kindCommitted, kindCommitted, kindCommitted)
	r.requirePackLivesUntilDeleted(extended, "c")
	r.requirePackLivesUntilDeleted(first, "a", "b")
}

func TestFencedPackCommitsNoMember(t *testing.T) {
	fences := map[string]func(*replica, *protocol.Stripe){
		"aborted": func(r *replica, stripe *protocol.Stripe) { r.requireSuccess(newAbortAttempt(stripe.AttemptId)) },
		"draining disk": func(r *replica, stripe *protocol.Stripe) {
			r.requireSuccess(newCommand("", &protocol.FenceDisks{DrainingDiskIds: stripe.DiskIds[:1]}))
		},
	}
	for name, fence := range fences {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			command := r.newCommitPack("a", "b")
			pack := command.GetCommitPack()
			pack.Members = append(pack.Members, r.newInlinePack("c").GetCommitPack().Members...)
			fence(r, pack.Stripe)
			r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, command)
			require.Zero(t, r.shard.GetStats().ObjectCount)
			r.applyTick(0)
			require.ElementsMatch(t, listCopies(pack.Stripe), r.drainDeletes())
		})
	}
}

func TestPackFromAStaleMapStaysPending(t *testing.T) {
	r := newReplica(t)
	r.requireSuccess(newCommand("", &protocol.FenceDisks{MinPlacementEpoch: 5}))
	command := r.newCommitPack("a", "b")
	r.requireRefusal(protocol.Code_STALE_MAP, command)
	command.PlacementEpoch = 5
	r.requireMemberOutcomes(command, kindCommitted, kindCommitted)
}

func TestAcceptedPackGivesItsSpansToNoOtherWrite(t *testing.T) {
	r := newReplica(t)
	command := r.newCommitPack("a", "b")
	r.requireSuccess(command)
	other := command.CloneVT()
	other.GetCommitPack().Write = r.newWrite()
	other.GetCommitPack().Members[1].Key = "c"
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, other)
	r.requirePackLivesUntilDeleted(command, "a", "b")
}

func TestMembersObeyTheRulesOfPuts(t *testing.T) {
	r := newReplica(t)
	r.isWriteOnce = true
	for _, key := range []string{"create-only", "current", "deleted"} {
		r.putObject(key)
	}
	r.requireOutcome(kindCommitted, r.newDelete("deleted"))
	command := r.newCommitPack("create-only", "current", "deleted", "unused")
	members := command.GetCommitPack().Members
	members[0].IsCreateOnly = true
	results := r.requireMemberOutcomes(command, kindFailed, kindFailed, kindFailed, kindCommitted)
	require.True(t, results[0].Outcome.LacksWriteGrant)
	require.True(t, results[1].Outcome.ViolatesImmutability)
	require.True(t, results[2].Outcome.ViolatesImmutability)
	r.requirePackLivesUntilDeleted(command, "unused")
}

func TestRetainedMemberKeepsItsPack(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningDisabled, longRetentionMs)
	command := r.newCommitPack("a", "b")
	r.requireSuccess(command)
	r.requireSuccess(r.newDeleteBatch("a", "b"))
	r.advanceTime(pastLeaseMs)
	r.requireOutcome(kindCommitted, r.newUndelete("b", 0))
	r.advanceTime(longRetentionMs + 2*pastLeaseMs)
	stripe := command.GetCommitPack().Stripe
	r.requireVerdict(verdictKeep, stripe)
	r.requireOutcome(kindCommitted, r.newDelete("b"))
	r.advanceTime(longRetentionMs)
	require.ElementsMatch(t, listCopies(stripe), r.requireNoLeak())
}

func TestMalformedPackIsRefused(t *testing.T) {
	changes := map[string]func(*protocol.Command, *protocol.CommitPack){
		"layout 1":        func(c *protocol.Command, _ *protocol.CommitPack) { c.ObjectLayout = 1 },
		"no stripe":       func(_ *protocol.Command, p *protocol.CommitPack) { p.Stripe = nil },
		"no object":       func(_ *protocol.Command, p *protocol.CommitPack) { p.Members[1].Object = nil },
		"no content":      func(_ *protocol.Command, p *protocol.CommitPack) { p.Members[1].Span = nil },
		"overlap":         func(_ *protocol.Command, p *protocol.CommitPack) { p.Members[1].Span.PackOffset-- },
		"unused bytes":    func(_ *protocol.Command, p *protocol.CommitPack) { p.Stripe.Size++ },
		"other size":      func(_ *protocol.Command, p *protocol.CommitPack) { p.Members[1].Object.Size++ },
		"parts":           func(_ *protocol.Command, p *protocol.CommitPack) { p.Members[1].Object.PartCount = 1 },
		"plaintext":       func(_ *protocol.Command, p *protocol.CommitPack) { p.Members[1].Span.Key = nil },
		"header":          func(_ *protocol.Command, p *protocol.CommitPack) { p.Stripe.HeaderSize = 1 },
		"foreign attempt": func(_ *protocol.Command, p *protocol.CommitPack) { p.Stripe.AttemptId[11]++ },
	}
	r := newReplica(t)
	for name, change := range changes {
		command := r.newCommitPack("a", "b")
		change(command, command.GetCommitPack())
		require.Equal(t, protocol.Code_INVALID_ARGUMENT, r.apply(command).Error.GetCode(), name)
	}
}
