package filesystem

import (
	"maps"
	"slices"
)

// badSector is the contents of a page that cannot be read.
var badSector = new(page)

// DamageSector makes the reads of the page at offset fail with EIO until it is written or punched. It ignores a hole.
func (m *Memory) DamageSector(name string, offset int64) error {
	file, err := m.openFile(name)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if file.node.pages[offset/PageSize] != nil {
		file.node.pages[offset/PageSize] = badSector
	}
	return nil
}

// ReadUncachedAt implements FS. It differs from ReadAt for the pages of FailWriteback.
func (m *Memory) ReadUncachedAt(name string, data []byte, offset int64) error {
	file, err := m.openFile(name)
	if err != nil {
		return err
	}
	file.bypassesCache = true
	_, err = file.ReadAt(data, offset)
	return err
}

func (f *memoryFile) getPageLocked(pageIndex int64) *page {
	if f.bypassesCache && f.node.failedPages[pageIndex] {
		return f.node.syncedPages[pageIndex]
	}
	return f.node.pages[pageIndex]
}

func (f *memoryFile) ListExtents() ([]Extent, error) {
	f.memory.mutex.RLock()
	defer f.memory.mutex.RUnlock()
	var extents []Extent
	for _, pageIndex := range slices.Sorted(maps.Keys(f.node.pages)) {
		offset := pageIndex * PageSize
		if (len(extents) == 0) || (extents[len(extents)-1].End != offset) {
			extents = append(extents, Extent{Start: offset})
		}
		extents[len(extents)-1].End = min(offset+PageSize, f.node.size)
	}
	return extents, nil
}
