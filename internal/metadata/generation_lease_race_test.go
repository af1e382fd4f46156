package metadata

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/agent"
)

// The lease alternates between none and a new one, as when the other worker confirms it for the first time.
// A renewal that reads the lease twice panics.
func TestLeaseRenewalToleratesConcurrentFirstConfirmation(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	server := &Server{ctx: ctx, options: Options{Clock: agent.NewClock(time.Now)}}
	var workers sync.WaitGroup
	workers.Go(func() {
		for ctx.Err() == nil {
			server.generationLease.confirmedAt.Store(nil)
			server.generationLease.extend(server.readLeaseTime())
		}
	})
	endWorker := func() bool {
		runtime.Goexit()
		return false
	}
	for ctx.Err() == nil {
		var renewal sync.WaitGroup
		renewal.Go(func() { server.renewLease(time.Microsecond, endWorker) })
		renewal.Wait()
	}
	workers.Wait()
}
