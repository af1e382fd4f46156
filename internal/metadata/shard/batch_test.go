package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newInlinePack returns a pack in which each key is also its content.
func (r *replica) newInlinePack(keys ...string) *protocol.Command {
	pack := &protocol.CommitPack{Write: r.newWrite()}
	for _, key := range keys {
		object := &protocol.Object{Size: uint64(len(key)), Checksum: []byte(key)}
		pack.Members = append(pack.Members, &protocol.PackMember{Key: key, Object: object, InlineData: []byte(key)})
	}
	return newCommand(keys[0], pack)
}

func (r *replica) newDeleteBatch(keys ...string) *protocol.Command {
	batch := &protocol.DeleteBatch{Write: r.newWrite()}
	for _, key := range keys {
		batch.Members = append(batch.Members, &protocol.DeleteMember{Key: key})
	}
	return newCommand(keys[0], batch)
}

func (r *replica) requireMemberOutcomes(
	command *protocol.Command, expected ...protocol.OutcomeKind,
) []*protocol.MemberResult {
	r.t.Helper()
	results := r.requireSuccess(command).MemberResults
	var actual []protocol.OutcomeKind
	for _, result := range results {
		require.Nil(r.t, result.Error)
		actual = append(actual, result.Outcome.Kind)
	}
	require.Equal(r.t, expected, actual)
	return results
}

func TestMembersHaveTheirOwnOutcomes(t *testing.T) {
	r := newReplica(t)
	r.putObject("b")
	pack := r.newInlinePack("a", "b", "c", "d")
	write := pack.GetWrite()
	pack.GetCommitPack().Members[1].Condition = &protocol.Condition{IfAbsent: true}
	r.requireOutcome(kindAborted, newCommand("c", &protocol.ResolveWrite{Write: write}))
	expected := []protocol.OutcomeKind{kindCommitted, kindFailed, kindAborted, kindCommitted}
	r.requireMemberOutcomes(pack, expected...)
	version := r.index
	require.Equal(t, version, r.lookUpRange("d", 0, 1).Object.Version)
	require.Nil(t, r.lookUpRange("c", 0, 1))

	r.requireMemberOutcomes(r.newDeleteBatch("a", "b"), kindCommitted, kindCommitted)
	for range 2 {
		results := r.requireMemberOutcomes(pack, expected...)
		require.True(t, results[0].IsReplayed)
		require.Equal(t, version, results[0].Outcome.Version)
		require.Nil(t, r.lookUpRange("a", 0, 1))
		r.reload()
	}
	resolve := newCommand("a", &protocol.ResolveBatch{Write: write, Keys: []string{"a", "b", "c", "d", "e"}})
	r.requireMemberOutcomes(resolve, append(expected, kindAborted)...)
}

func TestKeysWithOneVersionKeepSeparateReadLeases(t *testing.T) {
	r := newReplica(t)
	r.requireSuccess(r.newInlinePack("a", "b"))
	version := r.index
	r.requireSuccess(r.newDeleteBatch("a", "b"))
	for _, key := range []string{"a", "b"} {
		require.Equal(t, key, string(r.requireSuccess(newExtendRead(key, version)).Lookup.InlineData))
	}
	r.requireNoLeak()
}

func TestKeysWithOneVersionExpireSeparately(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningDisabled, shortRetentionMs)
	keys := make([]string, maxExpiriesPerTick+10)
	for index := range keys {
		keys[index] = fmt.Sprintf("%04d", index)
	}
	r.requireSuccess(r.newInlinePack(keys...))
	r.requireSuccess(r.newDeleteBatch(keys...))
	require.Len(t, r.listVersions(""), 2*len(keys))
	r.requireOutcome(kindCommitted, r.newUndelete(keys[1], 0))
	require.Equal(t, keys[1], string(r.lookUpRange(keys[1], 0, 1).InlineData))
	r.advanceTime(shortRetentionMs + 2*MaxTickElapsedMs)
	require.Len(t, r.listVersions(""), 1)
	r.requireOutcome(kindCommitted, r.newDelete(keys[1]))
	r.requireNoLeak()
}

func TestRowsWithoutKeyDigestSurviveTheUpgrade(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision3)
	r.setPolicy(versioningDisabled, shortRetentionMs)
	stripe, version := r.putObject("key")
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.revision = protocol.Revision4
	r.requireSuccess(newExtendRead("key", version))
	require.ElementsMatch(t, listCopies(stripe), r.requireNoLeak())
}

func TestRenewedMemberRefusesAnEarlierDelete(t *testing.T) {
	r := newReplica(t)
	r.requireSuccess(r.newInlinePack("a", "b"))
	version := r.index
	renewal := newCommand("a", &protocol.RenewBatch{MakesImmutable: true, Members: []*protocol.RenewMember{
		{Key: "a", Version: version}, {Key: "b", Version: version - 1}, {Key: "c", Version: version},
	}})
	results := r.requireSuccess(renewal).MemberResults
	require.Nil(t, results[0].Error)
	require.Equal(t, protocol.Code_PRECONDITION_FAILED, results[1].Error.Code)
	require.Equal(t, protocol.Code_NOT_FOUND, results[2].Error.Code)
	require.True(t, r.lookUpRange("a", 0, 0).Object.IsImmutable)

	deletion := r.newDeleteBatch("a", "b")
	for _, member := range deletion.GetDeleteBatch().Members {
		member.Condition = &protocol.Condition{IfVersion: version, IfRenewalIndex: new(uint64(0))}
	}
	r.requireMemberOutcomes(deletion, kindFailed, kindCommitted)
}

func TestFenceBatchAbortsOnlyTheSelectedIntents(t *testing.T) {
	r := newReplica(t)
	keys := []string{"a/manifest.json", "b/manifest.json"}
	for _, key := range keys {
		r.requireSuccess(newCommand(key, &protocol.OpenIntent{}))
	}
	keep := &protocol.FenceManifest{KeepsIntent: true}
	members := []*protocol.FenceMember{{Key: keys[0]}, {Key: keys[1], Fence: keep}}
	r.requireSuccess(newCommand(keys[0], &protocol.FenceBatch{Members: members}))
	members[0].Fence = keep
	results := r.requireSuccess(newCommand(keys[0], &protocol.FenceBatch{Members: members})).MemberResults
	require.False(t, results[0].Fence.HasIntent)
	require.True(t, results[1].Fence.HasIntent)
}

func TestMemberDoesNotInheritTheTimeOfItsNeighbour(t *testing.T) {
	r := newReplica(t)
	r.setPolicy(versioningEnabled, 0)
	r.leaderSkewMs = 5000
	r.putObject("a")
	r.leaderSkewMs = 0
	results := r.requireMemberOutcomes(r.newInlinePack("a", "b"), kindCommitted, kindCommitted)
	require.Equal(t, r.nowUnixMs+5001, results[0].Outcome.ModifiedUnixMs)
	require.Equal(t, r.nowUnixMs, results[1].Outcome.ModifiedUnixMs)
}

func TestSealedBucketRefusesTheWholeBatch(t *testing.T) {
	r := newReplica(t)
	r.requireSuccess(newSeal(1))
	r.requireRefusal(protocol.Code_STALE_MAP, r.newInlinePack("a", "b"))
	r.requireRefusal(protocol.Code_STALE_MAP, r.newDeleteBatch("a", "b"))
}

func TestMalformedBatchIsRefused(t *testing.T) {
	r := newReplica(t)
	manyKeys := make([]string, protocol.MaxBatchMembers+1)
	for index := range manyKeys {
		manyKeys[index] = fmt.Sprintf("%04d", index)
	}
	otherKey := r.newDeleteBatch("a")
	otherKey.Key = "b"
	withoutWrite := r.newDeleteBatch("a")
	withoutWrite.GetDeleteBatch().Write = nil
	for _, command := range []*protocol.Command{
		r.newDeleteBatch("a", "a"), r.newDeleteBatch("b", "a"), r.newDeleteBatch("a", "\xff"),
		r.newDeleteBatch(manyKeys...), newCommand("a", &protocol.DeleteBatch{}), otherKey, withoutWrite,
	} {
		r.requireRefusal(protocol.Code_INVALID_ARGUMENT, command)
	}
	newReplicaAtRevision(t, protocol.Revision3).requireRefusal(protocol.Code_INVALID_ARGUMENT, r.newDeleteBatch("a"))
}

func TestLargePackFindsAnExistingKeyAtEachPosition(t *testing.T) {
	keys := strings.Split("abcdefghijklmnopqrstuvwxyz"[:minSeekedMemberCount], "")
	for existingIndex, existingKey := range keys {
		r := newReplica(t)
		r.putObject(existingKey)
		command := r.newInlinePack(keys...)
		command.GetCommitPack().Members[existingIndex].Condition = &protocol.Condition{IfAbsent: true}
		require.Equal(t, kindFailed, r.requireSuccess(command).MemberResults[existingIndex].Outcome.Kind)
		r.reload()
		require.EqualValues(t, len(keys), r.shard.GetStats().ObjectCount)
	}
}

func TestLargePackFindsARemovedKeyAtEachPosition(t *testing.T) {
	keys := strings.Split("abcdefghijklmnopqrstuvwxyz"[:minSeekedMemberCount], "")
	for removedIndex, removedKey := range keys {
		r := newReplica(t)
		r.putObject(removedKey)
		createdUnixMs := r.nowUnixMs
		r.requireOutcome(kindCommitted, r.newDelete(removedKey))
		otherKeys := strings.Split("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ", "")
		r.requireSuccess(r.newInlinePack(otherKeys...))
		r.requireSuccess(r.newDeleteBatch(otherKeys...))
		// Every second removal is not in the latest period.
		r.advanceTime(1000 + uint64(removedIndex%2)*removalPeriodMs)
		r.requireSuccess(r.newInlinePack(otherKeys...))
		r.requireSuccess(r.newDeleteBatch(otherKeys...))

		r.requireSuccess(r.newInlinePack(keys...))
		for _, key := range keys {
			require.Equal(t, key == removedKey, r.lookUpAsReader(key).FirstVersionUnixMs == createdUnixMs, key)
		}
	}
}
