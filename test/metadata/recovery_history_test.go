package metadata_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	historyWriterCount = 8
	maxHistoryInterval = 100 * time.Millisecond
	// historyLinkDelay keeps requests and Raft messages in transit at the loss.
	historyLinkDelay = 5 * time.Millisecond
	// maxReplicationDelay bounds the time between a commit and its arrival at a client or at a healthy follower.
	maxReplicationDelay = 20 * historyLinkDelay
)

// recordedPut is the only put of its key.
type recordedPut struct {
	key     string
	content []byte
	writeID client.WriteID
	version uint64
	err     error
	endTime time.Time
}

// putHistory records the puts of concurrent writers around the loss of a majority.
type putHistory struct {
	// stopWriters lets the puts in progress continue.
	stopWriters context.CancelFunc
	writers     sync.WaitGroup

	mutex sync.Mutex
	puts  []recordedPut
}

// startPutHistory starts writers of inline and striped objects. Half of them retry a put for longer than a recovery.
func (f *fixture) startPutHistory(random *rand.Rand, prefix string) *putHistory {
	ctx, cancel := context.WithCancel(f.t.Context())
	history := &putHistory{stopWriters: cancel}
	for writerIndex := range historyWriterCount {
		writerRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		timeout := []time.Duration{time.Second, 5 * time.Minute}[writerIndex%2]
		history.writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				size := []int{100, stripedSize}[writerRandom.IntN(2)]
				history.recordPut(f, fmt.Sprint(prefix, "-", writerIndex, "-", index), size, timeout)
				time.Sleep(time.Duration(writerRandom.Int64N(int64(maxHistoryInterval))))
			}
		})
	}
	f.t.Cleanup(history.writers.Wait)
	return history
}

func (h *putHistory) recordPut(f *fixture, key string, size int, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	put := recordedPut{key: key, content: testutil.GenerateBytes(size), writeID: f.store.NewWriteID()}
	options := client.PutOptions{Identity: client.Identity{WriteID: put.writeID}}
	info, err := f.store.Put(ctx, bucketName, key, bytes.NewReader(put.content), options)
	put.version = info.Version
	put.err = err
	put.endTime = time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.puts = append(h.puts, put)
}

// checkPutHistory compares each put with its object and its outcome. Only one that was acknowledged
// between copyTime and the loss may be missing.
func (f *fixture) checkPutHistory(history *putHistory, copyTime, lossTime time.Time) {
	history.writers.Wait()
	keysByVersion := map[[2]uint64]string{}
	counts := map[string]int{}
	for _, put := range history.puts {
		isStored := f.checkPutOutcome(put)
		mayBeLost := put.endTime.After(copyTime) && put.endTime.Before(lossTime.Add(maxReplicationDelay))
		counts[fmt.Sprintf("acknowledged=%t stored=%t mayBeLost=%t", put.err == nil, isStored, mayBeLost)]++
		if put.err != nil {
			continue
		}
		require.True(f.t, isStored || mayBeLost, "the acknowledged put of %q is lost", put.key)
		version := [2]uint64{uint64(f.computeShardID(put.key)), put.version}
		require.Empty(f.t, keysByVersion[version], "%q repeats version %d", put.key, put.version)
		keysByVersion[version] = put.key
	}
	f.t.Logf("the history has %v", counts)
	require.NotEmpty(f.t, keysByVersion)
}

// checkPutOutcome requires the object, the put's result and the resolved outcome to agree.
func (f *fixture) checkPutOutcome(put recordedPut) (isStored bool) {
	outcome, resolveErr := f.store.Resolve(f.t.Context(), bucketName, put.key, put.writeID)
	content, err := f.readObject(f.t.Context(), put.key)
	if errors.Is(err, client.ErrNotFound) {
		if !errors.Is(resolveErr, client.ErrWriteIDExpired) {
			require.NoError(f.t, resolveErr, put.key)
			require.Equal(f.t, client.OutcomeAborted, outcome.Kind, put.key)
			require.Error(f.t, put.err, "the acknowledged put of %q resolves as aborted", put.key)
		}
		return false
	}
	require.NoError(f.t, errors.Join(err, resolveErr), put.key)
	require.True(f.t, bytes.Equal(put.content, content), "key %q has other content", put.key)
	require.Equal(f.t, client.OutcomeCommitted, outcome.Kind, put.key)
	mayHaveCommitted := (put.err == nil) || errors.Is(put.err, client.ErrOutcomeUnknown) ||
		errors.Is(put.err, client.ErrWriteIDExpired)
	require.True(f.t, mayHaveCommitted, "%q exists, although its put returned %v", put.key, put.err)
	f.contents[put.key] = put.content
	return true
}
