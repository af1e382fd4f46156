package mirror

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/watcher"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
)

const (
	// batchDelay is how long a commit waits for others to share its batch.
	batchDelay = 100 * time.Millisecond
	// maxProbeAge bounds the time for which an outage of the source, or a backlog, does not show in the lag.
	probeInterval = 10 * time.Second
	maxProbeAge   = probeInterval + 2*time.Second
	// minCompareInterval applies while failures exceed maxProblemCount.
	minCompareInterval = time.Minute
)

var errTargetChanged = errors.New("the target was recovered, or its bucket created again")

// probe is the end of the source's logs at startedAt.
type probe struct {
	startedAt time.Time
	end       watcher.LogEnd
}

// Follow is CatchUp, and also copies each later commit, until ctx ends. It waits through outages, and retries each
// key that fails. It ends early only if a bucket is deleted, or a credential lacks access to the whole prefix.
func (m *Mirror) Follow(ctx context.Context) error {
	ctx = prepareContext(ctx)
	m.isFollowing = true
	for {
		err := m.followWatch(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !errors.Is(err, watcher.ErrInvalidCursor) && !errors.Is(err, errTargetChanged) {
			return err
		}
		m.status.setCompared(false)
		m.options.Logger.Warn("a site was recovered or its bucket created again, so all keys are compared",
			"error", err)
	}
}

// followWatch starts a watch and then a comparison, so that one of them names each current version.
func (m *Mirror) followWatch(parent context.Context) error {
	var watch *watcher.Watcher
	var targetView *clustermap.View
	err := m.repeatInOutage(parent, true, time.Time{}, func() error {
		err := m.openBuckets(parent)
		if err != nil {
			return err
		}
		targetView, err = m.target.fetchView(parent)
		if err != nil {
			return wrapSiteError("target", err)
		}
		m.status.setWatchedUntil(m.status.readTime())
		options := watcher.WatchOptions{Prefix: m.options.Prefix, SkipExisting: true}
		watch, err = watcher.New(m.source).Watch(parent, m.options.Bucket, options)
		return wrapSiteError("source", err)
	})
	if err != nil {
		return err
	}
	defer watch.Close()
	probes := make(chan probe)
	group, ctx := errgroup.WithContext(parent)
	group.Go(func() error { return m.copyCommits(ctx, watch, probes) })
	group.Go(func() error { return m.repeatComparisons(ctx) })
	group.Go(func() error { return m.repeatProblems(ctx) })
	group.Go(func() error { return m.probeSource(ctx, probes) })
	if targetView != nil {
		group.Go(func() error { return m.probeTarget(ctx, targetView) })
	}
	if m.options.DeleteDelay > 0 {
		group.Go(func() error { return m.repeatSweeps(ctx) })
	}
	return group.Wait()
}

// copyCommits also advances status.watchedUntil to the start of each probe whose commits it has all dispatched.
func (m *Mirror) copyCommits(ctx context.Context, watch *watcher.Watcher, probes <-chan probe) error {
	d := m.newDispatcher(ctx, true)
	d.countsAllItems = true
	var pending *probe
	for d.ctx.Err() == nil {
		err := m.dispatchCommits(d, watch)
		if err != nil {
			d.group.Go(func() error { return wrapSiteError("source", err) })
			break
		}
		if pending == nil {
			select {
			case received := <-probes:
				pending = &received
				watcher.RefreshPositions(watch)
			default:
			}
		}
		if (pending != nil) && watcher.HasReached(watch, pending.end) && (d.ctx.Err() == nil) {
			m.status.setWatchedUntil(pending.startedAt)
			pending = nil
		}
	}
	return d.finishItems(ctx)
}

// dispatchCommits starts the batches of the commits that the watch reports within batchDelay.
func (m *Mirror) dispatchCommits(d *dispatcher, watch *watcher.Watcher) error {
	ctx, cancel := context.WithTimeout(d.ctx, batchDelay)
	defer cancel()
	defer d.flushItems()
	for {
		objects, err := watch.ReadObjects(ctx)
		if (err != nil) && (ctx.Err() == nil) {
			return err
		}
		if err != nil {
			return nil
		}
		for _, object := range objects {
			if m.isOwnKey(object.Key) {
				d.addItem(&item{key: object.Key, size: object.Size, committedAt: object.ModifiedAt})
			}
		}
	}
}

// repeatComparisons finds what no watch reports: changed tags, and objects that the target has lost.
func (m *Mirror) repeatComparisons(ctx context.Context) error {
	for finish := func() {}; ; {
		err := m.compareAll(ctx, true)
		finish()
		if err != nil {
			return err
		}
		m.status.setCompared(true)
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

// probeSource fetches the end of the source's logs, since a watch is silent both in an outage and during a scan.
func (m *Mirror) probeSource(ctx context.Context, probes chan<- probe) error {
	options := objectio.NewCompleteListOptions(m.options.Prefix)
	options.Limit = 1
	for dueAt := time.Now().Add(probeInterval); async.Sleep(ctx, time.Until(dueAt)) == nil; {
		var p probe
		err := m.repeatInOutage(ctx, true, time.Time{}, func() error {
			dueAt, p.startedAt = time.Now().Add(probeInterval), m.status.readTime()
			// Unlike a watch, this fails once the grant no longer covers the prefix.
			_, err := m.source.ListPage(ctx, m.options.Bucket, options)
			if err == nil {
				p.end, err = watcher.New(m.source).FetchEnd(ctx, m.options.Bucket, m.options.Prefix)
			}
			return wrapSiteError("source", err)
		})
		if err != nil {
			return err
		}
		select {
		case probes <- p:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// probeTarget fails with errTargetChanged once a cluster may have lost copies that it had in firstView.
func (m *Mirror) probeTarget(ctx context.Context, firstView *clustermap.View) error {
	getCreationTime := func(view *clustermap.View) int64 {
		return view.BucketByName(m.options.Bucket).GetCreatedUnixMs()
	}
	for async.Sleep(ctx, probeInterval) == nil {
		// The next write reports any error.
		view, err := m.target.fetchView(ctx)
		if (err == nil) && ((view.GetRecoveryEpoch() != firstView.GetRecoveryEpoch()) ||
			((getCreationTime(view) != getCreationTime(firstView)) && (getCreationTime(view) != 0))) {
			return errTargetChanged
		}
	}
	return ctx.Err()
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
