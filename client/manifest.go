package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
)

// ManifestName is the last element of a manifest's key.
const ManifestName = "manifest.json"

const (
	manifestFormatVersion = 1
	maxManifestBytes      = 128 << 20
)

// Manifest lists the files of a published run.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	// Files is sorted by Path, in byte order.
	Files []ManifestFile `json:"files"`
}

// ManifestFile names one version of one object of a run.
type ManifestFile struct {
	// Path is relative to the run's prefix, and separated by slashes.
	Path     string   `json:"path"`
	Version  uint64   `json:"version"`
	Size     int64    `json:"size"`
	Checksum Checksum `json:"checksum"`
}

func parseManifest(encoded []byte) (Manifest, error) {
	var manifest Manifest
	err := json.Unmarshal(encoded, &manifest)
	// The version is checked first, because the fields of another version may not decode.
	if manifest.FormatVersion != manifestFormatVersion && (err == nil || manifest.FormatVersion != 0) {
		return Manifest{}, fmt.Errorf("%w: format_version is %d, expected %d", ErrInvalidManifest, manifest.FormatVersion, manifestFormatVersion)
	}
	if err != nil {
		return Manifest{}, fmt.Errorf("%w: %w", ErrInvalidManifest, err)
	}
	for index, file := range manifest.Files {
		switch {
		case !fs.ValidPath(file.Path) || file.Path == "." || !filepath.IsLocal(file.Path):
			return Manifest{}, fmt.Errorf("%w: path %.200q is not a clean relative path inside the run", ErrInvalidManifest, file.Path)
		case index > 0 && file.Path <= manifest.Files[index-1].Path:
			return Manifest{}, fmt.Errorf("%w: path %.200q is repeated or out of order", ErrInvalidManifest, file.Path)
		case file.Version == 0 || file.Size < 0 || file.Size > MaxObjectBytes:
			return Manifest{}, fmt.Errorf("%w: path %.200q has version %d and size %d", ErrInvalidManifest, file.Path, file.Version, file.Size)
		}
	}
	return manifest, nil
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
	var encoded bytes.Buffer
	if _, err := reader.WriteTo(&encoded); err != nil {
		return RunInfo{}, err
	}
	manifest, err := parseManifest(encoded.Bytes())
	return newRunInfo(manifest, reader.Info()), wrapError("read", bucket, key, err)
}

// joinKey ignores trailing slashes of prefix, which may be empty.
func joinKey(prefix, path string) string {
	if prefix = strings.TrimRight(prefix, "/"); prefix == "" {
		return path
	}
	return prefix + "/" + path
}
