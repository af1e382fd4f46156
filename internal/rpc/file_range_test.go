package rpc

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// serveFile makes methodCustom reply with known_epoch bytes of a file from offset 1. unreleased counts the open ranges.
func (f *fixture) serveFile(t *testing.T, content []byte) (unreleased *sync.WaitGroup) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	unreleased = new(sync.WaitGroup)
	descriptor := int(file.Fd())
	HandleAsync(f.server, methodCustom, AccessKey, func(call *Call, request *testMessage) {
		unreleased.Add(1)
		call.ReplyFile(request, &FileRange{
			Descriptor: descriptor, Offset: 1, Length: int64(request.KnownEpoch), Release: unreleased.Done,
		})
	})
	return unreleased
}

func TestFileRepliesInterleaveWithOthers(t *testing.T) { runWithAndWithoutTLS(t, testFileReplies) }

func testFileReplies(t *testing.T, isTLS bool) {
	f := startLoopback(t, isTLS)
	content := testutil.GenerateBytes(MaxPayloadBytes + 1)
	unreleased := f.serveFile(t, content)
	pool := f.newPool(t)
	var callers sync.WaitGroup
	for _, size := range []int{1, copiedPayloadBytes, 1 << 20, 1<<20 + 1, MaxPayloadBytes, MaxPayloadBytes - 1} {
		callers.Go(func() {
			for range 8 {
				response := new(testMessage)
				payload, err := pool.Call(t.Context(), f.address, Request{
					Method: methodCustom, Message: &testMessage{KnownEpoch: uint64(size)}, Response: response,
				})
				assert.NoError(t, err)
				assert.EqualValues(t, size, response.KnownEpoch)
				assert.True(t, bytes.Equal(content[1:][:size], payload.GetBytes()), "payload of %d bytes differs", size)
				assert.NoError(t, f.callEcho(pool))
			}
		})
	}
	callers.Wait()
	f.server.Close()
	unreleased.Wait()
}

func TestInvalidFileReplyFailsAndIsReleased(t *testing.T) {
	runWithAndWithoutTLS(t, testInvalidFileReply)
}

func testInvalidFileReply(t *testing.T, isTLS bool) {
	f := startLoopback(t, isTLS)
	unreleased := f.serveFile(t, make([]byte, 1000))
	pool := f.newPool(t)
	_, err := pool.Call(t.Context(), f.address, Request{
		Method: methodCustom, Message: &testMessage{KnownEpoch: MaxPayloadBytes + 1},
	})
	testutil.RequireCode(t, protocol.Code_INTERNAL, err)
	_, err = pool.Call(t.Context(), f.address, Request{Method: methodCustom, Message: &testMessage{KnownEpoch: 2000}})
	testutil.RequireCode(t, protocol.Code_OUTCOME_UNKNOWN, err)
	f.server.Close()
	unreleased.Wait()
}

func TestFilesRequirePlainTCPOrDetachedPayloads(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isTLS bool) {
		f := startLoopback(t, isTLS)
		calls := f.holdCalls(methodCustom, AccessKey)
		canSendFile := func(pool *Pool) bool {
			f.startCall(pool, Request{Method: methodCustom})
			call := <-calls
			defer call.Reply(nil)
			return call.CanSendFile()
		}
		require.True(t, canSendFile(f.newPool(t)))
		if isTLS {
			previousPool := f.newPool(t)
			disableDetachedPayloads(previousPool.options.TLS)
			require.False(t, canSendFile(previousPool))
		}
	})
}

func TestBulkConnectionsOpenOnlyWhenAllAreBusy(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		calls := f.holdCalls(methodCustom, AccessKey)
		pool := f.newPool(t)
		connections := map[*serverConnection]bool{}
		for callIndex := range 2 * busyCallCount * maxBulkConnections {
			f.startCall(pool, Request{Method: methodCustom, IsBulk: true})
			synctest.Wait()
			call := <-calls
			defer call.Reply(nil)
			connections[call.connection] = true
			require.Len(t, connections, min(1+callIndex/busyCallCount, maxBulkConnections))
		}
	})
}
