package sharedread_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway/sharedread"
)

const fetchDuration = 10 * time.Millisecond

// read is one call of CopyBytes. It is its own source and destination.
type read struct {
	key                    string
	fetchDelay, writeDelay time.Duration
	fetchErr               error
	hasFetched             bool
	output                 strings.Builder
	err                    error
	duration               time.Duration
}

// WriteTo delivers the key twice, or once and then fetchErr.
func (r *read) WriteTo(destination io.Writer) (int64, error) {
	r.hasFetched = true
	time.Sleep(fetchDuration + r.fetchDelay)
	_, _ = destination.Write([]byte(r.key))
	if r.fetchErr != nil {
		return 0, r.fetchErr
	}
	_, err := destination.Write([]byte(r.key))
	return 0, err
}

func (r *read) Write(data []byte) (int, error) {
	time.Sleep(r.writeDelay)
	return r.output.Write(data)
}

// runReads starts the reads in order, startInterval apart, and waits for all of them.
func runReads(t *testing.T, startInterval time.Duration, reads ...*read) {
	synctest.Test(t, func(*testing.T) {
		var group sharedread.Group[string]
		for _, r := range reads {
			go func() {
				startTime := time.Now()
				r.err = group.CopyBytes(context.Background(), r.key, 2*len(r.key), r, r)
				r.duration = time.Since(startTime)
			}()
			time.Sleep(startInterval)
		}
		time.Sleep(time.Hour)
		synctest.Wait()
	})
	for index, r := range reads {
		require.Equal(t, r.fetchErr, r.err, "read %d", index)
		if r.err == nil {
			require.Equal(t, r.key+r.key, r.output.String(), "read %d", index)
		}
	}
}

func TestConcurrentReadsOfOneKeyShareOneFetch(t *testing.T) {
	reads := []*read{{key: "a"}, {key: "a"}, {key: "b"}, {key: "a"}}
	runReads(t, time.Millisecond, reads...)
	for index, r := range reads {
		require.Equal(t, (index == 0) || (index == 2), r.hasFetched, "read %d", index)
	}
}

func TestReadAfterFirstByteFetchesAgain(t *testing.T) {
	later := &read{key: "a"}
	runReads(t, 2*fetchDuration, &read{key: "a", writeDelay: time.Minute}, later)
	require.True(t, later.hasFetched)
	require.Equal(t, fetchDuration, later.duration)
}

func TestFailedFetchDeliversNothingToJoinedRead(t *testing.T) {
	joined := &read{key: "a"}
	runReads(t, time.Millisecond, &read{key: "a", fetchErr: errors.New("checksum mismatch")}, joined)
	require.True(t, joined.hasFetched)
}

func TestStalledFetchDelaysJoinedReadByWaitTimeout(t *testing.T) {
	joined := &read{key: "a"}
	runReads(t, time.Millisecond, &read{key: "a", fetchDelay: time.Minute}, joined)
	require.Equal(t, sharedread.WaitTimeout+fetchDuration, joined.duration)
}

func TestStalledDestinationDelaysNoOtherRead(t *testing.T) {
	last := &read{key: "a"}
	reads := []*read{{key: "a", writeDelay: time.Minute}, {key: "a", writeDelay: time.Minute}, last}
	runReads(t, time.Millisecond, reads...)
	require.False(t, last.hasFetched)
	require.Less(t, last.duration, fetchDuration)
}
