package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"net/http"
	"net/mail"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/awssign"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// This file verifies Signature Version 2, in which boto3 and s3cmd presign by default. It covers the method, the path,
// Content-MD5, Content-Type, the x-amz-* headers and subresources, but neither the host nor other parameters.

// subresources are the signed parameters, in the order of the string to sign.
var subresources = []string{
	"accelerate", "acl", "analytics", "cors", "delete", "inventory", "lifecycle", "location", "logging", "metrics",
	"notification", "object-lock", "partNumber", "policy", "replication", "requestPayment", "response-cache-control",
	"response-content-disposition", "response-content-encoding", "response-content-language", "response-content-type",
	"response-expires", "restore", "select", "select-type", "tagging", "torrent", "uploadId", "uploads", "versionId",
	"versioning", "versions", "website",
}

// subresourcePattern matches the start of a further subresource in the string to sign.
var subresourcePattern = regexp.MustCompile("&(" + strings.Join(subresources, "|") + ")([=&]|$)")

// IsVersion2URL reports whether the request is a presigned URL of Signature Version 2, and not a form.
func (a *Authorization) IsVersion2URL() bool {
	return a.isVersion2 && a.IsPresigned && (a.encodedPolicy == "")
}

// parseVersion2Header parses the KEY:SIGNATURE of an Authorization header.
func parseVersion2Header(request *http.Request, credential string) (*Authorization, error) {
	accessKey, signature, hasSignature := strings.Cut(credential, ":")
	if !hasSignature {
		return nil, apierror.InvalidRequest.Errorf("the Authorization header must have the form AWS KEY:SIGNATURE")
	}
	authorization := &Authorization{AccessKey: accessKey, isVersion2: true, signature: signature}
	date := request.Header.Get(awssign.DateHeader)
	if date == "" {
		date = request.Header.Get("Date")
		authorization.timestamp = date
	}
	var err error
	// Unlike http.ParseTime, this accepts the numeric zone that s3cmd sends.
	authorization.SignedAt, err = mail.ParseDate(date)
	if err != nil {
		return nil, errMissingDate
	}
	return authorization, authorization.parseVersion2PayloadHash(request.Header)
}

func parseVersion2Query(request *http.Request, query url.Values) (*Authorization, error) {
	expirySeconds, err := strconv.ParseInt(query.Get("Expires"), 10, 48)
	if err != nil {
		return nil, apierror.AccessDenied.Errorf("Expires must be a Unix time in seconds")
	}
	authorization := &Authorization{
		AccessKey:   query.Get("AWSAccessKeyId"),
		IsPresigned: true,
		isVersion2:  true,
		timestamp:   query.Get("Expires"),
		// Some presigners do not escape the "+" of base64.
		signature: strings.ReplaceAll(query.Get("Signature"), " ", "+"),
		expiresAt: time.Unix(expirySeconds, 0),
	}
	return authorization, authorization.parseVersion2PayloadHash(authorization.mergeHeaders(request, query))
}

func (a *Authorization) mergeHeaders(request *http.Request, query url.Values) http.Header {
	header := request.Header.Clone()
	maps.Copy(header, a.ExtractHeaders(maps.Clone(query)))
	return header
}

func (a *Authorization) parseVersion2PayloadHash(header http.Header) error {
	a.PayloadHash = header.Get(awssign.PayloadHashHeader)
	switch a.PayloadHash {
	case "":
		a.PayloadHash = UnsignedPayload
	case StreamingSigned, StreamingSignedTrailer:
		return apierror.InvalidRequest.Errorf("signed chunks need %s", awssign.Algorithm)
	}
	return nil
}

func verifyVersion2(request *http.Request, query url.Values, authorization *Authorization, secret string) error {
	header := authorization.mergeHeaders(request, query)
	// Every value is signed, so that the holder of a URL cannot add one.
	contentMD5 := strings.Join(header["Content-Md5"], ",")
	contentType := strings.Join(header["Content-Type"], ",")
	lines := []string{request.Method, contentMD5, contentType, authorization.timestamp}
	lines = append(lines, formatVersion2Headers(header)...)
	// A newline in a parameter could pass for the boundary between two signed headers.
	if slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, "\n") }) {
		return errSignatureMismatch
	}
	// Values are signed unescaped, so a signed subresource could be moved into the value before it.
	for _, name := range subresources {
		if slices.ContainsFunc(query[name], subresourcePattern.MatchString) {
			return apierror.AccessDenied.Errorf(
				`the value of %s contains "&" and the name of a signed parameter, which needs Signature Version 4`,
				name)
		}
	}
	for _, path := range listVersion2Paths(request, authorization.HostBucket) {
		text := strings.Join(lines, "\n") + "\n" + path + formatSubresources(query)
		if AreEqual(signVersion2(secret, text), authorization.signature) {
			return nil
		}
	}
	return errSignatureMismatch
}

func signVersion2(secret, text string) string {
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write([]byte(text))
	return base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

func formatVersion2Headers(header http.Header) []string {
	linesByName := map[string]string{}
	for name, values := range header {
		name = strings.ToLower(name)
		if strings.HasPrefix(name, "x-amz-") {
			linesByName[name] = name + ":" + strings.Join(values, ",")
		}
	}
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(linesByName)) {
		lines = append(lines, linesByName[name])
	}
	return lines
}

// listVersion2Paths returns the spellings of the request's resource. Clients sign a bucket with or without a slash.
func listVersion2Paths(request *http.Request, hostBucket string) []string {
	path := request.URL.EscapedPath()
	if hostBucket != "" {
		path = "/" + hostBucket + path
	}
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if (bucket != "") && (key == "") {
		return []string{"/" + bucket, "/" + bucket + "/"}
	}
	return []string{path}
}

func formatSubresources(query url.Values) string {
	var text strings.Builder
	separator := "?"
	for _, name := range subresources {
		for _, value := range query[name] {
			text.WriteString(separator + name)
			if value != "" {
				text.WriteString("=" + value)
			}
			separator = "&"
		}
	}
	return text.String()
}
