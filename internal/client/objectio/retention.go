package objectio

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// maxConcurrentSyncs bounds the shards that receive a new retention policy at a time.
const maxConcurrentSyncs = 64

// ErrVersionsRetained is the ErrPreconditionFailed of an UpdateBucket that would shorten the lifetime of versions.
var ErrVersionsRetained = fmt.Errorf("%w: the update would delete retained versions early", ErrPreconditionFailed)

// Versioning says what a bucket without a Retention does with replaced and deleted versions.
type Versioning int

const (
	// VersioningDisabled retains nothing. Versions that were retained earlier are deleted.
	VersioningDisabled = Versioning(protocol.Versioning_VERSIONING_DISABLED)
	// VersioningEnabled retains every version until DeleteVersion removes it.
	VersioningEnabled = Versioning(protocol.Versioning_VERSIONING_ENABLED)
	// VersioningSuspended keeps the existing versions, and gives new ones NullVersionID.
	VersioningSuspended = Versioning(protocol.Versioning_VERSIONING_SUSPENDED)
)

// encodeRetention rounds up to milliseconds.
func encodeRetention(retention time.Duration) (uint64, error) {
	if retention < 0 {
		return 0, fmt.Errorf("%w: the retention is %s, expected at least 0", ErrInvalidArgument, retention)
	}
	return (uint64(retention) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond), nil
}

func (u BucketUpdate) encodeRetentionPolicy(request *protocol.UpdateBucketRequest) error {
	request.MayShortenRetention = u.MayShortenRetention
	request.KeepsEarlierLifetimes = u.ProtectsRetainedVersions || !u.MayShortenRetention
	if u.Versioning != nil {
		request.Versioning = new(protocol.Versioning(*u.Versioning))
	}
	if u.Retention == nil {
		return nil
	}
	retentionMs, err := encodeRetention(*u.Retention)
	request.RetentionMs = &retentionMs
	return err
}

// checkRetainedVersionsAreKept fails with ErrVersionsRetained if request may shorten the lifetime of a version.
// A version that is retained after the count keeps its lifetime, by keeps_earlier_lifetimes.
// The request's known_epoch makes the control group refuse it if the policy has changed since view.
func (c *Client) checkRetainedVersionsAreKept(
	ctx context.Context, view *clustermap.View, bucket *protocol.Bucket, request *protocol.UpdateBucketRequest,
) error {
	previous := bucket.RetentionPolicy
	policy := request.MergeRetentionPolicy(previous)
	if (policy.RetentionMs < previous.GetRetentionMs()) && !request.MayShortenRetention {
		return nil // The control group refuses it.
	}
	replacesLostPolicy := (request.RetentionMs != nil) && request.MayShortenRetention &&
		previous.MayDifferInShards(view.Group(protocol.ControlGroupID).GetRecovery())
	if (policy.GetLifetimeMs() >= previous.GetLifetimeMs()) && !replacesLostPolicy {
		return nil
	}
	usage, err := c.GetUsage(ctx, bucket.Name, "")
	if (err != nil) || (usage.RetainedCount == 0) {
		return err
	}
	cause := "has a shorter lifetime"
	if replacesLostPolicy {
		cause = "replaces any longer retention that a recovery has left only in the shards"
	}
	return fmt.Errorf("%w: the bucket has %d retained versions (%s); the new setting %s, and deletes the older "+
		"ones at once", ErrVersionsRetained, usage.RetainedCount, humanize.IBytes(uint64(usage.RetainedBytes)), cause)
}

// syncBucket returns once every shard has logged the bucket's present retention policy and epoch, or later ones.
// The shards have then also removed the versions that the policy no longer retains.
func (c *Client) syncBucket(ctx context.Context, name string) error {
	view, err := c.RefreshView(ctx)
	if err != nil {
		return err
	}
	bucket := view.BucketByName(name)
	sync := &protocol.SyncBucket{
		MinPolicyEpoch: bucket.GetRetentionPolicy().GetEpoch(), MinBucketEpoch: bucket.GetEpoch(),
		ExpiresVersions: true,
	}
	if (sync.MinPolicyEpoch == 0) && (sync.MinBucketEpoch == 0) {
		return nil
	}
	return c.proposeBucketSync(ctx, view, bucket.Id, sync)
}

// ConfirmRetentionPolicy returns once every shard applies the retention policy of bucket, or a later one.
func (c *Client) ConfirmRetentionPolicy(ctx context.Context, view *clustermap.View, bucket *protocol.Bucket) error {
	sync := &protocol.SyncBucket{MinPolicyEpoch: bucket.GetRetentionPolicy().GetEpoch()}
	return WrapError("confirm the versioning of", bucket.Name, "", c.proposeBucketSync(ctx, view, bucket.Id, sync))
}

func (c *Client) proposeBucketSync(
	ctx context.Context, view *clustermap.View, bucketID protocol.BucketID, sync *protocol.SyncBucket,
) error {
	command := &protocol.Command{BucketId: bucketID, Operation: &protocol.Command_SyncBucket{SyncBucket: sync}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSyncs)
	for _, shardID := range ListShardIDs(view.Settings().ShardCount) {
		group.Go(func() error {
			message := &protocol.ProposeRequest{ShardId: shardID, Command: command}
			for {
				result := &protocol.CommandResult{}
				request := rpc.Request{Method: protocol.Method_PROPOSE, Message: message, Response: result}
				err := c.callGroup(ctx, shardID, request, ErrUnavailable)
				if (err != nil) || !result.HasDueVersions {
					return err
				}
			}
		})
	}
	return group.Wait()
}
