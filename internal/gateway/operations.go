package gateway

import (
	"net/http"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

type resourceKind int

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
)

// operation is one S3 API call. It lists every parameter and significant header
// that handle obeys; accepted_input.go decides about the others.
type operation struct {
	name     string
	method   string
	resource resourceKind
	// subresource is the query parameter that selects the operation, if any.
	subresource string
	isCopy      bool
	// permission is checked on the request's key or, without one, on any key under its prefix parameter.
	// handle must authorize whatever else it reads or changes, and the whole call if permission is 0.
	permission clustermap.Permission
	handle     func(*call) error
	parameters []string
	headers    []string
}

var unknownOperation = operation{name: "Unknown"}

// Groups of headers, in canonical form.
var (
	writeHeaders = []string{"If-Match", "If-None-Match", ifVersionHeader, writeIDHeader}
	readHeaders  = []string{
		"If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since", "If-Range", "X-Amz-Checksum-Mode",
	}
	attributeHeaders  = []string{userMetadataPrefix, "X-Amz-Tagging", "X-Amz-Checksum-Algorithm"}
	copySourceHeaders = []string{copySourceHeader, "X-Amz-Copy-Source-If-Match", "X-Amz-Copy-Source-If-None-Match",
		"X-Amz-Copy-Source-If-Modified-Since", "X-Amz-Copy-Source-If-Unmodified-Since"}
	readParameters = []string{"versionId", "partNumber", "response-cache-control", "response-content-disposition",
		"response-content-encoding", "response-content-language", "response-content-type", "response-expires"}
	versionParameter = []string{"versionId"}
)

// operations is searched in order, so an entry without a subresource follows those with one.
var operations = slices.Concat(objectOperations, listFixedOperations(), bucketOperations)

var objectOperations = []operation{
	{"UploadPartCopy", http.MethodPut, objectResource, "uploadId", true, clustermap.Create, (*call).copyPart,
		[]string{"partNumber"}, slices.Concat(copySourceHeaders, []string{"X-Amz-Copy-Source-Range"})},
	{"UploadPart", http.MethodPut, objectResource, "uploadId", false, clustermap.Create, (*call).uploadPart,
		[]string{"partNumber"}, []string{"X-Amz-Checksum-Algorithm"}},
	{
		"PutObjectTagging", http.MethodPut, objectResource, "tagging", false, clustermap.Write,
		(*call).putObjectTagging, versionParameter, nil,
	},
	{
		"PutObjectAcl", http.MethodPut, objectResource, "acl", false, clustermap.Create, (*call).putACL,
		versionParameter, nil,
	},
	{"CopyObject", http.MethodPut, objectResource, "", true, clustermap.Create, (*call).copyObject,
		nil,
		slices.Concat(
			writeHeaders, attributeHeaders, copySourceHeaders,
			[]string{"X-Amz-Metadata-Directive", "X-Amz-Tagging-Directive"},
		)},
	{
		"PutObject", http.MethodPut, objectResource, "", false, clustermap.Create, (*call).putObject, nil,
		slices.Concat(writeHeaders, attributeHeaders),
	},

	{"ListParts", http.MethodGet, objectResource, "uploadId", false, clustermap.Create, (*call).listParts,
		[]string{"max-parts", "part-number-marker"}, nil},
	{
		"GetObjectTagging", http.MethodGet, objectResource, "tagging", false, clustermap.Read, (*call).getObjectTagging,
		versionParameter, nil,
	},
	{
		"GetObjectAcl", http.MethodGet, objectResource, "acl", false, clustermap.Read, (*call).getACL, versionParameter,
		nil,
	},
	{"GetObjectRetention", http.MethodGet, objectResource, "retention", false, clustermap.Read, (*call).getObjectLock,
		versionParameter, nil},
	{"GetObjectLegalHold", http.MethodGet, objectResource, "legal-hold", false, clustermap.Read, (*call).getObjectLock,
		versionParameter, nil},
	{"GetObjectAttributes", http.MethodGet, objectResource, "attributes", false, clustermap.Read,
		(*call).getObjectAttributes,
		versionParameter, []string{"X-Amz-Object-Attributes", "X-Amz-Max-Parts", "X-Amz-Part-Number-Marker"}},
	{
		"GetObject", http.MethodGet, objectResource, "", false, clustermap.Read, (*call).getObject, readParameters,
		readHeaders,
	},
	{
		"HeadObject", http.MethodHead, objectResource, "", false, clustermap.Read, (*call).headObject, readParameters,
		readHeaders,
	},

	{
		"AbortMultipartUpload", http.MethodDelete, objectResource, "uploadId", false, clustermap.Create,
		(*call).abortUpload, nil, nil,
	},
	{
		"DeleteObjectTagging", http.MethodDelete, objectResource, "tagging", false, clustermap.Write,
		(*call).deleteObjectTagging, versionParameter, nil,
	},
	{"DeleteObject", http.MethodDelete, objectResource, "", false, clustermap.Write, (*call).deleteObject,
		versionParameter, []string{"If-Match", ifVersionHeader, ifSizeHeader, ifModifiedTimeHeader, writeIDHeader}},

	{"CreateMultipartUpload", http.MethodPost, objectResource, "uploads", false, clustermap.Create,
		(*call).createUpload,
		nil, slices.Concat(attributeHeaders, []string{"X-Amz-Checksum-Type"})},
	{"CompleteMultipartUpload", http.MethodPost, objectResource, "uploadId", false, clustermap.Create,
		(*call).completeUpload,
		nil, slices.Concat(writeHeaders, []string{"X-Amz-Checksum-Type", "X-Amz-Mp-Object-Size"})},
	{"PostObject", http.MethodPost, objectResource, "", false, clustermap.Create, (*call).postObject,
		nil, attributeHeaders},
}

var bucketOperations = []operation{
	{"ListObjectsV2", http.MethodGet, bucketResource, "list-type", false, clustermap.Read, (*call).listObjectsV2,
		[]string{
			"prefix", "delimiter", "max-keys", "encoding-type", "continuation-token", "start-after", "fetch-owner",
		}, nil},
	{"ListObjectVersions", http.MethodGet, bucketResource, "versions", false, clustermap.Read,
		(*call).listObjectVersions,
		[]string{"prefix", "delimiter", "max-keys", "encoding-type", "key-marker", "version-id-marker"}, nil},
	{"ListMultipartUploads", http.MethodGet, bucketResource, "uploads", false, clustermap.Create, (*call).listUploads,
		[]string{"prefix", "delimiter", "max-uploads", "encoding-type", "key-marker", "upload-id-marker"}, nil},
	{"GetBucketVersioning", http.MethodGet, bucketResource, "versioning", false, 0, (*call).getVersioning, nil, nil},
	{"PutBucketVersioning", http.MethodPut, bucketResource, "versioning", false, clustermap.Write,
		(*call).putVersioning, nil, nil},
	{"GetBucketLifecycle", http.MethodGet, bucketResource, "lifecycle", false, 0, (*call).getLifecycle, nil, nil},
	{"PutBucketLifecycle", http.MethodPut, bucketResource, "lifecycle", false, clustermap.Write,
		(*call).putLifecycle, nil, nil},
	{"DeleteBucketLifecycle", http.MethodDelete, bucketResource, "lifecycle", false, clustermap.Write,
		(*call).deleteLifecycle, nil, nil},
	{"GetBucketCors", http.MethodGet, bucketResource, "cors", false, clustermap.Read, (*call).getCORS, nil, nil},
	{"PutBucketCors", http.MethodPut, bucketResource, "cors", false, clustermap.Write, (*call).putCORS, nil, nil},
	{"DeleteBucketCors", http.MethodDelete, bucketResource, "cors", false, clustermap.Write, (*call).deleteCORS,
		nil, nil},
	{"GetBucketAcl", http.MethodGet, bucketResource, "acl", false, clustermap.Read, (*call).getACL, nil, nil},
	{"ListObjects", http.MethodGet, bucketResource, "", false, clustermap.Read, (*call).listObjects,
		[]string{"prefix", "delimiter", "max-keys", "encoding-type", "marker"}, nil},
	{"HeadBucket", http.MethodHead, bucketResource, "", false, 0, (*call).headBucket, nil, nil},
	{"PutBucketAcl", http.MethodPut, bucketResource, "acl", false, clustermap.Write, (*call).putACL, nil, nil},
	{"CreateBucket", http.MethodPut, bucketResource, "", false, clustermap.Create, (*call).createBucket, nil, nil},
	{"DeleteBucket", http.MethodDelete, bucketResource, "", false, clustermap.Write, (*call).deleteBucket, nil, nil},
	{
		"DeleteObjects", http.MethodPost, bucketResource, "delete", false, clustermap.Write, (*call).deleteObjects, nil,
		nil,
	},

	{"ListBuckets", http.MethodGet, serviceResource, "", false, 0, (*call).listBuckets,
		[]string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, nil},
}

func (r *s3Request) selectOperation() error {
	resource := serviceResource
	if r.key != "" {
		resource = objectResource
	} else if r.bucket != "" {
		resource = bucketResource
	}
	isCopy := (r.request.Method == http.MethodPut) && (r.request.Header[copySourceHeader] != nil)
	for index := range operations {
		candidate := &operations[index]
		if candidate.resource == resource && candidate.method == r.request.Method && candidate.isCopy == isCopy &&
			(candidate.subresource == "" || r.query.Has(candidate.subresource)) {
			r.operation = candidate
			return r.refuseUnsupportedInput()
		}
	}
	return apierror.NotImplemented.Errorf("this %.16q request matches no supported operation", r.request.Method)
}
