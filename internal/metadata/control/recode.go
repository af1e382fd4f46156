package control

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// authorizeRecoding refuses a change of a bucket's coding to any key but an administrator's or a node's.
// A re-coding uses the whole cluster's repair rate and space.
func (s *Service) authorizeRecoding(call *rpc.Call, request any) error {
	update, _ := request.(*protocol.UpdateBucketRequest)
	if update.GetRecoding() == nil {
		return nil
	}
	view, _, err := s.getLeaderView()
	if (err == nil) && !view.IsAdmin(call.GetCaller(update.Caller).KeyId) {
		return protocol.Errorf(protocol.Code_PERMISSION_DENIED, "only an administrator may change a bucket's coding")
	}
	return err
}

// changeRecodePolicy applies update, which may be nil, to bucket, which is not yet part of the draft.
func (d *draft) changeRecodePolicy(bucket *protocol.Bucket, update *protocol.RecodeUpdate) error {
	switch {
	case update == nil:
		return nil
	case update.StopsRecoding:
		bucket.RecodePolicy = nil
		return nil
	case d.Settings.GetEffectiveObjectLayout() < protocol.ObjectLayout2:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"re-coding needs object layout 2; upgrade every client, and run 'cpstore settings --object-layout 2'")
	}
	if bucket.RecodePolicy == nil {
		bucket.RecodePolicy = &protocol.RecodePolicy{}
	}
	policy := bucket.RecodePolicy
	if update.AfterMs != nil {
		policy.AfterMs = *update.AfterMs
	}
	if update.DataFragmentCount == nil {
		return nil
	}
	policy.DataFragmentCount = *update.DataFragmentCount
	policy.ParityFragmentCount = update.GetParityFragmentCount()
	return d.checkCoding(policy.DataFragmentCount, policy.ParityFragmentCount)
}

// checkCoding requires the cluster's parity count, on which maintenance, drains and the rack rule rely.
func (d *draft) checkCoding(dataCount, parityCount uint32) error {
	fragmentCount := uint64(dataCount) + uint64(parityCount)
	if fragmentCount == 0 {
		return nil
	}
	hasTooFew := (dataCount == 0) || (parityCount < d.Settings.ParityFragmentCount)
	if hasTooFew || (fragmentCount > protocol.MaxStripeFragments) {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the coding is %d+%d, expected at least 1 data fragment, at least the cluster's %d parity fragments, "+
				"and at most %d together",
			dataCount, parityCount, d.Settings.ParityFragmentCount, protocol.MaxStripeFragments)
	}
	maxDataCount := d.Settings.ComputeStoredBounds().ComputeMaxRecodedDataCount(dataCount)
	fragmentCount = uint64(maxDataCount + parityCount)
	if fragmentCount > protocol.MaxStripeFragments {
		return newRefusal("large stripes would be re-coded as %d+%d, expected at most %d fragments together",
			maxDataCount, parityCount, protocol.MaxStripeFragments)
	}
	_, err := placement.NewFallbackPicker(clustermap.New(d.base)).Pick(int(fragmentCount), nil, nil)
	if err != nil {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the coding %d+%d needs %d storage machines with free space that obey the placement rule: %v",
			dataCount, parityCount, fragmentCount, err)
	}
	return d.checkRecodingZones(dataCount, parityCount)
}
