package gateway

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/chunked"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

const payloadHashHeader = "X-Amz-Content-Sha256"

// openBody returns the decoded request body, in any of the five payload modes. The caller must call close.
func (c *call) openBody(declared checksum, limit sizeLimit) (*content, error) {
	header := c.request.Header
	mode, err := c.selectPayloadMode()
	if err != nil {
		return nil, err
	}
	trailerName := strings.ToLower(header.Get("X-Amz-Trailer"))
	hasTrailer := mode == sigv4.StreamingSignedTrailer || mode == sigv4.StreamingUnsignedTrailer
	if trailerName != "" && !hasTrailer {
		return nil, apierror.InvalidRequest.Errorf(
			"x-amz-trailer needs a value of x-amz-content-sha256 that ends in -TRAILER",
		)
	}
	if trailerName != "" && (declared.algorithm == nil || declared.algorithm.Header != trailerName) {
		return nil, apierror.NotImplemented.Errorf(
			"the trailer %.64q is not supported by %s", trailerName, c.operation.name,
		)
	}

	var source io.Reader = &timedBody{response: c.response}
	var decoder *chunked.Reader
	payloadHash := sigv4.UnsignedPayload
	switch mode {
	case sigv4.StreamingSigned, sigv4.StreamingSignedTrailer:
		decoder = chunked.NewReader(source, &c.chunkSigner, trailerName)
	case sigv4.StreamingUnsignedTrailer:
		decoder = chunked.NewReader(source, nil, trailerName)
	default:
		payloadHash = mode
	}
	if decoder != nil {
		source = decoder
	}
	size, err := c.parseBodySize(decoder != nil)
	if err != nil {
		return nil, err
	}

	body, err := c.newContent(source, size, limit, declared)
	if err != nil {
		return nil, err
	}
	if trailerName != "" {
		body.trailer = decoder
	}
	err = body.requireDigests(c.request.Header, payloadHash)
	if err != nil {
		body.close()
		return nil, err
	}
	return body, nil
}

// selectPayloadMode returns the value of x-amz-content-sha256. The signature of a presigned URL need not cover
// the header, which may then still declare a digest or unsigned chunks.
func (r *s3Request) selectPayloadMode() (string, error) {
	signed := r.authorization.PayloadHash
	declared := cmp.Or(r.request.Header.Get(payloadHashHeader), signed)
	hasSignedChunks := (declared == sigv4.StreamingSigned) || (declared == sigv4.StreamingSignedTrailer)
	switch {
	case (declared == signed) || (declared == sigv4.UnsignedPayload):
		return signed, nil
	case (signed == sigv4.UnsignedPayload) && !hasSignedChunks:
		return declared, nil
	}
	return "", apierror.InvalidArgument.Errorf(
		"x-amz-content-sha256 is %.80q, but the signature covers %.80q", declared, signed)
}

// requireDigests makes verify check the Content-MD5 in header and payloadHash, which is a SHA-256 digest
// or sigv4.UnsignedPayload. It must precede the first Read.
func (b *content) requireDigests(header http.Header, payloadHash string) (err error) {
	b.declaredMD5, err = parseContentMD5(header)
	if (err != nil) || (payloadHash == sigv4.UnsignedPayload) {
		return err
	}
	b.declaredSHA256, err = hex.DecodeString(payloadHash)
	if (err != nil) || (len(b.declaredSHA256) != sha256.Size) {
		return apierror.InvalidArgument.Errorf(
			"x-amz-content-sha256 is %.80q, expected a SHA-256 digest or a supported payload mode", payloadHash,
		)
	}
	b.sha256Hash = b.checksumHash
	if b.declared.algorithm != digest.SHA256 {
		b.sha256Hash = b.pipeline.Add(sha256.New())
	}
	return nil
}

// parseBodySize returns the declared size of the decoded body, or unknownSize.
func (r *s3Request) parseBodySize(isChunked bool) (int64, error) {
	text := r.request.Header.Get("X-Amz-Decoded-Content-Length")
	if text != "" {
		size, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return 0, apierror.InvalidArgument.Errorf(
				"x-amz-decoded-content-length is %.32q, expected a number of bytes", text,
			)
		}
		return int64(size), nil
	}
	if isChunked {
		return unknownSize, nil
	}
	return r.request.ContentLength, nil
}

// requireBodyFraming refuses a request that declares no body. net/http would
// treat it as empty, whatever bytes follow the header.
func (r *s3Request) requireBodyFraming() error {
	if r.request.ContentLength == 0 && r.request.Header.Get("Content-Length") == "" {
		return apierror.MissingContentLength.Errorf("the request needs Content-Length or Transfer-Encoding: chunked")
	}
	return nil
}

func parseContentMD5(header http.Header) ([]byte, error) {
	values := header["Content-Md5"]
	if len(values) == 0 {
		return nil, nil
	}
	sum, err := base64.StdEncoding.DecodeString(values[0])
	if err != nil || len(sum) != md5.Size || len(values) > 1 {
		return nil, apierror.InvalidDigest.Errorf("Content-MD5 must be the base64 encoding of %d bytes", md5.Size)
	}
	return sum, nil
}
