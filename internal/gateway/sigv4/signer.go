package sigv4

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/awssign"
)

// Signer signs requests with one credential. It is safe for concurrent use.
type Signer struct {
	credential awssign.Credential
	cachedKey  atomic.Pointer[awssign.SigningKey]
}

// NewSigner returns a Signer for the S3 service in region.
func NewSigner(accessKey, secretKey, region string) *Signer {
	return &Signer{credential: awssign.Credential{AccessKey: accessKey, SecretKey: secretKey, Region: region}}
}

// Sign sets the Authorization, X-Amz-Date and X-Amz-Content-Sha256 headers. The
// signature covers the host and every header in request.Header. payloadHash is
// the body's hexadecimal SHA-256 or a constant such as UnsignedPayload.
// request.URL.Path holds the unescaped path; Sign sets RawPath to its canonical encoding.
//
// The result signs the chunks of a StreamingSigned body; other callers ignore it.
func (s *Signer) Sign(request *http.Request, payloadHash string, now time.Time) ChunkSigner {
	timestamp := now.UTC().Format(awssign.TimestampLayout)
	key := s.cachedKey.Load()
	if key == nil || !strings.HasPrefix(key.Scope, timestamp[:awssign.DateLength]) {
		key = awssign.DeriveKey(s.credential.SecretKey, timestamp[:awssign.DateLength], s.credential.Region)
		s.cachedKey.Store(key)
	}
	request.URL.RawPath = EscapePath(request.URL.Path)
	request.Header.Del("Authorization")
	request.Header.Set(awssign.DateHeader, timestamp)
	request.Header.Set(awssign.PayloadHashHeader, payloadHash)
	names := append(make([]string, 0, 8), "host")
	for name := range request.Header {
		names = append(names, strings.ToLower(name))
	}
	slices.Sort(names)
	signedHeaders := strings.Join(names, ";")
	signature := key.Sign(
		awssign.Algorithm, timestamp, "",
		awssign.HashCanonicalRequest(request, request.URL.RawPath, request.URL.Query(), signedHeaders, payloadHash),
	)
	request.Header.Set("Authorization",
		awssign.Algorithm+" Credential="+s.credential.AccessKey+"/"+key.Scope+
			", SignedHeaders="+signedHeaders+", Signature="+signature)
	return ChunkSigner{key: key, timestamp: timestamp, previousSignature: signature}
}

// ChunkSigner computes the chain of signatures of an aws-chunked body, which starts at the request's signature.
type ChunkSigner struct {
	key               *awssign.SigningKey
	timestamp         string
	previousSignature string
}

// SignChunk returns the signature of the next chunk, given its SHA-256.
func (c *ChunkSigner) SignChunk(digest []byte) string {
	c.previousSignature = c.key.Sign(
		awssign.Algorithm+"-PAYLOAD", c.timestamp, c.previousSignature+"\n"+EmptyPayloadHash+"\n", digest,
	)
	return c.previousSignature
}

// SignTrailer returns the signature of the trailer, given the SHA-256 of its "name:value\n" lines.
func (c *ChunkSigner) SignTrailer(digest []byte) string {
	return c.key.Sign(awssign.Algorithm+"-TRAILER", c.timestamp, c.previousSignature+"\n", digest)
}
