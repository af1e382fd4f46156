package multiraft

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/statefile"
)

const (
	identityFileName   = "store.json"
	storeFormatVersion = 2
)

// identity is the value of the identity file.
type identity struct {
	ClusterID string `json:"cluster_id"`
	StoreID   uint64 `json:"store_id,string"`
}

func newRandomID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return max(binary.LittleEndian.Uint64(random[:]), 1)
}

// decodeVersion1Identity reads the encoding of v0.1.0 and v0.2.0, which has no checksum.
func decodeVersion1Identity(data []byte) (identity, error) {
	var stored struct {
		identity
		Version int `json:"format_version"`
	}
	err := json.Unmarshal(data, &stored)
	if (err == nil) && (stored.Version > storeFormatVersion) {
		return identity{}, statefile.NewVersionError(stored.Version, storeFormatVersion)
	}
	if (err != nil) || (stored.Version != 1) {
		return identity{}, fmt.Errorf("%w: %w", ErrCorrupt, statefile.ErrCorrupt)
	}
	return stored.identity, nil
}

// loadIdentity returns the store ID, and creates one in a new directory. It rewrites a file of version 1.
func (h *Host) loadIdentity() (uint64, error) {
	data, err := filesystem.ReadFile(h.options.FS, h.getPath(identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return h.createIdentity()
	}
	if err != nil {
		return 0, err
	}
	var stored identity
	err = statefile.Decode(data, storeFormatVersion, &stored)
	lacksChecksum := errors.Is(err, statefile.ErrCorrupt)
	if lacksChecksum {
		stored, err = decodeVersion1Identity(data)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", identityFileName, err)
	}
	if stored.ClusterID != h.options.ClusterID {
		return 0, fmt.Errorf("cluster ID is %q, expected %q", stored.ClusterID, h.options.ClusterID)
	}
	if lacksChecksum {
		err = h.saveIdentity(stored.StoreID)
	}
	return stored.StoreID, err
}

func (h *Host) createIdentity() (uint64, error) {
	hasData, err := h.hasAnyFile(logDirectoryName, stateDirectoryName)
	if err != nil {
		return 0, err
	}
	if hasData {
		return 0, fmt.Errorf("%w: %s is missing", ErrCorrupt, identityFileName)
	}
	err = filesystem.CreateDirectory(h.options.FS, h.options.Directory)
	if err != nil {
		return 0, err
	}
	storeID := newRandomID()
	return storeID, h.saveIdentity(storeID)
}

func (h *Host) saveIdentity(storeID uint64) error {
	stored := identity{h.options.ClusterID, storeID}
	return statefile.Write(h.options.FS, h.getPath(identityFileName), storeFormatVersion, stored)
}
