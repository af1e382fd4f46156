package sigv4

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/awssign"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// Authorization is a request's claim of identity. Nothing in it is trusted until Verifier.Verify succeeds.
type Authorization struct {
	AccessKey string
	// SignedAt is zero in a presigned URL of Signature Version 2, which states only its expiry.
	SignedAt time.Time
	// PayloadHash is the signed value of X-Amz-Content-Sha256.
	PayloadHash string
	IsPresigned bool
	// HostBucket is the bucket that the Host header selects, if any. The caller sets it before Verify.
	HostBucket string

	isVersion2 bool
	// encodedPolicy is set in a form, whose signature covers nothing else.
	encodedPolicy string
	// expiresAt is set if IsPresigned is.
	expiresAt     time.Time
	scope         string
	timestamp     string
	signedHeaders string
	signature     string
}

// maxSignedHeaders bounds the work that an unauthenticated request can cause.
const maxSignedHeaders = 256

var (
	errUnsigned    = apierror.AccessDenied.Errorf("the request is not signed, and anonymous access is not supported")
	errMissingDate = apierror.AccessDenied.Errorf("the request needs a valid X-Amz-Date or Date header")
)

// Parse extracts the signature from a request's Authorization header or from its parsed query.
func Parse(request *http.Request, query url.Values) (*Authorization, error) {
	header := request.Header.Get("Authorization")
	switch {
	case header != "" && query.Has(awssign.SignatureQuery):
		return nil, apierror.InvalidArgument.Errorf(
			"the request has both an Authorization header and an X-Amz-Signature parameter",
		)
	case strings.HasPrefix(header, "AWS "):
		return parseVersion2Header(request, strings.TrimPrefix(header, "AWS "))
	case header != "":
		return parseHeader(request, header)
	case query.Has(awssign.SignatureQuery):
		return parseQuery(request, query)
	case query.Has("AWSAccessKeyId"):
		return parseVersion2Query(request, query)
	}
	return nil, errUnsigned
}

func parseHeader(request *http.Request, header string) (*Authorization, error) {
	fields, isSupported := strings.CutPrefix(header, awssign.Algorithm+" ")
	if !isSupported {
		return nil, apierror.AuthorizationHeaderMalformed.Errorf(
			"the Authorization header must start with %s", awssign.Algorithm,
		)
	}
	authorization := &Authorization{
		timestamp: request.Header.Get(awssign.DateHeader), PayloadHash: request.Header.Get(awssign.PayloadHashHeader),
	}
	var credential string
	for field := range strings.SplitSeq(fields, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		switch name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			authorization.signedHeaders = value
		case "Signature":
			authorization.signature = value
		}
	}
	if authorization.timestamp == "" {
		date, err := http.ParseTime(request.Header.Get("Date"))
		if err != nil {
			return nil, errMissingDate
		}
		authorization.timestamp = date.UTC().Format(awssign.TimestampLayout)
	}
	if (authorization.PayloadHash == "") && (request.ContentLength == 0) {
		// Generic signers, such as curl 7, send no such header.
		authorization.PayloadHash = EmptyPayloadHash
	}
	if authorization.PayloadHash == "" {
		return nil, apierror.InvalidRequest.Errorf("the request lacks the X-Amz-Content-Sha256 header")
	}
	return authorization, authorization.parseFields(credential, apierror.AuthorizationHeaderMalformed)
}

func parseQuery(request *http.Request, query url.Values) (*Authorization, error) {
	malformed := apierror.AuthorizationQueryParametersError
	if query.Get("X-Amz-Algorithm") != awssign.Algorithm {
		return nil, malformed.Errorf("X-Amz-Algorithm must be %s", awssign.Algorithm)
	}
	expiresSeconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	if err != nil {
		return nil, malformed.Errorf("X-Amz-Expires must be a number of seconds")
	}
	if (expiresSeconds < 1) || (expiresSeconds > MaxPresignedSeconds) {
		return nil, apierror.AccessDenied.Errorf(
			"X-Amz-Expires is %d, expected 1 to %d", expiresSeconds, MaxPresignedSeconds)
	}
	authorization := &Authorization{
		PayloadHash:   UnsignedPayload,
		IsPresigned:   true,
		timestamp:     query.Get(awssign.DateHeader),
		signedHeaders: query.Get("X-Amz-SignedHeaders"),
		signature:     query.Get(awssign.SignatureQuery),
	}
	if query.Has(awssign.PayloadHashHeader) {
		authorization.PayloadHash = query.Get(awssign.PayloadHashHeader)
	} else if authorization.signsHeader(awssign.PayloadHashHeader) {
		authorization.PayloadHash = request.Header.Get(awssign.PayloadHashHeader)
	}
	err = authorization.parseFields(query.Get("X-Amz-Credential"), malformed)
	authorization.expiresAt = authorization.SignedAt.Add(time.Duration(expiresSeconds) * time.Second)
	return authorization, err
}

// parseCredential sets SignedAt, AccessKey and scope. malformed is the code of its errors.
func (a *Authorization) parseCredential(credential string, malformed apierror.Code) error {
	var err error
	a.SignedAt, err = time.Parse(awssign.TimestampLayout, a.timestamp)
	if err != nil {
		return malformed.Errorf("X-Amz-Date must have the form YYYYMMDDTHHMMSSZ")
	}
	a.AccessKey, a.scope, _ = strings.Cut(credential, "/")
	if a.AccessKey == "" || strings.Count(a.scope, "/") != 3 || !strings.HasSuffix(a.scope, awssign.ScopeSuffix) {
		return malformed.Errorf("the credential must have the form KEY/DATE/REGION%s", awssign.ScopeSuffix)
	}
	date, _, _ := strings.Cut(a.scope, "/")
	if date != a.timestamp[:awssign.DateLength] {
		return malformed.Errorf("the date in the credential differs from X-Amz-Date %s", a.timestamp)
	}
	return nil
}

// parseFields checks the fields that a header and a query share.
func (a *Authorization) parseFields(credential string, malformed apierror.Code) error {
	err := a.parseCredential(credential, malformed)
	if err != nil {
		return err
	}
	if !a.signsHeader("host") || strings.Count(a.signedHeaders, ";") >= maxSignedHeaders {
		return malformed.Errorf("the signed headers must include host and number at most %d", maxSignedHeaders)
	}
	// A repeated name would let a small request expand into a large canonical request.
	previousName := ""
	for name := range strings.SplitSeq(a.signedHeaders, ";") {
		if name <= previousName || name != strings.ToLower(name) {
			return malformed.Errorf("the signed headers must be distinct, lowercase and sorted")
		}
		previousName = name
	}
	return nil
}

func (a *Authorization) signsHeader(name string) bool {
	for signedName := range strings.SplitSeq(a.signedHeaders, ";") {
		if len(signedName) == len(name) && strings.EqualFold(signedName, name) {
			return true
		}
	}
	return false
}
