package objectio

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// bucketRefreshTimeout is how long a bucket query waits for the control group before it uses the cached map.
const bucketRefreshTimeout = 2 * time.Second

// BucketInfo describes a bucket.
type BucketInfo struct {
	Name                 string
	IsWriteOnce          bool
	IsRangeGuardDisabled bool
	AuditsReads          bool
	CORSRules            []CORSRule
	LifecycleRules       []LifecycleRule
	CreatedAt            time.Time
	Retention            time.Duration
	// Versioning is VersioningEnabled while Retention is positive.
	Versioning Versioning
	// Recoding is nil if the objects keep the coding in which they were written.
	Recoding *Recoding
}

// BucketOptions are the options of CreateBucket.
type BucketOptions struct {
	// IsWriteOnce makes a put fail with ErrPreconditionFailed if its key has ever held other bytes.
	IsWriteOnce bool
	// IsRangeGuardDisabled makes gateways serve every range from the current version, as Amazon S3 does.
	// By default they refuse a range if the key was overwritten since the same reader opened it.
	IsRangeGuardDisabled bool
	// Retention, if positive, keeps each replaced or deleted version for that long, whatever the Versioning.
	// Until then it can be read and undeleted, and only an administrator can remove it.
	Retention  time.Duration
	Versioning Versioning
	// AuditsReads adds the bucket's reads, creates and refusals to the audit log.
	AuditsReads bool
}

// BucketUpdate holds the settings that can change. A nil field keeps its value.
type BucketUpdate struct {
	IsRangeGuardDisabled *bool
	// CORSRules and LifecycleRules each replace all rules of their kind.
	CORSRules      *[]CORSRule
	LifecycleRules *[]LifecycleRule
	// Retention and Versioning also apply to the versions that are already retained. While there are any, an update
	// that shortens their lifetime fails with ErrVersionsRetained, unless it has MayShortenRetention.
	Retention  *time.Duration
	Versioning *Versioning
	// MayShortenRetention and an administrator key are required to lower Retention, also to 0.
	MayShortenRetention bool
	// ProtectsRetainedVersions limits MayShortenRetention to a bucket without retained versions.
	ProtectsRetainedVersions bool
	// Coding and RecodeAfter change the bucket's Recoding, or add one whose other field is zero. StopsRecoding removes
	// it. Each needs an administrator key.
	Coding        *Coding
	RecodeAfter   *time.Duration
	StopsRecoding bool
	// AuditsReads is as in BucketOptions. It needs an administrator key.
	AuditsReads *bool
}

// CreateBucket creates a bucket, or fails with ErrBucketExists.
func (c *Client) CreateBucket(ctx context.Context, name string, options BucketOptions) error {
	retentionMs, err := encodeRetention(options.Retention)
	err = cmp.Or(ConvertInvalid(protocol.ValidateBucketName(name)), err)
	if err == nil {
		var knownEpoch uint64
		err = c.changeBuckets(ctx, protocol.Method_CREATE_BUCKET, func(view *clustermap.View) (rpc.Message, error) {
			knownEpoch = view.Epoch()
			request := &protocol.CreateBucketRequest{
				Name: name, RequestId: c.newBucketRequestID(ctx), KnownEpoch: view.Epoch(),
				IsWriteOnce: options.IsWriteOnce, IsRangeGuardDisabled: options.IsRangeGuardDisabled,
				RetentionMs: retentionMs, Versioning: protocol.Versioning(options.Versioning),
				AuditsReads: options.AuditsReads,
			}
			return request, checkReadAuditRevision(view, request.AuditsReads)
		})
		err = c.convertCreationError(ctx, err, name, knownEpoch)
	}
	return WrapError("create bucket", name, "", err)
}

// convertCreationError is convertUnrecordedChangeError for a bucket's creation. ErrBucketExists is final
// unless a bucket of that name, which may have held the request ID, was deleted after knownEpoch.
func (c *Client) convertCreationError(ctx context.Context, err error, name string, knownEpoch uint64) error {
	converted := convertUnrecordedChangeError(err)
	if !errors.Is(err, ErrBucketExists) || !errors.Is(converted, ErrOutcomeUnknown) {
		return converted
	}
	wasDeleted := func(bucket *protocol.Bucket) bool {
		return (bucket.Name == name) && (bucket.GetLastDeletionEpoch() > knownEpoch)
	}
	view, refreshErr := c.RefreshView(ctx)
	if (refreshErr != nil) || slices.ContainsFunc(view.Buckets(), wasDeleted) {
		return converted
	}
	return err
}

// newBucketRequestID returns an ID that only the retries of a creation share.
func (c *Client) newBucketRequestID(ctx context.Context) []byte {
	changeID := protocol.GetBucketChangeID(ctx)
	if changeID != 0 {
		return binary.BigEndian.AppendUint64(nil, changeID)
	}
	requestID := c.NewWriteID()
	return requestID[:]
}

// UpdateBucket changes a bucket's settings. They reach the servers with the cluster map, normally within a second.
// Once the call has succeeded, a new Retention or Versioning holds on every shard, and nothing more expires under the
// earlier LifecycleRules. After an error, repeat it.
func (c *Client) UpdateBucket(ctx context.Context, name string, update BucketUpdate) error {
	err := c.storeBucketUpdate(ctx, name, update)
	if (err == nil) && ((update.Retention != nil) || (update.Versioning != nil) || (update.LifecycleRules != nil)) {
		err = c.syncBucket(ctx, name)
		if err != nil {
			err = fmt.Errorf("%w: the setting is stored, but some shard may not apply it yet: %s",
				ErrOutcomeUnknown, err.Error())
		}
	}
	return WrapError("update bucket", name, "", err)
}

// storeBucketUpdate repeats an update that the control group refuses because another one has overtaken it.
func (c *Client) storeBucketUpdate(ctx context.Context, name string, update BucketUpdate) error {
	ctx, cancel := c.LimitStep(ctx)
	defer cancel()
	for retryIndex := 0; ; retryIndex++ {
		knownView, err := c.tryBucketUpdate(ctx, name, update)
		if !errors.Is(err, ErrPreconditionFailed) || (knownView == nil) {
			return err
		}
		isRecorded := protocol.GetBucketChangeID(ctx) != 0
		// An unanswered try may have been applied, and its repetition would undo the other update.
		refusal, _ := errors.AsType[*remoteError](err)
		if (refusal != nil) && refusal.hasUnansweredTry && !isRecorded {
			return convertUnrecordedChangeError(err)
		}
		view, refreshErr := c.RefreshView(ctx)
		if refreshErr != nil {
			return refreshErr
		}
		if view.BucketByName(name).GetEpoch() <= knownView.Epoch() {
			return err
		}
		// If ctx ends, the next try reports that.
		SleepBeforeRetry(ctx, retryIndex)
	}
}

func (c *Client) tryBucketUpdate(
	ctx context.Context, name string, update BucketUpdate,
) (knownView *clustermap.View, err error) {
	err = c.changeBuckets(ctx, protocol.Method_UPDATE_BUCKET, func(view *clustermap.View) (rpc.Message, error) {
		bucket, err := c.findChangedBucket(ctx, view, name)
		knownView = view
		request := &protocol.UpdateBucketRequest{
			BucketId: bucket.GetId(), KnownEpoch: view.Epoch(), IsRangeGuardDisabled: update.IsRangeGuardDisabled,
			ChangeId: protocol.GetBucketChangeID(ctx), AuditsReads: update.AuditsReads,
		}
		if update.CORSRules != nil {
			request.Cors = encodeCORSRules(*update.CORSRules)
		}
		err = cmp.Or(err, update.encodeRetentionPolicy(request), update.encodeLifecycleRules(request),
			update.encodeRecoding(view, request), checkReadAuditRevision(view, request.GetAuditsReads()))
		if (err == nil) && request.KeepsEarlierLifetimes {
			err = c.checkRetainedVersionsAreKept(ctx, view, bucket, request)
		}
		return request, err
	})
	return knownView, err
}

// findChangedBucket is FindBucket, but prefers a bucket or tombstone that an earlier try of the change has reached.
func (c *Client) findChangedBucket(ctx context.Context, view *clustermap.View, name string) (*protocol.Bucket, error) {
	changeID := protocol.GetBucketChangeID(ctx)
	for _, bucket := range view.Buckets() {
		if (bucket.Name == name) && (bucket.FindChange(changeID) != nil) {
			return bucket, nil
		}
	}
	bucket, err := FindBucket(view, name)
	if err != nil {
		c.reportMissingBucket(ctx, view, name, "")
	}
	return bucket, err
}

// DeleteBucket deletes a bucket, or fails with ErrBucketNotEmpty.
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	return WrapError("delete bucket", name, "",
		c.changeBuckets(ctx, protocol.Method_DELETE_BUCKET, func(view *clustermap.View) (rpc.Message, error) {
			bucket, err := c.findChangedBucket(ctx, view, name)
			request := &protocol.DeleteBucketRequest{
				BucketId: bucket.GetId(), KnownEpoch: view.Epoch(), ChangeId: protocol.GetBucketChangeID(ctx),
			}
			if (err != nil) && (request.ChangeId != 0) && (view.Settings().Revision >= protocol.Revision5) {
				// An earlier try, whose ID only the control group still has, may have deleted the bucket.
				request.BucketName = name
				return request, nil
			}
			return request, err
		}))
}

// changeBuckets sends a request, built from the current map, to the control group.
func (c *Client) changeBuckets(
	ctx context.Context, method protocol.Method, buildRequest func(*clustermap.View) (rpc.Message, error),
) error {
	view, err := c.RefreshView(ctx)
	if err != nil {
		return err
	}
	request, err := buildRequest(view)
	if err != nil {
		return err
	}
	switch request := request.(type) {
	case *protocol.CreateBucketRequest:
		request.Caller = protocol.GetCaller(ctx)
	case *protocol.UpdateBucketRequest:
		request.Caller = protocol.GetCaller(ctx)
	case *protocol.DeleteBucketRequest:
		request.Caller = protocol.GetCaller(ctx)
	}
	err = c.callGroup(ctx, protocol.ControlGroupID, rpc.Request{Method: method, Message: request}, ErrOutcomeUnknown)
	if err != nil {
		return err
	}
	// The change has succeeded; the refresh only spares the next call a retry.
	_, _, _ = c.GetRecentView(ctx)
	return nil
}

// GetRecentView refreshes the map, or returns the cached one while the control group is unavailable.
// A cached map without any bucket does not count, since metadata servers without their data may have formed it.
func (c *Client) GetRecentView(ctx context.Context) (view *clustermap.View, isCurrent bool, err error) {
	refreshContext, cancel := context.WithTimeout(ctx, bucketRefreshTimeout)
	defer cancel()
	view, err = c.RefreshView(refreshContext)
	if !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
		return view, true, err
	}
	view, err = c.WaitForView(ctx)
	if (err == nil) && (len(view.Buckets()) == 0) {
		view, err = c.RefreshView(ctx)
		return view, true, err
	}
	return view, false, err
}

// GetBucket describes a bucket. While the control group is unavailable it answers
// from the cached map, but it never reports ErrBucketNotFound from there.
func (c *Client) GetBucket(ctx context.Context, name string) (BucketInfo, error) {
	view, isCurrent, err := c.GetRecentView(ctx)
	if (err == nil) && !isCurrent && ((view.BucketByName(name) == nil) || protocol.RequiresCurrentMap(ctx)) {
		view, err = c.RefreshView(ctx)
	}
	var bucket *protocol.Bucket
	if err == nil {
		bucket, err = FindBucket(view, name)
		if err != nil {
			c.reportMissingBucket(ctx, view, name, "")
		}
	}
	if err != nil {
		return BucketInfo{}, WrapError("get bucket", name, "", err)
	}
	return newBucketInfo(bucket), nil
}

// ListBuckets returns the buckets on which the access key has a grant, sorted by
// name. While the control group is unavailable it answers from the cached map.
func (c *Client) ListBuckets(ctx context.Context) ([]BucketInfo, error) {
	view, _, err := c.GetRecentView(ctx)
	if err != nil {
		return nil, WrapError("list buckets", "", "", err)
	}
	var buckets []BucketInfo
	for _, bucket := range view.Buckets() {
		if !bucket.IsDeleted {
			buckets = append(buckets, newBucketInfo(bucket))
		}
	}
	slices.SortFunc(buckets, func(a, b BucketInfo) int { return cmp.Compare(a.Name, b.Name) })
	return buckets, nil
}

func newBucketInfo(bucket *protocol.Bucket) BucketInfo {
	return BucketInfo{
		CORSRules:            decodeCORSRules(bucket.Cors),
		LifecycleRules:       decodeLifecycleRules(bucket.Lifecycle),
		Recoding:             decodeRecoding(bucket.RecodePolicy),
		Name:                 bucket.Name,
		IsWriteOnce:          bucket.IsWriteOnce,
		IsRangeGuardDisabled: bucket.IsRangeGuardDisabled,
		AuditsReads:          bucket.AuditsReads,
		CreatedAt:            convertTime(bucket.CreatedUnixMs),
		Retention:            time.Duration(bucket.RetentionPolicy.GetRetentionMs()) * time.Millisecond,
		Versioning:           Versioning(bucket.RetentionPolicy.GetEffectiveVersioning()),
	}
}
