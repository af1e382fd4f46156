package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/statefile"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	formatVersion    = 1
	manifestFileName = "backup.json"
	// manifestMirrorName holds the same contents, because no record file is usable without the manifest.
	manifestMirrorName = "backup.mirror.json"
	// mirrorMarkerName is an empty file that exists while the mirror is maintained. v0.3.0, which does not write the
	// mirror, removes it as an unlisted record file.
	mirrorMarkerName = "control-0000000000000000.log"
)

// ErrCorrupt marks the error for a file of a backup that is damaged, truncated or unreadable.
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
	// Term is that of a committed entry at or before Index.
	Term uint64 `json:"term"`
	// LastEntry identifies the entry at Index. It is zero if unknown, as in a backup of v0.3.0.
	LastEntry Fingerprint `json:"last_entry,omitzero"`
	// SourceReplicaID is that of the replica whose rows Snapshot holds, or 0 if unknown.
	SourceReplicaID uint64 `json:"source_replica_id,string,omitzero"`
	// SourceInstallationID is ReadBackupSnapshotResponse.installation_id.
	SourceInstallationID uint64 `json:"source_installation_id,string,omitzero"`
	// Time is a cluster time. The copy includes every write that was acknowledged before it.
	Time time.Time `json:"time"`
	// RecoveryEpoch is the Recovery.epoch of the group that was copied, or 0. Indexes compare only within one.
	RecoveryEpoch uint64 `json:"recovery_epoch,string"`
	// ShardTimeMs is BackupPoint.shard_time_ms. It is 0 in a manifest of v0.3.0.
	ShardTimeMs uint64 `json:"shard_time_ms,omitzero"`
	Snapshot    File   `json:"snapshot"`
	Log         File   `json:"log"`
}

// Fingerprint is the stored form of protocol.EntryFingerprint.
type Fingerprint struct {
	Term      uint64 `json:"term"`
	Checksum  uint64 `json:"checksum,string"`
	HistoryID uint64 `json:"history_id,string,omitzero"`
}

func newFingerprint(entry *protocol.EntryFingerprint) Fingerprint {
	return Fingerprint{Term: entry.GetTerm(), Checksum: entry.GetChecksum(), HistoryID: entry.GetHistoryId()}
}

// matchesEntry compares the history IDs, and the terms and checksums that both sides know.
func (f Fingerprint) matchesEntry(entry *protocol.EntryFingerprint) bool {
	mayBeEqual := func(a, b uint64) bool { return (a == b) || (a == 0) || (b == 0) }
	return (f.HistoryID == entry.HistoryId) && mayBeEqual(f.Term, entry.Term) && mayBeEqual(f.Checksum, entry.Checksum)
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

// HasEntriesOmittedBy reports whether the copy precedes recovery, which may be nil, and ends after every log that the
// recovery has surveyed, or after its source in the order of a Raft election.
func (g Group) HasEntriesOmittedBy(recovery *protocol.Recovery) bool {
	switch {
	case g.Index >= recovery.GetFirstIndex():
		return false
	case (recovery.SourceTerm == 0) || (g.Term < recovery.SourceTerm):
		return g.Index > recovery.SurveyedIndex
	default:
		return (g.Term > recovery.SourceTerm) || (g.Index > recovery.SourceIndex)
	}
}

// HasEntriesOutside reports whether one of the recoveries in lineage has omitted entries of the copy.
// lineage is a result of protocol.Recovery.ListLineage.
func (g Group) HasEntriesOutside(lineage []*protocol.Recovery) bool {
	return slices.ContainsFunc(lineage, g.HasEntriesOmittedBy)
}

func (g Group) listFileNames() []string { return []string{g.Snapshot.Name, g.Log.Name} }

// GetSizeBytes returns the size of all copies.
func (m Manifest) GetSizeBytes() (total int64) {
	for _, group := range m.Groups {
		total += group.GetSizeBytes()
	}
	return total
}

// GetTime returns the oldest Group.Time, or the zero time if a group has no copy or only saved commits.
func (m Manifest) GetTime() time.Time {
	var times []time.Time
	for _, groupID := range m.listGroupIDs() {
		times = append(times, m.Groups[groupID].Time)
	}
	return slices.MinFunc(times, time.Time.Compare)
}

// listGroupIDs returns the ID of every shard of the cluster, followed by that of the control group.
func (m Manifest) listGroupIDs() (groupIDs []protocol.GroupID) {
	for shardID := range protocol.ShardID(m.ShardCount) {
		groupIDs = append(groupIDs, shardID)
	}
	return append(groupIDs, protocol.ControlGroupID)
}

func (m Manifest) validate() error {
	if (m.ShardCount < 1) || (m.ShardCount > protocol.MaxShardCount) || (m.Groups == nil) {
		return fmt.Errorf("%w: groups is missing, or shard_count %d is out of range", ErrCorrupt, m.ShardCount)
	}
	for _, group := range m.Groups {
		for _, name := range group.listFileNames() {
			if !recordFilePattern.MatchString(name) {
				return fmt.Errorf("%w: %q is not the name of a record file", ErrCorrupt, name)
			}
		}
	}
	return nil
}

// readManifest uses the mirror if the primary file is damaged.
func readManifest(fileSystem vfs.FS, directory string) (Manifest, error) {
	manifest, err := readManifestFile(fileSystem, directory, manifestFileName)
	if !errors.Is(err, ErrCorrupt) {
		return manifest, err
	}
	manifest, mirrorErr := readManifestFile(fileSystem, directory, manifestMirrorName)
	if mirrorErr != nil {
		// mirrorErr is not wrapped, since fs.ErrNotExist would mean that the directory holds no backup.
		return Manifest{}, fmt.Errorf("%w; its mirror is unusable too, so use another directory: %s",
			err, mirrorErr.Error())
	}
	if isMirrorMarkerMissing(fileSystem, directory) {
		return Manifest{}, fmt.Errorf("%w; its mirror may be outdated, because v0.3.0 has used the directory; to give "+
			"up the writes after %s, copy %s to %s",
			err, manifest.GetTime().Format(time.RFC3339), manifestMirrorName, manifestFileName)
	}
	return manifest, nil
}

func isMirrorMarkerMissing(fileSystem vfs.FS, directory string) bool {
	_, err := fileSystem.Stat(fileSystem.PathJoin(directory, mirrorMarkerName))
	return errors.Is(err, fs.ErrNotExist)
}

// verifyManifestFiles fails if either file is damaged. A backup of v0.3.0 has no mirror.
func verifyManifestFiles(fileSystem vfs.FS, directory string) error {
	_, err := readManifestFile(fileSystem, directory, manifestFileName)
	_, mirrorErr := readManifestFile(fileSystem, directory, manifestMirrorName)
	if errors.Is(mirrorErr, fs.ErrNotExist) {
		return err
	}
	return errors.Join(err, mirrorErr)
}

func readManifestFile(fileSystem vfs.FS, directory, name string) (Manifest, error) {
	path := fileSystem.PathJoin(directory, name)
	contents, err := filesystem.ReadFile(fileSystem, path)
	if err != nil {
		return Manifest{}, fmt.Errorf("read the backup's manifest: %w", classifyFileError(err))
	}
	manifest, err := decodeManifest(contents)
	if err != nil {
		return Manifest{}, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

func decodeManifest(contents []byte) (Manifest, error) {
	var manifest Manifest
	err := statefile.Decode(contents, formatVersion, &manifest)
	if errors.Is(err, statefile.ErrCorrupt) {
		return Manifest{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return Manifest{}, err
	}
	return manifest, manifest.validate()
}

func writeManifest(fileSystem vfs.FS, directory string, manifest Manifest) error {
	for _, name := range []string{manifestFileName, manifestMirrorName} {
		err := statefile.Write(fileSystem, fileSystem.PathJoin(directory, name), formatVersion, manifest)
		if err != nil {
			return err
		}
	}
	if isMirrorMarkerMissing(fileSystem, directory) {
		return filesystem.ReplaceFile(fileSystem, fileSystem.PathJoin(directory, mirrorMarkerName), nil)
	}
	return nil
}

func formatGroupName(groupID protocol.GroupID) string {
	if groupID == protocol.ControlGroupID {
		return "control"
	}
	return fmt.Sprintf("shard-%04d", groupID)
}
