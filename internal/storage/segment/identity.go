package segment

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/statefile"
)

// stateFileVersion is the version of a new FORMAT, INDEX_LINK or CHECKPOINT file.
const stateFileVersion = 2

// identity is the value of the FORMAT file.
type identity struct {
	ClusterID string `json:"cluster_id"`
	StoreID   uint64 `json:"store_id"`
	// Salt seeds the header checksums. It never leaves the disk, so that no fragment's data can pass for a header.
	Salt uint64 `json:"salt"`
}

// decodeVersion1Identity reads the encoding of v0.1.0 and v0.2.0. A disk keeps it, so that v0.2.0 can still open it.
func decodeVersion1Identity(contents []byte) (identity, error) {
	var stored struct {
		identity
		Version  int    `json:"format_version"`
		Checksum uint64 `json:"checksum"`
	}
	err := json.Unmarshal(contents, &stored)
	if (err == nil) && (stored.Version > stateFileVersion) {
		versionErr := statefile.NewVersionError(stored.Version, stateFileVersion)
		return identity{}, fmt.Errorf("%w; %w", statefile.ErrCorrupt, versionErr)
	}
	checksum := xxh3.HashString(fmt.Sprintf(
		"%d %s %d %d", stored.Version, stored.ClusterID, stored.StoreID, stored.Salt,
	))
	if (err != nil) || (stored.Version != 1) || (stored.Checksum != checksum) {
		return identity{}, statefile.ErrCorrupt
	}
	return stored.identity, nil
}

func decodeIdentity(contents []byte) (identity, error) {
	var decoded identity
	err := statefile.Decode(contents, stateFileVersion, &decoded)
	if errors.Is(err, statefile.ErrCorrupt) {
		return decodeVersion1Identity(contents)
	}
	return decoded, err
}

func parseIdentity(contents []byte, clusterID string) (identity, error) {
	parsed, err := decodeIdentity(contents)
	switch {
	case errors.Is(err, statefile.ErrCorrupt):
		return parsed, fmt.Errorf("%s is corrupt: %w", formatName, err)
	case err != nil:
		return parsed, fmt.Errorf("%s: %w", formatName, err)
	case parsed.ClusterID != clusterID:
		return parsed, fmt.Errorf("the directory belongs to cluster %q, not to cluster %q", parsed.ClusterID, clusterID)
	}
	return parsed, nil
}
