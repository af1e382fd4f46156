package sigv4

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/awssign"
)

// signatureParameters authenticate a presigned URL.
var signatureParameters = []string{
	"X-Amz-Algorithm", "X-Amz-Credential", awssign.DateHeader, "X-Amz-Expires", "X-Amz-SignedHeaders",
	awssign.SignatureQuery,
	awssign.PayloadHashHeader, "AWSAccessKeyId", "Expires", "Signature",
}

// Presign is awssign.Credential.Presign.
func (s *Signer) Presign(method string, target url.URL, now time.Time, lifetime time.Duration) string {
	return s.credential.Presign(method, target, now, lifetime)
}

// isHeaderParameter reports whether a query parameter stands for a header, which a presigner has moved there.
func (a *Authorization) isHeaderParameter(name string) bool {
	name = strings.ToLower(name)
	isExtension := strings.HasPrefix(name, "x-amz-")
	if a.isVersion2 {
		return a.IsPresigned && (isExtension || (name == "content-type") || (name == "content-md5"))
	}
	return isExtension
}

func hasHeaderParameter(query url.Values, headerName string) bool {
	return query.Has(headerName) || query.Has(strings.ToLower(headerName))
}

// ExtractHeaders removes the signature from a verified query, and also removes and returns the parameters that stand
// for headers. They must replace the request's headers of the same names, which the signature may not cover.
func (a *Authorization) ExtractHeaders(query url.Values) http.Header {
	var header http.Header
	for name, values := range query {
		if slices.Contains(signatureParameters, name) {
			delete(query, name)
		} else if a.isHeaderParameter(name) {
			if header == nil {
				header = http.Header{}
			}
			for _, value := range values {
				header.Add(name, value)
			}
			delete(query, name)
		}
	}
	return header
}
