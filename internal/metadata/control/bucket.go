package control

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	maxRequestIDBytes = 32
	// maxPrunableBuckets is the number of tombstones at which a new bucket drops the older half.
	maxPrunableBuckets = 4096
)

func searchBuckets(buckets []*protocol.Bucket, id protocol.BucketID) (index int, isFound bool) {
	return slices.BinarySearchFunc(buckets, id, func(bucket *protocol.Bucket, id protocol.BucketID) int {
		return cmp.Compare(bucket.Id, id)
	})
}

// findBucket returns the bucket with the given ID, or nil.
func findBucket(buckets []*protocol.Bucket, id protocol.BucketID) *protocol.Bucket {
	index, isFound := searchBuckets(buckets, id)
	if !isFound {
		return nil
	}
	return buckets[index]
}

// findLatestBucket returns the bucket or tombstone with the given name and the highest ID, or nil.
func findLatestBucket(buckets []*protocol.Bucket, name string) *protocol.Bucket {
	for _, bucket := range slices.Backward(buckets) {
		if bucket.Name == name {
			return bucket
		}
	}
	return nil
}

func listChangedBuckets(before, after []*protocol.Bucket) (changed []*protocol.Bucket) {
	for _, bucket := range after {
		if !bucket.EqualVT(findBucket(before, bucket.Id)) {
			changed = append(changed, bucket)
		}
	}
	return changed
}

// findHighestBucket returns the record with the highest sequence, or nil. After a recovery, it may not be the last.
func findHighestBucket(buckets []*protocol.Bucket) (highest *protocol.Bucket) {
	for _, bucket := range buckets {
		if bucket.Id.GetSequence() >= highest.GetId().GetSequence() {
			highest = bucket
		}
	}
	return highest
}

// getNextBucketID never repeats an ID, because the record with the highest sequence is never dropped.
func (d *draft) getNextBucketID() protocol.BucketID {
	id := findHighestBucket(d.Buckets).GetId().GetSequence() + 1
	if d.Settings.GetEffectiveObjectLayout() >= protocol.ObjectLayout3 {
		id |= protocol.SiblingGroupFlag
	}
	return id
}

// setBucket inserts bucket into buckets, or replaces the record with its ID.
func setBucket(buckets []*protocol.Bucket, bucket *protocol.Bucket) []*protocol.Bucket {
	index, isFound := searchBuckets(buckets, bucket.Id)
	if !isFound {
		return slices.Insert(buckets, index, bucket)
	}
	buckets[index] = bucket
	return buckets
}

// computePrunedEpoch returns a pruned_epoch that leaves fewer than maxPrunableBuckets tombstones.
func (d *draft) computePrunedEpoch() uint64 {
	var deletionEpochs []uint64
	for _, bucket := range d.Buckets {
		if clustermap.IsPrunable(bucket) {
			deletionEpochs = append(deletionEpochs, bucket.Epoch)
		}
	}
	if len(deletionEpochs) < maxPrunableBuckets {
		return d.PrunedEpoch
	}
	slices.Sort(deletionEpochs)
	return min(deletionEpochs[len(deletionEpochs)-maxPrunableBuckets/2-1], d.base.Epoch)
}

// addBucket inserts bucket or replaces the tombstone with its ID, and drops old tombstones if there are many.
func (d *draft) addBucket(bucket *protocol.Bucket) error {
	prunedEpoch := d.computePrunedEpoch()
	buckets := setBucket(clustermap.PruneBuckets(d.Buckets, prunedEpoch), bucket)
	highest := findHighestBucket(d.Buckets)
	if findHighestBucket(buckets).GetId().GetSequence() < highest.GetId().GetSequence() {
		// The new epoch exempts the tombstone with the highest sequence from pruning.
		highest = highest.CloneVT()
		highest.DeletionEpoch = highest.GetLastDeletionEpoch()
		highest.Epoch = d.Epoch
		buckets = setBucket(buckets, highest)
	}
	previousBuckets := d.Buckets
	d.Buckets = buckets
	err := d.checkAccessCapacity(nil)
	if err != nil {
		d.Buckets = previousBuckets
		return err
	}
	d.PrunedEpoch = prunedEpoch
	return nil
}

// findPredecessor returns the latest record of a bucket name, or nil. That may be a pruned one.
func (d *draft) findPredecessor(name string) (*protocol.Bucket, error) {
	latest := findLatestBucket(d.Buckets, name)
	if latest != nil {
		return latest, nil
	}
	// A tombstone that this draft has pruned is not archived yet.
	pruned := findLatestBucket(d.base.Buckets, name)
	if pruned != nil {
		return pruned, nil
	}
	archived, err := readPrunedBucket(d.rows, name)
	if findBucket(d.Buckets, archived.GetId()) != nil {
		// A recovery has found objects under the ID, and has given it another name.
		return nil, nil
	}
	return archived, err
}

// limitKnownEpoch replaces a request's known_epoch with the base epoch if it is unset or higher.
func (d *draft) limitKnownEpoch(knownEpoch uint64) uint64 {
	return cmp.Or(min(knownEpoch, d.base.Epoch), d.base.Epoch)
}

func (d *draft) createBucket(request *protocol.CreateBucketRequest, nowUnixMs int64) error {
	err := protocol.ValidateBucketName(request.Name)
	if err != nil {
		return err
	}
	if len(request.RequestId) == 0 || len(request.RequestId) > maxRequestIDBytes {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"request_id has %d bytes, expected 1 to %d", len(request.RequestId), maxRequestIDBytes)
	}
	isRetry := slices.ContainsFunc(d.Buckets, func(bucket *protocol.Bucket) bool {
		return (bucket.Name == request.Name) && bytes.Equal(bucket.RequestId, request.RequestId)
	})
	first, err := d.findBucketChange(request.Name, getCreationChangeID(request))
	if isRetry || (first != nil) || (err != nil) {
		return err
	}
	latest, err := d.findPredecessor(request.Name)
	if err != nil {
		return err
	}
	knownEpoch := d.limitKnownEpoch(request.KnownEpoch)
	switch {
	case knownEpoch < d.PrunedEpoch:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the request has known_epoch %d, but duplicates are recognized only from epoch %d on",
			knownEpoch, d.PrunedEpoch)
	case latest == nil:
	case latest.IsDeleted && latest.IsWriteOnce:
		return protocol.Errorf(protocol.Code_BUCKET_EXISTS,
			"bucket name %q belonged to a write-once bucket and cannot be used again", request.Name)
	case !latest.IsDeleted || (latest.GetLastDeletionEpoch() > knownEpoch):
		return protocol.Errorf(protocol.Code_BUCKET_EXISTS, "bucket %q already exists", request.Name)
	}
	bucket := &protocol.Bucket{
		Id: d.getNextBucketID(), Name: request.Name, IsWriteOnce: request.IsWriteOnce,
		RequestId: request.RequestId, IsRangeGuardDisabled: request.IsRangeGuardDisabled,
		// Mirrors and watch cursors distinguish the buckets of one name by this time, so it increases with any clock.
		CreatedUnixMs: max(nowUnixMs, latest.GetCreatedUnixMs()+1),
	}
	if d.canReuseID(latest) {
		// The ID selects each key's shard, so the name keeps its outcomes and its versions keep growing.
		bucket.Id = latest.Id
		bucket.SealGeneration = latest.SealGeneration + 1
		bucket.DeletionEpoch = latest.GetLastDeletionEpoch()
		bucket.RecentChanges = findBucket(d.Buckets, latest.Id).GetRecentChanges()
	}
	retention := &protocol.UpdateBucketRequest{RetentionMs: &request.RetentionMs, Versioning: &request.Versioning}
	bucket.AuditsReads = request.AuditsReads
	err = cmp.Or(d.changeRetentionPolicy(bucket, retention), d.checkReadAuditSupport(request.AuditsReads))
	if err != nil {
		return err
	}
	err = d.addBucket(bucket)
	if err == nil {
		d.recordChangeRow(bucket, getCreationChangeID(request), knownEpoch)
	}
	return err
}

// canReuseID reports whether a new bucket takes the ID of its name's tombstone, which may be nil.
func (d *draft) canReuseID(tombstone *protocol.Bucket) bool {
	return (tombstone != nil) && !tombstone.IsIdRetired
}

// updateBucket applies request, unless it is a retry. It also records one that changes no setting.
// It reads observed only if request changes the re-coding.
func (d *draft) updateBucket(request *protocol.UpdateBucketRequest, observed *observation, now time.Time) error {
	first, err := d.findBucketChange(findBucket(d.Buckets, request.BucketId).GetName(), request.ChangeId)
	if (first != nil) || (err != nil) {
		return err
	}
	previous := findBucket(d.Buckets, request.BucketId)
	err = d.changeBucketSettings(request, observed)
	if err != nil {
		return err
	}
	if request.Recoding != nil {
		d.recordReplacedCodings(survival.ListConfiguredCodings(d.Settings, []*protocol.Bucket{previous}), now)
	}
	updated := findBucket(d.Buckets, request.BucketId)
	d.recordBucketChange(updated, request.ChangeId, d.limitKnownEpoch(request.KnownEpoch))
	return nil
}

func (d *draft) changeBucketSettings(request *protocol.UpdateBucketRequest, observed *observation) error {
	err := cmp.Or(request.Cors.Validate(), d.checkReadAuditSupport(request.GetAuditsReads()))
	if err != nil {
		return err
	}
	index, isFound := searchBuckets(d.Buckets, request.BucketId)
	if !isFound || d.Buckets[index].IsDeleted {
		return protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "bucket ID %d does not exist", request.BucketId)
	}
	bucket := d.Buckets[index]
	updated := applyBucketUpdate(bucket, request)
	err = d.changeRetentionPolicy(updated, request)
	if err != nil {
		return err
	}
	err = cmp.Or(
		updated.Lifecycle.Validate(updated.RetentionPolicy), d.changeRecodePolicy(updated, request.Recoding, observed),
	)
	if err != nil {
		return err
	}
	switch {
	case bucket.IsSealing:
		// The deletion's request may have failed already, and must not take effect after a confirmed update.
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "a deletion of bucket %q is in progress", bucket.Name)
	case updated.EqualVT(bucket) && (bucket.Epoch > request.KnownEpoch):
		return nil
	case bucket.Epoch > request.KnownEpoch:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"bucket %q changed at epoch %d, after known_epoch %d; repeat the update",
			bucket.Name, bucket.Epoch, request.KnownEpoch)
	}
	isLarger := updated.SizeVT() > bucket.SizeVT()
	// The epoch advances even if no setting changes, so that a delayed earlier update is refused.
	updated.Epoch = d.Epoch
	d.Buckets[index] = updated
	if !isLarger {
		return nil
	}
	err = d.checkAccessCapacity(nil)
	if err != nil {
		d.Buckets[index] = bucket
	}
	return err
}

// applyBucketUpdate returns a changed copy of bucket.
func applyBucketUpdate(bucket *protocol.Bucket, request *protocol.UpdateBucketRequest) *protocol.Bucket {
	updated := bucket.CloneVT()
	if request.IsRangeGuardDisabled != nil {
		updated.IsRangeGuardDisabled = *request.IsRangeGuardDisabled
	}
	if request.AuditsReads != nil {
		updated.AuditsReads = *request.AuditsReads
	}
	if request.Cors != nil {
		updated.Cors = request.Cors
	}
	if len(updated.Cors.GetRules()) == 0 {
		updated.Cors = nil
	}
	if request.Lifecycle != nil {
		updated.Lifecycle = request.Lifecycle
	}
	if len(updated.Lifecycle.GetRules()) == 0 {
		updated.Lifecycle = nil
	}
	return updated
}

// reconcileRecoveredBuckets allows for recovered shards that are older or newer than the draft.
func (d *draft) reconcileRecoveredBuckets() {
	for _, bucket := range d.Buckets {
		if !bucket.IsDeleted {
			// This voids the seal of a deletion that the map has lost.
			bucket.SealGeneration += d.Epoch
		}
		if !bucket.IsDeleted && (bucket.RetentionPolicy != nil) {
			// A shard may have a later policy that the map has lost, and would expire versions by that one.
			bucket.RetentionPolicy.MarkRecovered(bucket.RetentionPolicy, d.Epoch)
			bucket.RetentionPolicy.Epoch = d.Epoch
		}
	}
}
