package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A shard that was recovered from an old copy has lost the entries that moved fragments since. A moved fragment has
// a new ID but its old checksum, which is seeded with its stripe and index. So a search collects the checksums of
// the unavailable fragments, and joins them with every disk's list. See journal/majority-loss.md.
//
// A returned disk is the reverse case: it has the copies from before the moves. Outside a recovery, a search lists only
// those disks, and only for unreadable stripes. See journal/disk-replacement.md.

const (
	// maxSearchedFragments and maxConcurrentSearches bound the memory of a server's searches.
	maxSearchedFragments  = 1 << 20
	maxConcurrentSearches = 4
)

// movedFragment is a stored fragment with the checksum of an unavailable one.
type movedFragment struct {
	storedFragment
	// missingID is the ID that the stripe references.
	missingID protocol.FragmentID
}

// search is one batch of unavailable fragments.
type search struct {
	*leader
	// missingIDs is keyed by checksum.
	missingIDs map[uint64]protocol.FragmentID
	rewrites   *rewriteSearch

	foundMutex sync.Mutex
	// found is keyed by the stripe's attempt ID.
	found map[protocol.AttemptID][]movedFragment
}

func (r replica) hasUnconfirmedRecovery() bool {
	return r.topology.Load().view.HasUnconfirmedRecovery(r.shardID)
}

func (r replica) isSuspended(activity clustermap.Activity) bool {
	return r.topology.Load().view.IsSuspended(activity, r.shardID)
}

// isSearchDue takes the shard's numbers of degraded and unreadable stripes.
func (l *leader) isSearchDue(degradedCount, unreadableCount uint64) bool {
	mayHaveNewerCopies := (degradedCount > 0) && l.hasUnconfirmedRecovery()
	needsOlderCopies := (unreadableCount > 0) && l.topology.Load().hasReturnedDisk
	return (mayHaveNewerCopies || needsOlderCopies) && l.hasUnsearchedDiskChange()
}

func (l *leader) hasUnsearchedDiskChange() bool {
	return l.searchedEpoch.Load() < l.diskChangeEpoch.Load()
}

// adoptMovedFragments returns the number of stripes whose moved fragments it adopted.
// Unless it fails, the next search waits for a change of the disks.
func (l *leader) adoptMovedFragments(ctx context.Context, active *round) (stripeCount int, err error) {
	if !l.hasUnsearchedDiskChange() {
		return 0, nil
	}
	err = l.searchSlots.Acquire(ctx, 1)
	if err != nil {
		return 0, err
	}
	defer l.searchSlots.Release(1)
	l.searchSequence.Add(1)
	defer l.searchSequence.Add(1)
	var lostSpanPackIDs []protocol.AttemptID
	if l.hasUnconfirmedRecovery() {
		lostSpanPackIDs, err = l.machine.ListPacksWithLostSpans(l.options.Host.DB())
	}
	if err != nil {
		return 0, err
	}
	s := &search{leader: l, missingIDs: map[uint64]protocol.FragmentID{}, rewrites: newRewriteSearch(l)}
	var batchErrors error
	runBatch := func() {
		count, err := s.findAndAdopt(ctx)
		// The moved fragments come first, since a pack's own stripe has all its spans.
		packCount, rewriteErr := s.rewrites.adoptStripes(ctx)
		stripeCount += count + packCount
		batchErrors = errors.Join(batchErrors, err, rewriteErr)
		clear(s.missingIDs)
		s.rewrites = newRewriteSearch(l)
	}
	_, err = l.scanStripes(ctx, func(records []shard.StripeRecord) error {
		inspections, err := l.inspectStripes(ctx, listStripes(records), checkScope{disks: active.suspectDisks})
		for index, inspected := range inspections {
			health := l.topology.Load().evaluateStripe(inspected)
			s.addMissingFragments(health)
			s.rewrites.addUnreadablePack(records[index], health)
		}
		if len(s.missingIDs) >= maxSearchedFragments {
			runBatch()
		}
		return err
	})
	for packIDs := range slices.Chunk(lostSpanPackIDs, pageStripeCount) {
		if err == nil {
			err = s.rewrites.addPacksWithLostSpans(ctx, packIDs)
		}
		if len(s.missingIDs)+len(s.rewrites.displacedStripes) >= maxSearchedFragments {
			runBatch()
		}
	}
	if (err == nil) && (len(s.missingIDs)+len(s.rewrites.found) > 0) {
		runBatch()
	}
	err = errors.Join(err, batchErrors)
	if stripeCount > 0 {
		// The report must not show the end of the search with the counts from before it.
		l.mutex.Lock()
		l.invalidateCountLocked()
		l.mutex.Unlock()
	}
	if err == nil {
		l.searchedEpoch.Store(active.epoch)
	}
	return stripeCount, err
}

func (s *search) addMissingFragments(health stripeHealth) {
	if health.isReadable() && !s.hasUnconfirmedRecovery() {
		return
	}
	for fragmentIndex, checksum := range health.stripe.Checksums {
		if (health.unavailable | health.unanswered).HasIndex(fragmentIndex) {
			s.missingIDs[checksum] = health.stripe.FragmentID(fragmentIndex)
		}
	}
}

// findAndAdopt adopts what it finds even if some disks do not answer.
func (s *search) findAndAdopt(ctx context.Context) (stripeCount int, err error) {
	s.found = map[protocol.AttemptID][]movedFragment{}
	var listings errgroup.Group
	listings.SetLimit(maxConcurrentChecks)
	topology := s.topology.Load()
	for _, disk := range topology.view.Disks() {
		mayHaveCopies := s.hasUnconfirmedRecovery() || disk.IsReturned
		if mayHaveCopies && !topology.health[disk.Id].isUnreachable {
			listings.Go(func() error { return s.searchDisk(ctx, disk.Id) })
		}
	}
	listingError := listings.Wait()
	stripeCount, err = runAdoptions(ctx, s.leader, s.found, s.adoptFragments)
	return stripeCount, errors.Join(listingError, err)
}

func (s *search) searchDisk(ctx context.Context, diskID protocol.DiskID) error {
	topology := s.topology.Load()
	var firstID protocol.FragmentID
	if !topology.view.Disk(diskID).GetIsReturned() {
		firstID = protocol.ComputeFirstFragmentID(s.machine.GetStats().RecoveryHorizonUnixMs)
	}
	for cursor := firstID[:]; len(cursor) > 0; {
		page := &protocol.ListFragmentsResponse{}
		pageCtx, cancel := context.WithTimeout(ctx, checkTimeout)
		_, err := s.options.Router.Pool().Call(pageCtx, s.selectAddress(diskID), rpc.Request{
			Method:   protocol.Method_LIST_FRAGMENTS,
			Message:  &protocol.ListFragmentsRequest{DiskId: diskID, ShardId: s.shardID, Cursor: cursor},
			Response: page,
		})
		cancel()
		if err == nil {
			err = s.matchPage(ctx, diskID, page)
		}
		if err != nil {
			return fmt.Errorf("search disk %d for moved fragments: %w", diskID, err)
		}
		cursor = page.Cursor
	}
	return nil
}

func (s *search) matchPage(ctx context.Context, diskID protocol.DiskID, page *protocol.ListFragmentsResponse) error {
	ids, err := protocol.ParseFragmentIDs(page.FragmentIds)
	if err != nil || len(ids) != len(page.Checksums) {
		return fmt.Errorf("page has %d bytes of IDs for %d checksums", len(page.FragmentIds), len(page.Checksums))
	}
	for index, id := range ids {
		fragment := storedFragment{id: id, diskID: diskID, checksum: page.Checksums[index]}
		err = s.rewrites.matchFragment(ctx, fragment)
		if err != nil {
			return err
		}
		missingID, isMissing := s.missingIDs[page.Checksums[index]]
		// A search compares up to 2^50 pairs, so 64 bits of checksum alone could match by chance.
		if !isMissing || id.Index() != missingID.Index() ||
			id.AttemptID().KeyHash() != missingID.AttemptID().KeyHash() {
			continue
		}
		stripe, err := s.machine.FindStripe(s.options.Host.DB(), missingID.AttemptID())
		if err != nil {
			return err
		}
		if stripe == nil {
			continue
		}
		attemptID := protocol.AttemptID(stripe.AttemptId)
		s.foundMutex.Lock()
		s.found[attemptID] = append(s.found[attemptID], movedFragment{storedFragment: fragment, missingID: missingID})
		s.foundMutex.Unlock()
	}
	return nil
}
