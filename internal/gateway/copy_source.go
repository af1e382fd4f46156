package gateway

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

const (
	// partSourceKey is the entry of a copied part's system metadata that holds its partSource.
	// With the longest checksum, the entry fits the 160 bytes of a part's attributes.
	partSourceKey = "cpstore-source"
	// partSourceFormat starts with its format version. Gateways before v0.4.0 neither write nor read its last field.
	partSourceFormat = "1 %x %x %x %t %x"
	// wholeCopyKey is an entry of an upload's system metadata. It records the result of startsWholeCopy.
	wholeCopyKey = "cpstore-copy"
)

// partSource identifies the object that a part was copied from.
type partSource struct {
	// nameHash covers the bucket name, the key, and any version ID with fixed content that the request named.
	nameHash uint64
	version  uint64
	// contentHash is equal for two versions with the same bytes and part boundaries.
	contentHash uint64
	isRange     bool
	flags       uint8
}

// Bits of partSource.flags.
const (
	// namesVersionFlag is the result of namesVersion.
	namesVersionFlag = 1 << iota
	// startsAtZeroFlag marks a range from offset 0.
	startsAtZeroFlag
	// needsSuccessorFlag marks a range that ends before the source does, from a client that copies whole objects.
	needsSuccessorFlag
	// currentOwnVersionFlag marks a numbered version that was the current one of the upload's own key.
	currentOwnVersionFlag
)

func hashObjectName(bucket, key string) uint64 { return xxh3.HashString(bucket + "/" + key) }

// namesVersion reports whether a copy selects a version that need not be current, so that it may restore old content.
func (c *call) namesVersion(selected copySource) bool {
	return hasFixedContent(selected.versionID) || ((selected.versionID != 0) && c.isVersioned(selected.bucket))
}

// findCurrentOwnVersion returns the current version of the request's own key, if selected names it by a numbered ID.
// Otherwise it returns 0. Such a copy restores nothing: mc names the version that its HEAD has returned.
// If that is no longer current, the error is the result of checkRestoration.
func (c *call) findCurrentOwnVersion(selected copySource) (uint64, error) {
	if (selected.bucket != c.bucket) || (selected.key != c.key) || !hasFixedContent(selected.versionID) {
		return 0, nil
	}
	current, err := c.Client.Stat(c.ctx, c.bucket, c.key)
	switch {
	case (err != nil) && !errors.Is(err, objectio.ErrNotFound):
		return 0, err
	case current.VersionID != selected.versionID:
		return 0, c.checkRestoration(selected.versionID)
	}
	return current.Version, nil
}

// pinNullSource extends the condition of a copy from the null version of the request's own key, which was read at
// sourceVersion. A put or a delete can destroy that version, so the copy must not commit after one.
func (c *call) pinNullSource(condition objectio.Condition, sourceVersion uint64) (objectio.Condition, error) {
	// The source is checked second, so it still existed while the key had the state that the condition requires.
	current, err := c.Client.Stat(c.ctx, c.bucket, c.key)
	if (err != nil) && !errors.Is(err, objectio.ErrNotFound) {
		return condition, err
	}
	null, err := c.Client.StatWithOptions(
		c.ctx, c.bucket, c.key, objectio.StatOptions{VersionID: objectio.NullVersionID},
	)
	if (err != nil) && !errors.Is(err, objectio.ErrNotFound) {
		return condition, err
	}
	if null.Version != sourceVersion {
		return condition, apierror.PreconditionFailed.Errorf("the null version was replaced or deleted during the copy")
	}
	condition.IfVersion = cmp.Or(condition.IfVersion, current.Version)
	condition.IfAbsent = condition.IfAbsent || (current.Version == 0)
	return condition, nil
}

// startsWholeCopy reports whether a CreateMultipartUpload starts the copy of a whole object. s3cmd then repeats the
// headers of a HEAD response. s3fs-fuse sends a metadata directive for chmod, chown and utime, but not for ftruncate.
func (r *s3Request) startsWholeCopy() bool {
	replacesMetadata := r.request.Header.Get("X-Amz-Metadata-Directive") == "REPLACE"
	return repeatsResponse(r.request.Header) || (replacesMetadata && isS3fsFuse(r.request.UserAgent()))
}

func isS3fsFuse(userAgent string) bool { return strings.HasPrefix(userAgent, "s3fs/") }

// copiesWholeObject reports whether the client's ranges are meant to cover the source. These clients may plan them
// from an earlier size than that of their last HEAD, so the range guard does not notice an overwrite in between.
func (r *s3Request) copiesWholeObject(selected copySource) bool {
	userAgent := r.request.UserAgent()
	if isS3fsFuse(userAgent) {
		// s3fs-fuse copies from another key only to rename it.
		return selected.isCopiedWhole || (selected.bucket != r.bucket) || (selected.key != r.key)
	}
	if findProduct(userAgent, "aiobotocore/") != "" {
		// s3fs has no product of its own. Another program on aiobotocore can pin the source to copy a prefix of it.
		return !hasFixedContent(selected.versionID) && !r.hasETagCondition(copySourceHeader+"-If-Match")
	}
	return selected.isCopiedWhole || strings.HasPrefix(userAgent, "rclone/") || (findS3Subcommand(userAgent) != "")
}

// encodePartSource describes a copy of the requested range of source. requested may be nil.
func (c *call) encodePartSource(source objectio.ObjectInfo, selected copySource, requested *objectio.Range) string {
	nameHash := hashObjectName(source.Bucket, source.Key)
	if hasFixedContent(selected.versionID) {
		nameHash = xxh3.HashStringSeed(selected.versionID.String(), nameHash)
	}
	var flags uint8
	if c.namesVersion(selected) {
		flags |= namesVersionFlag
	}
	if selected.currentVersion != 0 {
		flags |= currentOwnVersionFlag
	}
	isRange := requested != nil
	if isRange && (requested.Offset == 0) {
		flags |= startsAtZeroFlag
	}
	if isRange && (requested.Offset+requested.Length < source.Size) && c.copiesWholeObject(selected) {
		flags |= needsSuccessorFlag
	}
	contentHash := binary.BigEndian.Uint64(source.Checksum[:])
	version := cmp.Or(selected.currentVersion, source.Version)
	return fmt.Sprintf(partSourceFormat, nameHash, version, contentHash, isRange, flags)
}

// copiedPart is a part that UploadPartCopy has stored.
type copiedPart struct {
	partSource
	number int
}

// decodeCopiedParts returns those of parts that were copied.
func decodeCopiedParts(parts []objectio.PartInfo) ([]copiedPart, error) {
	var copiedParts []copiedPart
	for _, part := range parts {
		text, isCopied := part.SystemMetadata[partSourceKey]
		if !isCopied {
			continue
		}
		var source partSource
		// The suffix supplies the flags that an earlier gateway has omitted.
		_, err := fmt.Sscanf(text+" 0", partSourceFormat,
			&source.nameHash, &source.version, &source.contentHash, &source.isRange, &source.flags)
		if err != nil {
			return nil, fmt.Errorf("the source %q of part %d is not in format version 1: %w", text, part.Number, err)
		}
		copiedParts = append(copiedParts, copiedPart{source, part.Number})
	}
	return copiedParts, nil
}

// checkCopiedParts refuses parts that mix or truncate their source. It returns condition, extended
// so that a copy of a key onto itself restores no old content over a concurrent write or delete.
func (c *call) checkCopiedParts(parts []objectio.PartInfo, condition objectio.Condition) (objectio.Condition, error) {
	copiedParts, err := decodeCopiedParts(parts)
	if err != nil {
		return condition, err
	}
	// The name hash of a numbered version is not that of its key.
	ownNameHash := hashObjectName(c.bucket, c.key)
	var ownVersion, nullVersion uint64
	for _, part := range copiedParts {
		switch {
		case (part.flags & currentOwnVersionFlag) != 0:
			ownVersion = max(ownVersion, part.version)
		case part.nameHash != ownNameHash:
		case (part.flags & namesVersionFlag) == 0:
			ownVersion = max(ownVersion, part.version)
		default:
			nullVersion = max(nullVersion, part.version)
		}
	}
	condition.IfVersion = cmp.Or(condition.IfVersion, ownVersion)
	err = checkPartSources(copiedParts)
	if (err == nil) && (len(copiedParts) == len(parts)) {
		err = checkSourceCoverage(copiedParts)
	}
	if (err == nil) && (nullVersion != 0) {
		return c.pinNullSource(condition, nullVersion)
	}
	return condition, err
}

// checkSourceCoverage refuses a copy of one object that lacks the object's end. parts is not empty.
func checkSourceCoverage(parts []copiedPart) error {
	first := parts[0]
	last := parts[len(parts)-1]
	hasOtherSource := slices.ContainsFunc(parts, func(part copiedPart) bool { return part.nameHash != first.nameHash })
	if hasOtherSource || ((first.flags & startsAtZeroFlag) == 0) || ((last.flags & needsSuccessorFlag) == 0) {
		return nil
	}
	return apierror.InvalidPart.Errorf("the last part, %d, ends before version %d of the source does: the source was "+
		"overwritten after the client learned its size", last.number, last.version)
}

// checkPartSources refuses parts that combine a range of a key with another content of that key.
// Whole versions of one key may be concatenated. A write-once key is not exempt: a recovery can lose its first put.
func checkPartSources(copiedParts []copiedPart) error {
	rangesByName := map[uint64]copiedPart{}
	for _, part := range copiedParts {
		if part.isRange {
			rangesByName[part.nameHash] = part
		}
	}
	for _, part := range copiedParts {
		other, hasRange := rangesByName[part.nameHash]
		if hasRange && (other.contentHash != part.contentHash) {
			return apierror.InvalidPart.Errorf(
				"the source was overwritten during the copy: part %d is from version %d, and part %d from version %d",
				part.number, part.version, other.number, other.version)
		}
	}
	return nil
}
