package repair

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A rewrite copies the live bytes of a pack into a new stripe, which may have another coding. One storage server
// stages that stripe, and another hashes the source and checks the result. See journal/pack-rewrite.md.

// rewrite is one attempt to move a pack. Its steps are hashSource and replaceStripe.
type rewrite struct {
	*leader
	pack   *shard.PackRecord
	source *protocol.RewriteSource
	// header has placeholders for its payload_sha256 and its attempt_id, until the steps set them.
	header                        *protocol.StripeHeader
	stagerAddress, checkerAddress string
	purpose                       string
	// reserve is the ratio of each disk that the new stripe leaves free.
	reserve float32
}

// coding is the highest number of data fragments, and the number of parity fragments.
type coding struct{ dataCount, parityCount uint32 }

func getClusterCoding(settings *protocol.Settings) coding {
	return coding{settings.DataFragmentCount, settings.ParityFragmentCount}
}

func getStripeCoding(stripe *protocol.Stripe) coding {
	return coding{stripe.DataFragmentCount, uint32(len(stripe.DiskIds)) - stripe.DataFragmentCount}
}

// planRewrite returns the rewrite of the live bytes that source holds, in the first of codings that is possible now.
func (l *leader) planRewrite(
	pack *shard.PackRecord, source *protocol.RewriteSource, purpose string, codings ...coding,
) (_ *rewrite, err error) {
	ranges := pack.LiveRanges.Subtract(pack.LiveRanges.Subtract(source.Ranges).Subtract(source.Supplement.GetRanges()))
	size := int(ranges.CountBytes())
	r := &rewrite{leader: l, pack: pack, source: source, purpose: purpose}
	r.header = &protocol.StripeHeader{
		PackId: pack.ID[:], Ranges: ranges, AttemptId: l.newReplacementAttemptID(pack.Stripe),
		PayloadSha256: make([]byte, sha256.Size),
	}
	settings := l.topology.Load().view.Settings()
	for _, target := range codings {
		r.header.DataFragmentCount = settings.ChooseDataFragmentCount(size, target.dataCount)
		r.header.ParityFragmentCount = max(target.parityCount, settings.ParityFragmentCount)
		err = r.header.Validate()
		if err == nil {
			r.reserve = r.computeReserve()
			err = r.pickServers()
		}
		if err == nil {
			return r, nil
		}
	}
	return nil, fmt.Errorf("plan the rewrite of %d bytes of pack %s: %w", size, pack.ID, err)
}

// pickServers chooses the stager and the checker on different machines. It fails unless the whole stripe can be
// placed, so that no pack is read in vain during an outage.
func (r *rewrite) pickServers() error {
	topology := r.topology.Load()
	fragmentCount := int(r.header.DataFragmentCount + r.header.ParityFragmentCount)
	diskIDs, err := topology.picker.Pick(max(fragmentCount, 2), nil, func(diskID protocol.DiskID) bool {
		return topology.lacksReserve(diskID, r.reserve) ||
			!r.options.Router.Pool().IsResponsive(r.selectAddress(diskID))
	})
	if err != nil {
		return err
	}
	r.stagerAddress = r.selectAddress(diskIDs[0])
	r.checkerAddress = r.selectAddress(diskIDs[1])
	return nil
}

// runSteps counts the stripe from its start, so that concurrent rewrites see each other in their reserves.
func (r *rewrite) runSteps() error {
	sizeBytes := computeStoredBytes(r.header.NewStripe())
	r.addRewrittenBytes(sizeBytes)
	err := r.hashSource()
	if err == nil {
		err = r.replaceStripe()
	}
	if err != nil {
		r.addRewrittenBytes(-sizeBytes)
	}
	return err
}

// hashSource has the checker compute the header's SHA-256. An adoption may take the stripe even if it fails its check,
// so the header must not come from the stager's copy of the bytes.
func (r *rewrite) hashSource() error {
	request := &protocol.HashRangesRequest{Source: r.source, Ranges: r.header.Ranges}
	response := &protocol.HashRangesResponse{}
	err := r.callServer(r.checkerAddress, protocol.Method_HASH_RANGES, request, response)
	r.header.PayloadSha256 = response.PayloadSha256
	return err
}

// replaceStripe stages, checks and commits the new stripe. Uncommitted fragments are collected like any others.
func (r *rewrite) replaceStripe() error {
	r.header.AttemptId = r.newReplacementAttemptID(r.pack.Stripe)
	stripe := &protocol.Stripe{}
	request := &protocol.StageRewriteRequest{Source: r.source, Header: r.header, ReservedRatio: r.reserve}
	err := r.callServer(r.stagerAddress, protocol.Method_STAGE_REWRITE, request, stripe)
	if err == nil {
		err = r.checkStripe(stripe)
	}
	if err == nil {
		err = r.commitStripe(stripe)
	}
	if err != nil {
		return err
	}
	r.rewrittenPacks.WithLabelValues(r.purpose).Inc()
	r.movedFragments.WithLabelValues(r.purpose).Add(float64(len(stripe.DiskIds)))
	r.movedBytes.WithLabelValues(r.purpose).Add(float64(len(stripe.DiskIds) * stripe.FragmentSize()))
	return nil
}

// checkStripe has the checker prove the descriptor's checksums, and each disk read a fragment that matches its own.
func (r *rewrite) checkStripe(stripe *protocol.Stripe) error {
	request := &protocol.CheckRewriteRequest{Stripe: stripe, Header: r.header}
	err := r.callServer(r.checkerAddress, protocol.Method_CHECK_REWRITE, request, nil)
	if err != nil {
		return err
	}
	inspected := r.checkFragments(r.ctx, []*protocol.Stripe{stripe}, checkScope{verifyData: true})[0]
	intactCount := inspected.intact.CountFragments()
	if intactCount < len(stripe.DiskIds) {
		return fmt.Errorf("disks have verified %d fragments of stripe %x, expected %d",
			intactCount, stripe.AttemptId, len(stripe.DiskIds))
	}
	return nil
}

func (r *rewrite) callServer(address string, method protocol.Method, request, response rpc.Message) error {
	// A server shares repair_bytes_per_second between two rewrites and its repairs.
	const rateShareCount = 4
	stripe := r.header.NewStripe()
	stagedBytes := float64(len(stripe.DiskIds) * max(stripe.FragmentSize(), minMoveCostBytes))
	rateSeconds := rateShareCount * stagedBytes / float64(r.topology.Load().view.Settings().RepairBytesPerSecond)
	ctx, cancel := context.WithTimeout(r.ctx, rebuildTimeout+time.Duration(rateSeconds*float64(time.Second)))
	defer cancel()
	call := rpc.Request{Method: method, Message: request, Response: response}
	_, err := r.options.Router.Pool().Call(ctx, address, call)
	if err != nil {
		return fmt.Errorf("%s of pack %s at %s: %w", method, r.pack.ID, address, err)
	}
	return nil
}

func (r *rewrite) commitStripe(stripe *protocol.Stripe) error {
	view := r.topology.Load().view
	err := cmp.Or(view.Settings().CheckParityCount(stripe), placement.ValidateStripe(view, stripe.DiskIds),
		placement.CheckReplaced(view, stripe.DiskIds), placement.CheckReturned(view, stripe.DiskIds))
	if err != nil {
		return err
	}
	replace := &protocol.ReplaceStripe{
		PackId: r.pack.ID[:], ExpectedAttemptId: r.pack.Stripe.AttemptId, Stripe: stripe, Ranges: r.header.Ranges,
		MayDropLiveRanges: (r.purpose == purposeAdoption) && dropsLiveRanges(r.pack, r.header.Ranges),
	}
	return r.proposeCommand(r.ctx, &protocol.Command{
		Operation:      &protocol.Command_ReplaceStripe{ReplaceStripe: replace},
		PlacementEpoch: view.Epoch(), ObjectLayout: view.Settings().GetEffectiveObjectLayout(),
		IsConcentrated: placement.IsConcentrated(view, stripe),
	})
}

// dropsLiveRanges reports whether the present stripe of pack holds a live offset that ranges lacks.
func dropsLiveRanges(pack *shard.PackRecord, ranges rangeset.Set) bool {
	return !ranges.Contains(pack.LiveRanges.Intersect(pack.StoredRanges))
}
