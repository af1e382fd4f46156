package mirror

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// stampName is the metadata entry of a stamp: system metadata in a cluster, and user metadata in an S3 store.
const stampName = objectio.MirrorStampName

// layoutName is the user metadata entry that binds a stamp to the content in an S3 store; see encodeLayout.
const layoutName = "cpstore-mirror-layout"

const (
	stampFormat     = "1 %x %d %x %x %t"
	stampFieldCount = 6
)

// stamp records which version of which bucket an object is a copy of. The zero value is that of any other object.
type stamp struct {
	origin  uint64
	version uint64
	// checksum is that of the content. It is zero if the target stores that checksum itself.
	checksum    objectio.Checksum
	isImmutable bool
}

// computeOrigin identifies one incarnation of a bucket, and is never 0.
func computeOrigin(clusterID string, bucket objectio.BucketInfo) uint64 {
	return computeOriginAt(clusterID, bucket.Name, bucket.CreatedAt.UnixMilli())
}

func computeOriginAt(clusterID, bucket string, createdUnixMs int64) uint64 {
	return xxh3.HashString(fmt.Sprintf("%s/%s/%d", clusterID, bucket, createdUnixMs)) | 1
}

// getVersionAt returns the version, or 0 if the stamp names another origin.
func (s stamp) getVersionAt(origin uint64) uint64 {
	if s.origin != origin {
		return 0
	}
	return s.version
}

// computeBinding invalidates a stamp that a tool has copied to another key, or kept while it changed the size.
func computeBinding(info objectio.ObjectInfo) uint32 {
	return uint32(xxh3.HashStringSeed(info.Key, uint64(info.Size)))
}

func (s stamp) encode(info objectio.ObjectInfo) string {
	checksum := s.checksum[:]
	if s.checksum == (objectio.Checksum{}) {
		checksum = checksum[:1]
	}
	return fmt.Sprintf(stampFormat, s.origin, s.version, computeBinding(info), checksum, s.isImmutable)
}

// decodeStamp returns the zero stamp unless info has a valid one, and the mirror has made that version current.
func decodeStamp(info objectio.ObjectInfo) stamp {
	if objectio.IsRestoredVersion(info) {
		return stamp{}
	}
	text := info.SystemMetadata[stampName]
	if text == "" {
		text = info.UserMetadata[stampName]
	}
	fields := strings.Fields(text)
	if (len(fields) != stampFieldCount) || (fields[0] != "1") {
		return stamp{}
	}
	origin, originErr := strconv.ParseUint(fields[1], 16, 64)
	version, versionErr := strconv.ParseUint(fields[2], 10, 64)
	binding, bindingErr := strconv.ParseUint(fields[3], 16, 32)
	if (originErr != nil) || (versionErr != nil) || (bindingErr != nil) || (uint32(binding) != computeBinding(info)) {
		return stamp{}
	}
	s := stamp{origin: origin, version: version, isImmutable: fields[5] == "true"}
	if fields[4] != "00" {
		err := s.checksum.UnmarshalText([]byte(fields[4]))
		if (err != nil) || (hasContentChecksum(info) && (s.checksum != info.Checksum)) {
			return stamp{}
		}
	}
	return s
}

// hasContentChecksum reports whether info.Checksum is that of the content.
func hasContentChecksum(info objectio.ObjectInfo) bool { return info.PartCount == 0 }
