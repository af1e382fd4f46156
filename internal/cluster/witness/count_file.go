package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxWaitingCalls bounds the requests that wait for one write, which a hung disk retains.
const maxWaitingCalls = 1024

// CountFile holds a member's counts. Concurrent calls share a write, which needs no free space once the file exists.
// A corrupt file counts as an empty one, and a corrupt slot as an old copy.
type CountFile struct {
	// slots belongs to load, and then to runWrites.
	slots slotFile
	// isStoreListed protects a store from eviction.
	isStoreListed func(storeID uint64) bool

	// loadMutex serializes the attempts to load the file, and guards isLoaded.
	loadMutex sync.Mutex
	isLoaded  bool

	mutex sync.Mutex
	// stores is in the order of insertion. Its elements are never modified.
	stores []*protocol.StoreCount
	// isDirty means that no write has succeeded or is running with the present stores.
	isDirty bool
	// runningWrite and nextWrite are nil if there is none. nextWrite implies that runWrites is running.
	runningWrite, nextWrite *countWrite
	isWriting               bool
}

type countWrite struct {
	// done is closed once err is set.
	done chan struct{}
	err  error
	// waiterCount is guarded by CountFile.mutex.
	waiterCount int
}

// NewCountFile performs no I/O.
func NewCountFile(fileSystem vfs.FS, path string, isStoreListed func(storeID uint64) bool) *CountFile {
	return &CountFile{slots: slotFile{fileSystem: fileSystem, path: path}, isStoreListed: isStoreListed}
}

// GetStore returns nil for an unknown store. The result may not be durable yet.
func (f *CountFile) GetStore(storeID uint64) (*protocol.StoreCount, error) {
	stores, err := f.ListStores()
	index := findStore(stores, storeID)
	if index < 0 {
		return nil, err
	}
	return stores[index], nil
}

// ListStores returns all stores. They may not be durable yet.
func (f *CountFile) ListStores() ([]*protocol.StoreCount, error) {
	err := f.load()
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.stores), nil
}

// RecordCounts is MergeStores, but skips each count that the store's fence refuses. It returns the previous states.
func (f *CountFile) RecordCounts(ctx context.Context, updates []*protocol.StoreCount) ([]*protocol.StoreCount, error) {
	previous := make([]*protocol.StoreCount, len(updates))
	err := f.update(ctx, func() (err error) {
		for position, update := range updates {
			previous[position] = &protocol.StoreCount{StoreId: update.StoreId}
			index := findStore(f.stores, update.StoreId)
			if index >= 0 {
				previous[position] = f.stores[index]
			}
			if isFenced(previous[position], update.Count) {
				update = update.CloneVT()
				update.Count = 0
			}
			err = errors.Join(err, f.mergeLocked(update))
		}
		return err
	})
	return previous, err
}

// MergeStores raises each field of each store to that in states, and returns once all stores are durable.
func (f *CountFile) MergeStores(ctx context.Context, states []*protocol.StoreCount) error {
	return f.update(ctx, func() (err error) {
		for _, state := range states {
			err = errors.Join(err, f.mergeLocked(state))
		}
		return err
	})
}

// EnsureSaved creates the file if it is missing, and repeats a failed write.
func (f *CountFile) EnsureSaved(ctx context.Context) error {
	isAllocated := f.slots.isAllocated()
	return f.update(ctx, func() error {
		f.isDirty = f.isDirty || !isAllocated
		return nil
	})
}

func findStore(stores []*protocol.StoreCount, storeID uint64) int {
	return slices.IndexFunc(stores, func(state *protocol.StoreCount) bool { return state.StoreId == storeID })
}

func (f *CountFile) mergeLocked(added *protocol.StoreCount) error {
	highestStartNumber := max(added.Fence, added.ReservedStartNumber)
	if highestStartNumber > maxStartNumber {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "store %016x has start number %d, the limit is %d",
			added.StoreId, highestStartNumber, maxStartNumber)
	}
	index := findStore(f.stores, added.StoreId)
	if index >= 0 {
		merged := mergeStoreCounts(f.stores[index], added)
		f.isDirty = f.isDirty || !merged.EqualVT(f.stores[index])
		f.stores[index] = merged
		return nil
	}
	if len(f.stores) == maxStoreCount {
		index = slices.IndexFunc(f.stores, func(state *protocol.StoreCount) bool {
			return !f.isStoreListed(state.StoreId)
		})
		if index < 0 {
			return fmt.Errorf("%s has the limit of %d stores", f.slots.path, maxStoreCount)
		}
		f.stores = slices.Delete(f.stores, index, index+1)
	}
	f.stores = append(f.stores, mergeStoreCounts(nil, added))
	f.isDirty = true
	return nil
}

// update calls change with the mutex held, and waits until the resulting stores are durable.
func (f *CountFile) update(ctx context.Context, change func() error) error {
	err := f.load()
	if err != nil {
		return err
	}
	write, err := f.scheduleWrite(change)
	if write == nil {
		return err
	}
	select {
	case <-write.done:
		return write.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// scheduleWrite calls change, and returns the write that makes its result durable, or nil if none is needed.
func (f *CountFile) scheduleWrite(change func() error) (*countWrite, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := change()
	if err != nil {
		return nil, err
	}
	write := f.runningWrite
	if f.isDirty {
		if f.nextWrite == nil {
			f.nextWrite = &countWrite{done: make(chan struct{})}
		}
		write = f.nextWrite
	}
	if write == nil {
		return nil, nil
	}
	if write.waiterCount == maxWaitingCalls {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED, "%d requests wait for %s", maxWaitingCalls, f.slots.path)
	}
	write.waiterCount++
	if !f.isWriting {
		f.isWriting = true
		go f.runWrites()
	}
	return write, nil
}

func (f *CountFile) runWrites() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for f.nextWrite != nil {
		write := f.nextWrite
		f.runningWrite = write
		f.nextWrite = nil
		f.isDirty = false
		stores := slices.Clone(f.stores)
		f.mutex.Unlock()
		write.err = f.slots.saveStores(stores)
		f.mutex.Lock()
		f.isDirty = f.isDirty || (write.err != nil)
		f.runningWrite = nil
		close(write.done)
	}
	f.isWriting = false
}

// load reads the file once. An error may be transient, so the next call tries again.
func (f *CountFile) load() error {
	f.loadMutex.Lock()
	defer f.loadMutex.Unlock()
	if f.isLoaded {
		return nil
	}
	stores, err := f.slots.loadStores()
	if err != nil {
		return fmt.Errorf("load %s: %w", f.slots.path, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stores = stores
	// What the previous process wrote may be only in the page cache.
	f.isDirty = true
	f.isLoaded = true
	return nil
}
