package trigger

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

var errRefused = errors.New("refused")

// fakeReceiver records the time of each try, and returns the result of respond.
type fakeReceiver struct {
	tryTimes []time.Time
	respond  func(ctx context.Context, tryCount int) error
}

func (r *fakeReceiver) SendEvent(ctx context.Context, _ Event) error {
	r.tryTimes = append(r.tryTimes, time.Now())
	return r.respond(ctx, len(r.tryTimes))
}

func (r *fakeReceiver) getDelay(retryIndex int) time.Duration {
	return r.tryTimes[retryIndex+1].Sub(r.tryTimes[retryIndex])
}

func runWithDispatcher(t *testing.T, test func(*testing.T, *Dispatcher, *fakeReceiver)) {
	synctest.Test(t, func(t *testing.T) {
		receiver := &fakeReceiver{respond: func(context.Context, int) error { return errRefused }}
		test(t, &Dispatcher{
			Receiver: receiver, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			IsObsolete: func(context.Context, Event) bool { return false },
		}, receiver)
	})
}

func TestRetryDelayGrowsToItsLimit(t *testing.T) {
	runWithDispatcher(t, func(t *testing.T, dispatcher *Dispatcher, receiver *fakeReceiver) {
		receiver.respond = func(_ context.Context, tryCount int) error {
			if tryCount == 100 {
				return nil
			}
			return errRefused
		}
		isDelivered, err := dispatcher.DeliverEvent(t.Context(), Event{})
		require.NoError(t, err)
		require.True(t, isDelivered)
		require.LessOrEqual(t, receiver.getDelay(0), minRetryDelay)
		require.InDelta(t, maxRetryDelay*3/4, receiver.getDelay(98), float64(maxRetryDelay/4))
	})
}

func TestRetryAfterIsRespectedUpToItsLimit(t *testing.T) {
	runWithDispatcher(t, func(t *testing.T, dispatcher *Dispatcher, receiver *fakeReceiver) {
		values := []string{"90", "Sat, 01 Jan 2000 00:11:30 GMT", "999999", "soon", ""}
		receiver.respond = func(_ context.Context, tryCount int) error {
			return &statusError{retryAfter: parseRetryAfter(values[tryCount-1])}
		}
		dispatcher.MaxTryCount = uint(len(values))
		_, err := dispatcher.DeliverEvent(t.Context(), Event{})
		require.ErrorContains(t, err, "try 5 of 5 failed")
		require.Equal(t, 90*time.Second, receiver.getDelay(0))
		require.Equal(t, 10*time.Minute, receiver.getDelay(1))
		require.Equal(t, maxRequestedDelay, receiver.getDelay(2))
		require.InDelta(t, 6*time.Second, receiver.getDelay(3), float64(2*time.Second))
	})
}

func TestTimeoutEndsOneTry(t *testing.T) {
	runWithDispatcher(t, func(t *testing.T, dispatcher *Dispatcher, receiver *fakeReceiver) {
		receiver.respond = func(ctx context.Context, _ int) error {
			<-ctx.Done()
			return ctx.Err()
		}
		dispatcher.TryTimeout = time.Minute
		dispatcher.MaxTryCount = 2
		_, err := dispatcher.DeliverEvent(t.Context(), Event{})
		require.ErrorContains(t, err, "try 2 of 2 failed: no result within the timeout of 1m0s")
	})
}

func TestRetriesEndWithTheContextOrTheManifest(t *testing.T) {
	runWithDispatcher(t, func(t *testing.T, dispatcher *Dispatcher, receiver *fakeReceiver) {
		dispatcher.IsObsolete = func(context.Context, Event) bool { return len(receiver.tryTimes) == 3 }
		isDelivered, err := dispatcher.DeliverEvent(t.Context(), Event{})
		require.NoError(t, err)
		require.False(t, isDelivered)

		receiver.tryTimes = nil
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err = dispatcher.DeliverEvent(ctx, Event{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Len(t, receiver.tryTimes, 1)
	})
}

func TestIdempotencyKeyIdentifiesTheManifestVersion(t *testing.T) {
	manifest := client.ObjectInfo{Bucket: "runs", Key: "2027/42/manifest.json", Version: 7}
	event := NewEvent(manifest)
	require.Equal(t, "2027/42", event.Prefix)
	require.Equal(t, "44f7b9ad-d95f-5f15-9d73-9d089651b70b", event.IdempotencyKey, "receivers have stored this value")
	for _, change := range []func(*client.ObjectInfo){
		func(other *client.ObjectInfo) { other.Bucket = "archive" },
		func(other *client.ObjectInfo) { other.Key = "manifest.json" },
		func(other *client.ObjectInfo) { other.Version++ },
		func(other *client.ObjectInfo) { other.Checksum[0]++ },
	} {
		other := manifest
		change(&other)
		require.NotEqual(t, event.IdempotencyKey, NewEvent(other).IdempotencyKey)
	}
}
