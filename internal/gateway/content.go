package gateway

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"hash"
	"io"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/chunked"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
)

const unknownSize = -1

// sizeLimit is the largest accepted size, and the code for a larger one.
type sizeLimit struct {
	bytes int64
	code  apierror.Code
}

func (l sizeLimit) check(size int64) error {
	if size > l.bytes {
		return l.code.Errorf("the content exceeds the limit of %d bytes", l.bytes)
	}
	return nil
}

// content hashes a request body or a copy source while it streams to the store.
// Its bytes may be committed only after verify succeeds.
type content struct {
	ticket    *admissionTicket
	grants    keyGrants
	source    io.Reader
	size      int64 // as declared, or unknownSize
	limit     sizeLimit
	readBytes int64
	isAtEnd   bool
	// admittedBytes is the offset up to which the scheduler has admitted a large transfer.
	admittedBytes int64

	pipeline                          digest.Pipeline
	md5Hash, sha256Hash, checksumHash hash.Hash

	// What the client declared. Empty values are not checked.
	declaredMD5, declaredSHA256 []byte
	declared                    checksum
	// trailer supplies the declared checksum after the last byte.
	trailer *chunked.Reader
}

// newContent refuses a declared size above limit. The caller must call close.
func (c *call) newContent(source io.Reader, size int64, limit sizeLimit, declared checksum) (*content, error) {
	err := limit.check(size)
	if err != nil {
		return nil, err
	}
	err = c.ticket.admitTransfer(size)
	if err != nil {
		return nil, err
	}
	b := &content{
		ticket: &c.ticket, grants: c.grants, source: source, size: size, limit: limit, declared: declared,
		pipeline: digest.Pipeline{Slots: c.pipelineSlots},
	}
	b.md5Hash = b.pipeline.Add(md5.New())
	if declared.algorithm != nil {
		b.checksumHash = b.pipeline.Add(declared.algorithm.New())
	}
	return b, nil
}

func (b *content) close() { b.pipeline.Close() }

func (b *content) Read(destination []byte) (int, error) {
	if b.isAtEnd {
		return 0, io.EOF
	}
	if isLargeTransfer(b.size) && (b.readBytes != b.size) {
		destination = b.admitRead(destination)
	}
	err := b.grants.checkRevocation()
	if err != nil {
		return 0, err
	}
	count, err := b.source.Read(destination)
	b.readBytes += int64(count)
	b.isAtEnd = err == io.EOF //nolint:errorlint // A wrapped io.EOF is a failure.
	checkErr := b.limit.check(b.readBytes)
	if checkErr != nil {
		return 0, checkErr
	}
	if b.size != unknownSize && (b.readBytes > b.size || (b.isAtEnd && b.readBytes < b.size)) {
		return 0, apierror.IncompleteBody.Errorf("the content does not have the declared length of %d bytes", b.size)
	}
	b.pipeline.Write(destination[:count])
	return count, err
}

// admitRead waits for the scheduler at the start of each block, and ends destination at the end of the block.
func (b *content) admitRead(destination []byte) []byte {
	if b.readBytes == b.admittedBytes {
		b.ticket.admitBlock(uploadCostFactor * readBlockBytes)
		b.admittedBytes += readBlockBytes
	}
	return destination[:min(len(destination), int(b.admittedBytes-b.readBytes))]
}

// getStageSize returns the size in the convention of objectio.PutOptions.
func (b *content) getStageSize() int64 { return max(b.size, 0) }

// verify checks the fully read content against every declared digest, and returns its ETag and checksum.
func (b *content) verify() (objectio.CommitOptions, error) {
	if !b.isAtEnd {
		return objectio.CommitOptions{}, apierror.IncompleteBody.Errorf("the content was not read to its end")
	}
	b.pipeline.Close()
	md5Sum := b.md5Hash.Sum(nil)
	if b.declaredSHA256 != nil && !bytes.Equal(b.declaredSHA256, b.sha256Hash.Sum(nil)) {
		return objectio.CommitOptions{}, apierror.ContentSHA256Mismatch.Errorf(
			"the body does not match x-amz-content-sha256",
		)
	}
	if b.declaredMD5 != nil && !bytes.Equal(b.declaredMD5, md5Sum) {
		return objectio.CommitOptions{}, apierror.BadDigest.Errorf("the body does not match Content-MD5")
	}
	computed := checksum{algorithm: b.declared.algorithm}
	if computed.algorithm != nil {
		computed.value = digest.Encode(b.checksumHash.Sum(nil))
		if (b.declared.value != "" && b.declared.value != computed.value) ||
			(b.trailer != nil && b.trailer.TrailerValue() != computed.value) {
			return objectio.CommitOptions{}, apierror.BadDigest.Errorf(
				"the body does not match %s", computed.algorithm.Header,
			)
		}
	}
	return objectio.CommitOptions{
		ETag: hex.EncodeToString(md5Sum), SystemMetadata: computed.toMetadata(),
	}, b.grants.checkRevocation()
}
