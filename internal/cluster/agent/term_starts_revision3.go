package agent

// v0.4.0 kept a file of term starts for each shard, and an index that told a lost file from one that was never written.

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	shardTermStartsPrefix  = "term-starts-"
	termStartIndexFileName = "term-start-index"
)

func (a *Agent) listShardTermStartFiles() ([]string, error) {
	names, err := a.options.FS.List(a.options.Directory)
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, shardTermStartsPrefix) || strings.HasSuffix(name, ".tmp")
	}), err
}

// importRevision3TermStarts fills saved, which is empty. Without an index it stays incomplete.
func (a *Agent) importRevision3TermStarts(saved *savedTermStarts) error {
	index := new(protocol.TermStartIndex)
	hasIndex, err := a.loadFile(termStartIndexFileName, index)
	if err != nil {
		return err
	}
	names, err := a.listShardTermStartFiles()
	if (err != nil) && !filesystem.IsMissing(err) {
		return err
	}
	saved.isComplete = hasIndex && (index.GenesisId == saved.genesisID) && (len(index.IncompleteGroupIds) == 0)
	for _, groupID := range index.SavedGroupIds {
		saved.isComplete = saved.isComplete && slices.Contains(names, fmt.Sprint(shardTermStartsPrefix, groupID))
	}
	for _, name := range names {
		shard := new(protocol.TermStarts)
		isIntact, err := a.loadFile(name, shard)
		if err != nil {
			return err
		}
		// The file does not name its shard.
		_, err = fmt.Sscanf(name, shardTermStartsPrefix+"%d", &shard.GroupId)
		saved.isComplete = saved.isComplete && isIntact
		if isIntact && (err == nil) && (shard.GenesisId == saved.genesisID) {
			saved.shards.Merge(shard)
		}
	}
	return nil
}

// removeRevision3TermStarts follows the save of their import, which a loss of the new file must not repeat.
func (a *Agent) removeRevision3TermStarts() error {
	if a.isFileAbsent(termStartIndexFileName) {
		return nil
	}
	names, err := a.listShardTermStartFiles()
	for _, name := range append(names, termStartIndexFileName) {
		err = errors.Join(err, a.options.FS.Remove(a.options.FS.PathJoin(a.options.Directory, name)))
	}
	return errors.Join(err, filesystem.SyncDirectory(a.options.FS, a.options.Directory))
}
