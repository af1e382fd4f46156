package segment

import (
	"maps"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxListedCorruptCount bounds corruptSet. Further fragments are marked in the index only.
const maxListedCorruptCount = 1024

// corruptSet holds the fragments whose mark Verify has changed since the store opened.
type corruptSet struct {
	mutex sync.Mutex
	ids   map[protocol.FragmentID]struct{}
}

func (c *corruptSet) addID(id protocol.FragmentID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ids == nil {
		c.ids = map[protocol.FragmentID]struct{}{}
	}
	if len(c.ids) < maxListedCorruptCount {
		c.ids[id] = struct{}{}
	}
}

func (c *corruptSet) removeID(id protocol.FragmentID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.ids, id)
}

func (c *corruptSet) listIDs() []protocol.FragmentID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.ids))
}

// ListCorrupt returns up to maxListedCorruptCount stored fragments that Verify has found corrupt since Open.
func (s *Store) ListCorrupt() (ids []protocol.FragmentID) {
	for _, id := range s.corruptIDs.listIDs() {
		_, err := s.GetChecksum(id)
		if protocol.GetCode(err) == protocol.Code_CORRUPT {
			ids = append(ids, id)
		} else {
			s.corruptIDs.removeID(id)
		}
	}
	return ids
}
