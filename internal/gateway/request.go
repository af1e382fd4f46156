package gateway

import (
	"net/http"
	"net/url"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

// s3Request is what a client has sent. Its methods parse and validate that, and call no server.
type s3Request struct {
	request *http.Request

	bucket, key string
	query       url.Values
	operation   *operation
	// versionID is 0 unless the query selects a version.
	versionID objectio.VersionID

	authorization *sigv4.Authorization
	chunkSigner   sigv4.ChunkSigner
	// form is set only in PostObject.
	form *uploadForm
}
