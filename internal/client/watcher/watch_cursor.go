package watcher

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	watchCursorVersion = 1
	// maxWatchCursorBytes allows each shard a scan_key in which JSON escapes every byte,
	// and leaves 16 MiB for pending manifests.
	maxWatchCursorBytes = (8 * objectio.MaxKeyBytes * protocol.MaxShardCount) + (16 << 20)
)

// watchCursor is the format in docs/internals/watch.md.
type watchCursor struct {
	FormatVersion int    `json:"format_version"`
	Bucket        string `json:"bucket"`
	Prefix        string `json:"prefix"`
	Suffix        string `json:"suffix"`
	RunsOnly      bool   `json:"runs_only,omitzero"`
	watchHistory
	// Shards is indexed by shard ID.
	Shards []shardPosition `json:"shards"`
}

// watchHistory identifies the sequence of commits that a cursor's indexes refer to.
type watchHistory struct {
	BucketID      protocol.BucketID `json:"bucket_id"`
	CreatedUnixMs int64             `json:"bucket_created_unix_ms"`
	DeletionEpoch uint64            `json:"deletion_epoch"`
	RecoveryEpoch uint64            `json:"recovery_epoch"`
}

// shardPosition has the fields of a protocol.WatchPosition.
type shardPosition struct {
	NextIndex    uint64 `json:"next_index"`
	ScanEndIndex uint64 `json:"scan_end_index,omitzero"`
	ScanKey      string `json:"scan_key,omitzero"`
	// ReportedVersions maps a key to its latest reported version from NextIndex on. That covers the key's earlier
	// versions too, which a scan omits but a change log may still have. Clones share it, so it is immutable.
	ReportedVersions map[string]uint64 `json:"reported_versions,omitempty"`
	// PendingManifests is immutable too.
	PendingManifests []pendingManifest `json:"pending_manifests,omitempty"`
}

func getWatchHistory(view *clustermap.View, bucketName string) (watchHistory, error) {
	bucket, err := objectio.FindBucket(view, bucketName)
	return watchHistory{
		BucketID: bucket.GetId(), CreatedUnixMs: bucket.GetCreatedUnixMs(),
		DeletionEpoch: bucket.GetLastDeletionEpoch(), RecoveryEpoch: view.GetRecoveryEpoch(),
	}, err
}

// checkCurrent explains why a cursor of h is invalid in the current history, or returns nil.
func (h watchHistory) checkCurrent(current watchHistory) error {
	switch {
	case h == current:
		return nil
	case h.RecoveryEpoch != current.RecoveryEpoch:
		return fmt.Errorf("%w: the metadata has been recovered from a copy, which may lack reported commits",
			ErrInvalidCursor)
	}
	return fmt.Errorf("%w: the bucket has been deleted and created again, or belongs to another cluster",
		ErrInvalidCursor)
}

// newWatchCursor returns a cursor that covers no commit.
func newWatchCursor(view *clustermap.View, bucket string, options WatchOptions) (*watchCursor, error) {
	history, err := getWatchHistory(view, bucket)
	initial := []shardPosition{{NextIndex: protocol.FirstWatchIndex}}
	return &watchCursor{
		FormatVersion: watchCursorVersion, Bucket: bucket, Prefix: options.Prefix, Suffix: options.Suffix,
		RunsOnly: options.RunsOnly, watchHistory: history,
		Shards: slices.Repeat(initial, int(view.Settings().ShardCount)),
	}, err
}

// loadWatchCursor returns the cursor that options give, or nil if there is none.
func loadWatchCursor(options WatchOptions) (*watchCursor, error) {
	switch {
	case (len(options.Cursor) > 0) && (options.CursorFile != ""):
		return nil, fmt.Errorf("%w: both Cursor and CursorFile are set", objectio.ErrInvalidArgument)
	case options.CursorFile == "":
		return decodeWatchCursor(options.Cursor)
	}
	file, err := os.Open(options.CursorFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(io.LimitReader(file, maxWatchCursorBytes+1))
	if err != nil {
		return nil, err
	}
	return decodeWatchCursor(encoded)
}

// decodeWatchCursor returns nil for an empty input, such as a file from mktemp.
func decodeWatchCursor(encoded []byte) (*watchCursor, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	if len(encoded) > maxWatchCursorBytes {
		return nil, fmt.Errorf("%w: it exceeds %d bytes", ErrInvalidCursor, maxWatchCursorBytes)
	}
	cursor := &watchCursor{}
	err := json.Unmarshal(encoded, cursor)
	// A later version may give a field another type. Unmarshal then still decodes the other fields.
	hasVersion := (err == nil) || (cursor.FormatVersion != 0)
	if hasVersion && (cursor.FormatVersion != watchCursorVersion) {
		return nil, fmt.Errorf("%w: format_version is %d, expected %d",
			ErrInvalidCursor, cursor.FormatVersion, watchCursorVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidCursor, err)
	}
	return cursor, nil
}

func (c *watchCursor) encode() []byte {
	encoded, _ := json.Marshal(c) // Strings and integers always encode.
	return append(encoded, '\n')
}

func (c *watchCursor) clone() *watchCursor {
	cloned := *c
	cloned.Shards = slices.Clone(c.Shards)
	return &cloned
}

// resumeFrom takes the positions of stored, if that belongs to the same watch.
func (c *watchCursor) resumeFrom(stored *watchCursor) error {
	if (stored.Bucket != c.Bucket) || (stored.Prefix != c.Prefix) || (stored.Suffix != c.Suffix) {
		return fmt.Errorf("%w: it belongs to bucket %.80q, prefix %.1100q and suffix %.1100q",
			ErrInvalidCursor, stored.Bucket, stored.Prefix, stored.Suffix)
	}
	// The opposite change is accepted, because v0.3.0 does not record RunsOnly.
	if stored.RunsOnly && !c.RunsOnly {
		return fmt.Errorf("%w: it belongs to a watch of runs only, which omits other keys with suffix %q",
			ErrInvalidCursor, c.Suffix)
	}
	err := stored.checkCurrent(c.watchHistory)
	if err != nil {
		return err
	}
	if len(stored.Shards) != len(c.Shards) {
		return fmt.Errorf("%w: it has %d shards, expected %d", ErrInvalidCursor, len(stored.Shards), len(c.Shards))
	}
	shardCount := uint32(len(c.Shards))
	positions := stored.newRequest(objectio.ListShardIDs(shardCount)).Positions
	err = protocol.ValidateWatchPositions(positions, shardCount)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidCursor, err)
	}
	c.Shards = stored.Shards
	return nil
}

// newRequest returns a request that does not wait. shardIDs must be sorted.
func (c *watchCursor) newRequest(shardIDs []protocol.ShardID) *protocol.WatchObjectsRequest {
	request := &protocol.WatchObjectsRequest{
		BucketId: c.BucketID, Prefix: c.Prefix, Suffix: c.Suffix,
		DeletionEpoch: c.DeletionEpoch, RecoveryEpoch: c.RecoveryEpoch,
		Positions: make([]*protocol.WatchPosition, len(shardIDs)),
	}
	for index, shardID := range shardIDs {
		position := c.Shards[shardID]
		request.Positions[index] = &protocol.WatchPosition{
			ShardId: shardID, NextIndex: position.NextIndex,
			ScanEndIndex: position.ScanEndIndex, ScanKey: position.ScanKey,
		}
	}
	return request
}

func (c *watchCursor) setPositions(positions []*protocol.WatchPosition) {
	for _, position := range positions {
		reportedVersions := maps.Clone(c.Shards[position.ShardId].ReportedVersions)
		maps.DeleteFunc(reportedVersions, func(_ string, version uint64) bool { return version < position.NextIndex })
		if len(reportedVersions) == 0 {
			// An emptied map keeps its capacity, also in clones.
			reportedVersions = nil
		}
		c.Shards[position.ShardId] = shardPosition{
			position.NextIndex, position.ScanEndIndex, position.ScanKey, reportedVersions,
			c.Shards[position.ShardId].PendingManifests,
		}
	}
}

func (c *watchCursor) computeShardID(key string) protocol.ShardID {
	return protocol.ComputeShardID(c.BucketID, key, uint32(len(c.Shards)))
}

// removePending removes the pending manifests of key whose version matches.
func (c *watchCursor) removePending(key string, matchesVersion func(uint64) bool) (isRemoved bool) {
	return c.Shards[c.computeShardID(key)].removePending(func(candidate pendingManifest) bool {
		return (candidate.Key == key) && matchesVersion(candidate.Version)
	})
}

func (s *shardPosition) removePending(isMatch func(pendingManifest) bool) (isRemoved bool) {
	isRemoved = slices.ContainsFunc(s.PendingManifests, isMatch)
	if isRemoved {
		s.PendingManifests = slices.DeleteFunc(slices.Clone(s.PendingManifests), isMatch)
	}
	return isRemoved
}

// hasReported reports whether ReportedVersions has that version of key, or a later one.
func (s *shardPosition) hasReported(key string, version uint64) bool {
	return version <= s.ReportedVersions[key]
}

// addReportedVersions makes the cursor cover objects and the earlier versions of their keys,
// without a change of its positions. objects must be in the order of their reports.
func (c *watchCursor) addReportedVersions(objects []objectVersion) {
	versionsByShard := map[protocol.ShardID]map[string]uint64{}
	for _, object := range objects {
		shardID := c.computeShardID(object.key)
		if versionsByShard[shardID] == nil {
			versionsByShard[shardID] = maps.Collect(maps.All(c.Shards[shardID].ReportedVersions))
		}
		versionsByShard[shardID][object.key] = object.version
	}
	for shardID, versions := range versionsByShard {
		position := &c.Shards[shardID]
		position.ReportedVersions = versions
		position.removePending(func(candidate pendingManifest) bool {
			return position.hasReported(candidate.Key, candidate.Version)
		})
	}
}
