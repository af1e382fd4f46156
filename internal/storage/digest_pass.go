package storage

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

const (
	// digestPageSize is the number of fragments in one compared range.
	digestPageSize = 64 << 10
	// A pass uses every round until it has covered the disk once since the store opened,
	// because the disk may have been rolled back. Later passes use every roundsPerLaterPage-th round.
	roundsPerLaterPage = 6
	// The backlog is full once this many digests, or twice digestPageSize fragments, await their comparison.
	maxDeferredDigestCount = 4 * protocol.MaxShardCount
)

// digestPass compares the disk's fragments from the digest age on with those that the shards reference. So it finds
// every leaked fragment and every missing one. Its cursor is in the store's Progress.
type digestPass struct {
	store    *segment.Store
	pageSize int
	// fastPassCount counts the passes, the present one included, that use every round.
	fastPassCount int
	nextPageAt    time.Time
	// deferredPages are behind the cursor, and have shards whose comparison is not complete.
	deferredPages []*digestPage
	// latestPage is the last page that was read, or nil.
	latestPage *digestPage
	backoff    digestBackoff
}

func newDigestPass(store *segment.Store) digestPass {
	return digestPass{
		store: store, pageSize: digestPageSize, fastPassCount: countCoveringPasses(store.GetProgress().DigestCursor),
		backoff: digestBackoff{},
	}
}

func (p *digestPass) compareNextPage(ctx context.Context, r *round) error {
	if r.settings.Revision < protocol.Revision1 {
		// The shards have no index by disk until their data is migrated.
		return nil
	}
	if !time.Now().Before(p.nextPageAt) {
		err := p.advanceCursor(ctx, r)
		if err != nil {
			return err
		}
	}
	return p.compareDeferredPages(ctx, r)
}

// compareDeferredPages stops after two exchange timeouts, of which an unreachable shard takes one.
func (p *digestPass) compareDeferredPages(ctx context.Context, r *round) error {
	if len(p.deferredPages) == 0 {
		return nil
	}
	// The next round's queries about unconfirmed fragments wait for this one.
	deadline := time.Now().Add(2 * max(getRoundInterval(r.settings), minExchangeTimeout))
	wasWaiting := p.backoff.listWaitingShards()
	hasDeferred := maps.Clone(wasWaiting)
	for _, page := range p.deferredPages {
		if time.Now().After(deadline) {
			break
		}
		err := page.compareWithShards(ctx, r, hasDeferred)
		if err != nil {
			return err
		}
	}
	p.backoff.recordRound(r, wasWaiting)
	p.deferredPages = slices.DeleteFunc(p.deferredPages, func(page *digestPage) bool { return len(page.shards) == 0 })
	return nil
}

// hasCoveredDisk reports whether every shard has compared every range since the pass was created.
func (p *digestPass) hasCoveredDisk() bool {
	return (p.fastPassCount == 0) && (len(p.deferredPages) == 0)
}

func (p *digestPass) isBacklogFull() bool {
	var digestCount, fragmentCount int
	for _, page := range p.deferredPages {
		digestCount += len(page.shards)
		for _, fragments := range page.shards {
			fragmentCount += len(fragments)
		}
	}
	return (digestCount >= maxDeferredDigestCount) || (fragmentCount >= 2*p.pageSize)
}

// advanceCursor adds the next page to deferredPages, unless they are at their limit and no shard answers.
func (p *digestPass) advanceCursor(ctx context.Context, r *round) error {
	cursor := p.store.GetProgress().DigestCursor
	if (len(cursor) == 0) && (len(p.deferredPages) > 0) {
		// The new pass replaces the comparisons that the previous one has left.
		p.deferredPages = nil
		p.fastPassCount = max(p.fastPassCount, 1)
	}
	for p.isBacklogFull() {
		if len(p.latestPage.shards) == int(r.settings.ShardCount) {
			return nil
		}
		// The shards that answer do not wait for the others, which get a further pass.
		p.deferredPages = slices.Delete(p.deferredPages, 0, 1)
		p.fastPassCount = countCoveringPasses(cursor)
	}
	var page *digestPage
	err := r.disk.getBackgroundLimiter().Run(ctx, func() (err error) {
		page, cursor, err = p.readPage(r, cursor)
		return err
	})
	if err != nil {
		return err
	}
	p.deferredPages = append(p.deferredPages, page)
	p.latestPage = page
	// An update causes a checkpoint, which an idle disk of one page does not need.
	if !bytes.Equal(cursor, p.store.GetProgress().DigestCursor) {
		p.store.UpdateProgress(func(progress *segment.Progress) { progress.DigestCursor = cursor })
	}
	if len(cursor) == 0 {
		p.fastPassCount = max(p.fastPassCount-1, 0)
	}
	switch {
	case p.fastPassCount > 0:
	case len(cursor) == 0:
		p.nextPageAt = time.Now().Add(r.settings.RepairDelay())
	default:
		p.nextPageAt = time.Now().Add(roundsPerLaterPage * getRoundInterval(r.settings))
	}
	return nil
}

// readPage returns the page at cursor and the next cursor, which is empty after the last page.
// The ranges of a pass's pages cover every issue time below the digest age, whether or not a fragment has it.
func (p *digestPass) readPage(r *round, cursor []byte) (page *digestPage, nextCursor []byte, _ error) {
	fragments, nextCursor, err := p.store.ScanChecksums(cursor, p.pageSize)
	if err != nil {
		return nil, nil, err
	}
	page = &digestPage{firstUnixMs: decodeIssueTime(cursor), shards: map[protocol.ShardID][]segment.ListedFragment{}}
	page.endUnixMs = r.computeIssueTime(r.settings.ComputeDigestAge())
	nextUnixMs := decodeIssueTime(nextCursor)
	switch {
	case (len(nextCursor) == 0) || (nextUnixMs >= page.endUnixMs):
		nextCursor = nil
	case nextUnixMs == page.firstUnixMs:
		// One millisecond fills the page. The shards miss the rest of it, and then check their fragments one by one.
		page.endUnixMs = nextUnixMs + 1
	default:
		page.endUnixMs = nextUnixMs
		firstID := protocol.ComputeFirstFragmentID(nextUnixMs)
		nextCursor = firstID[:]
	}
	// A shard of which the disk has no fragment may still reference some.
	for shardID := range protocol.ShardID(r.settings.ShardCount) {
		page.shards[shardID] = nil
	}
	for _, fragment := range fragments {
		if fragment.ID.AttemptID().UnixMilli() < page.endUnixMs {
			shardID := r.getShardID(fragment.ID)
			page.shards[shardID] = append(page.shards[shardID], fragment)
		}
	}
	return page, nextCursor, nil
}

// decodeIssueTime returns the issue time in a cursor, or 0 if it is empty.
func decodeIssueTime(cursor []byte) int64 {
	var id protocol.AttemptID
	copy(id[:], cursor)
	return id.UnixMilli()
}
