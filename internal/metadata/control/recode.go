package control

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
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
func (d *draft) changeRecodePolicy(
	bucket *protocol.Bucket, update *protocol.RecodeUpdate, observed *observation,
) error {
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
	if update.DataFragmentCount != nil {
		policy.DataFragmentCount = *update.DataFragmentCount
		policy.ParityFragmentCount = update.GetParityFragmentCount()
		err := d.checkCoding(policy.DataFragmentCount, policy.ParityFragmentCount)
		if err != nil {
			return err
		}
	}
	return d.checkRecoding(bucket, observed)
}

// checkCoding requires the cluster's parity count, on which maintenance, drains and the rack rule rely.
func (d *draft) checkCoding(dataCount, parityCount uint32) error {
	fragmentCount := uint64(dataCount) + uint64(parityCount)
	hasTooFew := (dataCount == 0) || (parityCount < d.Settings.ParityFragmentCount)
	if (fragmentCount > 0) && (hasTooFew || (fragmentCount > protocol.MaxStripeFragments)) {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the coding is %d+%d, expected at least 1 data fragment, at least the cluster's %d parity fragments, "+
				"and at most %d together",
			dataCount, parityCount, d.Settings.ParityFragmentCount, protocol.MaxStripeFragments)
	}
	return nil
}

// checkRecoding refuses a new coding of bucket that cannot be placed, or that lowers what the cluster survives.
func (d *draft) checkRecoding(bucket *protocol.Bucket, observed *observation) error {
	isInBucket := func(coding survival.Coding) bool { return coding.BucketName == bucket.Name }
	listCodings := func(bucket *protocol.Bucket) []survival.Coding {
		codings := survival.ListConfiguredCodings(d.Settings, []*protocol.Bucket{bucket})
		return slices.DeleteFunc(codings, func(coding survival.Coding) bool { return !isInBucket(coding) })
	}
	codings := listCodings(bucket)
	if slices.Equal(codings, listCodings(findBucket(d.Buckets, bucket.Id))) {
		return nil
	}
	coding := codings[0]
	fragmentCount := coding.CountFragments()
	if fragmentCount > protocol.MaxStripeFragments {
		return newRefusal("%s, expected at most %d fragments together", coding.Describe(), protocol.MaxStripeFragments)
	}
	_, err := placement.NewFallbackPicker(clustermap.New(d.base)).Pick(int(fragmentCount), nil, nil)
	if err != nil {
		return newRefusal("%s, which needs %d storage machines with free space that obey the placement rule: %v",
			coding.Describe(), fragmentCount, err)
	}
	before := d.getLayout(d.Settings, observed)
	before.configuredCodings = slices.DeleteFunc(before.configuredCodings, isInBucket)
	after := before
	after.configuredCodings = slices.Concat(before.configuredCodings, codings)
	buckets := setBucket(slices.Clone(d.Buckets), bucket)
	err = d.checkRecodingSpace(buckets, after, observed)
	if err != nil {
		return err
	}
	after.requiredBytes = max(after.requiredBytes, d.estimateRecodedBytes(buckets, observed))
	regression := d.findRegression(before, after, observed)
	if regression != "" {
		return newRefusal("%s; choose another coding, or add storage servers first", regression)
	}
	return nil
}
