package mirror

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

const (
	// A batch has at most maxBatchKeyCount keys, and maxBatchBytes in its small objects.
	maxBatchKeyCount = 16 * 1024
	maxBatchBytes    = 16 << 20
	// maxQueuedKeyCount bounds the keys of a dispatcher. A batch counts as at least minBatchWeight.
	maxQueuedKeyCount = 256 * 1024
	minBatchWeight    = 64
	// maxTryCount bounds the immediate tries of a key.
	maxTryCount    = 4
	minTryDelay    = 50 * time.Millisecond
	maxOutageDelay = 10 * time.Second
)

// item is a request to compare one key.
type item struct {
	key string
	// size belongs to the version that has caused the request.
	size int64
	// committedAt is that of the oldest version that is known, or zero before the first lookup.
	committedAt time.Time
	// isRunFile is set if a run that is being copied lists the key. Its nested runs then share nestedRunTurn.
	isRunFile     bool
	nestedRunTurn *semaphore.Weighted
	// lockSequence orders the tries of one key, whose results can be recorded in another order.
	lockSequence uint64
	err          error
}

// getSmallBytes returns the memory that a batch needs for the content.
func (it *item) getSmallBytes() int64 {
	if it.size >= objectio.MaxMemberBytes {
		return 0
	}
	return it.size
}

func listKeys(items []*item) []string {
	keys := make([]string, len(items))
	for index, it := range items {
		keys[index] = it.key
	}
	return keys
}

// dispatcher divides a stream of items into batches and runs, and processes those concurrently.
// Its methods must not be called concurrently.
type dispatcher struct {
	mirror *Mirror
	ctx    context.Context
	group  *errgroup.Group
	slots  *semaphore.Weighted
	// outlastsOutages repeats a batch for as long as a site is unavailable.
	outlastsOutages bool
	// countsAllItems counts each item toward the lag before it is compared.
	countsAllItems bool
	// isNested is set for the files of a run. The caller reads the errors of their items.
	isNested bool

	batch      []*item
	batchBytes int64
	isInBatch  map[string]bool
	// manifests wait for the batch, which may have their files.
	manifests []*item
}

func (m *Mirror) newDispatcher(parent context.Context, outlastsOutages bool) *dispatcher {
	group, ctx := errgroup.WithContext(parent)
	return &dispatcher{
		mirror: m, ctx: ctx, group: group, slots: semaphore.NewWeighted(m.queueCapacity),
		outlastsOutages: outlastsOutages, isInBatch: map[string]bool{},
	}
}

// addItem blocks while the queue is full. After a failure it discards the item, and d.ctx has ended.
func (d *dispatcher) addItem(it *item) {
	if d.isInBatch[it.key] {
		return
	}
	d.isInBatch[it.key] = true
	if runfence.IsManifestKey(it.key) {
		d.manifests = append(d.manifests, it)
	} else {
		d.batch = append(d.batch, it)
		d.batchBytes += it.getSmallBytes()
	}
	limitBytes := int64(maxBatchBytes)
	if d.mirror.options.BytesPerSecond > 0 {
		limitBytes = min(limitBytes, d.mirror.options.BytesPerSecond)
	}
	if (len(d.isInBatch) == maxBatchKeyCount) || (d.batchBytes >= limitBytes) {
		d.flushItems()
	}
}

func (d *dispatcher) flushItems() {
	if len(d.batch) > 0 {
		d.startBatch(d.batch, d.mirror.copyObjects)
	}
	for _, manifest := range d.manifests {
		d.startBatch([]*item{manifest}, d.mirror.copyManifest)
	}
	d.batch, d.manifests, d.batchBytes = nil, nil, 0
	clear(d.isInBatch)
}

// finishItems returns the first error that concerns no single key.
func (d *dispatcher) finishItems(parent context.Context) error {
	d.flushItems()
	err := d.group.Wait()
	if err != nil {
		return err
	}
	return parent.Err()
}

// processor tries each of items once, and sets its error. Its own error concerns all of them.
type processor func(ctx context.Context, items []*item) error

func (d *dispatcher) startBatch(items []*item, process processor) {
	var oldestTime time.Time
	for index := 0; d.countsAllItems && (index < len(items)); index++ {
		oldestTime = selectEarlier(oldestTime, items[index].committedAt)
	}
	finish := d.mirror.status.trackWork(oldestTime)
	weight := int64(max(len(items), minBatchWeight))
	if d.slots.Acquire(d.ctx, weight) != nil {
		finish()
		return
	}
	d.group.Go(func() error {
		defer finish()
		defer d.slots.Release(weight)
		err := d.processBatch(items, process)
		if (err == nil) && !d.isNested {
			d.mirror.status.recordResults(items)
		}
		return err
	})
}

// processBatch repeats the items that have lost a race or met an outage.
func (d *dispatcher) processBatch(items []*item, process processor) error {
	var oldestTime time.Time
	for tryIndex := 0; ; tryIndex++ {
		try := func() error { return process(d.ctx, items) }
		err := d.mirror.repeatInOutage(d.ctx, d.outlastsOutages, oldestTime, try)
		if err != nil {
			return err
		}
		var repeated []*item
		for _, it := range items {
			if isFatal(it.err) {
				return it.err
			}
			if isRace(it.err) || isOutage(it.err) {
				repeated = append(repeated, it)
				oldestTime = selectEarlier(oldestTime, it.committedAt)
			}
		}
		if (len(repeated) == 0) || (tryIndex == maxTryCount-1) {
			return d.ctx.Err()
		}
		items = repeated
		err = async.Sleep(d.ctx, async.ComputeBackoff(tryIndex, minTryDelay, maxOutageDelay))
		if err != nil {
			return err
		}
	}
}

// repeatInOutage calls try once or, with outlastsOutages, until its result is no outage.
// Meanwhile pendingTime counts toward the lag.
func (m *Mirror) repeatInOutage(
	ctx context.Context, outlastsOutages bool, pendingTime time.Time, try func() error,
) error {
	defer m.status.trackWork(pendingTime)()
	for tryIndex := 0; ; tryIndex++ {
		err := try()
		if !outlastsOutages || !isOutage(err) || (ctx.Err() != nil) {
			return err
		}
		m.outageWarning.Do(func() { m.options.Logger.Warn("the mirror waits for the end of an outage", "error", err) })
		_ = async.Sleep(ctx, async.ComputeBackoff(tryIndex, minRetryDelay, maxOutageDelay)) // The next try fails too.
	}
}

// compareAll processes each key of a listing of the source.
func (m *Mirror) compareAll(ctx context.Context, outlastsOutages bool) error {
	d := m.newDispatcher(ctx, outlastsOutages)
	var listErr error
	// A merged listing would return only 1,000 keys for each round trip.
	for page := (objectio.ObservedPage{IsTruncated: true}); page.IsTruncated && (listErr == nil); {
		startAfter := page.LastKey
		listErr = m.repeatInOutage(d.ctx, outlastsOutages, time.Time{}, func() (err error) {
			page, err = m.source.ListObserved(d.ctx, m.options.Bucket, m.options.Prefix, startAfter)
			return wrapSiteError("source", err)
		})
		for _, object := range page.Objects {
			if m.isOwnKey(object.Key) {
				d.addItem(&item{key: object.Key, size: object.Size})
			}
		}
	}
	if listErr != nil {
		d.group.Go(func() error { return listErr })
	}
	return d.finishItems(ctx)
}

// retryProblems processes the keys whose problem the copy of another key or of their run, or a delete,
// may have resolved.
func (m *Mirror) retryProblems(ctx context.Context) error {
	d := m.newDispatcher(ctx, false)
	hasDeleted := m.GetStatus().DeletedObjectCount > 0
	for _, it := range m.status.selectProblems(func(p *problem) bool {
		return hasDeleted || isRace(p.err) || isOutage(p.err) || errors.Is(p.err, errImmutableCopy) ||
			errors.Is(p.err, errListedFile) || errors.Is(p.err, errRunIncomplete)
	}) {
		d.addItem(it)
	}
	return d.finishItems(ctx)
}
