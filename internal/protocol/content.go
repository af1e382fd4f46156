package protocol

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// HasSameContent reports whether two objects are known to have the same bytes. The checksum of a multipart
// object depends on its part boundaries, so the weaker CRC decides for it, unless a writer has recorded none.
func (o *Object) HasSameContent(other *Object) bool {
	hasCRCs := (o.Crc64 != 0) && (other.Crc64 != 0)
	switch {
	case hasCRCs && (o.Crc64 != other.Crc64):
		return false
	case (o.Size != other.Size) || (len(o.Checksum) == 0) || (len(other.Checksum) == 0):
		return false
	case (o.Size == 0) || bytes.Equal(o.Checksum, other.Checksum):
		return true
	}
	hasParts := (o.PartCount > 0) || (other.PartCount > 0)
	return hasParts && hasCRCs
}

// HasSameChecksum reports whether the checksums show, without the CRCs, that two objects of one size have the same
// bytes. They cannot if the objects have different part boundaries.
func (o *Object) HasSameChecksum(other *Object) bool {
	return (o.Size == 0) || bytes.Equal(o.computeMultipartChecksum(), other.computeMultipartChecksum())
}

// computeMultipartChecksum treats an object without parts as one with a single part.
func (o *Object) computeMultipartChecksum() []byte {
	if o.PartCount > 0 {
		return o.Checksum
	}
	sum := xxh3.Hash128(o.Checksum).Bytes()
	return sum[:]
}
