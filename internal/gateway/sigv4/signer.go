package sigv4

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Signer signs requests with one credential. It is safe for concurrent use.
type Signer struct {
	accessKey, secretKey, region string
	cachedKey                    atomic.Pointer[signingKey]
}

// NewSigner returns a Signer for the S3 service in region.
func NewSigner(accessKey, secretKey, region string) *Signer {
	return &Signer{accessKey: accessKey, secretKey: secretKey, region: region}
}

// Sign sets the Authorization, X-Amz-Date and X-Amz-Content-Sha256 headers. The
// signature covers the host and every header in request.Header. payloadHash is
// the body's hexadecimal SHA-256 or a constant such as UnsignedPayload.
// request.URL.Path holds the unescaped path; Sign sets RawPath to its canonical encoding.
//
// The result signs the chunks of a StreamingSigned body; other callers ignore it.
func (s *Signer) Sign(request *http.Request, payloadHash string, now time.Time) ChunkSigner {
	timestamp := now.UTC().Format(timestampLayout)
	key := s.cachedKey.Load()
	if key == nil || !strings.HasPrefix(key.scope, timestamp[:dateLength]) {
		key = deriveKey(s.secretKey, timestamp[:dateLength], s.region)
		s.cachedKey.Store(key)
	}
	request.URL.RawPath = EscapePath(request.URL.Path)
	request.Header.Del("Authorization")
	request.Header.Set(dateHeader, timestamp)
	request.Header.Set(payloadHashHeader, payloadHash)
	names := append(make([]string, 0, 8), "host")
	for name := range request.Header {
		names = append(names, strings.ToLower(name))
	}
	slices.Sort(names)
	signedHeaders := strings.Join(names, ";")
	signature := key.sign(
		algorithm, timestamp, "",
		hashCanonicalRequest(request, request.URL.RawPath, request.URL.Query(), signedHeaders, payloadHash),
	)
	request.Header.Set("Authorization",
		algorithm+" Credential="+s.accessKey+"/"+key.scope+", SignedHeaders="+signedHeaders+", Signature="+signature)
	return ChunkSigner{key: key, timestamp: timestamp, previousSignature: signature}
}

// ChunkSigner computes the chain of signatures of an aws-chunked body, which starts at the request's signature.
type ChunkSigner struct {
	key               *signingKey
	timestamp         string
	previousSignature string
}

// SignChunk returns the signature of the next chunk, given its SHA-256.
func (c *ChunkSigner) SignChunk(digest []byte) string {
	c.previousSignature = c.key.sign(
		algorithm+"-PAYLOAD", c.timestamp, c.previousSignature+"\n"+EmptyPayloadHash+"\n", digest,
	)
	return c.previousSignature
}

// SignTrailer returns the signature of the trailer, given the SHA-256 of its "name:value\n" lines.
func (c *ChunkSigner) SignTrailer(digest []byte) string {
	return c.key.sign(algorithm+"-TRAILER", c.timestamp, c.previousSignature+"\n", digest)
}
