package segment

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The kernel copies into one file on one core at a time. Where that copy takes longer than the device's write,
// several committers run in parallel, each with its own open segment. Otherwise only the first committer runs,
// and the device receives one sequential stream. See journal/parallel-commits.md.
const (
	maxLargeCommitCount = 4
	// committerCount includes one for the small fragments.
	committerCount = maxLargeCommitCount + 1
	// minParallelSyncRate, in bytes per second, is above the rate of any hard disk.
	minParallelSyncRate = 1 << 30
	// minParallelFreeBytes keeps the committers' separate space budgets out of the reserve.
	minParallelFreeBytes = 2 * committerCount * spaceCheckBytes
	// A checkpoint seals parallel segments early. To bound the number of files, each
	// additional segment requires that SegmentBytes/segmentCostDivisor have been written.
	segmentCostDivisor = 4
)

// committerPool queues a store's writes and assigns them to its committers.
type committerPool struct {
	store      *Store
	committers [committerCount]*committer
	// isSpaceLow is set while the latest measurement of the free space was below minParallelFreeBytes.
	isSpaceLow atomic.Bool

	// mutex also guards each committer while it has no commit. It is acquired before the index's.
	mutex        sync.Mutex
	small, large lane
	wasLastSmall bool
	isClosed     bool
	// largeCommitLimit is the number of large commits that may run beside a small one. At 0, commits are serial.
	largeCommitLimit int
	// segmentCreditBytes grows with the bytes written, and pays for the additional segments.
	segmentCreditBytes int64
	// hasParallelSegments is false if only the first committer can have an open segment, which is then the last one.
	hasParallelSegments bool
	// activeIDs holds the fragments of the running commits. No two of those commits share a fragment.
	activeIDs map[protocol.FragmentID]struct{}
	// No commit starts while isPaused. pauseChanged signals its end, and the end of each commit during it.
	isPaused     bool
	pauseChanged sync.Cond
}

func newCommitterPool(store *Store) *committerPool {
	p := &committerPool{store: store, activeIDs: map[protocol.FragmentID]struct{}{}}
	p.small.limitBytes = maxSmallQueueBytes
	p.large.limitBytes = maxLargeQueueBytes
	p.small.commitLimitBytes = maxCommitBytes
	if store.isHardDisk() {
		p.small.commitLimitBytes = maxHardDiskCommitBytes
	}
	p.large.commitLimitBytes = p.small.commitLimitBytes
	p.pauseChanged.L = &p.mutex
	for i := range p.committers {
		p.committers[i] = newCommitter(store)
	}
	return p
}

// run returns once the store is closing or has failed, and every queued request has been answered.
func (p *committerPool) run() {
	var running sync.WaitGroup
	for _, c := range p.committers {
		running.Go(func() { p.runCommitter(c) })
	}
	running.Wait()
	p.commitQueued(p.committers[0])
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.committers {
		c.finishSegment()
	}
}

func (p *committerPool) runCommitter(c *committer) {
	for {
		select {
		case <-c.wake:
			if p.store.isHardDisk() {
				time.Sleep(hardDiskCommitDelay)
			}
			p.commitQueued(c)
			continue
		case <-p.store.isClosing:
		case <-p.store.Done():
		}
		p.mutex.Lock()
		p.isClosed = true
		p.mutex.Unlock()
		return
	}
}

// commitQueued returns when c may start no commit.
func (p *committerPool) commitQueued(c *committer) {
	for p.assignNextCommit(c) {
		c.commitAndObserve()
	}
}

func (p *committerPool) enqueue(request writeRequest) error {
	target := &p.small
	if len(request.Data) > maxSmallFragmentBytes {
		target = &p.large
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return p.store.newOfflineError()
	}
	isAdded := target.addRequest(request)
	if !isAdded {
		return protocol.Errorf(protocol.Code_OVERLOADED,
			"disk %s has %d bytes of queued writes", p.store.options.Directory, target.queuedBytes)
	}
	p.wakeCommitterLocked()
	return nil
}

// wakeCommitterLocked wakes the first idle committer that may start a commit.
func (p *committerPool) wakeCommitterLocked() {
	for _, c := range p.committers {
		if (c.lane == nil) && (p.selectLaneLocked(c) != nil) {
			async.Notify(c.wake)
			return
		}
	}
}

// assignNextCommit ends the commit of c, if any. It reports whether c.requests holds a new one.
func (p *committerPool) assignNextCommit(c *committer) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.lane != nil {
		p.endCommitLocked(c)
	}
	for p.isPaused {
		p.pauseChanged.Wait()
	}
	source := p.selectLaneLocked(c)
	if source != nil {
		p.beginCommitLocked(c, source)
	}
	p.wakeCommitterLocked()
	return source != nil
}

// selectLaneLocked returns the lane from which the idle committer c may take a commit, or nil.
func (p *committerPool) selectLaneLocked(c *committer) *lane {
	isFirst := c == p.committers[0]
	isSerial := (p.largeCommitLimit == 0) || p.isSpaceLow.Load() || p.store.isHardDisk()
	if isSerial && (!isFirst || (p.countCommitsLocked() > 0)) {
		return nil
	}
	if p.getSegmentCostLocked(c) > p.segmentCreditBytes {
		return nil
	}
	// One small commit at a time, so that the requests which arrive during it share the next sync.
	isSmallReady := p.small.isReady(1, p.activeIDs)
	isLargeReady := p.large.isReady(max(p.largeCommitLimit, 1), p.activeIDs)
	switch {
	case isSmallReady && (!p.wasLastSmall || !isLargeReady):
		return &p.small
	case isLargeReady:
		return &p.large
	}
	return nil
}

func (p *committerPool) countCommitsLocked() int { return p.small.commitCount + p.large.commitCount }

// getSegmentCostLocked returns the credit that the next commit of the idle committer c consumes.
func (p *committerPool) getSegmentCostLocked(c *committer) int64 {
	if (c == p.committers[0]) || c.hasSegment() {
		return 0
	}
	return p.store.options.SegmentBytes / segmentCostDivisor
}

func (p *committerPool) beginCommitLocked(c *committer, source *lane) {
	p.segmentCreditBytes -= p.getSegmentCostLocked(c)
	p.hasParallelSegments = p.hasParallelSegments || (c != p.committers[0])
	p.wasLastSmall = source == &p.small
	source.commitCount++
	c.lane = source
	c.timing = commitTiming{}
	c.requests = source.takeRequests(c.requests, p.activeIDs)
	for i := range c.requests {
		p.activeIDs[c.requests[i].ID] = struct{}{}
	}
}

func (p *committerPool) endCommitLocked(c *committer) {
	for i := range c.requests {
		delete(p.activeIDs, c.requests[i].ID)
	}
	c.requests = slices.Delete(c.requests, 0, len(c.requests))
	p.segmentCreditBytes = min(p.segmentCreditBytes+c.timing.writtenBytes, p.store.options.SegmentBytes)
	if (c.lane == &p.large) && (c.timing.writtenBytes > 0) {
		if c.timing.isCopyBound() {
			p.largeCommitLimit = min(p.largeCommitLimit+1, maxLargeCommitCount)
		} else {
			p.largeCommitLimit = max(p.largeCommitLimit-1, 0)
		}
	}
	c.lane.commitCount--
	c.lane = nil
	if p.isPaused {
		p.pauseChanged.Broadcast()
	}
}

// commitTiming describes a commit. It is zero if the commit wrote nothing.
type commitTiming struct {
	writtenBytes                int64
	writeDuration, syncDuration time.Duration
}

// isCopyBound reports whether the device was faster than both the copy into the page cache and a hard disk.
func (t commitTiming) isCopyBound() bool {
	return t.syncDuration <= min(t.writeDuration, time.Duration(t.writtenBytes)*time.Second/minParallelSyncRate)
}

// beginCheckpoint freezes the index while at most the last segment is open. Every later
// commit therefore lies after the checkpoint's position, where recovery starts. It runs on the maintainer.
func (p *committerPool) beginCheckpoint() checkpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasParallelSegments {
		p.sealSegmentsLocked()
	}
	return p.store.index.beginCheckpoint()
}

// reserveSegment seals the open segments and returns a committer for a new one, which takes no queued write.
// It runs on the maintainer, which must seal that segment before a checkpoint begins.
func (p *committerPool) reserveSegment() *committer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sealSegmentsLocked()
	target := newCommitter(p.store)
	target.isRewriting = true
	target.position = p.store.index.openSegment()
	return target
}

// sealSegmentsLocked waits for the running commits, with the mutex released, and seals every open segment.
func (p *committerPool) sealSegmentsLocked() {
	p.isPaused = true
	for p.countCommitsLocked() > 0 {
		p.pauseChanged.Wait()
	}
	for _, c := range p.committers {
		c.sealSegment()
	}
	p.hasParallelSegments = false
	p.isPaused = false
	p.pauseChanged.Broadcast()
}
