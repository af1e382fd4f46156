// Package awssign computes AWS Signature Version 4 for S3. The client presigns URLs with it, and the gateway's
// package sigv4 verifies requests.
package awssign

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

// Elements of a signed request.
const (
	UnsignedPayload   = "UNSIGNED-PAYLOAD"
	Algorithm         = "AWS4-HMAC-SHA256"
	TimestampLayout   = "20060102T150405Z"
	DateLength        = len("20060102")
	ScopeSuffix       = "/s3/aws4_request"
	DateHeader        = "X-Amz-Date"
	PayloadHashHeader = "X-Amz-Content-Sha256"
	SignatureQuery    = "X-Amz-Signature"
)

// SigningKey is derived from a secret for one date and region.
type SigningKey struct {
	Scope string
	// macs holds keyed hashes, whose Reset saves two of the six SHA-256 blocks of a signature.
	macs sync.Pool
}

type keyedHash struct {
	hash.Hash
	// text is reused, because a slice that is passed to an interface cannot stay on the stack.
	text []byte
}

// DeriveKeyBytes returns the HMAC key of a secret for one date and region.
func DeriveKeyBytes(secret, date, region string) []byte {
	key := []byte("AWS4" + secret)
	for _, element := range []string{date, region, "s3", "aws4_request"} {
		key = ComputeHMAC(key, []byte(element))
	}
	return key
}

// DeriveKey is DeriveKeyBytes for repeated use.
func DeriveKey(secret, date, region string) *SigningKey {
	key := DeriveKeyBytes(secret, date, region)
	return &SigningKey{Scope: date + "/" + region + ScopeSuffix, macs: sync.Pool{New: func() any {
		return &keyedHash{Hash: hmac.New(sha256.New, key)}
	}}}
}

// Sign returns the hexadecimal signature of a string to sign that ends with the digest.
// middleLines is empty or ends with a newline.
func (k *SigningKey) Sign(algorithmName, timestamp, middleLines string, digest []byte) string {
	mac := k.macs.Get().(*keyedHash)
	defer k.macs.Put(mac)
	text := mac.text[:0]
	for _, line := range []string{algorithmName, timestamp, k.Scope} {
		text = append(append(text, line...), '\n')
	}
	mac.text = hex.AppendEncode(append(text, middleLines...), digest)
	mac.Reset()
	mac.Write(mac.text)
	return string(hex.AppendEncode(make([]byte, 0, 2*sha256.Size), mac.Sum(mac.text[:0])))
}

// ComputeHMAC returns the HMAC-SHA256 of message.
func ComputeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// HashCanonicalRequest returns the digest that a request's signature covers.
// signedHeaders holds lowercase names separated by semicolons.
func HashCanonicalRequest(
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
		if name == SignatureQuery {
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
		values = request.Header[DateHeader]
	case "x-amz-content-sha256":
		values = request.Header[PayloadHashHeader]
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
