package objectio

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// minPackWindowBytes lets a link of about 60 KB/s store its first packs within the default timeout.
	minPackWindowBytes = 1 << 20
	// memberWeightBytes stands for the part of a request that describes a member.
	memberWeightBytes = 256
	// A pack adds its weight to the limit once for each time that its duration fits into targetRoundDuration,
	// at least once and at most maxPackWindowGrowth times. So a fast link reaches full packs in two rounds.
	targetRoundDuration = maxPromptStripeDuration / 8
	maxPackWindowGrowth = 8
)

// PackWindow bounds the bytes of the packs that one caller has in flight, and so their size. On a slow link, full
// packs would time out where their files alone would not. The limit grows with each prompt pack, and shrinks with
// each slow one. The zero value is ready for use.
type PackWindow struct {
	mutex sync.Mutex
	// The limit is minPackWindowBytes + extraBytes.
	extraBytes, inFlightBytes int
	// released, unless nil, is closed at the end of the next pack.
	released chan struct{}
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

// acquireEntries waits until the window has room for a pack of the first entryCount entries, which is at least 1.
func (w *PackWindow) acquireEntries(ctx context.Context, entries []PackEntry) (entryCount, weight int, _ error) {
	for ctx.Err() == nil {
		w.mutex.Lock()
		limitBytes := minPackWindowBytes + w.extraBytes
		entryCount, weight = cutEntries(entries, limitBytes/2)
		if (w.inFlightBytes == 0) || (w.inFlightBytes+weight <= limitBytes) {
			w.inFlightBytes += weight
			w.mutex.Unlock()
			return entryCount, weight, nil
		}
		if w.released == nil {
			w.released = make(chan struct{})
		}
		released := w.released
		w.mutex.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
		}
	}
	return 0, 0, ctx.Err()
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
	switch {
	case duration >= maxPromptStripeDuration:
		w.extraBytes -= min(weight, w.extraBytes)
	case w.extraBytes < 4*w.inFlightBytes:
		// Only a limit that is in use grows, so that it can shrink within a few rounds.
		w.extraBytes += weight * int(min(max(targetRoundDuration/max(duration, 1), 1), maxPackWindowGrowth))
	}
	w.inFlightBytes -= weight
	if w.released != nil {
		close(w.released)
		w.released = nil
	}
}
