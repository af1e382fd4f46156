package repair

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A recovered shard may name a stripe that a lost rewrite has replaced and deleted, although the pack's spans live.
// The fragments of that rewrite have other checksums, but each begins with a header that describes its stripe. So the
// search reads the start of each unreferenced fragment with the key hash of an incomplete pack: one whose stripe is
// unreadable, or lacks a live span.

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

// foundStripe is another stripe of a pack, with the copies of its fragments that a search has found.
type foundStripe struct {
	// header is nil for PackRecord.Displaced.
	header *protocol.StripeHeader
	// template describes the stripe, except for the locations of its fragments.
	template  *protocol.RewriteSource
	fragments []storedFragment
}

// rewriteSearch is the part of a search that concerns incomplete packs.
type rewriteSearch struct {
	*leader
	keys map[keyIdentity]bool
	// displacedStripes is keyed by the checksum of each fragment, since those may have moved and have no header.
	displacedStripes map[uint64]*foundStripe

	foundMutex sync.Mutex
	// found has an entry for each incomplete pack, by its ID. The inner key is the encoded header.
	found map[protocol.AttemptID]map[string]*foundStripe
}

func newRewriteSearch(l *leader) *rewriteSearch {
	return &rewriteSearch{
		leader: l, keys: map[keyIdentity]bool{}, displacedStripes: map[uint64]*foundStripe{},
		found: map[protocol.AttemptID]map[string]*foundStripe{},
	}
}

func (s *rewriteSearch) addPack(packID protocol.AttemptID) {
	s.keys[getKeyIdentity(packID)] = true
	s.found[packID] = map[string]*foundStripe{}
}

func (s *rewriteSearch) addUnreadablePack(record shard.StripeRecord, health stripeHealth) {
	isReadable := health.isReadable() && !isUnreadable(health.inspection)
	if !isReadable && !record.IsRetired && s.hasUnconfirmedRecovery() {
		s.addPack(record.PackID)
	}
}

// addPacksWithLostSpans also adds the intact fragments of their displaced stripes, which the listings may omit.
func (s *rewriteSearch) addPacksWithLostSpans(ctx context.Context, packIDs []protocol.AttemptID) error {
	var candidates []*foundStripe
	var stripes []*protocol.Stripe
	for _, packID := range packIDs {
		s.addPack(packID)
		pack, err := s.machine.FindPack(s.options.Host.DB(), packID)
		if err != nil {
			return err
		}
		if (pack != nil) && (pack.Displaced != nil) {
			candidate := &foundStripe{template: pack.Displaced}
			s.found[packID][""] = candidate
			candidates = append(candidates, candidate)
			stripes = append(stripes, pack.Displaced.Stripe)
		}
	}
	for index, inspected := range s.checkFragments(ctx, stripes, checkScope{}) {
		candidate, stripe := candidates[index], inspected.stripe
		if (inspected.unanswered &^ s.topology.Load().evaluateStripe(inspected).unavailable) != 0 {
			return fmt.Errorf("a reachable disk did not check the fragments of stripe %x", stripe.AttemptId)
		}
		for fragmentIndex, checksum := range stripe.Checksums {
			s.displacedStripes[checksum] = candidate
			if inspected.intact.HasIndex(fragmentIndex) {
				candidate.fragments = append(candidate.fragments, storedFragment{
					id: stripe.FragmentID(fragmentIndex), diskID: stripe.DiskIds[fragmentIndex], checksum: checksum,
				})
			}
		}
	}
	return nil
}

// matchFragment records the fragment if it belongs to another stripe of an incomplete pack.
func (s *rewriteSearch) matchFragment(ctx context.Context, fragment storedFragment) error {
	if !s.keys[getKeyIdentity(fragment.id.AttemptID())] {
		return nil
	}
	displaced := s.displacedStripes[fragment.checksum]
	if (displaced != nil) &&
		(slices.Index(displaced.template.Stripe.Checksums, fragment.checksum) == fragment.id.Index()) {
		s.foundMutex.Lock()
		defer s.foundMutex.Unlock()
		displaced.fragments = append(displaced.fragments, fragment)
		return nil
	}
	isInUse, err := s.machine.IsAttemptInUse(s.options.Host.DB(), fragment.id.AttemptID())
	if isInUse || (err != nil) {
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
		stripes[encoded] = &foundStripe{header: header, template: &protocol.RewriteSource{
			Stripe: header.NewStripe(), Ranges: header.Ranges, PayloadSha256: header.PayloadSha256,
		}}
	}
	stripes[encoded].fragments = append(stripes[encoded].fragments, fragment)
	return nil
}

// readHeader returns nil if the fragment has none. The header is unverified until its stripe has been read.
func (s *rewriteSearch) readHeader(ctx context.Context, fragment storedFragment) (*protocol.StripeHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	block, err := s.options.Router.Pool().Call(ctx, s.selectAddress(fragment.diskID), rpc.Request{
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

// adoptStripes returns the number of packs that have got another stripe.
func (s *rewriteSearch) adoptStripes(ctx context.Context) (packCount int, err error) {
	maps.DeleteFunc(s.found, func(_ protocol.AttemptID, stripes map[string]*foundStripe) bool {
		return len(stripes) == 0
	})
	return runAdoptions(ctx, s.leader, s.found, s.adoptPack)
}

// assembleSource returns nil unless k fragments are on distinct disks.
func (f *foundStripe) assembleSource() *protocol.RewriteSource {
	source := f.template.CloneVT()
	stripe := source.Stripe
	clear(stripe.DiskIds)
	stripe.Replacements = nil
	for _, fragment := range selectLatestCopies(f.fragments, len(stripe.DiskIds)) {
		placeFragment(stripe, fragment)
	}
	for index, diskID := range stripe.DiskIds {
		if diskID == 0 {
			source.MissingFragments |= 1 << index
			stripe.DiskIds[index] = math.MaxUint32 - protocol.DiskID(index)
		}
	}
	if (inspection{stripe: stripe}).countSpareFragments(protocol.FragmentSet(source.MissingFragments)) < 0 {
		return nil
	}
	return source
}
