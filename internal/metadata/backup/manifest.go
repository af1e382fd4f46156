package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	formatVersion    = 1
	manifestFileName = "backup.json"
)

// ErrCorrupt marks the error for a file of a backup that is damaged or truncated.
var ErrCorrupt = errors.New("the backup is corrupt")

// Manifest lists the contents of a backup directory.
type Manifest struct {
	ClusterID string `json:"cluster_id"`
	// GenesisID is ClusterMap.genesis_id.
	GenesisID  uint64 `json:"genesis_id,string"`
	ShardCount uint32 `json:"shard_count"`
	// Groups is keyed by shard ID or protocol.ControlGroupID. It lacks the groups whose first copy is unfinished.
	Groups map[protocol.GroupID]Group `json:"groups"`
}

// Group describes the copy of one Raft group.
type Group struct {
	// Index is the log index of the last entry that the copy reflects. That entry was committed.
	Index uint64 `json:"index"`
	// Time is a cluster time. The copy includes every write that was acknowledged before it.
	Time time.Time `json:"time"`
	// RecoveryEpoch is the Recovery.epoch of the group that was copied, or 0. Indexes compare only within one.
	RecoveryEpoch uint64 `json:"recovery_epoch,string"`
	Snapshot      File   `json:"snapshot"`
	Log           File   `json:"log"`
}

// File describes the committed prefix of a record file.
type File struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size"`
	// Checksum is that of the prefix's last record, which covers all earlier ones.
	Checksum uint32 `json:"checksum"`
}

// GetSizeBytes returns the size of the copy's files.
func (g Group) GetSizeBytes() int64 { return g.Snapshot.SizeBytes + g.Log.SizeBytes }

// manifestEnvelope is the content of manifestFileName.
type manifestEnvelope struct {
	FormatVersion int `json:"format_version"`
	// Checksum is the CRC-32C of Manifest without white space.
	Checksum uint32          `json:"checksum"`
	Manifest json.RawMessage `json:"manifest"`
}

func readManifest(fileSystem vfs.FS, directory string) (Manifest, error) {
	path := fileSystem.PathJoin(directory, manifestFileName)
	contents, err := filesystem.ReadFile(fileSystem, path)
	if err != nil {
		return Manifest{}, fmt.Errorf("read the backup's manifest: %w", err)
	}
	manifest, err := decodeManifest(contents)
	if err != nil {
		return Manifest{}, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

func decodeManifest(contents []byte) (Manifest, error) {
	var envelope manifestEnvelope
	err := json.Unmarshal(contents, &envelope)
	if err != nil {
		return Manifest{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if envelope.FormatVersion != formatVersion {
		return Manifest{}, fmt.Errorf("format_version is %d, expected %d", envelope.FormatVersion, formatVersion)
	}
	var compacted bytes.Buffer
	err = json.Compact(&compacted, envelope.Manifest)
	if (err != nil) || (codec.ComputeChecksum(0, compacted.Bytes()) != envelope.Checksum) {
		return Manifest{}, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	var manifest Manifest
	err = json.Unmarshal(envelope.Manifest, &manifest)
	return manifest, err
}

func formatGroupName(groupID protocol.GroupID) string {
	if groupID == protocol.ControlGroupID {
		return "control"
	}
	return fmt.Sprintf("shard-%04d", groupID)
}
