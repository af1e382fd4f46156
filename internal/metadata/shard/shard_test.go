package shard

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestWriteIDConflicts(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	r.requireOutcome(kindCommitted, put)
	for _, change := range []func(*protocol.Commit){
		func(commit *protocol.Commit) { commit.Object.Checksum = []byte("other") },
		func(commit *protocol.Commit) { commit.Object.Size, commit.Stripe.Size = 1, 1 },
		func(commit *protocol.Commit) { commit.Condition = &protocol.Condition{IfAbsent: true} },
		func(commit *protocol.Commit) { commit.Condition = &protocol.Condition{IfEtag: "etag"} },
	} {
		changed := r.restagePut(put)
		change(changed.GetCommit())
		r.requireRefusal(protocol.Code_WRITE_ID_CONFLICT, changed)
	}
	r.requireRefusal(protocol.Code_WRITE_ID_CONFLICT, newCommand("key", &protocol.Delete{Write: put.GetCommit().Write}))
	r.requireOutcome(kindCommitted, newCommand("other key", &protocol.Delete{Write: put.GetCommit().Write}))
}

func TestETagConditions(t *testing.T) {
	current := &protocol.Object{Etag: "a"}
	require.True(t, (&protocol.Condition{IfEtag: "a", IfNotEtag: "b"}).IsMet(current))
	require.False(t, (&protocol.Condition{IfEtag: "b"}).IsMet(current))
	require.False(t, (&protocol.Condition{IfNotEtag: "a"}).IsMet(current))
	require.False(t, (&protocol.Condition{IfEtag: "a"}).IsMet(nil))
	require.True(t, (&protocol.Condition{IfNotEtag: "a"}).IsMet(nil))
}

func TestRetryWithLaterIssueTimeExtendsUUIDv8Outcome(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	put.GetCommit().Write = r.newWriteV8()
	first := r.requireOutcome(kindCommitted, put)
	r.advanceTime(testRetentionMs / 2)
	put.GetCommit().Write.IssuedUnixMs = r.nowUnixMs
	r.requireOutcome(kindCommitted, put)
	r.advanceTime(testRetentionMs)
	require.Equal(t, first.Version, r.requireOutcome(kindCommitted, r.restagePut(put)).Version)
}

func TestProbeNeverCommits(t *testing.T) {
	r := newReplica(t)
	for _, expected := range [][2]protocol.OutcomeKind{{kindUnrecorded, kindCommitted}, {kindFailed, kindFailed}} {
		put := r.newPut("key")
		put.GetCommit().Condition = &protocol.Condition{IfAbsent: true}
		probe := put.CloneVT()
		probe.GetCommit().Stripe = nil
		r.requireOutcome(expected[0], probe)
		r.requireOutcome(expected[1], put)
		r.requireOutcome(expected[1], probe)
	}
}

func TestCommandCannotAffectAttemptOfAnotherKey(t *testing.T) {
	r := newReplica(t)
	other := r.newStripe("other key")
	put := r.newPut("key")
	r.requireOutcome(kindAborted, newResolve(put))
	put.GetCommit().Stripe = other
	r.requireRefusal(protocol.Code_INVALID_ARGUMENT, put)
	r.requireRefusal(
		protocol.Code_INVALID_ARGUMENT,
		newCommand("key", &protocol.AttachAttempt{
			UploadId: r.createUpload("key", false), PartId: r.newUUID(), Stripe: other,
		}),
	)
	r.requireVerdict(verdictPending, other)

	accepted, _ := r.putObject("key")
	put.GetCommit().Stripe = accepted
	r.requireOutcome(kindAborted, put)
	put.GetCommit().Write = r.newWrite()
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, put)
	r.requireVerdict(verdictKeep, accepted)
}

func TestSealOrdersGenerationsAndAbortsUploads(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision0)
	unseal := newCommand("", &protocol.UnsealBucket{Generation: 1})
	put := r.newPut("key")
	_, stripes := r.uploadPart(r.createUpload("key", true), 1, 1)
	r.requireOutcome(kindCommitted, put)
	r.requireRefusal(protocol.Code_BUCKET_NOT_EMPTY, newSeal(1))
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.requireSuccess(newSeal(1))
	r.requireSuccess(unseal)
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, newSeal(1))
	r.advanceTime(testStageTimeoutMs + 2000)
	r.requireVerdict(verdictKeep, stripes...)

	r.requireSuccess(newSeal(2))
	r.requireSuccess(newSeal(2))
	r.requireSuccess(unseal)
	r.reload()
	for _, command := range []*protocol.Command{
		r.newPut("key"), r.newDelete("key"), newCreateUpload("key", r.newUUID(), true),
	} {
		r.requireRefusal(protocol.Code_STALE_MAP, command)
	}
	r.requireOutcome(kindCommitted, put)
	_, err := r.shard.Lookup(r.db, &protocol.LookupRequest{BucketId: testBucketID, Key: "key"})
	require.Equal(t, protocol.Code_STALE_MAP, protocol.GetCode(err))
	r.advanceTime(testStageTimeoutMs + 2000)
	r.requireVerdict(verdictDead, stripes...)
}

func TestFencedDiskAcceptsNoNewFragment(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	r.requireSuccess(newCommand("", &protocol.FenceDisks{DrainingDiskIds: []protocol.DiskID{1, 4}}))
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, r.newPut("key"))
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, r.newReplace(stripe, 4))
	r.applyTick(0)
	require.Len(t, r.drainDeletes(), 4, "the fragments of the two refused attempts")
	r.requireSuccess(r.newReplace(stripe, 5))
	records, _, err := r.shard.ScanStripes(r.db, nil, 10)
	require.NoError(t, err)
	require.Equal(t, []protocol.DiskID{1}, records[0].RetiredDiskIDs)
	r.advanceTime(pastLeaseMs)
	require.Len(t, r.shard.GetStats().DeleteQueues, 1)
	r.requireSuccess(newCommand("", &protocol.FenceDisks{RemovedDiskIds: []protocol.DiskID{1}}))
	require.Empty(t, r.shard.GetStats().DeleteQueues)
}

// A new leader may have an older map than the one that proposed the fence.
func TestFenceRefusesPlacementCheckedAtOlderEpoch(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	for _, epoch := range []uint64{7, 5} {
		r.requireSuccess(newCommand("", &protocol.FenceDisks{MinPlacementEpoch: epoch}))
	}
	for _, command := range []*protocol.Command{r.newReplace(stripe, 4), r.newPut("key")} {
		command.PlacementEpoch = 6
		r.requireRefusal(protocol.Code_STALE_MAP, command)
		command.PlacementEpoch = 7
		r.requireSuccess(command)
	}
}

func TestDelayedSetTagsDoesNotUndoLaterChange(t *testing.T) {
	r := newReplica(t)
	_, version := r.putObject("key")
	first := newCommand("key", &protocol.SetTags{Version: version, Tags: []byte("first")})
	r.requireSuccess(first)
	r.requireSuccess(first)
	r.requireSuccess(newCommand("key", &protocol.SetTags{Version: version, Tags: []byte("second"), TagsRevision: 1}))
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, first)
	require.Equal(t, "second", string(r.lookUpRange("key", 0, 0).Object.Tags))
}

func TestDuplicateOrOversizedTickDoesNotAdvanceShardTime(t *testing.T) {
	r := newReplica(t)
	tick := r.newTick(testYearMs)
	r.requireSuccess(tick)
	r.requireSuccess(tick)
	require.EqualValues(t, MaxTickElapsedMs, r.shard.GetStats().ShardTimeMs)
}

func TestFutureIDsAreRefused(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	r.nowUnixMs += testYearMs
	commands := []*protocol.Command{r.newDelete("key"), r.restagePut(put), newCreateUpload("key", r.newUUID(), false)}
	r.nowUnixMs -= testYearMs
	for _, command := range commands {
		r.requireRefusal(protocol.Code_INVALID_ARGUMENT, command)
	}
}

func TestShardRecoversFromWrongLeaderClock(t *testing.T) {
	for revision := range protocol.LatestRevision + 1 {
		for _, skewMs := range []int64{10 * testYearMs, -10 * testYearMs, -testStartUnixMs} {
			for _, correctMs := range []uint64{0, 1000, 3 * testRetentionMs} {
				r := newIdleReplica(t)
				r.revision = revision
				r.requireOutcome(kindCommitted, r.newDelete("key"))
				r.advanceTime(correctMs)
				r.leaderSkewMs = skewMs
				for range 3 * testRetentionMs / 5000 {
					r.advanceTime(5000)
					r.apply(r.newDelete("key"))
				}
				r.leaderSkewMs = 0
				r.applyTick(1000)
				put := r.newPut("key")
				first := r.requireOutcome(kindCommitted, put)
				r.advanceTime(testRetentionMs / 2)
				require.Equal(t, first.Version, r.requireOutcome(kindCommitted, put).Version)
				r.requireOutcome(kindCommitted, r.newDelete("key"))
				r.requireNoLeak()
			}
		}
	}
}

func TestShardRecoversFromWrongClockOnLeaderAndClient(t *testing.T) {
	for revision := range protocol.LatestRevision + 1 {
		r := newIdleReplica(t)
		r.revision = revision
		r.nowUnixMs += testYearMs
		r.applyTick(0)
		r.putObject("key")
		r.advanceTime(testRetentionMs - 1000)
		r.nowUnixMs -= testYearMs
		r.advanceTime(2 * testRetentionMs)
		r.putObject("key")
	}
}

func TestClockJumpDoesNotExpireOutcomes(t *testing.T) {
	for revision := range protocol.LatestRevision + 1 {
		for _, isClockUnconfirmed := range []bool{false, true} {
			for _, jumpTimeMs := range []uint64{0, testRetentionMs - 1000, 3*testRetentionMs - 1000} {
				r := newReplicaAtRevision(t, revision)
				r.advanceTime(jumpTimeMs)
				put := r.newPut("key")
				r.requireOutcome(kindCommitted, put)
				r.leaderSkewMs = testYearMs
				r.isClockUnconfirmed = isClockUnconfirmed
				r.advanceTime(testRetentionMs / 2)
				r.requireOutcome(kindCommitted, newResolve(put))
				r.putObject("key")
			}
		}
	}
}

func TestObjectIteratorListsPrefixInByteOrder(t *testing.T) {
	r := newReplica(t)
	for _, key := range []string{"b/2", "a", "b/1", "b/1", "b/1\x00", "b/3", "b0"} {
		r.putObject(key)
	}
	r.requireOutcome(kindCommitted, r.newDelete("b/2"))
	iterator, err := r.shard.NewObjectIterator(r.db, testBucketID, "b/")
	require.NoError(t, err)
	var keys []string
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		keys = append(keys, string(iterator.Key()))
		require.EqualValues(t, testStripeSize, iterator.Object().Size)
	}
	require.False(t, iterator.SeekGE([]byte("b/4")))
	require.NoError(t, iterator.Close())
	require.Equal(t, []string{"b/1", "b/1\x00", "b/3"}, keys)
}

func TestPublishReportsChangedKeys(t *testing.T) {
	r := newReplica(t)
	var changes []ChangedKey
	r.shard.onKeysChanged = func(keys []ChangedKey) { changes = append(changes, keys...) }
	_, version := r.putObject("key")
	r.applyTick(0)
	require.Len(t, changes, 1)
	object := changes[0].Object
	require.Equal(t, version, object.Version)
	require.Equal(t, ChangedKey{BucketID: testBucketID, Key: "key", Version: version, Object: object}, changes[0])
}

func TestRemovedReplicaAnswersPending(t *testing.T) {
	r := newReplica(t)
	stripe, _ := r.putObject("key")
	r.advanceTime(pastRetentionMs)
	require.NoError(t, r.db.DeleteRange(testPrefix, rowKey(testPrefix).computeEnd(), pebble.NoSync))
	r.shard.SetCachedRowCount(0) // A cached row would still answer keep.
	r.requireVerdict(verdictPending, stripe)
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	r := newReplica(t)
	r.shard.state.FormatVersion = 7
	r.applyTick(0)
	require.ErrorContains(t, r.shard.Load(r.db), "format version is 7, expected 1 to 6")
}

func TestRevisionNeverDecreases(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision0)
	for _, r.revision = range []uint32{protocol.Revision1, protocol.Revision0} {
		r.putObject("key")
	}
	require.NoError(t, r.shard.Load(r.db))
	require.Equal(t, protocol.Revision1, r.shard.GetStats().Revision)
}

func TestUnknownCommandRevisionStopsTheReplica(t *testing.T) {
	r := newReplica(t)
	command := r.newPut("key")
	r.revision = 6
	entry := r.encodeCommand(command)
	// A leader refuses to propose it, so only a newer release can put it in the log.
	require.ErrorContains(t, ValidateCommand(command), "revision 6")
	batch := r.db.NewIndexedBatch()
	defer batch.Close()
	_, err := r.shard.Apply(batch, 1000, entry)
	require.ErrorContains(t, err, "revision 6")
}

// FuzzApply applies an arbitrary entry to a shard with an object and an open upload.
func FuzzApply(f *testing.F) {
	populate := func(r *replica) []*protocol.Command {
		stripe, version := r.putObject("key")
		uploadID := r.createUpload("key", true)
		part, _ := r.uploadPart(uploadID, 1, 2)
		return []*protocol.Command{
			r.newPut("key"), r.newDelete("key"), newResolve(r.newPut("key")), r.newReplace(stripe, 4), r.newTick(1000),
			newExtendRead("key", version), r.newAttach("key", uploadID, r.newUUID(), 0),
			newFinishPart("key", uploadID, part),
			r.newCompletion("key", uploadID, part), newCreateUpload("key", r.newUUID(), false),
			newAbortAttempt(stripe.AttemptId),
			newCommand("key", &protocol.Commit{}), newCommand("key", &protocol.CreateUpload{}),
			newCommand("", &protocol.ReplaceFragments{}),
			newSeal(3),
		}
	}
	for revision := range protocol.LatestRevision + 1 {
		r := newReplicaAtRevision(f, revision)
		commands := populate(r)
		for _, r.bucket = range []*protocol.Bucket{nil, {Epoch: 3, SealGeneration: 2, DeletionEpoch: 2}} {
			for _, command := range commands {
				f.Add(r.encodeCommand(command), revision)
			}
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, shardRevision uint32) {
		command := new(protocol.Command)
		if command.UnmarshalVT(data) == nil && command.Revision > protocol.LatestRevision {
			t.Skip("TestUnknownCommandRevisionStopsTheReplica covers it")
		}
		r := newReplicaAtRevision(t, min(shardRevision, protocol.LatestRevision))
		populate(r)
		r.applyEntries(data, data)
		r.advanceTime(testMultipartMs + 2000)
		objects, _, err := r.shard.ScanObjects(r.db, nil, 100)
		require.NoError(t, err)
		require.Len(t, objects, int(r.shard.GetStats().ObjectCount))
		for _, object := range objects {
			r.requireVerdict(verdictKeep, object.Stripes...)
		}
	})
}

func TestRecentIDsNeverDenyAnAddedID(t *testing.T) {
	r := newReplica(t)
	var ids [][]byte
	for index := range maxRecentIDs + 5000 {
		r.nowUnixMs = testStartUnixMs + int64(index/10+index%7*300)
		ids = append(ids, r.newUUID())
		r.shard.recentWrites.addID(ids[index])
		if index == 1000 {
			r.shard.recentWrites.evictBefore(testStartUnixMs + 700)
		}
	}
	require.LessOrEqual(t, r.shard.recentWrites.count, maxRecentIDs)
	require.False(t, slices.ContainsFunc(ids, func(id []byte) bool { return !r.shard.recentWrites.mayHaveRow(id) }))
	r.nowUnixMs += 10_000
	require.False(t, r.shard.recentWrites.mayHaveRow(r.newUUID()))
}

func TestGarbageCollectionDeletesEveryRepairedCopy(t *testing.T) {
	for _, isRepairedAsGarbage := range []bool{false, true} {
		r := newReplica(t)
		stripe, _ := r.putObject("key")
		commands := []*protocol.Command{r.newReplace(stripe, 4), r.newDelete("key")}
		moved := RelocateFragments(stripe, commands[0].GetReplaceFragments())
		if isRepairedAsGarbage {
			slices.Reverse(commands)
		}
		for _, command := range commands {
			r.requireSuccess(command)
		}
		require.ElementsMatch(t, append(listCopies(stripe), listCopies(moved)[0]), r.requireNoLeak())
	}
}
