package protocol

import (
	"strings"
	"time"
	"unicode/utf8"
)

const (
	// MaxLifecycleBytes bounds a bucket's encoded lifecycle rules, which every process keeps in its cluster map.
	MaxLifecycleBytes = 8 << 10
	maxRuleIDLength   = 255
)

// Validate checks the rules of a bucket with the given policy. Both c and policy may be nil.
func (c *LifecycleConfiguration) Validate(policy *RetentionPolicy) error {
	if c.SizeVT() > MaxLifecycleBytes {
		return Errorf(Code_INVALID_ARGUMENT,
			"the lifecycle rules have %d bytes, the limit is %d", c.SizeVT(), MaxLifecycleBytes)
	}
	isUsedID := map[string]bool{}
	for _, rule := range c.GetRules() {
		problem := rule.findProblem(policy)
		if isUsedID[rule.Id] {
			problem = "has the ID of an earlier rule"
		}
		if problem != "" {
			return Errorf(Code_INVALID_ARGUMENT, "the lifecycle rule %.64q %s", rule.Id, problem)
		}
		isUsedID[rule.Id] = true
	}
	return nil
}

func (r *LifecycleRule) findProblem(policy *RetentionPolicy) string {
	maxAgeMs := max(r.ObjectAgeMs, r.NoncurrentAgeMs, r.UploadAgeMs)
	switch {
	case (r.Id == "") || (utf8.RuneCountInString(r.Id) > maxRuleIDLength) || !utf8.ValidString(r.Id):
		return "needs an ID of 1 to 255 characters"
	case (len(r.Prefix) > MaxKeyBytes) || !utf8.ValidString(r.Prefix):
		return "needs a prefix of at most 1,024 bytes of UTF-8"
	case (maxAgeMs == 0) && !r.RemovesDeleteMarkers:
		return "has no action"
	case maxAgeMs > MaxRetentionMs:
		return "has an age that is negative or above 100 years"
	case !r.IsDisabled && (r.NoncurrentAgeMs > 0) && (policy.GetRetentionMs() > 0):
		return "expires noncurrent versions, which cannot be combined with a retention (--retain)"
	}
	return ""
}

// FindRule returns the enabled rule for key with the lowest positive result of getAgeMs, or nil. c may be nil.
func (c *LifecycleConfiguration) FindRule(
	key string, getAgeMs func(*LifecycleRule) uint64,
) (found *LifecycleRule, age time.Duration) {
	for _, rule := range c.GetRules() {
		isApplicable := !rule.IsDisabled && (getAgeMs(rule) > 0) && strings.HasPrefix(key, rule.Prefix)
		if isApplicable && ((found == nil) || (getAgeMs(rule) < getAgeMs(found))) {
			found = rule
			age = time.Duration(getAgeMs(rule)) * time.Millisecond
		}
	}
	return found, age
}

// CheckExpiryEpoch refuses a command of a pass over lifecycle rules that predates a change of the bucket.
func (c *Command) CheckExpiryEpoch(bucketEpoch uint64) *Error {
	if (c.ExpiryEpoch == 0) || (c.ExpiryEpoch >= bucketEpoch) {
		return nil
	}
	return Errorf(Code_PRECONDITION_FAILED, "the expiry has the rules of epoch %d, and bucket %d changed at epoch %d",
		c.ExpiryEpoch, c.BucketId, bucketEpoch)
}
