package segment

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/statefile"
)

// An index is local, in the store's directory, or external, on another device. Either device may be lost, or be
// replaced by an old copy, without the other. So a store accepts an external index only at a checkpoint that its
// link file names. A local index takes precedence over the link, which makes each move atomic.

// indexLink is the contents of the link file.
type indexLink struct {
	Directory string `json:"directory"`
	// CheckpointIDs holds the latest checkpoint that was begun, and the one before it.
	CheckpointIDs []uint64 `json:"checkpoint_ids"`
}

func decodeIndexLink(contents []byte) (indexLink, error) {
	var stored struct {
		indexLink
		// Version is 1 in the encoding of v0.2.0, which has no checksum.
		Version int `json:"version"`
	}
	err := json.Unmarshal(contents, &stored)
	if (err != nil) || (stored.Version != 1) {
		err = statefile.Decode(contents, stateFileVersion, &stored)
	}
	return stored.indexLink, err
}

// readIndexLink returns a nil link if it is missing or damaged, or names a parent that Options.ListIndexParents lacks.
func (s *Store) readIndexLink() (*indexLink, IndexParent, error) {
	contents, _ := filesystem.ReadFile(s.options.FS, s.joinPath(indexLinkName))
	link, err := decodeIndexLink(contents)
	if errors.Is(err, statefile.ErrCorrupt) {
		return nil, IndexParent{}, nil
	}
	if err != nil {
		return nil, IndexParent{}, fmt.Errorf("%s: %w", indexLinkName, err)
	}
	for _, parent := range s.options.ListIndexParents() {
		path := parent.FS.PathJoin(parent.Directory, formatIndexName(s.ID()), indexDirectory)
		if link.Directory == path {
			return &link, parent, nil
		}
	}
	return nil, IndexParent{}, nil
}

// checkCheckpoint accepts any checkpoint if l is nil.
func (l *indexLink) checkCheckpoint(checkpointID uint64) error {
	if l != nil && !slices.Contains(l.CheckpointIDs, checkpointID) {
		return fmt.Errorf("%w: %s is at checkpoint %x, expected one of %x",
			ErrIndexCorrupt, l.Directory, checkpointID, l.CheckpointIDs)
	}
	return nil
}

// writeIndexLink must precede the commit of frozen to location. A read-only store leaves its index without a link.
func (s *Store) writeIndexLink(location *indexLocation, frozen checkpoint) error {
	if (location.kind != kindExternal) || s.options.IsReadOnly {
		return nil
	}
	link := indexLink{
		Directory:     location.joinPath(indexDirectory),
		CheckpointIDs: []uint64{frozen.previousID, frozen.state.CheckpointID},
	}
	return statefile.Write(s.options.FS, s.joinPath(indexLinkName), stateFileVersion, link)
}

func (s *Store) removeIndexLink() error {
	_, err := s.options.FS.Stat(s.joinPath(indexLinkName))
	if err == nil {
		err = s.options.FS.Remove(s.joinPath(indexLinkName))
	}
	if err != nil {
		return ignoreNotExist(err)
	}
	return filesystem.SyncDirectory(s.options.FS, s.options.Directory)
}
