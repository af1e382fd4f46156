package rpc

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/simnet"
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
