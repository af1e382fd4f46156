package objectio

import (
	"context"
	"errors"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/base/crc"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A put of several stripes meets the quota while it stages, and so before a shard has looked at its write ID.
// If the caller has chosen that ID, another call may have committed it, or still may.

func newQuotaError(excess *protocol.QuotaExcess) error {
	return fmt.Errorf("%w: %s", ErrQuotaExceeded, excess.Describe())
}

// checkQuotaSetting also refuses a setting that a control group of v0.4.0 would ignore.
func checkQuotaSetting(view *clustermap.View, quotaBytes int64) error {
	switch {
	case quotaBytes < 0:
		return fmt.Errorf("%w: the quota is %d bytes, expected at least 0", ErrInvalidArgument, quotaBytes)
	case (quotaBytes > 0) && (view.Settings().GetEffectiveRevision() < protocol.Revision4):
		return fmt.Errorf("%w: a quota needs v0.5.0 on every metadata server", ErrInvalidArgument)
	}
	return nil
}

func (u BucketUpdate) encodeQuota(view *clustermap.View, request *protocol.UpdateBucketRequest) error {
	if u.QuotaBytes == nil {
		return nil
	}
	request.QuotaBytes = new(uint64(*u.QuotaBytes))
	return checkQuotaSetting(view, *u.QuotaBytes)
}

// isCommittedUnderQuota reports whether the bucket has a quota, and the put is known to repeat a committed one.
func (s *StagedObject) isCommittedUnderQuota(ctx context.Context) bool {
	if s.options.isZero() || (s.client.router.View().Bucket(s.target.bucketID).GetQuotaBytes() == 0) {
		return false
	}
	outcome, err := s.client.QueryOutcome(ctx, s.target, s.client.newWrite(s.options.Identity))
	return (err == nil) && (outcome.Kind == protocol.OutcomeKind_OUTCOME_KIND_COMMITTED)
}

// hashWithoutStaging consumes data and the rest of reader. The commit then has no content, and the shard compares its
// size and checksum with those of the recorded write.
func (s *StagedObject) hashWithoutStaging(ctx context.Context, reader *sourceReader, data stripeData) error {
	hasher := reader.startHashing(data.Bytes)
	for {
		s.crc64 = crc.Combine64(s.crc64, crc.Compute64(data.Bytes), int64(len(data.Bytes)))
		reportProgress(s.options.Progress, len(data.Bytes))
		reader.releaseStripe(data)
		if reader.isAtEnd {
			break
		}
		data, _ = reader.allocateStripe(true)
		err := reader.fillStripe(ctx, data, 0)
		if err != nil {
			return err
		}
	}
	s.size = reader.offset
	s.checksum = hasher.Sum128().Bytes()
	return nil
}

// settleQuotaRefusal follows a staging that has failed with ErrQuotaExceeded. It returns refusal once the write
// cannot commit, and otherwise an error that leaves its outcome unknown.
func (s *StagedObject) settleQuotaRefusal(ctx context.Context, refusal error) error {
	if (s.uploadID != nil) && !s.options.isResumable {
		// After a failure, the upload counts until its stage_timeout.
		abort := &protocol.Command_AbortUpload{AbortUpload: &protocol.AbortUpload{UploadId: s.uploadID}}
		_, _ = s.client.ProposeCommand(ctx, s.target, &protocol.Command{Operation: abort}, ErrUnavailable)
	}
	if s.options.isZero() {
		return refusal
	}
	write := s.client.newWrite(s.options.Identity)
	outcome, err := s.client.resolveWrite(ctx, s.target, &protocol.ResolveWrite{Write: write, IsRefusal: true})
	if (err == nil) && (outcome.Kind != protocol.OutcomeKind_OUTCOME_KIND_COMMITTED) {
		return refusal
	}
	if err == nil {
		err = errors.New("another call has committed the write ID meanwhile")
	}
	return &Error{
		Operation: "put", Bucket: s.target.bucket, Key: s.target.Key, WriteID: WriteID(write.Id),
		Err: fmt.Errorf("%w: the bucket's quota has no room for this try: %s", ErrOutcomeUnknown, err.Error()),
	}
}

// GetCachedQuotaBytes returns a bucket's quota in the cached map, or 0. It requires that a bucket has been resolved.
func (c *Client) GetCachedQuotaBytes(bucket string) int64 {
	return int64(c.router.View().BucketByName(bucket).GetQuotaBytes())
}
