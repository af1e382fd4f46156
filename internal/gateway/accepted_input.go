package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
)

// This file decides about the parameters and headers that an operation does not obey. They are ignored if a success
// is true without them, and refused if a success would claim something that the store does not do, such as encryption.
// Unknown ones are ignored on a read, whose result the client sees, and refused on a write.

// ignoredHeaders ask for nothing where an operation does not list them.
var ignoredHeaders = newSet(
	// These describe the signature, the body or the client.
	"X-Amz-Date", "X-Amz-Content-Sha256", "X-Amz-Decoded-Content-Length", "X-Amz-Trailer",
	"X-Amz-Sdk-Checksum-Algorithm", "X-Amz-User-Agent", "X-Amz-Api-Version", "X-Amz-Te",
	// These have no effect without object lock, billing, archival storage and annotations.
	"X-Amz-Request-Payer", "X-Amz-Optional-Object-Attributes",
	"X-Amz-Object-Annotation-Directive", "X-Amz-Transition-Default-Minimum-Object-Size",
	// Only the deletion of a version obeys this.
	bypassRetentionHeader,
	// Clients send one set of headers with every request of a transfer.
	"X-Amz-Metadata-Directive", "X-Amz-Tagging-Directive", "X-Amz-Tagging", "X-Amz-Checksum-Mode",
	"X-Amz-Checksum-Type",
	// Clients that copy an object repeat the headers of its HEAD response.
	requestIDHeader, "X-Amz-Id-2", regionHeader, versionIDHeader, "X-Amz-Tagging-Count", "X-Amz-Mp-Parts-Count",
	"X-Amz-Missing-Meta", versionHeader, expirationHeader,
)

// satisfiedValues holds, for the headers that ask for a feature, the values that the store satisfies anyway.
// An empty value asks for nothing. One account owns every bucket and object.
var satisfiedValues = map[string][]string{
	"X-Amz-Acl":                          {"private", "bucket-owner-full-control", "bucket-owner-read"},
	"X-Amz-Object-Ownership":             {"BucketOwnerEnforced"},
	"X-Amz-Bucket-Object-Lock-Enabled":   {"false"},
	"X-Amz-Object-Lock-Legal-Hold":       {"OFF"},
	"X-Amz-Checksum-Algorithm":           {"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"},
	"X-Amz-Bucket-Namespace":             {"global"},
	"X-Amz-Expected-Bucket-Owner":        {clusterOwner.ID},
	"X-Amz-Source-Expected-Bucket-Owner": {clusterOwner.ID},
	"X-Amz-Security-Token":               nil,
	"X-Amz-Website-Redirect-Location":    nil,

	"X-Amz-Server-Side-Encryption":                    nil,
	"X-Amz-Server-Side-Encryption-Customer-Algorithm": nil,
	"X-Amz-Server-Side-Encryption-Bucket-Key-Enabled": {"false"},
}

// objectListingParameters are refused by ListBuckets, whose response clients would parse as an empty listing.
var objectListingParameters = newSet(
	"list-type", "delimiter", "max-keys", "encoding-type", "marker", "start-after", "fetch-owner",
)

// repeatsResponse reports whether the client has copied the headers of a response: only those carry versionHeader.
func repeatsResponse(header http.Header) bool { return header[versionHeader] != nil }

func (r *s3Request) refuseUnsupportedInput() error {
	for name, values := range r.query {
		if !r.operation.acceptsParameter(name, values[0]) {
			return apierror.NotImplemented.Errorf(
				"the query parameter %.64q is not supported with %s", name, r.request.Method)
		}
		if (r.operation.resource == serviceResource) && objectListingParameters[name] {
			return apierror.InvalidRequest.Errorf("the parameter %q lists objects, but the request names no bucket; "+
				"use path-style addressing, or set the gateway's domain for virtual-host addressing", name)
		}
		// Handlers read the first value only.
		isObeyed := (name == r.operation.subresource) || slices.Contains(r.operation.parameters, name)
		if isObeyed && slices.ContainsFunc(values, func(value string) bool { return value != values[0] }) {
			return apierror.InvalidArgument.Errorf("the query parameter %q has several values", name)
		}
	}
	if r.form != nil {
		err := r.form.refuseDigestHeaders()
		if err != nil {
			return err
		}
		err = r.refuseUnsupportedHeaders(r.form.requestHeader)
		if err != nil {
			return err
		}
	}
	return r.refuseUnsupportedHeaders(r.request.Header)
}

func (r *s3Request) refuseUnsupportedHeaders(header http.Header) error {
	for name, values := range header {
		switch {
		case (name == writeIDHeader) && repeatsResponse(header):
		case r.operation.acceptsHeader(name, values):
		case strings.HasSuffix(name, "-Expected-Bucket-Owner"):
			return apierror.AccessDenied.Errorf("the bucket's owner is %q, not %.64q", clusterOwner.ID, values[0])
		default:
			return apierror.NotImplemented.Errorf(
				"the header %.64q, or its value, is not supported by %s", strings.ToLower(name), r.operation.name)
		}
	}
	return nil
}

func (o *operation) isRead() bool {
	return (o.method == http.MethodGet) || (o.method == http.MethodHead)
}

func (o *operation) acceptsParameter(name, value string) bool {
	switch {
	case (name != "") && (name == o.subresource), slices.Contains(o.parameters, name):
		return true
	case strings.HasPrefix(name, "x-cpstore-"), strings.HasPrefix(name, "x-amz-"):
		return false
	case strings.HasPrefix(name, "x-"):
		// S3 reserves these for callers who annotate their requests.
		return true
	}
	// A parameter without a value selects another operation, as in ?torrent.
	return o.isRead() && (value != "")
}

func (o *operation) acceptsHeader(name string, values []string) bool {
	isConditionOrExtension := strings.HasPrefix(name, "If-") || strings.HasPrefix(name, "X-Cpstore-")
	isSignificant := isConditionOrExtension || strings.HasPrefix(name, "X-Amz-") || (name == "Content-Range")
	if !isSignificant || strings.HasPrefix(name, userMetadataPrefix) {
		return true
	}
	// Handlers read the first value only, so a second one would be ignored silently.
	if (len(values) > 1) && (name != "X-Amz-Object-Attributes") {
		return false
	}
	satisfied, isFeature := satisfiedValues[name]
	if isFeature {
		isRequested := func(value string) bool { return strings.EqualFold(value, values[0]) }
		return (values[0] == "") || slices.ContainsFunc(satisfied, isRequested)
	}
	switch {
	case ignoredHeaders[name], slices.Contains(o.headers, name), digest.FindAlgorithm(name) != nil:
		return true
	case name == "X-Amz-Storage-Class":
		// Other classes trade availability for price. The object is stored, and reported, as STANDARD.
		return true
	case strings.HasPrefix(name, copySourceHeader):
		// The parts of a multipart copy name their source again.
		return o.subresource == "uploads"
	}
	return o.isRead() && !isConditionOrExtension
}

func newSet(elements ...string) map[string]bool {
	set := make(map[string]bool, len(elements))
	for _, element := range elements {
		set[element] = true
	}
	return set
}
