package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// chooseKeys returns a subset of 40 keys in ascending order, which is not empty.
func chooseKeys(random *rand.Rand) []string {
	first := random.IntN(20)
	keys := []string{fmt.Sprintf("run/%02d", first)}
	share := random.Float64()
	for index := first + 1; index < 40; index++ {
		if random.Float64() < share {
			keys = append(keys, fmt.Sprintf("run/%02d", index))
		}
	}
	return keys
}

func (r *replica) newRandomCommand(random *rand.Rand) *protocol.Command {
	keys := chooseKeys(random)
	switch random.IntN(9) {
	case 0:
		return r.newPut(keys[0])
	case 1:
		return r.newInlinePack(keys...)
	case 2:
		return r.newDeleteBatch(keys...)
	case 3:
		batch := &protocol.RenewBatch{}
		for _, key := range keys {
			version := max(r.lookUpRange(key, 0, 0).GetObject().GetVersion(), 1)
			batch.Members = append(batch.Members, &protocol.RenewMember{Key: key, Version: version})
		}
		return newCommand(keys[0], batch)
	case 4:
		return r.newStagePack(keys...)
	case 5:
		return r.newCommitMembers(keys...)
	}
	command := r.newCommitPack(keys...)
	for _, member := range command.GetCommitPack().Members {
		member.Condition = &protocol.Condition{IfAbsent: random.IntN(3) == 0}
	}
	return command
}

func TestSharedReadsEqualPointReads(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		shared, plain := newReplica(t), newReplica(t)
		plain.shard.usesPointReads = true
		if seed == 0 {
			shared.setPolicy(versioningDisabled, shortRetentionMs)
			plain.setPolicy(versioningDisabled, shortRetentionMs)
		}
		shared.isWriteOnce = seed == 1
		// Each command may be applied late, and more than once.
		var commands []*protocol.Command
		for range 120 {
			shared.nowUnixMs += MaxTickElapsedMs / 2
			entries := [][]byte{shared.encodeCommand(shared.newTick(MaxTickElapsedMs / 2))}
			for range 1 + random.IntN(2) {
				commands = append(commands, shared.newRandomCommand(random))
				age := random.IntN(min(len(commands), 25))
				entries = append(entries, shared.encodeCommand(commands[len(commands)-1-age]))
			}
			expectedResults := plain.applyEntries(entries...)
			for index, result := range shared.applyEntries(entries...) {
				require.NotEqual(t, protocol.Code_INVALID_ARGUMENT, result.Error.GetCode(), result.Error)
				require.True(t, expectedResults[index].EqualVT(result), "seed %d, index %d", seed, shared.index)
			}
			require.Equal(t, plain.lastWrites, shared.lastWrites, "seed %d, index %d", seed, shared.index)
			if random.IntN(20) == 0 {
				require.NoError(t, shared.db.Flush())
			}
		}
	}
}

// beginTransaction returns a transaction without an entry, whose writes are discarded.
func (r *replica) beginTransaction() *transaction {
	batch := r.db.NewIndexedBatch()
	r.t.Cleanup(func() { require.NoError(r.t, batch.Close()) })
	rows := reader{keyspace: testPrefix, source: batch, cache: r.shard.rows.Load(), isTransaction: true}
	return &transaction{Shard: r.shard, reader: rows, batch: batch, index: r.index + 1, command: &protocol.Command{}}
}

func TestCursorSeesWritesAndEarlierKeys(t *testing.T) {
	r := newReplica(t)
	r.requireSuccess(r.newInlinePack("a", "b", "c", "d"))
	entry := r.beginTransaction()
	entry.openCursor(entry.makeVersionBounds(testBucketID, "a", "d"))
	defer entry.closeCursors()
	require.NotNil(t, entry.getVersion(testBucketID, "b"))
	require.NotNil(t, entry.getVersion(testBucketID, "a"))
	entry.deleteRow(entry.makeVersionKey(testBucketID, "c"))
	require.Nil(t, entry.getVersion(testBucketID, "c"))
	require.NotNil(t, entry.getVersion(testBucketID, "d"))
}

func TestCursorReturnsReadErrors(t *testing.T) {
	r := newFaultyReplica(t)
	keys := []string{"a", "b", "c", "d"}
	r.requireSuccess(r.newInlinePack(keys...))
	r.requireReadErrorsAreReturned(keys, func() ([]string, error) {
		return runSnapshotQuery(r.shard, r.db, func(rows *reader) (contents []string, _ error) {
			rows.openCursor(rows.makeVersionBounds(testBucketID, "a", "d"))
			defer rows.closeCursors()
			for _, key := range keys {
				contents = append(contents, string(rows.getVersion(testBucketID, key).GetInlineData()))
			}
			return contents, nil
		})
	})
}

func TestReleasedPackIsReadAgainAfterItsDeletion(t *testing.T) {
	r := newReplica(t)
	command := r.newCommitPack("a", "b")
	r.requireSuccess(command)
	packID := command.GetCommitPack().Stripe.AttemptId
	entry := r.beginTransaction()
	require.NotNil(t, entry.findReleasedPack(packID))
	entry.dropAttempt(packID)
	require.Nil(t, entry.findReleasedPack(packID))
}

// countFileReads returns the reads of use, after a flush.
func (r *faultyReplica) countFileReads(use func()) int64 {
	require.NoError(r.t, r.db.Flush())
	r.remainingReadCount.Store(0)
	use()
	return -r.remainingReadCount.Load()
}

func TestBatchOfNewKeysMakesNoReadForEachKey(t *testing.T) {
	const keyCount = 100
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("run/%03d", index)
	}
	for name, use := range map[string]func(*faultyReplica){
		"stage":  func(r *faultyReplica) { r.stageMembers(keys...) },
		"commit": func(r *faultyReplica) { r.requireSuccess(r.newInlinePack(keys...)) },
		"lookup": func(r *faultyReplica) {
			_, err := r.lookUpBatch(keys...)
			require.NoError(r.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if invariants.Enabled && (name == "commit") {
				t.Skip("the assertions read each written row")
			}
			r := newFaultyReplica(t)
			r.isWriteOnce = true
			r.stageMembers("run/!", "run/z")
			require.Less(t, r.countFileReads(func() { use(r) }), int64(keyCount/2))
		})
	}
}

func TestFirstPackOfARunUploadReadsNoMember(t *testing.T) {
	countReads := func(keys ...string) int64 {
		r := newFaultyReplica(t)
		other := r.newStagePack("run/a")
		other.RunUpload.OwnerKeyId = "other"
		r.requireSuccess(other)
		return r.countFileReads(func() { r.stageMembers(keys...) })
	}
	require.Equal(t, countReads("run/a"), countReads("run/a", "run/b", "run/c"))
}
