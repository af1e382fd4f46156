package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func TestDeferrableCallsYieldToClientsButNotToBackgroundWork(t *testing.T) {
	for _, test := range []struct {
		quietKeyID             string
		quietClass, noisyClass admission.LoadClass
		expectsYielding        bool
	}{
		{"quiet", admission.Unspecified, admission.ClosedLoop, true},
		{"quiet", admission.ClosedLoop, admission.Overloaded, true},
		{"quiet", admission.ClosedLoop, admission.OpenLoop, false},
		{"quiet", admission.ClosedLoop, admission.Unspecified, false},
		{protocol.NodeKeyID, admission.OpenLoop, admission.ClosedLoop, true},
		{protocol.NodeKeyID, admission.Unspecified, admission.ClosedLoop, false},
	} {
		runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
			const serviceTime = 5 * time.Millisecond
			disk := rate.NewLimiter(rate.Every(serviceTime), 1)
			HandleAsync(f.server, methodCustom, AccessKey, func(call *Call, _ *protocol.LookupRequest) {
				call.RunThrottled(0, func() {
					time.AfterFunc(disk.Reserve().Delay()+serviceTime, func() { call.Reply(nil) })
				})
			})
			f.poolOptions.Credential = newCredential("noisy")
			noisy := f.newPool(t)
			noisy.SetLoadClass(test.noisyClass)
			f.poolOptions.Credential = newCredential(test.quietKeyID)
			quiet := f.newPool(t)
			quiet.SetLoadClass(test.quietClass)
			var callers sync.WaitGroup
			defer callers.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for range 64 {
				callers.Go(func() {
					for ctx.Err() == nil {
						_, _ = noisy.Call(ctx, f.address, Request{Method: methodCustom})
					}
				})
			}
			var latency time.Duration
			for range 100 {
				time.Sleep(10 * serviceTime)
				startTime := time.Now()
				_, err := quiet.Call(ctx, f.address, Request{Method: methodCustom})
				require.NoError(t, err)
				latency = time.Since(startTime)
			}
			require.Equal(t, test.expectsYielding, latency < 4*serviceTime, "latency %s with %+v", latency, test)
		})
	}
}

// The handler's latency is proportional to the payload and does not depend on the load, so no slot may be withdrawn.
func TestThrottleScalesLatencyByTakenPayload(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		const serviceTime, callerCount, sampleBytes = 20 * time.Millisecond, 8, 256 << 10
		var largeCount atomic.Int64
		HandleAsync(f.server, methodCustom, AccessKey, func(call *Call, _ *protocol.LookupRequest) {
			call.RunThrottled(0, func() {
				payload := call.TakePayload()
				defer payload.Release()
				if len(payload.Bytes) > 0 {
					largeCount.Add(1)
				}
				delay := serviceTime * time.Duration(max(len(payload.Bytes)/sampleBytes, 1))
				time.AfterFunc(delay, func() { call.Reply(nil) })
			})
		})
		f.poolOptions.Credential = newCredential("noisy")
		noisy := f.newPool(t)
		noisy.SetLoadClass(admission.ClosedLoop)
		f.poolOptions.Credential = newCredential("quiet")
		quiet := f.newPool(t)
		runCallers := func(duration time.Duration, payload []byte) {
			var callers sync.WaitGroup
			startTime := time.Now()
			repeatCall := func(pool *Pool, request Request) {
				for time.Since(startTime) < duration {
					_, _ = pool.Call(t.Context(), f.address, request)
				}
			}
			for range callerCount {
				callers.Go(func() { repeatCall(noisy, Request{Method: methodCustom, Payload: [][]byte{payload}}) })
			}
			repeatCall(quiet, Request{Method: methodCustom})
			callers.Wait()
		}
		runCallers(100*serviceTime, nil)
		const roundCount, sizeFactor = 20, 4
		runCallers(roundCount*sizeFactor*serviceTime, make([]byte, sizeFactor*sampleBytes))
		require.GreaterOrEqual(t, largeCount.Load(), int64(callerCount*roundCount*9/10))
	})
}
