package runs

import (
	"context"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// FileMatch tells whether a version has the content of a manifest's entry.
type FileMatch int

const (
	// FileUndecided means that only a read shows the content.
	FileUndecided FileMatch = iota
	// FileDiffers also describes an absent key.
	FileDiffers
	// FileMatches means that the version has the listed size and checksum.
	FileMatches
)

// MatchFile compares a version, or the zero value for an absent key, with file. It never uses file.Version, which
// belongs to another key if the manifest is a copy. The result is undecided for a multipart object of the listed size,
// unless a committer of runs has recorded that it has this content.
func MatchFile(stored objectio.ObjectInfo, file ManifestFile) FileMatch {
	switch {
	case (stored.Version == 0) || (stored.Size != file.Size):
		return FileDiffers
	case stored.PartCount == 0:
		return matchChecksum(stored.Checksum, file)
	case objectio.HasRecordedChecksum(stored, file.Checksum):
		return FileMatches
	}
	return FileUndecided
}

func matchChecksum(checksum objectio.Checksum, file ManifestFile) FileMatch {
	if checksum == file.Checksum {
		return FileMatches
	}
	return FileDiffers
}

// isListedByEarlierRelease reports whether info is the very version that a PublishInPlace of v0.5.0 has read, or an
// undelete of it. That release recorded no content checksum, but listed the commit's log index and its millisecond.
func isListedByEarlierRelease(manifest, info objectio.ObjectInfo, file ManifestFile) bool {
	return (GetManifestOrigin(manifest) == OriginCommit) && info.IsImmutable &&
		objectio.HasOriginCommit(info, file.Version, file.ModifiedAt)
}

// NewFileRenewal returns the renewal of a version that is known to have the content of file.
// It records that content with a multipart version, so that no consumer needs to read it.
func NewFileRenewal(key string, version uint64, isMultipart bool, file *ManifestFile) *protocol.RenewMember {
	renewal := &protocol.RenewMember{Key: key, Version: version}
	if isMultipart {
		renewal.ContentChecksum = file.Checksum[:]
	}
	return renewal
}

// contentCache holds the checksums of the multipart versions that have been read, whether or not they matched.
type contentCache struct {
	// checksums maps a multipartContent to the Checksum of its bytes.
	checksums sync.Map
}

// multipartContent identifies the content of a multipart version by its stored checksum, which an undelete keeps.
type multipartContent struct {
	key      string
	checksum objectio.Checksum
}

func (c *contentCache) recordChecksum(stored objectio.ObjectInfo, checksum objectio.Checksum) {
	c.checksums.Store(multipartContent{stored.Key, stored.Checksum}, checksum)
}

// matchFile is MatchFile with the results of the reads.
func (c *contentCache) matchFile(stored objectio.ObjectInfo, file ManifestFile) FileMatch {
	match := MatchFile(stored, file)
	if match != FileUndecided {
		return match
	}
	checksum, isKnown := c.checksums.Load(multipartContent{stored.Key, stored.Checksum})
	if !isKnown {
		return FileUndecided
	}
	return matchChecksum(checksum.(objectio.Checksum), file)
}

// readAndMatchFile is matchFile for a current version, which it reads if necessary. It is undecided only with an error.
func (c *contentCache) readAndMatchFile(
	ctx context.Context, client *Client, stored objectio.ObjectInfo, file ManifestFile,
) (FileMatch, error) {
	match := c.matchFile(stored, file)
	if match != FileUndecided {
		return match, nil
	}
	actual, err := client.describeObject(ctx, file, stored)
	if err != nil {
		return FileUndecided, err
	}
	c.recordChecksum(stored, actual.Checksum)
	return matchChecksum(actual.Checksum, file), nil
}
