package protocol

import (
	"regexp"
	"unicode/utf8"
)

// Limits that clients and servers both enforce.
const (
	MaxKeyBytes    = 1024
	MaxObjectBytes = 1 << 40
	// MaxFragmentBytes bounds a client's stripe to k times this size. Releases before v0.5.0 accept no larger fragment.
	MaxFragmentBytes = 4 << 20
	// MaxRewrittenFragmentBytes bounds a fragment with a stripe header, and so any stored one.
	MaxRewrittenFragmentBytes = 6 << 20
	// MaxStripeFragments bounds k+m.
	MaxStripeFragments = 32
	MaxInlineBytes     = 16 << 10
	// RecodingReserveRatio of each disk stays free when a rewrite makes a stripe larger.
	RecodingReserveRatio = 0.1
	// MaxReceiptBytes bounds Commit.receipt.
	MaxReceiptBytes = 512
	// MaxAttributesBytes bounds encoded Attributes, and encoded Tags.
	MaxAttributesBytes = 16 << 10
	MaxETagBytes       = 128
	MaxShardCount      = 4096
	MaxPartCount       = 10_000
	MaxListEntries     = 1000
	MaxLookupStripes   = 256
	// MaxBulkListEntries replaces MaxListEntries in a ListObjectsRequest, from v0.6.0.
	MaxBulkListEntries = 8192
	// MaxPrefetchBytes bounds the range for which a lookup gets ProvisionalStripes, and so what a stale one wastes.
	MaxPrefetchBytes = 256 << 10
	// MaxBatchFragments bounds the fragment IDs in one request.
	MaxBatchFragments = 8192
	// MaxCopyBytes bounds the sum of FragmentCopy.ComputeCostBytes in one request.
	MaxCopyBytes = 8 << 20
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]+[a-z0-9]$`)

// ValidateKey checks that key is 1 to MaxKeyBytes bytes of UTF-8.
func ValidateKey(key string) error {
	switch {
	case key == "":
		return Errorf(Code_INVALID_ARGUMENT, "key is empty")
	case len(key) > MaxKeyBytes:
		return Errorf(Code_INVALID_ARGUMENT, "key has %d bytes, the limit is %d", len(key), MaxKeyBytes)
	case !utf8.ValidString(key):
		return Errorf(Code_INVALID_ARGUMENT, "key %q is not valid UTF-8", key)
	}
	return nil
}

// ValidateBucketName checks the characters and the length of a bucket name.
func ValidateBucketName(name string) error {
	if !bucketNamePattern.MatchString(name) || (len(name) > 63) {
		return Errorf(Code_INVALID_ARGUMENT,
			"bucket name %.80q must have 3 to 63 lowercase letters, digits, dots and hyphens, and begin and end "+
				"with a letter or digit", name)
	}
	return nil
}
