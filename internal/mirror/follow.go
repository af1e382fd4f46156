package mirror

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/watcher"
)

const (
	// batchDelay is how long a commit waits for others to share its batch.
	batchDelay = 100 * time.Millisecond
	// probeInterval bounds the time for which an outage of the source does not show in the lag.
	probeInterval = 10 * time.Second
	// minCompareInterval applies while failures exceed maxProblemCount.
	minCompareInterval = time.Minute
)

// Follow is CatchUp, and also copies each later commit, until ctx ends. It waits through outages, and retries each
// key that fails. It ends early only if a bucket is deleted, or a credential lacks access to the whole prefix.
func (m *Mirror) Follow(ctx context.Context) error {
	ctx = prepareContext(ctx)
	m.isFollowing = true
	pendingTime := m.status.readTime()
	for {
		err := m.followWatch(ctx, pendingTime)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !errors.Is(err, watcher.ErrInvalidCursor) {
			return err
		}
		m.options.Logger.Warn("the source was recovered or created again, so all keys are compared", "error", err)
		pendingTime = m.status.readTime()
	}
}

// followWatch starts a watch and then a comparison, so that one of them names each current version.
func (m *Mirror) followWatch(parent context.Context, pendingTime time.Time) error {
	finishFirstComparison := m.status.trackWork(pendingTime)
	defer finishFirstComparison()
	var watch *watcher.Watcher
	err := m.repeatInOutage(parent, true, time.Time{}, func() error {
		err := m.openBuckets(parent)
		if err != nil {
			return err
		}
		options := watcher.WatchOptions{Prefix: m.options.Prefix, SkipExisting: true}
		watch, err = watcher.New(m.source).Watch(parent, m.options.Bucket, options)
		return wrapSiteError("source", err)
	})
	if err != nil {
		return err
	}
	defer watch.Close()
	group, ctx := errgroup.WithContext(parent)
	group.Go(func() error { return m.copyCommits(ctx, watch) })
	group.Go(func() error { return m.repeatComparisons(ctx, finishFirstComparison) })
	group.Go(func() error { return m.repeatProblems(ctx) })
	group.Go(func() error { return m.probeSource(ctx) })
	if m.options.DeleteDelay > 0 {
		group.Go(func() error { return m.repeatSweeps(ctx) })
	}
	return group.Wait()
}

func (m *Mirror) copyCommits(ctx context.Context, watch *watcher.Watcher) error {
	d := m.newDispatcher(ctx, true)
	d.countsAllItems = true
	for d.ctx.Err() == nil {
		objects, err := watch.ReadObjects(d.ctx)
		batchContext, cancel := context.WithTimeout(d.ctx, batchDelay)
		for err == nil {
			for _, object := range objects {
				if m.isOwnKey(object.Key) {
					d.addItem(&item{key: object.Key, size: object.Size, committedAt: object.ModifiedAt})
				}
			}
			objects, err = watch.ReadObjects(batchContext)
		}
		if batchContext.Err() == nil {
			d.group.Go(func() error { return wrapSiteError("source", err) })
			<-d.ctx.Done()
		}
		cancel()
		d.flushItems()
	}
	return d.finishItems(ctx)
}

// repeatComparisons finds what no watch reports: changed tags, and objects that the target has lost.
func (m *Mirror) repeatComparisons(ctx context.Context, finish func()) error {
	for {
		err := m.compareAll(ctx, true)
		finish()
		if err != nil {
			return err
		}
		status := m.GetStatus()
		m.options.Logger.Info("compared all keys",
			"conflict_count", status.ConflictCount, "failure_count", status.FailureCount)
		var droppedTime time.Time
		for dueAt := time.Now().Add(m.options.CompareInterval); droppedTime.IsZero() && time.Now().Before(dueAt); {
			err := async.Sleep(ctx, min(minCompareInterval, time.Until(dueAt)))
			if err != nil {
				return err
			}
			droppedTime = m.status.takeDroppedTime()
		}
		finish = m.status.trackWork(droppedTime)
	}
}

func (m *Mirror) repeatProblems(ctx context.Context) error {
	d := m.newDispatcher(ctx, true)
	// The end of an earlier watch may have interrupted a try.
	for isFirstRound := true; async.Sleep(d.ctx, minRetryDelay) == nil; isFirstRound = false {
		now := time.Now()
		items := m.status.selectProblems(func(p *problem) bool {
			isDue := isFirstRound || p.retryAt.Before(now)
			if isDue {
				// The result of the try sets the real time.
				p.retryAt = now.Add(m.options.CompareInterval)
			}
			return isDue
		})
		for _, it := range items {
			d.addItem(it)
		}
		d.flushItems()
	}
	return d.finishItems(ctx)
}

// probeSource counts the time since all shards of the source last answered toward the lag, since a watch is silent.
func (m *Mirror) probeSource(ctx context.Context) error {
	options := objectio.NewCompleteListOptions(m.options.Prefix)
	options.Limit = 1
	for {
		answeredAt := m.status.readTime()
		err := async.Sleep(ctx, probeInterval)
		if err == nil {
			err = m.repeatInOutage(ctx, true, answeredAt, func() error {
				_, err := m.source.ListPage(ctx, m.options.Bucket, options)
				return wrapSiteError("source", err)
			})
		}
		if err != nil {
			return err
		}
	}
}

func (m *Mirror) repeatSweeps(ctx context.Context) error {
	for {
		err := m.repeatInOutage(ctx, true, time.Time{}, func() error { return m.sweepTarget(ctx) })
		if isFatal(err) {
			return err
		}
		if (err != nil) && (ctx.Err() == nil) {
			m.options.Logger.Warn("deletes are not mirrored", "error", err)
		}
		err = async.Sleep(ctx, max(min(m.options.DeleteDelay/2, m.options.CompareInterval), minRetryDelay))
		if err != nil {
			return err
		}
	}
}
