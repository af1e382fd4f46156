// Package sigv4 signs and verifies S3 requests with AWS Signature Version 4. It also verifies Version 2.
package sigv4

import "github.com/curlew-genomics/cpstore/internal/base/awssign"

// DefaultRegion is the region that clients assume without any configuration.
const DefaultRegion = awssign.DefaultRegion

// Values of X-Amz-Content-Sha256.
const (
	EmptyPayloadHash         = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	UnsignedPayload          = awssign.UnsignedPayload
	StreamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	StreamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	StreamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// EscapePath is awssign.EscapePath.
func EscapePath(path string) string { return awssign.EscapePath(path) }
