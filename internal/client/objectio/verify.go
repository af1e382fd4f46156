package objectio

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// objectVerifier checks a whole read against the object's checksum. The blocks
// are verified already, so this guards against a wrong decoding or order of stripes.
type objectVerifier struct {
	// hasher is nil while each part has arrived in one piece. It has over 1 KiB.
	hasher *xxh3.Hasher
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
		actual := v.hashPiece(data[:length], length == part.Size)
		data, part.Size = data[length:], part.Size-length
		if part.Size > 0 {
			break
		}
		if actual != part.Checksum {
			return fmt.Errorf(
				"%w: part %d has checksum %s, expected %s", ErrChecksumMismatch, part.Number, actual, part.Checksum,
			)
		}
		v.parts = v.parts[1:]
	}
	return nil
}

// hashPiece adds piece to the current part. If isLast, it ends the part and returns its checksum.
func (v *objectVerifier) hashPiece(piece []byte, isLast bool) Checksum {
	if v.hasher == nil {
		if isLast {
			return xxh3.Hash128(piece).Bytes()
		}
		v.hasher = xxh3.New()
	}
	_, _ = v.hasher.Write(piece) // It never fails.
	if !isLast {
		return Checksum{}
	}
	defer v.hasher.Reset()
	return v.hasher.Sum128().Bytes()
}

// verifyInlineData checks an inline object, which has no block checksums.
func verifyInlineData(info ObjectInfo, data []byte) error {
	actual := Checksum(xxh3.Hash128(data).Bytes())
	if info.PartCount == 0 && actual != info.Checksum {
		return fmt.Errorf("%w: the content has checksum %s, expected %s", ErrChecksumMismatch, actual, info.Checksum)
	}
	return nil
}
