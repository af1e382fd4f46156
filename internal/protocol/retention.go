package protocol

import (
	"cmp"
	"math"
	"strconv"
)

const (
	// NullVersionID selects the version of a key that was written while versioning was not enabled.
	// A key has at most one.
	NullVersionID = math.MaxUint64
	// MaxRetentionMs is 100 years.
	MaxRetentionMs = 100 * 365 * 24 * 3_600_000
)

// ResolveVersionID returns the ID that selects the version, which is never 0.
func (o *Object) ResolveVersionID() uint64 { return cmp.Or(o.GetVersionId(), NullVersionID) }

// ResolveOriginVersion returns the log index of the put that wrote the content. Undeletes pass it on, so two versions
// of a key with the same result differ only in their numbers, times, tags and immutability.
func (o *Object) ResolveOriginVersion() uint64 {
	return cmp.Or(o.GetOriginVersion(), o.GetVersionId(), o.GetVersion())
}

// FormatVersionID returns a decimal number or "null".
func FormatVersionID(versionID uint64) string {
	if versionID == NullVersionID {
		return "null"
	}
	return strconv.FormatUint(versionID, 10)
}

// GetEffectiveVersioning takes retention_ms into account. p may be nil.
func (p *RetentionPolicy) GetEffectiveVersioning() Versioning {
	if p.GetRetentionMs() > 0 {
		return Versioning_VERSIONING_ENABLED
	}
	return p.GetVersioning()
}

// RetainsVersions reports whether a replaced or deleted version may be retained. p may be nil.
func (p *RetentionPolicy) RetainsVersions() bool {
	return p.GetEffectiveVersioning() != Versioning_VERSIONING_DISABLED
}

// GetLifetimeMs returns the time after which a retained version expires, or math.MaxUint64 for never. p may be nil.
func (p *RetentionPolicy) GetLifetimeMs() uint64 {
	if p.RetainsVersions() && (p.RetentionMs == 0) {
		return math.MaxUint64
	}
	return p.GetRetentionMs()
}

// Validate checks the range of each field.
func (p *RetentionPolicy) Validate() error {
	_, isKnown := Versioning_name[int32(p.Versioning)]
	if !isKnown {
		return Errorf(Code_INVALID_ARGUMENT, "versioning has the unknown value %d", p.Versioning)
	}
	if p.RetentionMs > MaxRetentionMs {
		return Errorf(Code_INVALID_ARGUMENT, "the retention is %d ms, the limit is 100 years", p.RetentionMs)
	}
	return nil
}

// AddUsage adds the counters of other to u.
func (u *BucketUsage) AddUsage(other *BucketUsage) {
	u.ObjectCount += other.GetObjectCount()
	u.ObjectBytes += other.GetObjectBytes()
	u.RetainedCount += other.GetRetainedCount()
	u.RetainedBytes += other.GetRetainedBytes()
	u.DeleteMarkerCount += other.GetDeleteMarkerCount()
}

// GetWrite returns the write of a command that changes a key's versions, or nil.
func (c *Command) GetWrite() *Write {
	return cmp.Or(c.GetCommit().GetWrite(), c.GetDelete().GetWrite(),
		c.GetUndelete().GetWrite(), c.GetDeleteVersion().GetWrite(), c.GetSetTags().GetWrite(),
		c.GetCommitPack().GetWrite(), c.GetCommitMembers().GetPack().GetWrite(), c.GetDeleteBatch().GetWrite())
}

// MergeRetentionPolicy returns the retention and the versioning that r makes of previous, which may be nil.
func (r *UpdateBucketRequest) MergeRetentionPolicy(previous *RetentionPolicy) *RetentionPolicy {
	policy := &RetentionPolicy{RetentionMs: previous.GetRetentionMs(), Versioning: previous.GetVersioning()}
	if r.RetentionMs != nil {
		policy.RetentionMs = *r.RetentionMs
	}
	if r.Versioning != nil {
		policy.Versioning = *r.Versioning
	}
	return policy
}
