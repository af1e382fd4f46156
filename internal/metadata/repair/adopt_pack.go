package repair

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// An incomplete pack gets every live span that a found stripe holds. In one history a single stripe has them all, and
// is adopted in place. The stripes of two histories are merged by a rewrite, so the result depends on no order.

// adoptPack adds the live spans of each intact one of stripes to a pack.
func (l *leader) adoptPack(packID protocol.AttemptID, stripes map[string]*foundStripe) (isChanged bool, _ error) {
	pack, err := l.machine.FindPack(l.options.Host.DB(), packID)
	if pack == nil {
		return false, err
	}
	initialID := pack.Stripe.AttemptId
	candidates := slices.Collect(maps.Values(stripes))
	sortCandidates(candidates, pack.LiveRanges)
	for _, candidate := range candidates {
		source := candidate.assembleSource()
		if source != nil {
			err = l.adoptCandidate(pack, source, candidate.header)
		}
		if err == nil {
			pack, err = l.machine.FindPack(l.options.Host.DB(), packID)
		}
		if (pack == nil) || (err != nil) {
			break
		}
	}
	return (pack == nil) || !bytes.Equal(pack.Stripe.AttemptId, initialID), err
}

// sortCandidates prefers the most live bytes, and then the latest stripe, whose predecessor may be partly deleted.
func sortCandidates(candidates []*foundStripe, liveRanges rangeset.Set) {
	countLiveBytes := func(f *foundStripe) uint32 { return liveRanges.Intersect(f.template.Ranges).CountBytes() }
	slices.SortFunc(candidates, func(a, b *foundStripe) int {
		return cmp.Or(
			cmp.Compare(countLiveBytes(b), countLiveBytes(a)),
			bytes.Compare(b.template.Stripe.AttemptId, a.template.Stripe.AttemptId),
		)
	})
}

// adoptCandidate does nothing if source makes no further span readable, or differs from its header, which may be nil.
func (l *leader) adoptCandidate(
	pack *shard.PackRecord, source *protocol.RewriteSource, header *protocol.StripeHeader,
) error {
	present := l.checkFragments(l.ctx, []*protocol.Stripe{pack.Stripe}, checkScope{})[0]
	isPresentReadable := !isUnreadable(present)
	gainedRanges := pack.LiveRanges.Intersect(source.Ranges)
	if isPresentReadable {
		gainedRanges = gainedRanges.Subtract(pack.StoredRanges)
	}
	switch {
	case len(gainedRanges) == 0:
		return nil
	case !dropsLiveRanges(pack, source.Ranges):
	case isPresentReadable:
		source.Supplement = &protocol.RewriteSource{Stripe: pack.Stripe, Ranges: pack.StoredRanges}
	case !l.topology.Load().isStripeLost(present):
		return fmt.Errorf("stripe %x lacks spans of pack %s, whose own stripe may return with its disks",
			source.Stripe.AttemptId, pack.ID)
	}
	scope := checkScope{disks: diskSet{}, verifyData: true}
	inspection{stripe: source.Stripe}.addDisksTo(scope.disks, ^protocol.FragmentSet(source.MissingFragments))
	verified := l.checkFragments(l.ctx, []*protocol.Stripe{source.Stripe}, scope)[0]
	if (verified.damaged | verified.unanswered) != 0 {
		// A disk no longer lists a damaged fragment, so the next search takes another.
		return fmt.Errorf("stripe %x has a damaged or unverified fragment", source.Stripe.AttemptId)
	}
	if (header != nil) && (source.Supplement == nil) && l.canAdoptStripes() {
		isAdopted, err := l.adoptSourceInPlace(pack, source, header)
		if isAdopted || (err != nil) {
			return err
		}
	}
	return l.copySource(pack, source)
}

// adoptSourceInPlace reports false if the stripe cannot serve as it is, although a copy of its payload may.
func (l *leader) adoptSourceInPlace(
	pack *shard.PackRecord, source *protocol.RewriteSource, header *protocol.StripeHeader,
) (isAdopted bool, _ error) {
	// A census may already have established the lowest parity count, but it has included the present stripe.
	acceptedCount := l.topology.Load().view.Settings().GetMinAcceptedParityCount()
	if header.ParityFragmentCount < min(getStripeCoding(pack.Stripe).parityCount, acceptedCount) {
		return false, nil
	}
	// The stripe may have failed this check, or have been lost before it.
	checked := &rewrite{leader: l, pack: pack, header: header}
	request := &protocol.CheckRewriteRequest{
		Stripe: source.Stripe, Header: header, MissingFragments: source.MissingFragments,
	}
	stripe := &protocol.Stripe{}
	err := checked.callServer(l.pickHolderAddress(source), protocol.Method_CHECK_REWRITE, request, stripe)
	if protocol.GetCode(err) == protocol.Code_CORRUPT {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if stripe.SizeVT() == 0 {
		// A server of v0.5.0 accepts only a complete stripe, and returns none. v0.7.0 removes this branch.
		stripe = source.Stripe.CloneVT()
	}
	adopt := &protocol.AdoptStripe{Expected: pack.Stripe, Stripe: stripe, PackId: pack.ID[:], Ranges: source.Ranges}
	return l.commitAdoption(adopt, protocol.FragmentSet(source.MissingFragments))
}

// pickHolderAddress returns a random server with a found fragment of source. Unlike a stager, it needs no free space.
func (l *leader) pickHolderAddress(source *protocol.RewriteSource) string {
	for {
		index := rand.IntN(len(source.Stripe.DiskIds))
		if !protocol.FragmentSet(source.MissingFragments).HasIndex(index) {
			return l.selectAddress(source.Stripe.DiskIds[index])
		}
	}
}

// copySource rewrites pack from source, unless that has another payload than its header describes.
func (l *leader) copySource(pack *shard.PackRecord, source *protocol.RewriteSource) error {
	codings := append(l.selectCodings(pack), getStripeCoding(source.Stripe))
	planned, err := l.planRewrite(pack, source, purposeAdoption, codings...)
	if err != nil {
		return err
	}
	err = planned.hashSource()
	if (protocol.GetCode(err) == protocol.Code_CORRUPT) && (len(source.PayloadSha256) > 0) {
		l.logger.Warn("a rewritten stripe is not adopted", "pack", pack.ID, "error", err)
		return nil
	} else if err != nil {
		return err
	}
	return planned.replaceStripe()
}

// isStripeLost reports whether a stripe stays unreadable even if every active disk answers. The others are given up:
// they are lost, draining or removed. Should one return, the search restores the spans from PackRecord.Displaced.
func (t *topology) isStripeLost(inspected inspection) bool {
	lost := inspected.damaged
	for fragmentIndex, diskID := range inspected.stripe.DiskIds {
		health := t.health[diskID]
		if health.isUnreachable && health.mustEvacuate() {
			lost |= 1 << fragmentIndex
		}
	}
	return inspected.countSpareFragments(lost&^inspected.intact) < 0
}
