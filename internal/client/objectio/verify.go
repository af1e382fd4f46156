package objectio

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// objectVerifier checks a whole read against the object's checksum. The blocks
// are verified already, so this guards against a wrong decoding or order of stripes.
type objectVerifier struct {
	hasher xxh3.Hasher
	// parts holds the unfinished parts. The size of the first counts its remaining bytes.
	parts []PartInfo
}

// newObjectVerifier returns nil for a multipart object whose parts were not looked up.
func newObjectVerifier(info ObjectInfo) *objectVerifier {
	switch {
	case info.PartCount == 0:
		return &objectVerifier{parts: []PartInfo{{Number: 1, Size: info.Size, Checksum: info.Checksum}}}
	case len(info.Parts) == 0:
		return nil
	}
	return &objectVerifier{parts: append([]PartInfo(nil), info.Parts...)}
}

// verifyNext hashes the next bytes. It fails on the last bytes of a part, before they are delivered.
func (v *objectVerifier) verifyNext(data []byte) error {
	for len(data) > 0 {
		if len(v.parts) == 0 {
			return fmt.Errorf("%w: the content is longer than its parts", ErrChecksumMismatch)
		}
		part := &v.parts[0]
		length := min(int64(len(data)), part.Size)
		_, _ = v.hasher.Write(data[:length]) // It never fails.
		data, part.Size = data[length:], part.Size-length
		if part.Size > 0 {
			break
		}
		actual := Checksum(v.hasher.Sum128().Bytes())
		if actual != part.Checksum {
			return fmt.Errorf(
				"%w: part %d has checksum %s, expected %s", ErrChecksumMismatch, part.Number, actual, part.Checksum,
			)
		}
		v.hasher.Reset()
		v.parts = v.parts[1:]
	}
	return nil
}

// verifyInlineData checks an inline object, which has no block checksums.
func verifyInlineData(info ObjectInfo, data []byte) error {
	actual := Checksum(xxh3.Hash128(data).Bytes())
	if info.PartCount == 0 && actual != info.Checksum {
		return fmt.Errorf("%w: the content has checksum %s, expected %s", ErrChecksumMismatch, actual, info.Checksum)
	}
	return nil
}
