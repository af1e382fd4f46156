package client

import (
	"context"
	"errors"
	"io"
)

// mayHoldFile reports whether a listing leaves open that a version has the content of a manifest entry.
func (e VersionEntry) mayHoldFile(expected ManifestFile) bool {
	return !e.IsDeleteMarker && (checkRunObject(e.ObjectInfo, nil, expected) == nil)
}

// selectFileVersion returns the first of candidates with the expected content, or nil. All must pass mayHoldFile.
// It reads a multipart version, whose checksum shows nothing, unless that is the last candidate and trustsLast is set.
func (c *Client) selectFileVersion(
	ctx context.Context, candidates []VersionEntry, expected ManifestFile, trustsLast bool,
) (*VersionEntry, error) {
	for index, candidate := range candidates {
		if (candidate.PartCount == 0) || (trustsLast && (index == len(candidates)-1)) {
			return &candidate, nil
		}
		verifier := newContentVerifier(expected, DigestSelection{})
		verifier.versionID = candidate.VersionID
		err := c.readRunFile(ctx, candidate.Bucket, candidate.Key, verifier, io.Discard)
		if !errors.Is(err, ErrVersionChanged) {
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
) (ObjectInfo, error) {
	var candidates []VersionEntry
	for entry, err := range c.ListKeyVersions(ctx, bucket, key, MaxPageSize) {
		if err != nil {
			return ObjectInfo{}, err
		}
		if entry.mayHoldFile(expected) {
			candidates = append(candidates, entry)
		}
	}
	selected, err := c.selectFileVersion(ctx, candidates, expected, trustsLast)
	if (selected == nil) || (err != nil) {
		return ObjectInfo{}, err
	}
	return selected.ObjectInfo, nil
}
