package bench

import (
	"context"
	"time"
)

// ExternalOperations replaces the store in MeasureExternal. Both functions must be safe for concurrent use.
type ExternalOperations struct {
	Put, Get func(context.Context) error
}

// MeasureExternal runs one generator's share of the load from startTime, with the timing and the ratio of puts to
// gets that Run would use. options must be complete. The caller passes all generators' reports to Summarize.
func MeasureExternal(ctx context.Context, options Options, startTime time.Time, operations ExternalOperations,
) (*Report, error) {
	g := newGenerator(ctx, options)
	putWeight := options.Mix["put"]
	totalWeight := putWeight + options.Mix["get"]
	err := g.measureFrom(startTime.UnixNano(), options.Warmup, options.Duration, func(w *worker) bool {
		if w.random.IntN(totalWeight) < putWeight {
			w.record(kindPut, int64(options.Size), operations.Put(ctx))
		} else {
			w.record(kindGet, int64(options.Size), operations.Get(ctx))
		}
		return true
	})
	return g.report, err
}
