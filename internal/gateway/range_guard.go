package gateway

import (
	"errors"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// This file maps S3 requests to the readers and steps of package rangeguard. docs/s3-consistency.md states the rule.

// minChunkBytes separates the ranges of a transfer manager from a program's own read of a file's header.
const minChunkBytes = 256 << 10

// newLookupGuard describes a lookup of versionID with the given step. requested may be nil.
func (c *call) newLookupGuard(
	versionID objectio.VersionID, step protocol.ReadStep, requested *objectio.Range,
) objectio.LookupGuard {
	if hasFixedContent(versionID) {
		return objectio.LookupGuard{}
	}
	reader := identifyTool(c.request.UserAgent())
	// The partNumber of UploadPartCopy is that of the destination.
	selectsPart := c.query.Has("partNumber") && (c.operation.name != "UploadPartCopy")
	access := &protocol.GuardedLookup{
		ReaderId: c.computeReaderID(reader.name), Step: step, ComparesParts: selectsPart,
		SignedUnixSeconds: c.getSignedUnixSeconds(),
	}
	isGet := c.operation.name == "GetObject"
	if isGet {
		access.IgnoresSize = reader.cutsWholeGets ||
			(reader.cachesSizes && (requested != nil) && (requested.Length != reader.chunkBytes))
		access.OpensListedContent = !reader.cachesSizes
	}
	isWholeGet := isGet && (c.request.Header["Range"] == nil) && !selectsPart
	if isWholeGet && !c.hasETagCondition("If-Match") && repeatsWholeGets(c.request.UserAgent()) {
		access.ReopenLimit = protocol.ReopenLimit_REOPEN_LIMIT_SMALL
	}
	// mc names the version that its HEAD of the key has returned, and keeps the size from that HEAD.
	usesSizeOfCurrentVersion := isWholeGet && reader.cutsWholeGets
	if (versionID == objectio.NullVersionID) && !usesSizeOfCurrentVersion {
		if (step == protocol.ReadStep_READ_STEP_CONTINUE) || (step == protocol.ReadStep_READ_STEP_CONTINUE_OR_OPEN) {
			// The client may have taken the version ID from its HEAD of the key.
			access.FallbackReaderId = access.ReaderId
		}
		// The null version need not be current, so opening it must not reopen the current one.
		access.ReaderId = xxh3.HashStringSeed(versionID.String(), access.ReaderId) | 1
	}
	return objectio.LookupGuard{Request: access, IsAbandoned: c.isAbandoned}
}

// isAbandoned asks the kernel too, since net/http notices a disconnect only some time after it has read the request.
func (c *call) isAbandoned() bool {
	return (c.ctx.Err() != nil) || connlimit.HasPeerClosed(c.request.Context())
}

// getSignedUnixSeconds returns 0 for a presigned URL, whose date does not order its uses.
func (c *call) getSignedUnixSeconds() uint32 {
	if c.authorization.IsPresigned {
		return 0
	}
	return uint32(max(c.authorization.SignedAt.Unix(), 0))
}

// newOpenGuard describes a request that shows the client a version's attributes.
func (c *call) newOpenGuard() objectio.LookupGuard {
	guard := c.newLookupGuard(c.versionID, protocol.ReadStep_READ_STEP_OPEN, nil)
	guard.ReopenDelay = identifyTool(c.request.UserAgent()).attributeTimeout
	return guard
}

// checkMoveSource refuses a delete by a tool whose latest GET of key may have been cut to the size of an earlier
// version. "mc mv" deletes right after its GET, while "mc rm" first sends a HEAD or a listing.
func (c *call) checkMoveSource(key string) error {
	reader := identifyTool(c.request.UserAgent())
	if !reader.cutsWholeGets {
		return nil
	}
	guard := c.newLookupGuard(0, protocol.ReadStep_READ_STEP_CHECK_SIZE, nil)
	_, err := c.Client.StatGuarded(c.ctx, c.bucket, key, objectio.StatOptions{}, guard)
	if errors.Is(err, objectio.ErrNotFound) {
		return nil
	}
	return err
}

func (c *call) newListingGuard() objectio.ListingGuard {
	reader := identifyTool(c.request.UserAgent())
	access := &protocol.GuardedListing{
		ReaderId:          c.computeReaderID(reader.name),
		Step:              protocol.ReadStep_READ_STEP_LIST,
		UsesListedSizes:   reader.usesListedSizes,
		OpensSmallObjects: reader.readsSmallRanges,
		SignedUnixSeconds: c.getSignedUnixSeconds(),
	}
	// Without a session, the tool's first GET of an overwritten key would look like a retry that has lost one.
	access.OpensOverwrittenObjects = repeatsWholeGets(c.request.UserAgent())
	if reader.startsWithListing {
		access.Step = protocol.ReadStep_READ_STEP_OPEN
	}
	return objectio.ListingGuard{Request: access, IsAbandoned: c.isAbandoned}
}

// computeWriterID returns the reader that may continue in what the request writes. It omits the tool's name: a tool
// opens each key before it reads, and its upload must not reopen the key for a download in another process.
func (c *call) computeWriterID() uint64 { return c.computeReaderID("") }

// computeReaderID must give the same nonzero result on every gateway.
func (c *call) computeReaderID(toolName string) uint64 {
	readerID := c.hashCaller(toolName)
	if c.authorization.IsPresigned {
		// The access key is the signer's, who may give a new URL to anybody after each overwrite.
		readerID = xxh3.HashStringSeed(c.request.URL.RawQuery, readerID)
	}
	return readerID | 1
}

// hashCaller takes only two products of the User-Agent, since SDKs vary others between the requests of one download.
func (c *call) hashCaller(toolName string) uint64 {
	product, _, _ := strings.Cut(c.request.UserAgent(), " ")
	// The AWS SDKs send the value of AWS_EXECUTION_ENV, with which the jobs on one host can name themselves.
	job := findProduct(c.request.UserAgent(), "exec-env/")
	var readerID uint64
	for _, field := range [...]string{c.authorization.AccessKey, c.getClientHost(), product, job, toolName} {
		readerID = xxh3.HashStringSeed(field, readerID)
	}
	return readerID
}

// selectGetStep classifies a GetObject request. requested may be nil.
func (c *call) selectGetStep(requested *objectio.Range) protocol.ReadStep {
	partNumber := c.query.Get("partNumber")
	if requested == nil && partNumber == "" {
		return protocol.ReadStep_READ_STEP_OPEN
	}
	if c.hasETagCondition("If-Match") || (requested != nil && c.hasETagCondition("If-Range")) {
		return protocol.ReadStep_READ_STEP_NONE
	}
	reader := identifyTool(c.request.UserAgent())
	if reader.probesFirstByte && (requested != nil) && (*requested == objectio.Range{Length: 1}) {
		return protocol.ReadStep_READ_STEP_OPEN
	}
	if reader.rangeStep != protocol.ReadStep_READ_STEP_NONE {
		return reader.rangeStep
	}
	if (requested != nil) && (reader.chunkBytes != 0) && (requested.Length == reader.chunkBytes) {
		return protocol.ReadStep_READ_STEP_CONTINUE
	}
	if (requested != nil) && (requested.Length >= minChunkBytes) && hasUnguardedTransfers(c.request.UserAgent()) {
		return protocol.ReadStep_READ_STEP_CONTINUE
	}
	// A client that does not know the size starts at offset 0 or with a suffix, whose Offset is 0 too.
	if partNumber == "1" || (requested != nil && requested.Offset == 0) {
		return protocol.ReadStep_READ_STEP_OPEN
	}
	return protocol.ReadStep_READ_STEP_CONTINUE
}

// selectCopyStep classifies the read of a copy's source. A range never opens the source: the client has
// planned its parts from a size that it learned before, so it would truncate a longer version.
func (c *call) selectCopyStep(requested *objectio.Range) protocol.ReadStep {
	if requested == nil || c.hasETagCondition(copySourceHeader+"-If-Match") {
		return protocol.ReadStep_READ_STEP_NONE
	}
	return protocol.ReadStep_READ_STEP_CONTINUE
}
