package protocol

import "unicode/utf8"

// FirstWatchIndex is the next_index of a WatchPosition that covers no commit.
const FirstWatchIndex = 1

// MaxPartialWatchReplyCount bounds what a server sends to a watcher that is not read.
const MaxPartialWatchReplyCount = 32

// ValidateWatchFilter refuses a prefix or a suffix that is not a possible part of a key.
func ValidateWatchFilter(prefix, suffix string) error {
	if max(len(prefix), len(suffix)) > MaxKeyBytes {
		return Errorf(Code_INVALID_ARGUMENT, "prefix and suffix have %d and %d bytes, the limit is %d each",
			len(prefix), len(suffix), MaxKeyBytes)
	}
	if !utf8.ValidString(prefix) || !utf8.ValidString(suffix) {
		return Errorf(Code_INVALID_ARGUMENT, "prefix %q or suffix %q is not valid UTF-8", prefix, suffix)
	}
	return nil
}

// ValidateWatchPositions requires at least one position, and ascending shard IDs below shardCount.
func ValidateWatchPositions(positions []*WatchPosition, shardCount uint32) error {
	if len(positions) == 0 {
		return Errorf(Code_INVALID_ARGUMENT, "positions is empty")
	}
	var minShardID ShardID
	for _, position := range positions {
		if (position.ShardId < minShardID) || (uint32(position.ShardId) >= shardCount) {
			return Errorf(Code_INVALID_ARGUMENT, "a position has shard_id %d, expected one in [%d, %d)",
				position.ShardId, minShardID, shardCount)
		}
		minShardID = position.ShardId + 1
		isScanning := (position.ScanEndIndex != 0) || (position.ScanKey != "")
		if (position.NextIndex < FirstWatchIndex) || (isScanning && (position.ScanEndIndex <= position.NextIndex)) {
			return Errorf(Code_INVALID_ARGUMENT, "the position of shard %d has next_index %d and scan_end_index %d",
				position.ShardId, position.NextIndex, position.ScanEndIndex)
		}
	}
	return nil
}
