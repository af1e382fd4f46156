// Package chunked decodes the aws-chunked content encoding:
//
//	body    = { HEX-SIZE [";chunk-signature=" SIGNATURE] CRLF DATA CRLF }
//	          "0" [";chunk-signature=" SIGNATURE] CRLF [trailer] CRLF
//	trailer = NAME ":" VALUE CRLF ["x-amz-trailer-signature:" SIGNATURE CRLF]
package chunked

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

const (
	maxLineBytes = 512
	// maxTrailerLines includes the blank lines that some clients add.
	maxTrailerLines      = 6
	trailerSignatureName = "x-amz-trailer-signature"
)

// Reader streams the decoded bytes in constant memory. A chunk is delivered
// before its signature is checked, so the bytes are authentic only once Read has
// returned io.EOF.
type Reader struct {
	source      *bufio.Reader
	signer      *sigv4.ChunkSigner
	trailerName string

	trailerValue string
	// The current chunk.
	remainingBytes int64
	signature      string
	hash           hash.Hash
	isInChunk      bool

	err error
}

// NewReader decodes source. signer is nil for unsigned chunks. trailerName is
// the lowercase name of the one trailer that the body must carry, or empty.
func NewReader(source io.Reader, signer *sigv4.ChunkSigner, trailerName string) *Reader {
	reader := &Reader{source: bufio.NewReaderSize(source, maxLineBytes), signer: signer, trailerName: trailerName}
	if signer != nil {
		reader.hash = sha256.New()
	}
	return reader
}

// TrailerValue returns the trailer's value once Read has returned io.EOF.
func (r *Reader) TrailerValue() string { return r.trailerValue }

func (r *Reader) Read(destination []byte) (int, error) {
	if r.err == nil && r.remainingBytes == 0 {
		r.err = r.advanceChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(destination[:min(int64(len(destination)), r.remainingBytes)])
	r.remainingBytes -= int64(count)
	if r.signer != nil {
		r.hash.Write(destination[:count])
	}
	r.err = convertEOF(err)
	return count, r.err
}

// advanceChunk ends the current chunk and starts the next. It returns io.EOF after a valid end.
func (r *Reader) advanceChunk() error {
	if r.isInChunk {
		line, err := r.readLine()
		if err != nil {
			return convertEOF(err)
		} else if line != "" {
			return apierror.InvalidRequest.Errorf("an aws-chunked chunk is longer than its declared size")
		}
		err = r.verifyChunk()
		if err != nil {
			return err
		}
	}
	line, err := r.readLine()
	if err != nil {
		return convertEOF(err)
	}
	sizeText, signature, isSigned := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil || isSigned != (r.signer != nil) {
		return apierror.InvalidRequest.Errorf("the aws-chunked chunk header %.32q is malformed", line)
	}
	r.remainingBytes = int64(size)
	r.signature = signature
	r.isInChunk = true
	if size > 0 {
		return nil
	}
	err = r.verifyChunk()
	if err != nil {
		return err
	}
	return r.readTrailer()
}

func (r *Reader) verifyChunk() error {
	if r.signer == nil {
		return nil
	}
	defer r.hash.Reset()
	if !sigv4.AreEqual(r.signer.SignChunk(r.hash.Sum(nil)), r.signature) {
		return apierror.SignatureDoesNotMatch.Errorf("the signature of an aws-chunked chunk does not match its data")
	}
	return nil
}

// readTrailer consumes the rest of the body, and returns io.EOF if it is valid.
func (r *Reader) readTrailer() error {
	var signature string
	for range maxTrailerLines {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) && line == "" {
			return r.verifyTrailer(signature)
		} else if err != nil {
			return convertEOF(err)
		}
		name, value, _ := strings.Cut(line, ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case line == "":
		case name == r.trailerName && name != "" && r.trailerValue == "":
			r.trailerValue = value
		case name == trailerSignatureName && r.signer != nil && signature == "":
			signature = value
		default:
			return apierror.MalformedTrailer.Errorf(
				"the trailer %.64q is repeated or not declared in x-amz-trailer", name,
			)
		}
	}
	return apierror.MalformedTrailer.Errorf("the trailer has %d lines or more", maxTrailerLines)
}

func (r *Reader) verifyTrailer(signature string) error {
	if r.trailerName == "" {
		return io.EOF
	}
	if r.trailerValue == "" {
		return apierror.MalformedTrailer.Errorf("the body lacks the declared trailer %q", r.trailerName)
	}
	if r.signer != nil {
		digest := sha256.Sum256([]byte(r.trailerName + ":" + r.trailerValue + "\n"))
		if !sigv4.AreEqual(r.signer.SignTrailer(digest[:]), signature) {
			return apierror.SignatureDoesNotMatch.Errorf("the trailer's signature does not match its value")
		}
	}
	return io.EOF
}

// readLine returns the next line without its terminator, or the unterminated rest with an error.
func (r *Reader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", apierror.InvalidRequest.Errorf("a line of the aws-chunked framing exceeds %d bytes", maxLineBytes)
	}
	return strings.TrimSuffix(strings.TrimSuffix(string(line), "\n"), "\r"), err
}

// convertEOF keeps a premature end from looking like the end of the content.
func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return apierror.IncompleteBody.Errorf("the aws-chunked body ends before its final chunk and trailer")
	}
	return err
}
