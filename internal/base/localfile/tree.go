package localfile

import (
	"os"
	"path"
	"sync"

	"golang.org/x/sync/errgroup"
)

// syncConcurrency lets the file system commit many files with one journal write.
const syncConcurrency = 64

// Tree is the temporary directory of one WriteDirectory call. It is safe for concurrent use.
type Tree struct {
	root *os.Root

	mutex sync.Mutex
	// directoryPaths holds the directories that were created, and must be synced.
	directoryPaths map[string]bool
}

// WriteFile creates a file and its parents, and has write fill it. filePath is
// separated by slashes, and cannot leave the tree.
func (t *Tree) WriteFile(filePath string, write func(*os.File) error) error {
	if err := t.createParents(filePath); err != nil {
		return err
	}
	file, err := t.root.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	// Once the file is closed, the kernel may evict its inode, and with it the record of a failed writeback.
	return syncAndClose(file, nil)
}

func (t *Tree) createParents(filePath string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	parent := path.Dir(filePath)
	if t.directoryPaths[parent] {
		return nil
	}
	if err := t.root.MkdirAll(parent, 0o777); err != nil {
		return err
	}
	for ; !t.directoryPaths[parent]; parent = path.Dir(parent) {
		t.directoryPaths[parent] = true
	}
	return nil
}

// buildTree creates directory, has write fill it, and makes its content durable.
func buildTree(directory string, write func(*Tree) error) error {
	if err := os.Mkdir(directory, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	tree := &Tree{root: root, directoryPaths: map[string]bool{".": true}}
	if err := write(tree); err != nil {
		return err
	}
	var syncs errgroup.Group
	syncs.SetLimit(syncConcurrency)
	for directoryPath := range tree.directoryPaths {
		syncs.Go(func() error { return syncAndClose(root.Open(directoryPath)) })
	}
	return syncs.Wait()
}
