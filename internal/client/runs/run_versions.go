package runs

import (
	"context"
	"errors"
	"io"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// mayHoldFile reports whether a listing leaves open that a version has the content of a manifest entry.
func mayHoldFile(entry objectio.VersionEntry, expected ManifestFile) bool {
	return !entry.IsDeleteMarker && (MatchFile(entry.ObjectInfo, expected) != FileDiffers)
}

// selectFileVersion returns the first of candidates with the expected content, or nil. All must pass mayHoldFile.
// It reads one for which MatchFile is undecided, unless that is the last candidate and trustsLast is set.
func (c *Client) selectFileVersion(
	ctx context.Context, candidates []objectio.VersionEntry, expected ManifestFile, trustsLast bool,
) (*objectio.VersionEntry, error) {
	for index, candidate := range candidates {
		isTrusted := trustsLast && (index == len(candidates)-1)
		if isTrusted || (MatchFile(candidate.ObjectInfo, expected) == FileMatches) {
			return &candidate, nil
		}
		verifier := newContentVerifier(expected, objectio.DigestSelection{})
		verifier.versionID = candidate.VersionID
		err := c.readRunFile(ctx, candidate.Bucket, candidate.Key, verifier, io.Discard)
		if !errors.Is(err, objectio.ErrVersionChanged) {
			return &candidate, err
		}
	}
	return nil, nil
}

// findRetainedFile returns a version of key with the expected content, or the zero value.
// That may be the current one, since an undelete may have followed the caller's lookup.
// trustsLast is as in selectFileVersion, for a caller that verifies what it reads.
func (c *Client) findRetainedFile(
	ctx context.Context, bucket, key string, expected ManifestFile, trustsLast bool,
) (objectio.ObjectInfo, error) {
	var candidates []objectio.VersionEntry
	for entry, err := range c.objects.ListKeyVersions(ctx, bucket, key, objectio.MaxPageSize) {
		if err != nil {
			return objectio.ObjectInfo{}, err
		}
		if mayHoldFile(entry, expected) {
			candidates = append(candidates, entry)
		}
	}
	selected, err := c.selectFileVersion(ctx, candidates, expected, trustsLast)
	if (selected == nil) || (err != nil) {
		return objectio.ObjectInfo{}, err
	}
	return selected.ObjectInfo, nil
}
