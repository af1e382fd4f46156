package metadata

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

// The lease alternates between none and a new one, as when the other worker confirms it for the first time.
// A renewal that reads the lease twice panics.
func TestLeaseRenewalToleratesConcurrentFirstConfirmation(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	server := &Server{ctx: ctx}
	var workers sync.WaitGroup
	workers.Go(func() {
		for ctx.Err() == nil {
			server.generationLease.confirmedAt.Store(nil)
			server.generationLease.extend(time.Now())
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
