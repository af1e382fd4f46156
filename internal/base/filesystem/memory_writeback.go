package filesystem

import "syscall"

// FailWriteback is a FaultHook that fails each sync of a file as Linux does: the unsynced pages stay readable until
// they are evicted, but no later sync makes them durable unless they are written again.
func (m *Memory) FailWriteback(operation Operation, path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.findLocked(path)
	if operation != OperationSync || node == nil || node.isDirectory() {
		return nil
	}
	node.failedPages = map[int64]bool{}
	for pageIndex := range node.syncedPages {
		node.failedPages[pageIndex] = true
	}
	return syscall.EIO
}

// EvictCleanPages replaces each page whose writeback failed by its durable contents.
func (f *memoryFile) EvictCleanPages() {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	for pageIndex := range f.node.failedPages {
		f.setPageLocked(pageIndex, f.node.syncedPages[pageIndex])
	}
}
