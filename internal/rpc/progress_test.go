package rpc

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const (
	// progressTimeout is below backlogReportInterval. The simulated link delivers bytes once a second, and up to two
	// consecutive deliveries end a frame, which is no progress.
	progressTimeout = 5 * time.Second
	// A reply of slowReplyBytes takes 2 s on a link of slowBytesPerSecond.
	slowReplyBytes, slowBytesPerSecond = 512 << 10, 256 << 10
	maxTestDuration                    = 10 * time.Minute
)

// callBesideSlowReplies calls methodCustom with a timeout that each progress restarts. Meanwhile, readerCount callers
// read in a closed loop on the same connection. handle receives the server's side of the call.
func callBesideSlowReplies(t *testing.T, readerCount int, handle func(*Call)) (duration time.Duration, err error) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, network *simnet.Network) {
		network.SetBandwidth("server", "client", slowBytesPerSecond)
		HandleAsync(f.server, methodCustom, AccessKey, func(call *Call, _ *testMessage) { handle(call) })
		pool := f.newPool(t)
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), maxTestDuration)
		defer cancel()
		for range readerCount {
			readers.Go(func() {
				for ctx.Err() == nil {
					request := Request{Method: methodRead, Message: &testMessage{KnownEpoch: slowReplyBytes}}
					payload, _ := pool.Call(ctx, f.address, request)
					payload.Release()
				}
			})
		}
		timer := time.AfterFunc(progressTimeout, cancel)
		defer timer.Stop()
		startTime := time.Now()
		var payload *buffer.Buffer
		payload, err = pool.Call(ctx, f.address, Request{
			Method: methodCustom, OnProgress: func() { timer.Reset(progressTimeout) },
		})
		payload.Release()
		duration = time.Since(startTime)
	})
	return duration, err
}

func TestUnansweredCallTimesOutBesideSlowReplies(t *testing.T) {
	duration, err := callBesideSlowReplies(t, 4, func(*Call) {})
	require.ErrorIs(t, err, context.Canceled)
	require.Less(t, duration, time.Minute)
}

func TestReplyWaitsBehindLongBacklog(t *testing.T) {
	const readerCount = 60
	duration, err := callBesideSlowReplies(t, readerCount, func(call *Call) {
		time.AfterFunc(20*time.Second, func() { call.Reply(nil) })
	})
	require.NoError(t, err)
	require.Greater(t, duration, readerCount*time.Second)
}

func TestQueuedCallWithReportsWaitsBesideSlowReplies(t *testing.T) {
	const queueDuration = 5 * time.Minute
	duration, err := callBesideSlowReplies(t, 4, func(call *Call) {
		stop := call.MonitorProgress(time.Second, func() bool { return true })
		time.AfterFunc(queueDuration, func() {
			stop()
			call.Reply(nil)
		})
	})
	require.NoError(t, err)
	require.GreaterOrEqual(t, duration, queueDuration)
}

func TestLateReplyHasProgressDuringItsOwnTransfer(t *testing.T) {
	// The reply begins after a later call has overtaken it, and before progressTimeout has passed since then.
	const delay, replyBytes = 33500 * time.Millisecond, 4 << 20
	duration, err := callBesideSlowReplies(t, 1, func(call *Call) {
		time.AfterFunc(delay, func() { call.ReplyPayload(nil, buffer.Get(replyBytes)) })
	})
	require.NoError(t, err)
	require.Greater(t, duration, delay+replyBytes/slowBytesPerSecond*time.Second)
}
