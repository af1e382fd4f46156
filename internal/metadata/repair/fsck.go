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
	verifiedCheckPageSize = 512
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

// checkPage checks one page. A fragment whose disk does not answer counts as missing.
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
	if request.VerifyData {
		page.size = verifiedCheckPageSize
	}
	if len(request.Cursor) > 0 {
		page.flags = request.Cursor[0]
		page.position = request.Cursor[1:]
	}
	check := page.checkStripes
	if page.flags&flagScansObjects != 0 {
		check = page.checkObjects
	}
	err = cmp.Or(check(ctx), r.confirmLeadership(ctx))
	if err != nil {
		return nil, err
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
	inspections, err := p.inspectStripes(ctx, listStripes(records), p.scope)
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
	var stripes []*protocol.Stripe
	for _, object := range objects {
		stripes = append(stripes, object.Stripes...)
	}
	inspections, err := p.inspectStripes(ctx, stripes, p.scope)
	if err != nil {
		return err
	}
	for _, object := range objects {
		if object.HasLostSpan || slices.ContainsFunc(inspections[:len(object.Stripes)], isUnreadable) {
			p.addUnreadable(object)
		}
		inspections = inspections[len(object.Stripes):]
	}
	return nil
}
