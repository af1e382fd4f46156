package repair

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// A page's size counts objects and stripes.
	checkPageSize         = 4096
	verifiedCheckPageSize = 128
	maxListedObjects      = 100
)

// Bits of a cursor's first byte. The rest is the position in the scan.
const (
	flagScansObjects = 1 << iota
	flagHasUnreadableStripe
	flagScansRetained
)

func (s *Service) handleCheckShard(
	ctx context.Context, _ *rpc.Call, request *protocol.CheckShardRequest,
) (rpc.Message, error) {
	return s.serveRequest(ctx, func(ctx context.Context) (rpc.Message, error) {
		err := s.validateShardID(request.ShardId)
		if err != nil {
			return nil, err
		}
		r, err := s.findLedReplica(request.ShardId)
		if err != nil {
			return nil, err
		}
		return r.checkPage(ctx, request)
	})
}

// checkPage checks one page. A fragment whose disk does not answer counts as missing if the map has that disk as
// unreachable, and otherwise as unchecked.
func (r replica) checkPage(
	ctx context.Context, request *protocol.CheckShardRequest,
) (*protocol.CheckShardResponse, error) {
	err := r.confirmLeadership(ctx)
	if err != nil {
		return nil, err
	}
	page := checkedPage{
		replica: r, scope: checkScope{verifyData: request.VerifyData}, size: checkPageSize,
		response: &protocol.CheckShardResponse{},
	}
	if len(request.Cursor) > 0 {
		page.flags = request.Cursor[0]
		page.position = request.Cursor[1:]
	}
	check := page.checkStripes
	if page.flags&flagScansObjects != 0 {
		check = page.checkObjects
	} else if request.VerifyData {
		page.size = verifiedCheckPageSize
	}
	err = cmp.Or(check(ctx), r.confirmLeadership(ctx))
	if err != nil {
		return nil, err
	}
	if (page.response.UncheckedStripeCount > 0) && !request.AcceptsUnchecked {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE,
			"reachable disks have not answered for %d stripes", page.response.UncheckedStripeCount)
	}
	return page.response, nil
}

// checkedPage is one step of a check. The check scans every stripe, those of open
// uploads and of leased versions too, then the current versions, and then the retained ones.
type checkedPage struct {
	replica
	scope    checkScope
	size     int
	flags    byte
	position []byte
	response *protocol.CheckShardResponse
}

func isUnreadable(inspected inspection) bool {
	return inspected.countSpareFragments(inspected.damaged|inspected.unanswered) < 0
}

// inspectPageStripes counts the unchecked stripes, and omits their unchecked fragments from inspection.unanswered.
func (p *checkedPage) inspectPageStripes(
	ctx context.Context, stripes []*protocol.Stripe, scope checkScope,
) ([]inspection, error) {
	inspections, err := p.inspectStripes(ctx, stripes, scope)
	topology := p.topology.Load()
	for index, inspected := range inspections {
		unchecked := inspected.unanswered &^ topology.evaluateStripe(inspected).unavailable
		if unchecked != 0 {
			p.response.UncheckedStripeCount++
			inspections[index].unanswered &^= unchecked
		}
	}
	return inspections, err
}

func (p *checkedPage) checkStripes(ctx context.Context) error {
	records, position, err := p.machine.ScanStripes(p.options.Host.DB(), p.position, p.size)
	if err != nil {
		return err
	}
	p.scannedStripes.Add(float64(p.machine.TakeScannedRowCount()))
	p.response.IndexMismatchCount, err = p.machine.CountIndexMismatches(p.options.Host.DB(), p.position, position)
	if err != nil {
		return err
	}
	inspections, err := p.inspectPageStripes(ctx, listStripes(records), p.scope)
	for _, inspected := range inspections {
		if inspected.damaged|inspected.unanswered != 0 {
			p.response.DegradedStripeCount++
		}
	}
	if slices.ContainsFunc(inspections, isUnreadable) {
		p.flags |= flagHasUnreadableStripe
	}
	if position == nil {
		p.flags |= flagScansObjects
	}
	p.response.Cursor = append([]byte{p.flags}, position...)
	return err
}

// scanObjects reads a page of current or retained versions, and sets their count and the next cursor.
func (p *checkedPage) scanObjects() (objects []shard.ObjectRecord, err error) {
	var position []byte
	if p.flags&flagScansRetained == 0 {
		objects, position, err = p.machine.ScanObjects(p.options.Host.DB(), p.position, p.size)
		p.response.ObjectCount = uint64(len(objects))
		p.response.Cursor = []byte{p.flags | flagScansRetained}
	} else {
		objects, position, err = p.machine.ScanRetainedVersions(p.options.Host.DB(), p.position, p.size)
		p.response.RetainedObjectCount = uint64(len(objects))
	}
	if position != nil {
		p.response.Cursor = append([]byte{p.flags}, position...)
	}
	return objects, err
}

func (p *checkedPage) addUnreadable(object shard.ObjectRecord) {
	version := &protocol.UnreadableVersion{
		Bucket: cmp.Or(p.options.Router.View().Bucket(object.BucketID).GetName(), fmt.Sprint("#", object.BucketID)),
		Key:    object.Key, Version: object.Version, RetainedVersionId: object.RetainedVersionID,
	}
	p.response.UnreadableObjectCount++
	p.response.UnreadableVersions = append(p.response.UnreadableVersions, version)
	if len(p.response.UnreadableObjects) < maxListedObjects {
		p.response.UnreadableObjects = append(p.response.UnreadableObjects, version.FormatName())
	}
}

// checkObjects counts objects. It inspects their stripes again only if some stripe was unreadable, to name them.
func (p *checkedPage) checkObjects(ctx context.Context) error {
	objects, err := p.scanObjects()
	if err != nil {
		return err
	}
	// An adoption can leave a span without a stripe, although every stripe is readable.
	objects = slices.DeleteFunc(objects, func(object shard.ObjectRecord) bool {
		return !object.HasLostSpan && (p.flags&flagHasUnreadableStripe == 0)
	})
	unreadableIDs, err := p.findUnreadableStripes(ctx, objects)
	if err != nil {
		return err
	}
	isStripeUnreadable := func(stripe *protocol.Stripe) bool { return unreadableIDs[string(stripe.AttemptId)] }
	for _, object := range objects {
		if object.HasLostSpan || slices.ContainsFunc(object.Stripes, isStripeUnreadable) {
			p.addUnreadable(object)
		}
	}
	return nil
}

// findUnreadableStripes inspects each stripe of objects once, and returns a set of attempt IDs. The disks have recorded
// the results of checkStripes, so it reads the data again only of a stripe with an offline disk, which records none.
func (p *checkedPage) findUnreadableStripes(
	ctx context.Context, objects []shard.ObjectRecord,
) (map[string]bool, error) {
	view := p.topology.Load().view
	mayNotRecord := func(diskID protocol.DiskID) bool {
		return view.Disk(diskID).GetIsOffline() && !view.NodeByDisk(diskID).GetIsDown()
	}
	isUnreadableByID := map[string]bool{}
	stripesByVerification := map[bool][]*protocol.Stripe{}
	for _, object := range objects {
		for _, stripe := range object.Stripes {
			_, isListed := isUnreadableByID[string(stripe.AttemptId)]
			if !isListed {
				isUnreadableByID[string(stripe.AttemptId)] = false
				verifiesData := p.scope.verifyData && slices.ContainsFunc(stripe.DiskIds, mayNotRecord)
				stripesByVerification[verifiesData] = append(stripesByVerification[verifiesData], stripe)
			}
		}
	}
	for verifiesData, stripes := range stripesByVerification {
		inspections, err := p.inspectPageStripes(ctx, stripes, checkScope{verifyData: verifiesData})
		if err != nil {
			return nil, err
		}
		for _, inspected := range inspections {
			isUnreadableByID[string(inspected.stripe.AttemptId)] = isUnreadable(inspected)
		}
	}
	return isUnreadableByID, nil
}
