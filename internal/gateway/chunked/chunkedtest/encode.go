// Package chunkedtest produces aws-chunked bodies for tests.
package chunkedtest

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

// Encode frames data in chunks of chunkSize bytes. signer is nil for unsigned
// chunks. trailer has the form "name:value", or is empty.
func Encode(data []byte, chunkSize int, signer *sigv4.ChunkSigner, trailer string) []byte {
	var body []byte
	appendHeader := func(chunk []byte) {
		body = fmt.Appendf(body, "%x", len(chunk))
		if signer != nil {
			digest := sha256.Sum256(chunk)
			body = fmt.Appendf(body, ";chunk-signature=%s", signer.SignChunk(digest[:]))
		}
		body = append(body, "\r\n"...)
	}
	for chunk := range slices.Chunk(data, chunkSize) {
		appendHeader(chunk)
		body = append(append(body, chunk...), "\r\n"...)
	}
	appendHeader(nil)
	if trailer != "" {
		body = append(body, trailer+"\r\n"...)
		if signer != nil {
			digest := sha256.Sum256([]byte(trailer + "\n"))
			body = fmt.Appendf(body, "x-amz-trailer-signature:%s\r\n", signer.SignTrailer(digest[:]))
		}
	}
	return append(body, "\r\n"...)
}
