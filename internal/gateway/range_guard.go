package gateway

import (
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// This file maps S3 requests to the readers and steps of package rangeguard. docs/reference/s3-consistency.md states
// the rule.

// minChunkBytes separates the ranges of a transfer manager from a program's own read of a file's header.
const minChunkBytes = 256 << 10

// guardedReader is the sender of an authenticated request, as the range guard sees it.
type guardedReader struct {
	*s3Request
	userAgent string
	tool      tool
}

func (r *s3Request) identifyReader() guardedReader {
	userAgent := r.request.UserAgent()
	return guardedReader{s3Request: r, userAgent: userAgent, tool: identifyTool(r.request.Header)}
}

// newLookupGuard describes a lookup of versionID with the given step. requested may be nil.
func (r guardedReader) newLookupGuard(
	versionID objectio.VersionID, step protocol.ReadStep, requested *objectio.Range,
) objectio.LookupGuard {
	if hasFixedContent(versionID) {
		return objectio.LookupGuard{}
	}
	// The partNumber of UploadPartCopy is that of the destination.
	selectsPart := r.query.Has("partNumber") && (r.operation.name != "UploadPartCopy")
	access := &protocol.GuardedLookup{
		ReaderId: r.computeReaderID(r.tool.name), Step: step, ComparesParts: selectsPart,
		SignedUnixSeconds: r.getSignedUnixSeconds(),
	}
	isGet := r.operation.name == "GetObject"
	if isGet {
		access.IgnoresSize = r.tool.cutsWholeGets ||
			(r.tool.cachesSizes && (requested != nil) && (requested.Length != r.tool.chunkBytes))
		access.OpensListedContent = !r.tool.cachesSizes
	}
	isWholeGet := isGet && (r.request.Header["Range"] == nil) && !selectsPart
	if isWholeGet && !r.hasETagCondition("If-Match") && repeatsWholeGets(r.userAgent) {
		access.ReopenLimit = protocol.ReopenLimit_REOPEN_LIMIT_SMALL
	}
	// mc names the version that its HEAD of the key has returned, and keeps the size from that HEAD.
	usesSizeOfCurrentVersion := isWholeGet && r.tool.cutsWholeGets
	if (versionID == objectio.NullVersionID) && !usesSizeOfCurrentVersion {
		if (step == protocol.ReadStep_READ_STEP_CONTINUE) || (step == protocol.ReadStep_READ_STEP_CONTINUE_OR_OPEN) {
			// The client may have taken the version ID from its HEAD of the key.
			access.FallbackReaderId = access.ReaderId
		}
		// The null version need not be current, so opening it must not reopen the current one.
		access.ReaderId = xxh3.HashStringSeed(versionID.String(), access.ReaderId) | 1
	}
	return objectio.LookupGuard{Request: access, IsAbandoned: r.isAbandoned}
}

// isAbandoned asks the kernel too, since net/http notices a disconnect only some time after it has read the request.
func (r guardedReader) isAbandoned() bool {
	return (r.request.Context().Err() != nil) || connlimit.HasPeerClosed(r.request.Context())
}

// getSignedUnixSeconds returns 0 for a presigned URL, whose date does not order its uses.
func (r guardedReader) getSignedUnixSeconds() uint32 {
	if r.authorization.IsPresigned {
		return 0
	}
	return uint32(max(r.authorization.SignedAt.Unix(), 0))
}

// newOpenGuard describes a request that shows the client a version's attributes.
func (r guardedReader) newOpenGuard() objectio.LookupGuard {
	guard := r.newLookupGuard(r.versionID, protocol.ReadStep_READ_STEP_OPEN, nil)
	guard.ReopenDelay = r.tool.attributeTimeout
	return guard
}

func (r guardedReader) newListingGuard() objectio.ListingGuard {
	access := &protocol.GuardedListing{
		ReaderId:          r.computeReaderID(r.tool.name),
		Step:              protocol.ReadStep_READ_STEP_LIST,
		UsesListedSizes:   r.tool.usesListedSizes,
		OpensSmallObjects: r.tool.readsSmallRanges,
		SignedUnixSeconds: r.getSignedUnixSeconds(),
	}
	// Without a session, the tool's first GET of an overwritten key would look like a retry that has lost one.
	access.OpensOverwrittenObjects = repeatsWholeGets(r.userAgent)
	if r.tool.startsWithListing {
		access.Step = protocol.ReadStep_READ_STEP_OPEN
	}
	return objectio.ListingGuard{Request: access, IsAbandoned: r.isAbandoned}
}

// computeWriterID returns the reader that may continue in what the request writes. It omits the tool's name: a tool
// opens each key before it reads, and its upload must not reopen the key for a download in another process.
func (r guardedReader) computeWriterID() uint64 { return r.computeReaderID("") }

// computeReaderID must give the same nonzero result on every gateway.
func (r guardedReader) computeReaderID(toolName string) uint64 {
	readerID := r.hashCaller(toolName)
	if r.authorization.IsPresigned {
		// The access key is the signer's, who may give a new URL to anybody after each overwrite.
		readerID = xxh3.HashStringSeed(r.request.URL.RawQuery, readerID)
	}
	return readerID | 1
}

// hashCaller takes only two products of the User-Agent, since SDKs vary others between the requests of one download.
func (r guardedReader) hashCaller(toolName string) uint64 {
	product, _, _ := strings.Cut(r.userAgent, " ")
	// The AWS SDKs send the value of AWS_EXECUTION_ENV, with which the jobs on one host can name themselves.
	job := findProduct(r.userAgent, "exec-env/")
	var readerID uint64
	for _, field := range [...]string{r.authorization.AccessKey, r.getClientHost(), product, job, toolName} {
		readerID = xxh3.HashStringSeed(field, readerID)
	}
	return readerID
}

// selectGetStep classifies a GetObject request. requested may be nil.
func (r guardedReader) selectGetStep(requested *objectio.Range) protocol.ReadStep {
	partNumber := r.query.Get("partNumber")
	if requested == nil && partNumber == "" {
		return protocol.ReadStep_READ_STEP_OPEN
	}
	if r.hasETagCondition("If-Match") || (requested != nil && r.hasETagCondition("If-Range")) {
		return protocol.ReadStep_READ_STEP_NONE
	}
	if r.tool.probesFirstByte && (requested != nil) && (*requested == objectio.Range{Length: 1}) {
		return protocol.ReadStep_READ_STEP_OPEN
	}
	if r.tool.rangeStep != protocol.ReadStep_READ_STEP_NONE {
		return r.tool.rangeStep
	}
	if (requested != nil) && (r.tool.chunkBytes != 0) && (requested.Length == r.tool.chunkBytes) {
		return protocol.ReadStep_READ_STEP_CONTINUE
	}
	if (requested != nil) && (requested.Length >= minChunkBytes) && hasUnguardedTransfers(r.userAgent) {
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
func (r guardedReader) selectCopyStep(requested *objectio.Range) protocol.ReadStep {
	if requested == nil || r.hasETagCondition(copySourceHeader+"-If-Match") {
		return protocol.ReadStep_READ_STEP_NONE
	}
	return protocol.ReadStep_READ_STEP_CONTINUE
}

// selectRestartStep classifies the restart of a whole GET. With hasGuardedWholeGets, it returns no other content.
func (r guardedReader) selectRestartStep() protocol.ReadStep {
	if r.hasGuardedWholeGets() {
		return protocol.ReadStep_READ_STEP_NONE
	}
	return protocol.ReadStep_READ_STEP_RESTART
}

// hasGuardedWholeGets reports a tool for which the read session must refuse or record a whole GET of other content.
func (r guardedReader) hasGuardedWholeGets() bool {
	return repeatsWholeGets(r.userAgent) || r.tool.cutsWholeGets
}
