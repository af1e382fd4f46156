// Package sigv4 signs and verifies S3 requests with AWS Signature Version 4. It also verifies Version 2.
package sigv4

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
)

// DefaultRegion is the region that clients assume without any configuration.
const DefaultRegion = "us-east-1"

// Values of X-Amz-Content-Sha256.
const (
	EmptyPayloadHash         = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	UnsignedPayload          = "UNSIGNED-PAYLOAD"
	StreamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	StreamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	StreamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

const (
	algorithm         = "AWS4-HMAC-SHA256"
	timestampLayout   = "20060102T150405Z"
	dateLength        = len("20060102")
	scopeSuffix       = "/s3/aws4_request"
	dateHeader        = "X-Amz-Date"
	payloadHashHeader = "X-Amz-Content-Sha256"
	signatureQuery    = "X-Amz-Signature"
)

// signingKey is derived from a secret for one date and region.
type signingKey struct {
	scope string
	// macs holds keyed hashes, whose Reset saves two of the six SHA-256 blocks of a signature.
	macs sync.Pool
}

type keyedHash struct {
	hash.Hash
	// text is reused, because a slice that is passed to an interface cannot stay on the stack.
	text []byte
}

func deriveKeyBytes(secret, date, region string) []byte {
	key := []byte("AWS4" + secret)
	for _, element := range []string{date, region, "s3", "aws4_request"} {
		key = computeHMAC(key, []byte(element))
	}
	return key
}

func deriveKey(secret, date, region string) *signingKey {
	key := deriveKeyBytes(secret, date, region)
	return &signingKey{scope: date + "/" + region + scopeSuffix, macs: sync.Pool{New: func() any {
		return &keyedHash{Hash: hmac.New(sha256.New, key)}
	}}}
}

// sign returns the hexadecimal signature of a string to sign that ends with the digest.
// middleLines is empty or ends with a newline.
func (k *signingKey) sign(algorithmName, timestamp, middleLines string, digest []byte) string {
	mac := k.macs.Get().(*keyedHash)
	defer k.macs.Put(mac)
	text := mac.text[:0]
	for _, line := range []string{algorithmName, timestamp, k.scope} {
		text = append(append(text, line...), '\n')
	}
	mac.text = hex.AppendEncode(append(text, middleLines...), digest)
	mac.Reset()
	mac.Write(mac.text)
	return string(hex.AppendEncode(make([]byte, 0, 2*sha256.Size), mac.Sum(mac.text[:0])))
}

func computeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// hashCanonicalRequest returns the digest that a request's signature covers.
// signedHeaders holds lowercase names separated by semicolons.
func hashCanonicalRequest(
	request *http.Request, escapedPath string, query url.Values, signedHeaders, payloadHash string,
) []byte {
	text := make([]byte, 0, 1024)
	text = append(append(text, request.Method...), '\n')
	text = append(append(text, cmp.Or(escapedPath, "/")...), '\n')
	text = append(appendCanonicalQuery(text, query), '\n')
	for name := range strings.SplitSeq(signedHeaders, ";") {
		text = append(append(text, name...), ':')
		text = append(appendHeaderValues(text, request, name), '\n')
	}
	text = append(append(append(text, '\n'), signedHeaders...), '\n')
	digest := sha256.Sum256(append(text, payloadHash...))
	return digest[:]
}

func appendCanonicalQuery(text []byte, query url.Values) []byte {
	var pairs [][2]string
	for name, values := range query {
		if name == signatureQuery {
			continue
		}
		for _, value := range values {
			pairs = append(pairs, [2]string{escape(name, false), escape(value, false)})
		}
	}
	slices.SortFunc(pairs, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	for index, pair := range pairs {
		if index > 0 {
			text = append(text, '&')
		}
		text = append(append(append(text, pair[0]...), '='), pair[1]...)
	}
	return text
}

// appendHeaderValues appends a header's values, trimmed and with runs of blanks collapsed.
func appendHeaderValues(text []byte, request *http.Request, name string) []byte {
	var values []string
	switch name { // net/http moves these two out of the header map.
	case "host":
		return append(text, cmp.Or(request.Host, request.URL.Host)...)
	case "transfer-encoding":
		values = request.TransferEncoding
	case "x-amz-date": // Every request signs these two, and canonicalizing a name allocates.
		values = request.Header[dateHeader]
	case "x-amz-content-sha256":
		values = request.Header[payloadHashHeader]
	default:
		values = request.Header.Values(name)
	}
	for index, value := range values {
		if index > 0 {
			text = append(text, ',')
		}
		isAfterBlank := false
		for _, character := range []byte(strings.Trim(value, " \t")) {
			isBlank := character == ' ' || character == '\t'
			if !isBlank {
				text = append(text, character)
			} else if !isAfterBlank {
				text = append(text, ' ')
			}
			isAfterBlank = isBlank
		}
	}
	return text
}

// EscapePath percent-encodes every byte of path except slashes and RFC 3986's unreserved characters.
func EscapePath(path string) string { return escape(path, true) }

func escape(text string, keepSlashes bool) string {
	escaped := make([]byte, 0, 128)
	for _, character := range []byte(text) {
		switch {
		case 'a' <= character && character <= 'z', 'A' <= character && character <= 'Z',
			'0' <= character && character <= '9',
			character == '-', character == '_', character == '.', character == '~', character == '/' && keepSlashes:
			escaped = append(escaped, character)
		default:
			const digits = "0123456789ABCDEF"
			escaped = append(escaped, '%', digits[character>>4], digits[character&0xf])
		}
	}
	if len(escaped) == len(text) {
		return text
	}
	return string(escaped)
}
