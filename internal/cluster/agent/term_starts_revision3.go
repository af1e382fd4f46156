package agent

// v0.4.0 kept a file of term starts for each shard, and an index that told a lost file from one that was never written.
// Until the cluster has Revision4, a server may return to that release.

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

// importRevision3TermStarts fills saved, which is empty. saved is complete unless one of these files is lost or
// corrupt. The returned index has genesis ID 0 if the files alone may lack a start for another reason.
func (a *Agent) importRevision3TermStarts(
	saved *savedTermStarts, loadFile fileLoader,
) (*protocol.TermStartIndex, error) {
	index := new(protocol.TermStartIndex)
	_, err := loadFile(termStartIndexFileName, index)
	if err != nil {
		return nil, err
	}
	names, err := a.listShardTermStartFiles()
	if (err != nil) && !filesystem.IsMissing(err) {
		return nil, err
	}
	saved.isComplete = len(index.IncompleteGroupIds) == 0
	for _, groupID := range index.SavedGroupIds {
		saved.isComplete = saved.isComplete && slices.Contains(names, fmt.Sprint(shardTermStartsPrefix, groupID))
	}
	for _, name := range names {
		shard := new(protocol.TermStarts)
		isIntact, err := loadFile(name, shard)
		if err != nil {
			return nil, err
		}
		// The file does not name its shard.
		_, err = fmt.Sscanf(name, shardTermStartsPrefix+"%d", &shard.GroupId)
		saved.isComplete = saved.isComplete && isIntact
		if isIntact && (err == nil) && (shard.GenesisId == saved.genesisID) {
			saved.shards.Merge(shard)
		}
	}
	return index, nil
}

// invalidateRevision3TermStarts follows the save of their import. It leaves an index of no genesis, so that both v0.4.0
// and an import after the loss of the new file report the term starts as incomplete.
func (a *Agent) invalidateRevision3TermStarts() error {
	index := new(protocol.TermStartIndex)
	isIntact, err := a.loadFile(termStartIndexFileName, index)
	// An unnecessary save would fail on a full disk.
	if (err != nil) || !isIntact || (index.SizeVT() > 0) {
		err = a.saveFile(termStartIndexFileName, new(protocol.TermStartIndex))
	}
	if err != nil {
		return err
	}
	names, err := a.listShardTermStartFiles()
	for _, name := range names {
		err = errors.Join(err, a.options.FS.Remove(a.options.FS.PathJoin(a.options.Directory, name)))
	}
	return errors.Join(err, filesystem.SyncDirectory(a.options.FS, a.options.Directory))
}
