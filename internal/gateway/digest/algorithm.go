// Package digest computes the checksums that S3 clients declare.
package digest

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/curlew-genomics/cpstore/internal/base/crc"
)

// Algorithm is a value of x-amz-checksum-algorithm.
type Algorithm struct {
	Name string
	// Header is the lowercase name of the header or trailer that carries a checksum.
	Header string
	New    func() hash.Hash
	// polynomial is bit-reversed, and 0 for an algorithm that is not a CRC.
	polynomial uint64
}

// The supported algorithms.
var (
	CRC32  = &Algorithm{"CRC32", "x-amz-checksum-crc32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE}
	CRC32C = &Algorithm{"CRC32C", "x-amz-checksum-crc32c", func() hash.Hash {
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	}, crc32.Castagnoli}
	CRC64NVME = &Algorithm{"CRC64NVME", "x-amz-checksum-crc64nvme", func() hash.Hash {
		return crc64nvme.New()
	}, crc64nvme.NVME}
	SHA1   = &Algorithm{"SHA1", "x-amz-checksum-sha1", sha1.New, 0}
	SHA256 = &Algorithm{"SHA256", "x-amz-checksum-sha256", sha256.New, 0}

	Algorithms = []*Algorithm{CRC32, CRC32C, CRC64NVME, SHA1, SHA256}
)

// FindAlgorithm returns the algorithm with the given Name or Header, in any case, or nil.
func FindAlgorithm(name string) *Algorithm {
	for _, algorithm := range Algorithms {
		if strings.EqualFold(name, algorithm.Name) || strings.EqualFold(name, algorithm.Header) {
			return algorithm
		}
	}
	return nil
}

// IsCRC reports whether ComputeFullObject accepts the algorithm.
func (a *Algorithm) IsCRC() bool { return a.polynomial != 0 }

// Encode returns a checksum in the form that S3 transmits.
func Encode(sum []byte) string { return base64.StdEncoding.EncodeToString(sum) }

// Part is the encoded checksum of one part of a multipart upload, and the part's size.
type Part struct {
	Checksum string
	Size     int64
}

// ComputeComposite returns the checksum of the parts' checksums, followed by "-" and the part count.
func (a *Algorithm) ComputeComposite(parts []Part) (string, error) {
	composite := a.New()
	for _, part := range parts {
		sum, err := decode(part.Checksum, composite.Size())
		if err != nil {
			return "", err
		}
		composite.Write(sum)
	}
	return fmt.Sprintf("%s-%d", Encode(composite.Sum(nil)), len(parts)), nil
}

// ComputeFullObject returns the CRC of the concatenated parts without reading them.
func (a *Algorithm) ComputeFullObject(parts []Part) (string, error) {
	size := a.New().Size()
	var combined uint64
	for _, part := range parts {
		sum, err := decode(part.Checksum, size)
		if err != nil {
			return "", err
		}
		partCRC := binary.BigEndian.Uint64(append(make([]byte, 8-size), sum...))
		combined = crc.CombineValues(a.polynomial, combined, partCRC, part.Size)
	}
	return Encode(binary.BigEndian.AppendUint64(nil, combined)[8-size:]), nil
}

func decode(encoded string, size int) ([]byte, error) {
	sum, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(sum) != size {
		return nil, fmt.Errorf("part checksum %.64q is not the base64 encoding of %d bytes", encoded, size)
	}
	return sum, nil
}
