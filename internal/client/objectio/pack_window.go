package objectio

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
)

const (
	// minPackWindowBytes lets a link of about 60 KB/s store its first packs within the default timeout.
	minPackWindowBytes = 1 << 20
	// A pack that takes nearTimeoutDuration halves even that.
	nearTimeoutDuration = DefaultTimeout / 4
	// memberWeightBytes stands for the part of a request that describes a member.
	memberWeightBytes = 256
	// The first touch of memory costs more than the transfer of its bytes. So a caller that knows its total has at
	// most one part in bufferReuseCount in flight, or minReusedWindowBytes.
	bufferReuseCount     = 4
	minReusedWindowBytes = 4 << 20
)

// PackWindow bounds the bytes of the packs that one caller has in flight, and so their size. On a slow link, full
// packs would time out where their files alone would not. The limit grows with each prompt pack, and shrinks with
// each slow one. The zero value is ready for use.
type PackWindow struct {
	mutex sync.Mutex
	// The limit is minPackWindowBytes + extraBytes, and at most maxBytes unless that is 0.
	extraBytes, inFlightBytes, maxBytes int
	meter                               admission.DeliveryMeter
	// waiters is in order of arrival. It is empty while the first one would fit.
	waiters []*packWaiter
}

// packWaiter is a call of acquireEntries. Its entryCount and weight are valid once admitted is closed.
type packWaiter struct {
	entries            []PackEntry
	entryCount, weight int
	admitted           chan struct{}
}

// SetTotalBytes announces the size of the transfers that follow.
func (w *PackWindow) SetTotalBytes(totalBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.maxBytes = computeMaxWindowBytes(totalBytes)
	w.setExtraBytesLocked(w.extraBytes)
	w.admitWaitersLocked()
}

// DividePlans is SetTotalBytes for plans. It divides those that the window would always cut,
// because the packs of one plan are sent one after another.
func (w *PackWindow) DividePlans(plans []PackPlan) (divided []PackPlan) {
	totalBytes := 0
	for _, plan := range plans {
		totalBytes += plan.SumSizes()
	}
	w.SetTotalBytes(totalBytes)
	limitBytes := computeMaxWindowBytes(totalBytes)
	for _, plan := range plans {
		maxWeight := limitBytes / 2
		if plan.SumSizes() > maxWeight {
			// A piece may exceed maxWeight by its last entry.
			maxWeight = limitBytes / 3
		}
		for remaining := plan.Entries; len(remaining) > 0; {
			entryCount, _ := cutEntries(remaining, maxWeight)
			plan.Entries, remaining = remaining[:entryCount:entryCount], remaining[entryCount:]
			divided = append(divided, plan)
		}
	}
	return divided
}

func computeMaxWindowBytes(totalBytes int) int {
	return max(totalBytes/bufferReuseCount, minReusedWindowBytes)
}

func (w *PackWindow) setExtraBytesLocked(extraBytes int) {
	w.extraBytes = extraBytes
	if w.maxBytes != 0 {
		w.extraBytes = min(w.extraBytes, w.maxBytes-minPackWindowBytes)
	}
}

// PutPlan builds and puts the objects of plan, as one pack if the window allows that. It passes the entries and the
// results of each pack to consume, and stops at the first error. maxMemberCount, if positive, bounds each pack.
func (c *Client) PutPlan(
	ctx context.Context, window *PackWindow, plan PackPlan, maxMemberCount int, read MemberReader,
	consume func([]PackEntry, []MemberResult) error,
) error {
	return window.sendPlan(ctx, c, plan, maxMemberCount, read, c.PutPack, consume)
}

// sendPlan is PutPlan with send in place of PutPack.
func (w *PackWindow) sendPlan(
	ctx context.Context, client *Client, plan PackPlan, maxMemberCount int, read MemberReader,
	send func(context.Context, *Pack) ([]MemberResult, error), consume func([]PackEntry, []MemberResult) error,
) error {
	// A pack that waited for the stripes of large files would count as slow.
	ctx = withoutTransferWindow(ctx)
	for remaining := plan.Entries; len(remaining) > 0; remaining = remaining[len(plan.Entries):] {
		plan.Entries = remaining
		if maxMemberCount > 0 {
			plan.Entries = remaining[:min(maxMemberCount, len(remaining))]
		}
		// The plan may be for a coding with more data fragments.
		plan.Entries = plan.Entries[:max(plan.countFittingEntries(client.GetSettings().ComputeMaxPackBytes()), 1)]
		entryCount, weight, err := w.acquireEntries(ctx, plan.Entries)
		if err != nil {
			return ConvertError(ctx, err, ErrUnavailable)
		}
		plan.Entries = remaining[:entryCount]
		pack, err := BuildPack(ctx, plan, read)
		startTime := time.Now()
		var results []MemberResult
		if err == nil {
			// The spans use neither the link nor memory while their log entry is pending.
			pack.onStaged = func(spanBytes int) {
				w.releaseWeight(min(spanBytes, weight), time.Since(startTime))
				weight -= min(spanBytes, weight)
			}
			results, err = send(ctx, pack)
			pack.Release()
		}
		w.releaseWeight(weight, time.Since(startTime))
		fittingCount := plan.countFittingEntries(client.GetSettings().ComputeMaxPackBytes())
		if errors.Is(err, ErrAttemptExpired) && (fittingCount > 0) && (fittingCount < entryCount) {
			plan.Entries = nil // The coding has changed during this pack, so its entries are cut again.
			continue
		}
		if err == nil {
			err = consume(plan.Entries, results)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RunTransfer calls transfer, which sends one object of sizeBytes, once the window has room for it.
func (w *PackWindow) RunTransfer(ctx context.Context, sizeBytes int, transfer func(context.Context) error) error {
	_, weight, err := w.acquireEntries(ctx, []PackEntry{{Size: sizeBytes}})
	if err != nil {
		return ConvertError(ctx, err, ErrUnavailable)
	}
	startTime := time.Now()
	err = transfer(withoutTransferWindow(ctx))
	w.releaseWeight(weight, time.Since(startTime))
	return err
}

// acquireEntries waits until the window has room for a pack of the first entryCount entries, which is at least 1.
func (w *PackWindow) acquireEntries(ctx context.Context, entries []PackEntry) (entryCount, weight int, _ error) {
	waiter := &packWaiter{entries: entries, admitted: make(chan struct{})}
	w.mutex.Lock()
	w.waiters = append(w.waiters, waiter)
	w.admitWaitersLocked()
	w.mutex.Unlock()
	select {
	case <-waiter.admitted:
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		return waiter.entryCount, waiter.weight, nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waiters = slices.DeleteFunc(w.waiters, func(other *packWaiter) bool { return other == waiter })
	w.inFlightBytes -= waiter.weight
	w.admitWaitersLocked()
	return 0, 0, ctx.Err()
}

func (w *PackWindow) admitWaitersLocked() {
	limitBytes := minPackWindowBytes + w.extraBytes
	for ; len(w.waiters) > 0; w.waiters = w.waiters[1:] {
		first := w.waiters[0]
		entryCount, weight := cutEntries(first.entries, limitBytes/2)
		if (w.inFlightBytes > 0) && (w.inFlightBytes+weight > limitBytes) {
			return
		}
		w.inFlightBytes += weight
		first.entryCount, first.weight = entryCount, weight
		close(first.admitted)
	}
}

// cutEntries returns the first entries that weigh about maxWeight at most. It leaves no small remainder.
func cutEntries(entries []PackEntry, maxWeight int) (entryCount, weight int) {
	totalWeight := PackPlan{Entries: entries}.SumSizes() + len(entries)*memberWeightBytes
	pieceWeight := totalWeight / (1 + totalWeight/maxWeight)
	for (entryCount < len(entries)) && (weight < pieceWeight) {
		weight += entries[entryCount].Size + memberWeightBytes
		entryCount++
	}
	return entryCount, weight
}

func (w *PackWindow) releaseWeight(weight int, duration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	limitBytes := minPackWindowBytes + w.extraBytes
	growthBytes := w.meter.RecordDelivery(int64(weight), int64(limitBytes), duration, admission.TargetRoundDuration)
	switch {
	case duration >= nearTimeoutDuration:
		w.extraBytes = max(w.extraBytes-weight, -minPackWindowBytes/2)
	case duration >= maxPromptStripeDuration:
		w.extraBytes = max(w.extraBytes-weight, min(w.extraBytes, 0))
	case w.extraBytes < 4*w.inFlightBytes:
		// Only a limit that is in use grows, so that it can shrink within a few rounds.
		w.setExtraBytesLocked(w.extraBytes + int(growthBytes))
	}
	w.inFlightBytes -= weight
	w.admitWaitersLocked()
}
