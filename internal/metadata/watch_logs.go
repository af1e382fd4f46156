package metadata

import (
	"github.com/curlew-genomics/cpstore/internal/metadata/changelog"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// These divide Options.CacheBytes into the sizes of the change logs.
const (
	cacheBytesPerChangeLogByte   = 32
	cacheBytesPerManifestLogByte = 128
)

// changeLogs has a change log for each shard.KeyClass. So the files of runs neither displace a manifest,
// nor cost the watchers of manifests anything.
type changeLogs struct {
	allKeys, manifestKeys *changelog.Log
}

func newChangeLogs(cacheBytes int64) changeLogs {
	return changeLogs{
		allKeys:      changelog.New(cacheBytes / cacheBytesPerChangeLogByte),
		manifestKeys: changelog.New(cacheBytes / cacheBytesPerManifestLogByte),
	}
}

// selectLog returns the log that has every key with suffix.
func (l changeLogs) selectLog(suffix string) *changelog.Log {
	if shard.SelectKeyClass(suffix) == shard.ManifestKeys {
		return l.manifestKeys
	}
	return l.allKeys
}

func (l changeLogs) resetReplica(shardID protocol.ShardID, appliedIndex uint64) {
	l.allKeys.ResetReplica(shardID, appliedIndex)
	l.manifestKeys.ResetReplica(shardID, appliedIndex)
}

func (l changeLogs) setLeader(shardID protocol.ShardID, isLeader bool) {
	l.allKeys.SetLeader(shardID, isLeader)
	l.manifestKeys.SetLeader(shardID, isLeader)
}

func (l changeLogs) appendChanges(shardID protocol.ShardID, changes []changelog.Change, appliedIndex uint64) {
	var manifests []changelog.Change
	for _, change := range changes {
		if shard.SelectKeyClass(change.Key) == shard.ManifestKeys {
			manifests = append(manifests, change)
		}
	}
	l.allKeys.AppendChanges(shardID, changes, appliedIndex)
	l.manifestKeys.AppendChanges(shardID, manifests, appliedIndex)
}

func (l changeLogs) countSubscriptions() int {
	return l.allKeys.CountSubscriptions() + l.manifestKeys.CountSubscriptions()
}
