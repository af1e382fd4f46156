package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strings"
)

// ManifestName is the last element of a manifest's key.
const ManifestName = "manifest.json"

const (
	manifestFormatVersion = 1
	maxManifestBytes      = 128 << 20
	// maxManifestFileCount exceeds what fits into maxManifestBytes, unless the entries omit fields.
	maxManifestFileCount = 2_000_000
	emptyManifestBytes   = len(`{"format_version":1,"files":[]}` + "\n")
)

// Manifest lists the files of a published run.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	// Files is sorted by Path, in byte order.
	Files []ManifestFile `json:"files"`
}

// ManifestFile describes the content of one object of a run.
type ManifestFile struct {
	// Path is relative to the run's prefix, and separated by slashes.
	Path string `json:"path"`
	// Version is the one that was published. A restored or copied object has another.
	Version  uint64   `json:"version"`
	Size     int64    `json:"size"`
	Checksum Checksum `json:"checksum"`
}

// hasSameContent compares two entries without their versions.
func (f ManifestFile) hasSameContent(other ManifestFile) bool {
	return f.Path == other.Path && f.Size == other.Size && f.Checksum == other.Checksum
}

// computeMaxEntryBytes bounds the encoded entry of path, with its comma, before its version is known.
func computeMaxEntryBytes(path string) int {
	// This type always encodes.
	encoded, _ := json.Marshal(ManifestFile{Path: path, Version: math.MaxUint64, Size: MaxObjectBytes})
	return len(encoded) + 1
}

// readManifest returns the run whose manifest is at prefix.
func (c *Client) readManifest(ctx context.Context, bucket, prefix string) (RunInfo, error) {
	key := joinKey(prefix, ManifestName)
	reader, err := c.Get(ctx, bucket, key, GetOptions{})
	if err != nil {
		return RunInfo{}, err
	}
	defer reader.Close()
	if size := reader.Info().Size; size > maxManifestBytes {
		return RunInfo{}, wrapError("read", bucket, key, fmt.Errorf("%w: it has %d bytes, the limit is %d", ErrInvalidManifest, size, maxManifestBytes))
	}
	manifest, err := decodeManifest(reader)
	return newRunInfo(manifest, reader.Info()), wrapError("read", bucket, key, err)
}

// joinKey ignores trailing slashes of prefix, which may be empty.
func joinKey(prefix, path string) string {
	if prefix = strings.TrimRight(prefix, "/"); prefix == "" {
		return path
	}
	return prefix + "/" + path
}
