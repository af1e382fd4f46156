package gateway

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

const (
	// partSourceKey is the entry of a copied part's system metadata that holds its partSource.
	// With the longest checksum, the entry fits the 160 bytes of a part's attributes.
	partSourceKey = "cpstore-source"
	// partSourceFormat starts with its format version.
	partSourceFormat = "1 %x %x %x %t"
)

// partSource identifies the object that a part was copied from.
type partSource struct {
	// nameHash covers the bucket name, the key, and any version ID with fixed content that the request named.
	nameHash uint64
	version  uint64
	// contentHash is equal for two versions with the same bytes and part boundaries.
	contentHash uint64
	isRange     bool
}

func encodePartSource(source client.ObjectInfo, requestedID client.VersionID, isRange bool) string {
	nameHash := xxh3.HashString(source.Bucket + "/" + source.Key)
	if hasFixedContent(requestedID) {
		nameHash = xxh3.HashStringSeed(requestedID.String(), nameHash)
	}
	contentHash := binary.BigEndian.Uint64(source.Checksum[:])
	return fmt.Sprintf(partSourceFormat, nameHash, source.Version, contentHash, isRange)
}

func decodePartSource(text string) (source partSource, err error) {
	_, err = fmt.Sscanf(text, partSourceFormat, &source.nameHash, &source.version, &source.contentHash, &source.isRange)
	return source, err
}

// checkPartSources refuses parts that combine a range of a key with another content of that key.
// Whole versions of one key may be concatenated.
func checkPartSources(parts []client.PartInfo) error {
	type copiedPart struct {
		partSource
		number int
	}
	var copiedParts []copiedPart
	rangesByName := map[uint64]copiedPart{}
	for _, part := range parts {
		text, isCopied := part.SystemMetadata[partSourceKey]
		if !isCopied {
			continue
		}
		source, err := decodePartSource(text)
		if err != nil {
			return fmt.Errorf("the source %q of part %d is not in format version 1: %w", text, part.Number, err)
		}
		copiedParts = append(copiedParts, copiedPart{source, part.Number})
		if source.isRange {
			rangesByName[source.nameHash] = copiedPart{source, part.Number}
		}
	}
	for _, part := range copiedParts {
		other, hasRange := rangesByName[part.nameHash]
		if hasRange && other.contentHash != part.contentHash {
			return apierror.InvalidPart.Errorf(
				"the source was overwritten during the copy: part %d is from version %d, and part %d from version %d",
				part.number, part.version, other.number, other.version)
		}
	}
	return nil
}
