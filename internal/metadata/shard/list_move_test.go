package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) newSiblingShard(shardID protocol.ShardID) *Shard {
	return New(shardID, Options{KeyPrefix: []byte{0xf0, byte(shardID)}, GetBucket: r.shard.getBucket})
}

func readRemainingKeys(iterator *ObjectIterator) (keys []string) {
	for hasKey := iterator.SeekGE(nil); hasKey; hasKey = iterator.Next() {
		keys = append(keys, string(iterator.Key()))
	}
	return keys
}

// Pebble reuses its positions in the tables when the bounds of an iterator advance.
func TestMovedIteratorListsTheKeysOfEachShard(t *testing.T) {
	const shardCount, runCount = 8, 6
	r := newFaultyReplica(t)
	random := rand.New(rand.NewPCG(1, 0))
	var shards []*Shard
	var expectedKeys []map[string]bool
	for shardID := range protocol.ShardID(shardCount) {
		shards = append(shards, r.newSiblingShard(shardID))
		expectedKeys = append(expectedKeys, map[string]bool{})
	}
	for round := range 60 {
		for range 6 {
			index, key := random.IntN(shardCount), fmt.Sprintf("%d/%d", random.IntN(runCount), random.IntN(3))
			position := shards[index].keyPrefix.makeVersionKey(testBucketID, key)
			if expectedKeys[index][key] {
				require.NoError(t, r.db.Delete(position, pebble.NoSync))
				delete(expectedKeys[index], key)
			} else {
				require.NoError(t, r.db.Set(position, nil, pebble.NoSync))
				expectedKeys[index][key] = true
			}
		}
		if round%7 == 0 {
			require.NoError(t, r.db.Flush())
		}
		prefix := fmt.Sprintf("%d/", random.IntN(runCount))
		iterator, err := shards[0].NewObjectIterator(r.db, testBucketID, prefix)
		require.NoError(t, err)
		for index, machine := range shards {
			require.NoError(t, iterator.MoveToShard(machine))
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(expectedKeys[index])), func(key string) bool {
				return !strings.HasPrefix(key, prefix)
			})
			require.True(t, slices.Equal(expected, readRemainingKeys(iterator)), "round %d, shard %d", round, index)
		}
		require.NoError(t, iterator.Close())
	}
}

func TestMovedIteratorKeepsReadError(t *testing.T) {
	r := newFaultyReplica(t)
	keys := []string{"a", "b", "c"}
	r.requireSuccess(r.newInlinePack(keys...))
	r.requireReadErrorsAreReturned(keys, func() ([]string, error) {
		iterator, err := r.shard.NewObjectIterator(r.db, testBucketID, "")
		require.NoError(t, err)
		listed := readRemainingKeys(iterator)
		require.NoError(t, iterator.MoveToShard(r.newSiblingShard(1)))
		listed = append(listed, readRemainingKeys(iterator)...)
		return listed, iterator.Close()
	})
}

func TestMovedIteratorChecksTheBucketInItsNewShard(t *testing.T) {
	r := newReplica(t)
	iterator, err := r.newSiblingShard(1).NewObjectIterator(r.db, testBucketID, "")
	require.NoError(t, err)
	defer func() { require.NoError(t, iterator.Close()) }()
	r.requireSuccess(newCommand("", &protocol.SealBucket{Generation: 1}))
	require.Error(t, iterator.MoveToShard(r.shard))
}
