package objectio

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// LifecycleRule makes the cluster delete old data under a prefix. An age of 0 turns its action off.
// Where rules overlap, the lowest age applies.
type LifecycleRule struct {
	// ID is unique in the bucket. It defaults to "rule-N", where N counts from 1.
	ID string
	// Prefix is compared bytewise, so "tmp" also selects "tmp2/a". An empty one selects the whole bucket.
	Prefix     string
	IsDisabled bool
	// ObjectAge deletes a current version, as Delete does, this long after its ModifiedAt. An object
	// is kept while its directory, or one above it, has another object named ManifestName, unless no rule covers
	// that manifest or any file that it lists.
	ObjectAge time.Duration
	// NoncurrentAge permanently deletes a version this long after it ceased to be current.
	// A bucket with a Retention refuses it.
	NoncurrentAge time.Duration
	// RemovesDeleteMarkers removes the delete markers that precede no version, whatever their age.
	RemovesDeleteMarkers bool
	// UploadAge aborts a multipart upload this long after its creation.
	UploadAge time.Duration
}

func (u BucketUpdate) encodeLifecycleRules(request *protocol.UpdateBucketRequest) error {
	if u.LifecycleRules == nil {
		return nil
	}
	request.Lifecycle = &protocol.LifecycleConfiguration{}
	for index, rule := range *u.LifecycleRules {
		id := cmp.Or(rule.ID, fmt.Sprintf("rule-%d", index+1))
		objectAgeMs, objectErr := encodeRetention(rule.ObjectAge)
		noncurrentAgeMs, noncurrentErr := encodeRetention(rule.NoncurrentAge)
		uploadAgeMs, uploadErr := encodeRetention(rule.UploadAge)
		if errors.Join(objectErr, noncurrentErr, uploadErr) != nil {
			return fmt.Errorf("%w: the lifecycle rule %.64q has a negative age", ErrInvalidArgument, id)
		}
		request.Lifecycle.Rules = append(request.Lifecycle.Rules, &protocol.LifecycleRule{
			Id: id, Prefix: rule.Prefix, IsDisabled: rule.IsDisabled, RemovesDeleteMarkers: rule.RemovesDeleteMarkers,
			ObjectAgeMs: objectAgeMs, NoncurrentAgeMs: noncurrentAgeMs, UploadAgeMs: uploadAgeMs,
		})
	}
	return ConvertInvalid(request.Lifecycle.Validate(nil))
}

func decodeLifecycleRules(configuration *protocol.LifecycleConfiguration) (rules []LifecycleRule) {
	for _, rule := range configuration.GetRules() {
		rules = append(rules, LifecycleRule{
			ID:                   rule.Id,
			Prefix:               rule.Prefix,
			IsDisabled:           rule.IsDisabled,
			ObjectAge:            time.Duration(rule.ObjectAgeMs) * time.Millisecond,
			NoncurrentAge:        time.Duration(rule.NoncurrentAgeMs) * time.Millisecond,
			RemovesDeleteMarkers: rule.RemovesDeleteMarkers,
			UploadAge:            time.Duration(rule.UploadAgeMs) * time.Millisecond,
		})
	}
	return rules
}
