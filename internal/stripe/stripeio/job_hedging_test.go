package stripeio

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
)

const jobStripeCount = 16

// runJob stages jobStripeCount stripes in a new Transfer, and reads the first byte of each. Four run at a time.
func (f *fixture) runJob(ctx context.Context) {
	f.transfer = New(f.transfer.router)
	var operations errgroup.Group
	operations.SetLimit(4)
	for range jobStripeCount {
		operations.Go(func() error {
			stripe, err := f.transfer.Stage(ctx, protocol.NewAttemptID(1, 1, time.Now()), make([]byte, 256<<10))
			if err != nil {
				return err
			}
			pieces, err := f.transfer.ReadExtent(ctx, stripe, erasure.PlanExtent(stripe, 0, 1, 1<<20))
			ReleaseAll(pieces)
			return err
		})
	}
	require.NoError(f.t, operations.Wait())
}

// The latencies are those of a client that shares its processors: mostly short, and often several time slices.
func TestJobsOfSaturatedClientRarelyHedge(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const jobCount = 30
		const requiredCount = jobCount * jobStripeCount * (6 + 1)
		f.update(func() {
			f.drawLatency = func(time.Duration) time.Duration {
				return 5*time.Millisecond + time.Duration(rand.N(2))*rand.N(80*time.Millisecond)
			}
		})
		countExtraRequests := func(ctx context.Context) int {
			return f.countRequests(func() {
				for range jobCount {
					f.runJob(ctx)
				}
			}) - requiredCount
		}
		singleCount := countExtraRequests(f.t.Context())
		jobExtraCount := countExtraRequests(admission.WithoutQueueBound(f.t.Context()))
		t.Logf("%d extra requests of %d in jobs, and %d otherwise", jobExtraCount, requiredCount, singleCount)
		require.Less(f.t, jobExtraCount, singleCount/2)
	})
}

func TestJobLeavesPausedServer(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		f.update(func() { f.latencies[1] = time.Hour })
		duration := measureDuration(func() { f.runJob(admission.WithoutQueueBound(f.t.Context())) })
		t.Logf("the job took %s", duration)
		require.Less(f.t, duration, initialHedgeDelay+6*minJobHedgeDelay)
	})
}
