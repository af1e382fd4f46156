// Package trigger delivers the runs of a watch to a command or a webhook, and repeats each delivery until it succeeds.
package trigger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// The delay before a retry doubles from minRetryDelay to maxRetryDelay. A receiver may ask for up to maxRequestedDelay.
const (
	minRetryDelay     = time.Second
	maxRetryDelay     = 5 * time.Minute
	maxRequestedDelay = time.Hour
)

// Event describes one run. It is the body of a webhook's request.
type Event struct {
	Bucket string `json:"bucket"`
	// Key and Version are those of the manifest.
	Key     string `json:"key"`
	Version uint64 `json:"version"`
	// Prefix has no trailing slash.
	Prefix string `json:"prefix"`
	// IdempotencyKey is a UUID that depends only on the manifest's version, and so is the same in every watch.
	IdempotencyKey string `json:"idempotency_key"`
}

// NewEvent returns the event of a manifest.
func NewEvent(manifest client.ObjectInfo) Event {
	// The checksum separates equal versions of different clusters. Receivers store the result, so it must never change.
	identity := fmt.Appendf(nil, "cpstore:%s:%d:%s/%s",
		manifest.Checksum, manifest.Version, manifest.Bucket, manifest.Key)
	return Event{
		Bucket: manifest.Bucket, Key: manifest.Key, Version: manifest.Version,
		Prefix:         strings.TrimSuffix(strings.TrimSuffix(manifest.Key, client.ManifestName), "/"),
		IdempotencyKey: uuid.NewSHA1(uuid.NameSpaceURL, identity).String(),
	}
}

// Receiver makes one try of a delivery. It returns nil only if that has succeeded, and no error with a secret.
type Receiver interface {
	SendEvent(ctx context.Context, event Event) error
}

// Dispatcher delivers one event at a time.
type Dispatcher struct {
	Receiver Receiver
	// TryTimeout bounds each try, and MaxTryCount the tries of each event. 0 is unlimited.
	TryTimeout  time.Duration
	MaxTryCount uint
	// IsObsolete precedes each try. It reports whether the event's manifest is known to be no longer current.
	IsObsolete func(context.Context, Event) bool
	// DeferIncomplete, unless nil, follows IsObsolete. It returns nil if all files of the run are stored.
	// Otherwise it returns the reason, and has arranged that the event is dispatched again once they are.
	DeferIncomplete func(context.Context, Event) error
	Logger          *slog.Logger
}

// DeliverEvent returns nil once a try has succeeded, or the event is obsolete, deferred or undeliverable. It fails
// after MaxTryCount tries, or if ctx ends.
func (d *Dispatcher) DeliverEvent(ctx context.Context, event Event) (isDelivered bool, _ error) {
	logger := d.Logger.With("bucket", event.Bucket, "key", event.Key, "version", event.Version)
	for tryCount := uint(1); !d.IsObsolete(ctx, event); tryCount++ {
		var reason error
		if d.DeferIncomplete != nil {
			reason = d.DeferIncomplete(ctx, event)
		}
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
		if (reason != nil) && d.IsObsolete(ctx, event) {
			break
		}
		if reason != nil {
			logger.Warn("deferred the run until all its files are found", "reason", reason)
			return false, nil
		}
		logger.Info("delivering the run", "try", tryCount)
		err := d.sendEvent(ctx, event)
		switch {
		case err == nil:
			logger.Info("delivered the run", "try", tryCount)
			return true, nil
		case ctx.Err() != nil:
			logger.Warn("the delivery was interrupted; the next watch repeats it")
			return false, ctx.Err()
		case errors.Is(err, errKeyHasNUL):
			logger.Error("skipped the run, which no try can deliver", "reason", err)
			return false, nil
		case tryCount == d.MaxTryCount:
			return false, fmt.Errorf("deliver %q: try %d of %d failed: %w", event.Key, tryCount, d.MaxTryCount, err)
		}
		delay := computeRetryDelay(int(tryCount-1), err)
		logger.Warn("the delivery failed; later runs wait for it",
			"try", tryCount, "retry_in", delay.Round(time.Millisecond), "error", err)
		err = async.Sleep(ctx, delay)
		if err != nil {
			return false, err
		}
	}
	logger.Warn("skipped the run, whose manifest was deleted or replaced")
	return false, nil
}

func (d *Dispatcher) sendEvent(parent context.Context, event Event) error {
	if d.TryTimeout == 0 {
		return d.Receiver.SendEvent(parent, event)
	}
	ctx, cancel := context.WithTimeout(parent, d.TryTimeout)
	defer cancel()
	err := d.Receiver.SendEvent(ctx, event)
	if (err != nil) && (ctx.Err() != nil) {
		return fmt.Errorf("no result within the timeout of %s", d.TryTimeout)
	}
	return err
}

func computeRetryDelay(retryIndex int, err error) time.Duration {
	delay := async.ComputeBackoff(retryIndex, minRetryDelay, maxRetryDelay)
	refusal, isRefusal := errors.AsType[*statusError](err)
	if isRefusal {
		return max(delay, min(refusal.retryAfter, maxRequestedDelay))
	}
	return delay
}
