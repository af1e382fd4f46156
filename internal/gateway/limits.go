package gateway

import (
	"time"
	"unicode/utf8"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxActiveRequests bounds the memory of a gateway.
const maxActiveRequests = 8192

// Limits of a connection. docs/reference/s3.md states every limit in this file.
const (
	// maxConnections counts those that have carried a signed request. The others share maxAnonymousBytes.
	maxConnections     = 2 * maxActiveRequests
	maxAnonymousBytes  = 256 << 20
	maxQueryParameters = 300
	maxHeaderBytes     = 32 << 10
	maxHeaderLines     = 300
	headerTimeout      = 10 * time.Second
	keepAliveTimeout   = 2 * time.Minute
	bodyIdleTimeout    = time.Minute
	writeBlockTimeout  = 5 * time.Minute
	// lingerTimeout lets a refused client that is still sending read the response before the connection is reset.
	lingerTimeout = time.Second
	// writeBlockBytes is the unit in which a response is sent. Each block
	// restarts writeBlockTimeout and rechecks the access key.
	writeBlockBytes = 512 << 10
	// A response without an end in its request gets maxUnsentBytes from minSeekableBytes on. The kernel would accept
	// 4 MiB at once, and the read-ahead would take that for a fast reader. See journal/extent-reader.md.
	minSeekableBytes = 32 << 20
	maxUnsentBytes   = 128 << 10
)

// Limits of a request.
const (
	maxUserMetadataBytes = 8 << 10
	maxTagCount          = 10
	maxTagKeyLength      = 128
	maxTagValueLength    = 256
	maxDeleteKeys        = 1000
	minPartBytes         = 5 << 20
	maxPartBytes         = 5 << 30
	maxCopyBytes         = 5 << 30
	maxSmallXMLBytes     = 64 << 10
	// maxListXMLBytes applies to DeleteObjects and CompleteMultipartUpload.
	maxListXMLBytes = 4 << 20
	// maxXMLElements admits 10,000 parts with several fields each.
	maxXMLElements = 80_000
	// maxXMLSegmentBytes bounds a tag with its attributes and the text after it. An escaped key takes up to 6 KiB.
	maxXMLSegmentBytes = 8 << 10
)

// Limits that a gateway's requests share. A request waits up to admissionTimeout for room.
const (
	// maxLargeTransfers counts bodies above maxSmallTransferBytes. A stalled one holds up to 2.5 MiB.
	maxLargeTransfers     = 2048
	maxSmallTransferBytes = 256 << 10
	// xmlBudgetBytes is the total size of the XML bodies above maxSmallXMLBytes.
	xmlBudgetBytes   = 32 << 20
	admissionTimeout = 10 * time.Second
)

// maxPipelinedUploads bounds the uploads whose hashes run concurrently with the
// transfer, at up to 4 MiB each. The others hash on their own goroutine.
const maxPipelinedUploads = 64

// validateResource checks a bucket name and, unless it is empty, a key.
func validateResource(bucket, key string) error {
	err := protocol.ValidateBucketName(bucket)
	if err != nil {
		return apierror.InvalidBucketName.Errorf("%v", err)
	}
	if len(key) > objectio.MaxKeyBytes {
		return apierror.KeyTooLong.Errorf("the key has %d bytes, the limit is %d", len(key), objectio.MaxKeyBytes)
	}
	if !utf8.ValidString(key) {
		return apierror.InvalidURI.Errorf("the key is not valid UTF-8")
	}
	return nil
}
