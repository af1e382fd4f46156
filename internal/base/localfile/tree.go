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
	// filePaths and directoryPaths hold what was created, and must be synced.
	filePaths      []string
	directoryPaths map[string]bool
}

// CreateFile creates a file, which the caller closes, and its parents. filePath is
// separated by slashes, and cannot leave the tree.
func (t *Tree) CreateFile(filePath string) (*os.File, error) {
	if err := t.registerFile(filePath); err != nil {
		return nil, err
	}
	return t.root.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
}

// registerFile records filePath, and creates its parents.
func (t *Tree) registerFile(filePath string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.filePaths = append(t.filePaths, filePath)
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
	// Syncing many small files while others are still being created takes twice as long.
	var syncs errgroup.Group
	syncs.SetLimit(syncConcurrency)
	for _, filePath := range tree.filePaths {
		syncs.Go(func() error { return syncAndClose(root.Open(filePath)) })
	}
	for directoryPath := range tree.directoryPaths {
		syncs.Go(func() error { return syncAndClose(root.Open(directoryPath)) })
	}
	return syncs.Wait()
}
