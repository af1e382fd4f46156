package objectio

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

// maxWindowCount bounds the lookup replies that one reader keeps.
const maxWindowCount = 64

// locations holds the read lease of one version, and the locations of its spans.
type locations struct {
	client  *Client
	target  Target
	version uint64
	// versionID is GetOptions.VersionID.
	versionID VersionID
	size      int64
	hasRead   atomic.Bool
	operation admission.Operation

	mutex sync.Mutex
	// windows is ordered from newest to oldest.
	windows []window
	// leaseStart is when the latest request that granted a lease was sent.
	leaseStart time.Time
	// lastOffset is the offset last located. A renewal fetches the spans from there.
	lastOffset int64
	isRenewing bool
	// isSuperseded is set once a lookup has shown that the version is not current.
	isSuperseded bool
	isExpired    bool
	// lookupDuration is the part of the reported latency that precedes the first read.
	lookupDuration time.Duration
}

// window holds consecutive spans, whose fragments stay in place for one lease from requestedAt.
type window struct {
	spans       []*protocol.LocatedSpan
	requestedAt time.Time
}

func (w window) findSpan(offset int64) *protocol.LocatedSpan {
	index, isFound := slices.BinarySearchFunc(w.spans, uint64(offset),
		func(located *protocol.LocatedSpan, offset uint64) int {
			switch {
			case offset < located.ObjectOffset:
				return 1
			case offset >= located.GetEndOffset():
				return -1
			}
			return 0
		})
	if !isFound {
		return nil
	}
	return w.spans[index]
}

func (l *locations) addWindow(added window) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.windows = slices.Insert(l.windows[:min(len(l.windows), maxWindowCount-1)], 0, added)
	if added.requestedAt.After(l.leaseStart) {
		l.leaseStart = added.requestedAt
	}
}

// locateSpan returns the valid span that holds offset. If its lease has run out, it renews first.
func (l *locations) locateSpan(ctx context.Context, offset int64) (*protocol.LocatedSpan, error) {
	lease := l.client.GetSettings().ReadLease()
	l.mutex.Lock()
	l.lastOffset = offset
	for _, window := range l.windows {
		located := window.findSpan(offset)
		if located != nil && time.Since(window.requestedAt) < lease {
			l.mutex.Unlock()
			return located, validateLocation(located)
		}
	}
	l.mutex.Unlock()
	return l.fetchSpan(ctx, offset)
}

// fetchSpan renews the lease, and returns the valid span that holds offset, at its present location.
func (l *locations) fetchSpan(ctx context.Context, offset int64) (*protocol.LocatedSpan, error) {
	requestedAt := time.Now()
	response, err := l.lookUpVersion(ctx, uint64(offset), uint64(l.size-offset))
	if err != nil {
		return nil, err
	}
	fetched := window{protocol.DecodeLocations(response), requestedAt}
	l.addWindow(fetched)
	located := fetched.findSpan(offset)
	if located == nil {
		return nil, fmt.Errorf("%w: version %d has no span at offset %d", ErrUnreadable, l.version, offset)
	}
	return located, validateLocation(located)
}

func validateLocation(located *protocol.LocatedSpan) error {
	err := located.Validate()
	if err != nil {
		return fmt.Errorf("%w: invalid descriptor: %s", ErrUnreadable, err.Error())
	}
	return nil
}

// lookUpVersion uses a lookup, which writes nothing, while that finds the version, and ExtendRead afterwards.
func (l *locations) lookUpVersion(ctx context.Context, offset, length uint64) (*protocol.LookupResponse, error) {
	l.mutex.Lock()
	isSuperseded := l.isSuperseded
	l.mutex.Unlock()
	if !isSuperseded {
		request := &protocol.LookupRequest{
			Offset: offset, Length: length, VersionId: uint64(l.versionID), IsRenewal: true,
		}
		response, err := l.client.LookUpKey(ctx, l.target, request, nil)
		isGone := errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalidRange) || errors.Is(err, ErrBucketNotFound)
		if !isGone && (err != nil || response.Object.GetVersion() == l.version) {
			return response, err
		}
	}
	operation := &protocol.Command_ExtendRead{
		ExtendRead: &protocol.ExtendRead{Version: l.version, Offset: offset, Length: length, AcceptsSpans: true},
	}
	result, err := l.client.ProposeCommand(ctx, l.target, &protocol.Command{Operation: operation}, ErrUnavailable)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSuperseded = true
	l.isExpired = errors.Is(err, ErrReadLeaseExpired)
	return result.Lookup, err
}

// claimRenewal reports whether the caller must call renewLease, because the lease has reached minAge.
func (l *locations) claimRenewal(minAge time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isRenewing || l.isExpired || time.Since(l.leaseStart) <= minAge {
		return false
	}
	l.isRenewing = true
	return true
}

// renewLease leaves a failure to the next sweep, or to the next read once the lease has run out.
func (l *locations) renewLease(ctx context.Context) {
	l.mutex.Lock()
	offset := l.lastOffset
	l.mutex.Unlock()
	_, err := l.fetchSpan(ctx, offset)
	if err != nil && ctx.Err() == nil {
		l.client.logger.Warn(
			"read lease renewal failed", "bucket", l.target.bucket, "key", l.target.Key, "version", l.version, "error",
			err,
		)
	}
	l.mutex.Lock()
	l.isRenewing = false
	l.mutex.Unlock()
}

// plannedRead is a range of one span. It holds no stripe offset, so it stays correct if the span gets another stripe.
type plannedRead struct{ stripeio.SpanRange }

// getObjectOffset returns the offset of the read's first byte in the object.
func (r plannedRead) getObjectOffset() int64 { return int64(r.Located.ObjectOffset) + int64(r.Offset) }

// planSpanRead returns the first read of the non-empty range [offset, end) of the object, in the span that holds
// offset. Its blocks or chunks hold at most maxBytes.
func planSpanRead(located *protocol.LocatedSpan, offset, end int64, maxBytes int) plannedRead {
	spanOffset := int64(located.ObjectOffset)
	endInSpan := min(end-spanOffset, int64(located.Span.Size))
	return plannedRead{stripeio.PlanSpanRange(located, int(offset-spanOffset), int(endInSpan), maxBytes)}
}

// executeRead returns the verified bytes of read, in buffers that the caller releases.
// After a failure it locates the span again, since a repair or a rewrite may have moved it.
func (l *locations) executeRead(ctx context.Context, read plannedRead) ([]*buffer.Buffer, error) {
	startedAt := time.Now()
	var previousErr error
	for retryIndex := 0; ; retryIndex++ {
		hasRead := l.hasRead.Swap(true)
		pieces, err := runInWindow(ctx, read.CountBytes(), func() ([]*buffer.Buffer, error) {
			return l.client.readPieces(ctx, &l.operation, read, !hasRead)
		})
		if err == nil {
			l.recordRead(read.CountBytes(), time.Since(startedAt), !hasRead)
		}
		err = ConvertError(ctx, err, ErrUnavailable)
		if !errors.Is(err, ErrUnreadable) && !errors.Is(err, ErrUnavailable) {
			return pieces, err
		}
		hasTimedOut := (retryIndex > 0) && shareReadTimeout(ctx, err, time.Since(startedAt) >= l.client.timeout)
		if hasTimedOut || !SleepBeforeRetry(ctx, retryIndex) {
			return nil, selectReadError(ctx, err, previousErr)
		}
		previousErr = err
		read.Located, err = l.fetchSpan(ctx, read.getObjectOffset())
		if err != nil {
			return nil, selectReadError(ctx, err, previousErr)
		}
	}
}

type sharedReadTimeoutKey struct{}

// WithSharedReadTimeout makes the reads of ctx wait for missing fragments only once:
// after one has timed out with ErrUnreadable, the others fail with that error from their second try on.
func WithSharedReadTimeout(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedReadTimeoutKey{}, &atomic.Bool{})
}

// shareReadTimeout records hasTimedOut for a try that failed with err, and reports whether the read must end.
func shareReadTimeout(ctx context.Context, err error, hasTimedOut bool) bool {
	hasAnyTimedOut, isShared := ctx.Value(sharedReadTimeoutKey{}).(*atomic.Bool)
	if !isShared || !errors.Is(err, ErrUnreadable) {
		return hasTimedOut
	}
	if hasTimedOut {
		hasAnyTimedOut.Store(true)
	}
	return hasAnyTimedOut.Load()
}

func isUnreadableAtDeadline(ctx context.Context, err error) bool {
	return errors.Is(err, ErrUnreadable) && errors.Is(ctx.Err(), context.DeadlineExceeded)
}

// selectReadError keeps the ErrUnreadable of the last complete try, if the deadline of ctx has ended the retries.
func selectReadError(ctx context.Context, err, previousErr error) error {
	for _, candidate := range []error{err, previousErr} {
		if isUnreadableAtDeadline(ctx, candidate) {
			return fmt.Errorf("%w: %w", candidate, ctx.Err())
		}
	}
	return err
}
