package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	testRunPrefix = "run/"
	largeKey      = "run/large"
)

func addRunUpload(command *protocol.Command) *protocol.Command {
	command.RunUpload = &protocol.RunUploadName{Prefix: testRunPrefix, OwnerKeyId: "owner"}
	return command
}

func (r *replica) newStagePack(keys ...string) *protocol.Command {
	command := r.newCommitPack(keys...)
	command.Operation = &protocol.Command_StagePack{StagePack: &protocol.StagePack{Pack: command.GetCommitPack()}}
	return addRunUpload(command)
}

func (r *replica) stageMembers(keys ...string) *protocol.Stripe {
	command := r.newStagePack(keys...)
	r.requireSuccess(command)
	return command.GetPack().Stripe
}

// newCommitMembers names the content of newStagePack.
func (r *replica) newCommitMembers(keys ...string) *protocol.Command {
	pack := r.newCommitPack(keys...).GetCommitPack()
	pack.Stripe = nil
	for _, member := range pack.Members {
		member.Span = nil
	}
	return addRunUpload(newCommand(keys[0], &protocol.CommitMembers{Pack: pack}))
}

// stageLargeMember returns a member of largeKey with one part.
func (r *replica) stageLargeMember() (*protocol.Part, *protocol.Stripe) {
	uploadID := r.newUUID()
	r.requireSuccess(addRunUpload(newCreateUpload(largeKey, uploadID, false)))
	part := &protocol.Part{Number: 1, PartId: r.newUUID(), Size: testStripeSize}
	attach := r.newAttach(largeKey, uploadID, part.PartId, 0)
	r.requireSuccess(attach)
	r.requireSuccess(newFinishPart(largeKey, uploadID, part))
	return part, attach.GetAttachAttempt().Stripe
}

func (r *replica) newLargeCommit(part *protocol.Part) *protocol.Command {
	command := r.newCommitMembers(largeKey)
	command.GetPack().Members[0].Parts = []*protocol.Part{part}
	return command
}

func (r *replica) renewRunUpload(droppedKeys ...string) uint64 {
	renewal := addRunUpload(newCommand(testRunPrefix, &protocol.RenewRunUpload{DroppedKeys: droppedKeys}))
	return r.requireSuccess(renewal).RunUploadId
}

func (r *replica) abortRunUpload() {
	r.requireSuccess(addRunUpload(newCommand(testRunPrefix, &protocol.AbortRunUpload{})))
}

func (r *replica) requireMissingMember(commit *protocol.Command) {
	r.t.Helper()
	require.Equal(r.t, protocol.Code_NOT_FOUND, r.requireSuccess(commit).MemberResults[0].Error.GetCode())
	require.Nil(r.t, r.lookUpRange(commit.Key, 0, 0))
}

func TestMembersAreInvisibleUntilCommittedAndThenOutliveTheirRunUpload(t *testing.T) {
	r := newReplica(t)
	staging := r.newStagePack("run/a", "run/b")
	r.requireSuccess(staging)
	part, largeStripe := r.stageLargeMember()
	for range 5 {
		r.advanceTime(testMultipartMs / 2)
		r.renewRunUpload()
	}
	require.Zero(t, r.shard.GetStats().ObjectCount)

	commit := r.newCommitMembers("run/a")
	for range 2 {
		r.requireMemberOutcomes(commit, kindCommitted)
	}
	r.requireMemberOutcomes(r.newLargeCommit(part), kindCommitted)
	// A duplicate must not make the committed span a member again.
	r.requireSuccess(staging)
	r.abortRunUpload()
	r.advanceTime(pastLeaseMs)
	r.requireVerdict(verdictKeep, staging.GetPack().Stripe, largeStripe)
	r.requireMissingMember(r.newCommitMembers("run/b"))

	r.requireOutcome(kindCommitted, r.newDelete("run/a"))
	r.requireOutcome(kindCommitted, r.newDelete(largeKey))
	r.requireNoLeak()
}

func TestCommitOfTheLastMemberClosesTheRunUpload(t *testing.T) {
	r := newReplica(t)
	stripe := r.stageMembers("run/a", "run/b", "run/c")
	runUploadID := r.renewRunUpload()
	require.Zero(t, r.requireSuccess(r.newCommitMembers("run/b")).RunUploadId, "members on both sides")
	require.Zero(t, r.requireSuccess(r.newCommitMembers("run/c")).RunUploadId, "an earlier member")
	require.Equal(t, runUploadID, r.requireSuccess(r.newCommitMembers("run/a")).RunUploadId)
	require.Greater(t, r.renewRunUpload(), runUploadID)

	r.advanceTime(pastLeaseMs)
	r.requireVerdict(verdictKeep, stripe)
	for _, key := range []string{"run/a", "run/b", "run/c"} {
		r.requireOutcome(kindCommitted, r.newDelete(key))
	}
	r.requireNoLeak()
}

func TestCommitOfMembersNamesTheirContent(t *testing.T) {
	r := newReplica(t)
	firstStripe := r.stageMembers("run/a")
	other := r.newStagePack("run/a")
	other.GetPack().Members[0].Object.Checksum = []byte("other")
	r.requireSuccess(other)
	r.requireVerdict(verdictDead, firstStripe)
	r.requireMissingMember(r.newCommitMembers("run/a"))

	replacedPart, replacedStripe := r.stageLargeMember()
	part, _ := r.stageLargeMember()
	r.requireMissingMember(r.newLargeCommit(replacedPart))
	r.requireMissingMember(r.newCommitMembers(largeKey))
	foreign := r.newLargeCommit(part)
	foreign.RunUpload.OwnerKeyId = "other"
	r.requireMissingMember(foreign)
	r.advanceTime(2000)
	r.requireVerdict(verdictDead, replacedStripe)
	r.requireNoLeak()
}

func TestAbortedPackIsNotStaged(t *testing.T) {
	r := newReplica(t)
	staging := r.newStagePack("run/a")
	r.requireSuccess(newAbortAttempt(staging.GetPack().Stripe.AttemptId))
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, staging)
	r.requireMissingMember(r.newCommitMembers("run/a"))
}

func TestEveryEndOfARunUploadReleasesItsMembers(t *testing.T) {
	endings := map[string]func(*replica){
		"abort":    (*replica).abortRunUpload,
		"drop":     func(r *replica) { r.renewRunUpload("run/a", largeKey) },
		"timeout":  func(r *replica) { r.advanceTime(testMultipartMs + 3000) },
		"recovery": (*replica).recordRecovery,
		"bucket deletion": func(r *replica) {
			r.sealBucket()
			r.markBucketDeleted()
			r.syncBucket()
			r.advanceTime(pastStageTimeoutMs)
			r.reopenBucket()
		},
	}
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			stripe := r.stageMembers("run/a")
			part, largeStripe := r.stageLargeMember()
			firstID := r.renewRunUpload()
			end(r)
			r.requireMissingMember(r.newCommitMembers("run/a"))
			r.requireMissingMember(r.newLargeCommit(part))
			r.advanceTime(2000)
			r.requireVerdict(verdictDead, stripe, largeStripe)
			require.Equal(t, name == "drop", r.renewRunUpload() == firstID)
			require.ElementsMatch(t, slices.Concat(listCopies(stripe), listCopies(largeStripe)), r.requireNoLeak())
		})
	}
}

func TestRunUploadsThatExpireInOneTickReleaseTheirUploads(t *testing.T) {
	r := newReplica(t)
	_, stripe := r.stageLargeMember()
	later := r.newStagePack("run/a")
	later.RunUpload.OwnerKeyId = "other"
	r.requireSuccess(later)
	r.advanceTime(testMultipartMs + 5000)
	r.requireVerdict(verdictDead, stripe)
	r.requireNoLeak()
}

func TestLargeRunUploadIsListedAndReleasedInSteps(t *testing.T) {
	r := newReplica(t)
	const packCount, membersPerPack = 150, 10
	for packIndex := range packCount {
		var keys []string
		for index := range membersPerPack {
			keys = append(keys, fmt.Sprintf("run/%03d/%d", packIndex, index))
		}
		r.stageMembers(keys...)
	}
	r.stageLargeMember()
	request := &protocol.ListMembersRequest{BucketId: testBucketID, Prefix: testRunPrefix}
	listedCount := 0
	for isTruncated := true; isTruncated; {
		page, err := r.shard.ListMembers(r.db, request, "owner", UnreadableDisks{})
		require.NoError(t, err)
		listedCount += len(page.Members)
		request.AfterKey = page.Members[len(page.Members)-1].Key
		isTruncated = page.IsTruncated
	}
	require.Equal(t, packCount*membersPerPack+1, listedCount)

	r.abortRunUpload()
	r.applyTick(0)
	require.True(t, r.shard.GetStats().HasMoreWork)
	r.requireNoLeak()
}

func TestRunUploadRefusesKeysOutsideItsPrefix(t *testing.T) {
	r := newReplica(t)
	withoutName := r.newStagePack("run/a")
	withoutName.RunUpload = nil
	withContent := r.newCommitMembers("run/a")
	withContent.GetPack().Members[0].InlineData = []byte("x")
	for _, command := range []*protocol.Command{
		r.newStagePack("run/a", "run2/a"), withoutName, withContent,
		addRunUpload(newCreateUpload("other", r.newUUID(), false)),
		addRunUpload(newCreateUpload(largeKey, r.newUUID(), true)),
	} {
		r.requireRefusal(protocol.Code_INVALID_ARGUMENT, command)
	}
}

// BenchmarkCommitMembers commits one shard's share of a run of 31,000 files, whose members are in tables.
func BenchmarkCommitMembers(b *testing.B) {
	const packCount, membersPerPack, runCount = 15, 8, 256
	r := newBenchmarkReplica(b)
	var commits [][]byte
	runIndex := 0
	for b.Loop() {
		if len(commits) == 0 {
			b.StopTimer()
			for range runCount {
				prefix := fmt.Sprintf("run/%06x/", runIndex)
				runIndex++
				var runKeys []string
				for packIndex := range packCount {
					var keys []string
					for index := range membersPerPack {
						keys = append(keys, fmt.Sprintf("%s%02d/%d", prefix, packIndex, index))
					}
					r.stageMembers(keys...)
					runKeys = append(runKeys, keys...)
				}
				commits = append(commits, r.encodeCommand(r.newCommitMembers(runKeys...)))
			}
			require.NoError(b, r.db.Flush())
			b.StartTimer()
		}
		results := r.applyEntries(commits[0])[0].MemberResults
		require.Nil(b, results[len(results)-1].Error)
		commits = commits[1:]
	}
}
