package control

// This file estimates the space that the stored data needs after a re-coding.

import (
	"context"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	usageTimeout = 5 * time.Second
	// maxRecodedUsedRatio is below the ratio at which the shards pause, since they allow for the map's lag.
	maxRecodedUsedRatio = 1 - 1.2*protocol.RecodingReserveRatio
)

// bucketSizes holds the bytes of each bucket's current and retained versions, unless err is set.
type bucketSizes struct {
	bytesByBucketID map[protocol.BucketID]uint64
	err             error
}

// fetchBucketSizes asks the shards. It precedes the change, since it must not delay the proposer.
func (s *Service) fetchBucketSizes(ctx context.Context) bucketSizes {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	var bucketIDs []protocol.BucketID
	for _, bucket := range s.options.Router.View().Buckets() {
		if !bucket.IsDeleted {
			bucketIDs = append(bucketIDs, bucket.Id)
		}
	}
	sizes := map[protocol.BucketID]uint64{}
	for page := range slices.Chunk(bucketIDs, protocol.MaxListEntries) {
		usages, err := s.options.Router.FetchBucketUsage(ctx, page...)
		if err != nil {
			return bucketSizes{err: protocol.Errorf(protocol.Code_UNAVAILABLE,
				"cannot estimate the space of the re-coding without the sizes of the buckets: %v", err)}
		}
		for index, usage := range usages {
			sizes[page[index]] = usage.ObjectBytes + usage.RetainedBytes
		}
	}
	return bucketSizes{bytesByBucketID: sizes}
}

// estimateRecodedBytes assumes full stripes in each of buckets that is re-coded, and the cluster's present overhead in
// the others.
func (d *draft) estimateRecodedBytes(buckets []*protocol.Bucket, observed *observation) uint64 {
	var totalBytes, keptBytes, recodedBytes float64
	for _, bucket := range buckets {
		sizeBytes := float64(observed.bucketSizes.bytesByBucketID[bucket.Id])
		totalBytes += sizeBytes
		dataCount, parityCount := d.Settings.DataFragmentCount, d.Settings.ParityFragmentCount
		policy := bucket.RecodePolicy
		if policy.GetDataFragmentCount() > 0 {
			dataCount, parityCount = policy.DataFragmentCount, max(policy.ParityFragmentCount, parityCount)
		}
		if (policy != nil) || d.Settings.RecodesAllBuckets {
			recodedBytes += sizeBytes * float64(dataCount+parityCount) / float64(dataCount)
		} else {
			keptBytes += sizeBytes
		}
	}
	return uint64(recodedBytes + float64(d.sumStoredBytes(observed))*keptBytes/max(totalBytes, 1))
}

// checkRecodingSpace refuses a re-coding that needs more space than now, and would pause before its end.
func (d *draft) checkRecodingSpace(buckets []*protocol.Bucket, after layout, observed *observation) error {
	recodedBytes := d.estimateRecodedBytes(buckets, observed)
	if (observed.bucketSizes.err != nil) || (recodedBytes <= d.sumStoredBytes(observed)) {
		return observed.bucketSizes.err
	}
	after.requiredBytes = uint64(float64(recodedBytes) / maxRecodedUsedRatio)
	usableBytes := d.project(after.omitLost(), observed).ComputeUsableBytes()
	if usableBytes < after.requiredBytes {
		return newRefusal("the re-coded data would need about %s, and %s with the reserve for puts, but distinct "+
			"machines and racks have space for %s; add storage or delete objects first",
			humanize.IBytes(recodedBytes), humanize.IBytes(after.requiredBytes), humanize.IBytes(usableBytes))
	}
	return nil
}
