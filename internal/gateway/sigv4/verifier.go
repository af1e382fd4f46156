package sigv4

import (
	"crypto/subtle"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/awssign"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// Limits on the age of a signature.
const (
	MaxClockSkew        = 15 * time.Minute
	MaxPresignedSeconds = awssign.MaxPresignedSeconds
)

// maxCachedKeys bounds the cache of signing keys, which is emptied when full.
const maxCachedKeys = 16 << 10

// maxRegionBytes bounds the size of a cached key.
const maxRegionBytes = 64

var errSignatureMismatch = apierror.SignatureDoesNotMatch.Errorf(
	"the signature does not match the request; check the secret key")

type cacheKey struct{ secret, scope string }

// Verifier checks signatures for any region, since a secret is valid in one cluster only.
// It is safe for concurrent use.
type Verifier struct {
	mutex sync.RWMutex
	// keys holds only keys that have verified a signature.
	keys map[cacheKey]*awssign.SigningKey
}

// NewVerifier returns a Verifier with an empty cache.
func NewVerifier() *Verifier {
	return &Verifier{keys: map[cacheKey]*awssign.SigningKey{}}
}

// Verify checks that the holder of secret signed the request, that the signature
// is valid at now, and that it covers every x-amz-* header. It does not read the
// body: the caller checks it against PayloadHash, or with the returned ChunkSigner.
func (v *Verifier) Verify(
	request *http.Request, query url.Values, authorization *Authorization, secret string, now time.Time,
) (ChunkSigner, error) {
	err := authorization.CheckTime(now)
	if err != nil {
		return ChunkSigner{}, err
	}
	if authorization.encodedPolicy != "" {
		return ChunkSigner{}, verifyPolicySignature(authorization, secret)
	}
	if authorization.isVersion2 {
		return ChunkSigner{}, verifyVersion2(request, query, authorization, secret)
	}
	err = checkClaims(request, query, authorization)
	if err != nil {
		return ChunkSigner{}, err
	}
	v.mutex.RLock()
	key, isCached := v.keys[cacheKey{secret, authorization.scope}]
	v.mutex.RUnlock()
	if !isCached {
		key = awssign.DeriveKey(secret, authorization.timestamp[:awssign.DateLength], authorization.getRegion())
	}
	isSignedPath := func(escapedPath string) bool {
		digest := awssign.HashCanonicalRequest(
			request, escapedPath, query, authorization.signedHeaders, authorization.PayloadHash,
		)
		return AreEqual(key.Sign(awssign.Algorithm, authorization.timestamp, "", digest), authorization.signature)
	}
	// Some clients sign the path as they send it. Both encodings decode to the same key.
	if !isSignedPath(EscapePath(request.URL.Path)) && !isSignedPath(request.URL.EscapedPath()) {
		return ChunkSigner{}, errSignatureMismatch
	}
	if !isCached {
		v.mutex.Lock()
		if len(v.keys) >= maxCachedKeys {
			clear(v.keys)
		}
		v.keys[cacheKey{secret, key.Scope}] = key
		v.mutex.Unlock()
	}
	return ChunkSigner{key: key, timestamp: authorization.timestamp, previousSignature: authorization.signature}, nil
}

func (a *Authorization) getRegion() string {
	return strings.TrimSuffix(a.scope[awssign.DateLength+1:], awssign.ScopeSuffix)
}

func checkClaims(request *http.Request, query url.Values, authorization *Authorization) error {
	if len(authorization.getRegion()) > maxRegionBytes {
		return apierror.AuthorizationHeaderMalformed.Errorf("the region has more than %d bytes", maxRegionBytes)
	}
	for name := range request.Header {
		// The payload hash is part of the canonical request even when it is not listed.
		if !strings.HasPrefix(name, "X-Amz-") || (name == awssign.PayloadHashHeader) {
			continue
		}
		if !authorization.signsHeader(name) && !hasHeaderParameter(query, name) {
			return apierror.AccessDenied.Errorf("the header %.128q is not signed", strings.ToLower(name))
		}
	}
	return nil
}

// CheckTime returns an error unless the signature is valid at now.
func (a *Authorization) CheckTime(now time.Time) error {
	age := now.Sub(a.SignedAt)
	switch {
	case age < -MaxClockSkew, (age > MaxClockSkew) && !a.IsPresigned:
		return apierror.RequestTimeTooSkewed.Errorf(
			"the request time %s differs from the server time %s by more than %s",
			a.SignedAt.UTC().Format(awssign.TimestampLayout), now.UTC().Format(awssign.TimestampLayout), MaxClockSkew)
	case a.IsPresigned && now.After(a.expiresAt):
		return apierror.AccessDenied.Errorf("the presigned URL has expired")
	case a.IsVersion2URL() && (a.expiresAt.Sub(now) > MaxPresignedSeconds*time.Second+MaxClockSkew):
		return apierror.AccessDenied.Errorf(
			"Expires is %s, expected at most %d seconds after the server time", a.timestamp, MaxPresignedSeconds)
	}
	return nil
}

// AreEqual compares two signatures in constant time.
func AreEqual(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
