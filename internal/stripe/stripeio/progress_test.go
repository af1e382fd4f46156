package stripeio

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// transferStripes stages a stripe and reads stored at the same time, and returns both errors.
func (f *fixture) transferStripes(ctx context.Context, stored *protocol.Stripe) (stageErr, readErr error) {
	var staging errgroup.Group
	staging.Go(func() error {
		_, err := f.transfer.Stage(ctx, protocol.NewAttemptID(1, 1, time.Now()), make([]byte, smallSize))
		return err
	})
	fragments, readErr := f.transfer.ReadFragments(ctx, stored, []int{0})
	ReleaseAll(fragments)
	return staging.Wait(), readErr
}

func TestJobWaitsForOverloadedServers(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		ctx := admission.WithoutQueueBound(f.t.Context())
		stripe, _ := f.stageData(smallSize)
		setFailures := func(err error) {
			f.update(func() {
				for index := range f.failures {
					f.failures[index] = err
				}
			})
		}
		refusal := protocol.Errorf(protocol.Code_OVERLOADED, "injected")
		setFailures(refusal)
		time.AfterFunc(2*DefaultTimeout, func() { setFailures(nil) })
		startTime := time.Now()
		stageErr, readErr := f.transferStripes(ctx, stripe)
		require.NoError(f.t, stageErr)
		require.NoError(f.t, readErr)
		require.Less(f.t, time.Since(startTime), 2*DefaultTimeout+2*maxRetryDelay)

		setFailures(refusal)
		stageErr, readErr = f.transferStripes(ctx, stripe)
		require.ErrorContains(f.t, stageErr, "timed out after 5m0s")
		require.ErrorContains(f.t, readErr, "timed out after 5m0s")
	})
}

func TestJobWaitsWhileRequestsOfItsAgeAreAnswered(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		const operationCount = 12
		ctx := admission.WithoutQueueBound(f.t.Context())
		stripe, _ := f.stageData(smallSize)
		// One FIFO queue serves a request every second.
		var queueEndTime time.Time
		f.update(func() {
			queueEndTime = time.Now()
			f.drawLatency = func(time.Duration) time.Duration {
				queueEndTime = queueEndTime.Add(time.Second)
				return time.Until(queueEndTime)
			}
		})
		startTime := time.Now()
		var operations errgroup.Group
		for range operationCount {
			operations.Go(func() error { return errors.Join(f.transferStripes(ctx, stripe)) })
		}
		require.NoError(f.t, operations.Wait())
		require.Greater(f.t, time.Since(startTime), DefaultTimeout)

		f.update(func() { f.drawLatency = func(time.Duration) time.Duration { return time.Hour } })
		startTime = time.Now()
		stageErr, readErr := f.transferStripes(ctx, stripe)
		require.ErrorContains(f.t, stageErr, "timed out after 30s")
		require.ErrorContains(f.t, readErr, "timed out after 30s")
		require.Less(f.t, time.Since(startTime), DefaultTimeout+2*maxCheckInterval)
	})
}

// Each fragment takes several timeouts, and none is complete before the others nearly are.
func TestJobWaitsWhileSlowLinkTransfersBytes(t *testing.T) {
	requireTransfersOnSlowLink(t, admission.WithoutQueueBound)
}

func TestSingleObjectWaitsWhileSlowLinkTransfersBytes(t *testing.T) {
	requireTransfersOnSlowLink(t, func(ctx context.Context) context.Context { return ctx })
}

func requireTransfersOnSlowLink(t *testing.T, deriveContext func(context.Context) context.Context) {
	runWithServers(t, func(f *fixture) {
		const stripeBytes, bytesPerSecond = 8 << 20, 256 << 10
		f.transfer.Timeout = 3 * time.Second
		ctx := deriveContext(f.t.Context())
		for index := range f.failures {
			f.network.SetBandwidth("client", getHostName(protocol.NodeID(index+1)), bytesPerSecond)
			f.network.SetBandwidth(getHostName(protocol.NodeID(index+1)), "client", bytesPerSecond)
		}
		startTime := time.Now()
		stripe, err := f.transfer.Stage(ctx, protocol.NewAttemptID(1, 1, time.Now()), make([]byte, stripeBytes))
		require.NoError(f.t, err)
		require.Greater(f.t, time.Since(startTime), 2*f.transfer.Timeout)

		startTime = time.Now()
		fragments, err := f.transfer.ReadFragments(ctx, stripe, []int{0})
		require.NoError(f.t, err)
		ReleaseAll(fragments)
		require.Greater(f.t, time.Since(startTime), 2*f.transfer.Timeout)
	})
}

func TestJobTimesOutOnSlowLinkIfServersKeepRefusing(t *testing.T) {
	for _, code := range []protocol.Code{protocol.Code_DISK_FULL, protocol.Code_OVERLOADED} {
		runWithServers(t, func(f *fixture) {
			const stripeBytes, bytesPerSecond = 4 << 20, 512 << 10
			f.transfer.Timeout = 2 * time.Second
			ctx, cancel := context.WithCancel(admission.WithoutQueueBound(f.t.Context()))
			defer cancel()
			time.AfterFunc(2*time.Minute, cancel)
			for index := range f.failures {
				f.network.SetBandwidth("client", getHostName(protocol.NodeID(index+1)), bytesPerSecond)
				f.update(func() { f.failures[index] = protocol.Errorf(code, "injected") })
			}
			_, err := f.transfer.Stage(ctx, protocol.NewAttemptID(1, 1, time.Now()), make([]byte, stripeBytes))
			require.ErrorContains(f.t, err, "injected")
			require.NoError(f.t, ctx.Err(), "the retries have counted as progress")
		})
	}
}
