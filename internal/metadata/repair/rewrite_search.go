package repair

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A recovered shard may name a stripe that a lost rewrite has replaced and deleted, although the pack's spans live.
// The fragments of that rewrite have other checksums, but each begins with a header that describes its stripe. So the
// search reads the start of each unreferenced fragment with the key hash of an unreadable pack. A stripe that it finds
// is never accepted itself, since its attempt may be dead: it is the source of another rewrite.

// keyIdentity is the part of an attempt ID that a rewrite keeps.
type keyIdentity struct {
	bucketID protocol.BucketID
	keyHash  uint32
}

func getKeyIdentity(id protocol.AttemptID) keyIdentity {
	return keyIdentity{id.BucketID(), id.KeyHash()}
}

// storedFragment is an element of a disk's list.
type storedFragment struct {
	id       protocol.FragmentID
	diskID   protocol.DiskID
	checksum uint64
}

// foundStripe is a rewritten stripe with the copies of its fragments that a search has found.
type foundStripe struct {
	header    *protocol.StripeHeader
	fragments []storedFragment
}

// rewriteSearch is the part of a search that concerns unreadable packs.
type rewriteSearch struct {
	*leader
	keys map[keyIdentity]bool

	foundMutex sync.Mutex
	// found has an entry for each unreadable pack, by its ID. The inner key is the encoded header.
	found map[protocol.AttemptID]map[string]*foundStripe
}

func newRewriteSearch(l *leader) *rewriteSearch {
	return &rewriteSearch{
		leader: l, keys: map[keyIdentity]bool{}, found: map[protocol.AttemptID]map[string]*foundStripe{},
	}
}

func (s *rewriteSearch) addUnreadablePack(record shard.StripeRecord, health stripeHealth) {
	isReadable := health.isReadable() && !isUnreadable(health.inspection)
	if !isReadable && !record.IsRetired && s.hasUnconfirmedRecovery() {
		s.keys[getKeyIdentity(record.PackID)] = true
		s.found[record.PackID] = map[string]*foundStripe{}
	}
}

// matchFragment records the fragment if its header names an unreadable pack.
func (s *rewriteSearch) matchFragment(ctx context.Context, fragment storedFragment) error {
	if !s.keys[getKeyIdentity(fragment.id.AttemptID())] {
		return nil
	}
	owner, err := s.machine.FindStripe(s.options.Host.DB(), fragment.id.AttemptID())
	if (owner != nil) || (err != nil) {
		return err
	}
	header, err := s.readHeader(ctx, fragment)
	if header == nil {
		return err
	}
	s.foundMutex.Lock()
	defer s.foundMutex.Unlock()
	stripes := s.found[protocol.AttemptID(header.PackId)]
	if stripes == nil {
		return nil
	}
	encoded := string(header.Encode())
	if stripes[encoded] == nil {
		stripes[encoded] = &foundStripe{header: header}
	}
	stripes[encoded].fragments = append(stripes[encoded].fragments, fragment)
	return nil
}

// readHeader returns nil if the fragment has none. The header is unverified until its stripe has been read.
func (s *rewriteSearch) readHeader(ctx context.Context, fragment storedFragment) (*protocol.StripeHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	block, err := s.options.Router.Pool().Call(ctx, s.topology.Load().getAddress(fragment.diskID), rpc.Request{
		Method: protocol.Method_READ_FRAGMENT,
		Message: &protocol.ReadFragmentRequest{
			DiskId: fragment.diskID, FragmentId: fragment.id[:], BlockCount: 1, IsBackground: true,
		},
	})
	defer block.Release()
	code := protocol.GetCode(err)
	if (code == protocol.Code_NOT_FOUND) || (code == protocol.Code_CORRUPT) {
		return nil, nil
	}
	return protocol.ParseStripeHeader(fragment.id, block.GetBytes()), err
}

// adoptStripes returns the number of packs for which the search has found a stripe, and that need no further try.
func (s *rewriteSearch) adoptStripes(ctx context.Context) (packCount int, err error) {
	maps.DeleteFunc(s.found, func(_ protocol.AttemptID, stripes map[string]*foundStripe) bool {
		return len(stripes) == 0
	})
	group := &rebuildGroup{leader: s.leader, purpose: purposeAdoption}
	for packID, stripes := range s.found {
		candidates := slices.Collect(maps.Values(stripes))
		err = group.startRewrite(ctx, priorityAdoption, func() error { return s.adoptBestStripe(packID, candidates) })
		if err != nil {
			break
		}
	}
	packCount = group.waitForRebuilds()
	if (err == nil) && (packCount < len(s.found)) {
		err = fmt.Errorf("adopted the rewritten stripes of %d packs, expected %d", packCount, len(s.found))
	}
	return packCount, err
}

// adoptBestStripe rewrites a pack that is still unreadable from the first intact one of sortCandidates.
func (l *leader) adoptBestStripe(packID protocol.AttemptID, candidates []*foundStripe) error {
	pack, err := l.machine.FindPack(l.options.Host.DB(), packID)
	if pack == nil {
		return err
	}
	present := l.checkFragments(l.ctx, []*protocol.Stripe{pack.Stripe}, checkScope{})[0]
	if !isUnreadable(present) {
		return nil
	}
	sortCandidates(candidates, pack.LiveRanges)
	for _, candidate := range candidates {
		source := candidate.assembleSource()
		if (source == nil) || (candidate.countBytes(pack.LiveRanges) == 0) {
			continue
		}
		if dropsLiveRanges(pack, source.Ranges) && !l.topology.Load().isStripeLost(present) {
			return fmt.Errorf("stripe %x lacks spans of pack %s, whose own stripe may return with its disks",
				source.Stripe.AttemptId, packID)
		}
		isIntact, err := l.adoptStripe(pack, source)
		if isIntact || (err != nil) {
			return err
		}
	}
	return nil
}

// sortCandidates prefers the stripes with the live bytes of the newest one, and then those with the most live bytes.
// A stripe of a history that an earlier recovery omitted may be larger, and lack a span that this recovery restored.
func sortCandidates(candidates []*foundStripe, liveRanges rangeset.Set) {
	newest := slices.MaxFunc(candidates, func(a, b *foundStripe) int {
		return bytes.Compare(a.header.AttemptId, b.header.AttemptId)
	})
	newestRanges := liveRanges.Intersect(newest.header.Ranges)
	slices.SortFunc(candidates, func(a, b *foundStripe) int {
		return cmp.Or(
			cmp.Compare(b.countBytes(newestRanges), a.countBytes(newestRanges)),
			cmp.Compare(b.countBytes(liveRanges), a.countBytes(liveRanges)),
		)
	})
}

// countBytes returns how many offsets of ranges the stripe holds.
func (f *foundStripe) countBytes(ranges rangeset.Set) uint32 {
	return ranges.Intersect(f.header.Ranges).CountBytes()
}

// adoptStripe reports false if the payload differs from the header, because the stripe had failed its check.
func (l *leader) adoptStripe(pack *shard.PackRecord, source *protocol.RewriteSource) (isIntact bool, _ error) {
	scope := checkScope{disks: diskSet{}, verifyData: true}
	inspection{stripe: source.Stripe}.addDisksTo(scope.disks, ^protocol.FragmentSet(source.MissingFragments))
	if !l.checkFragments(l.ctx, []*protocol.Stripe{source.Stripe}, scope)[0].isUndamaged() {
		// Its disk no longer lists that fragment, so the next search takes another.
		return false, fmt.Errorf("stripe %x has a damaged fragment", source.Stripe.AttemptId)
	}
	codings := append(l.selectCodings(pack), getStripeCoding(source.Stripe))
	planned, err := l.planRewrite(pack, source, purposeAdoption, codings...)
	if err != nil {
		return false, err
	}
	err = planned.hashSource()
	if protocol.GetCode(err) == protocol.Code_CORRUPT {
		l.logger.Warn("a rewritten stripe is not adopted", "pack", pack.ID, "error", err)
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, planned.replaceStripe()
}

// isStripeLost reports whether a stripe stays unreadable even if every disk answers that is not yet given up.
func (t *topology) isStripeLost(inspected inspection) bool {
	lost := inspected.damaged
	for fragmentIndex, diskID := range inspected.stripe.DiskIds {
		health := t.health[diskID]
		if health.isRemoved() || (health.state == protocol.State_STATE_LOST) {
			lost |= 1 << fragmentIndex
		}
	}
	return inspected.countSpareFragments(lost&^inspected.intact) < 0
}

// assembleSource returns nil unless k fragments are on distinct disks.
func (f *foundStripe) assembleSource() *protocol.RewriteSource {
	stripe := f.header.NewStripe()
	// The latest copies are those that the lost history referenced, so they are on distinct disks.
	slices.SortFunc(f.fragments, func(a, b storedFragment) int { return bytes.Compare(b.id[:], a.id[:]) })
	for _, fragment := range f.fragments {
		index := fragment.id.Index()
		if (index >= len(stripe.DiskIds)) || (stripe.DiskIds[index] != 0) ||
			slices.Contains(stripe.DiskIds, fragment.diskID) {
			continue
		}
		attemptID := fragment.id.AttemptID()
		stripe.DiskIds[index] = fragment.diskID
		stripe.Checksums[index] = fragment.checksum
		stripe.Replacements = append(
			stripe.Replacements, &protocol.Replacement{FragmentIndex: uint32(index), AttemptId: attemptID[:]},
		)
	}
	if len(stripe.Replacements) < int(stripe.DataFragmentCount) {
		return nil
	}
	source := &protocol.RewriteSource{Stripe: stripe, Ranges: f.header.Ranges, PayloadSha256: f.header.PayloadSha256}
	for index, diskID := range stripe.DiskIds {
		if diskID == 0 {
			source.MissingFragments |= 1 << index
			stripe.DiskIds[index] = math.MaxUint32 - protocol.DiskID(index)
		}
	}
	return source
}
