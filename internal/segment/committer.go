package segment

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/filesystem"
	"github.com/curlew-genomics/cpstore/internal/invariants"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// spaceCheckBytes is the most that is written between two measurements of the free space.
const spaceCheckBytes = 16 << 20

var zeroPage [pageSize]byte

// committer appends the queued fragments, with one write and one sync per commit.
// A commit begins only after the previous one is durable, which recovery relies on.
type committer struct {
	store *Store
	// isRewriting marks the committer of a rewrite, which stays in one segment and may use the reserve.
	isRewriting bool

	// mutex guards file and position against reserveSegment.
	mutex sync.Mutex
	// file is the segment of position, or nil before the first commit to it.
	file     filesystem.DataFile
	position Position
	// budgetBytes may be written before the free space is measured again.
	budgetBytes int64

	// Scratch space of one commit. records[i] describes the data of appended[i].
	appended    []*writeRequest
	records     []record
	changes     []change
	vector      [][]byte
	headerPages [][]byte
	waiting     []*writeRequest
	indexByID   map[protocol.FragmentID]int
}

func newCommitter(store *Store, position Position) *committer {
	return &committer{store: store, position: position, indexByID: map[protocol.FragmentID]int{}}
}

// reserveSegment seals the active segment, skips the next one and returns a committer for it.
// Recovery starts at the checkpoint's position, so the maintainer must be done with it before a checkpoint begins.
func (c *committer) reserveSegment() *committer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeSegment()
	reservedID := c.position.getSegmentID() + 1
	c.position = newPosition(reservedID+1, 0)
	c.store.index.apply(nil, c.position)
	target := newCommitter(c.store, newPosition(reservedID, 0))
	target.isRewriting = true
	return target
}

func (c *committer) run() {
	s := c.store
	var requests []writeRequest
	for isRunning := true; isRunning; {
		select {
		case <-s.queue.wake:
		case <-s.isClosing:
			isRunning = false
		case <-s.Done():
			isRunning = false
		}
		if !isRunning {
			s.queue.close()
		}
		for requests = s.queue.takeCommit(requests[:0]); len(requests) > 0; requests = s.queue.takeCommit(requests[:0]) {
			c.commit(requests)
			clear(requests)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeSegment()
}

// commit answers every request.
func (c *committer) commit(requests []writeRequest) {
	c.appended, c.waiting = c.appended[:0], c.waiting[:0]
	clear(c.indexByID)
	for i := range requests {
		request := &requests[i]
		if mustWait, err := c.admit(request); mustWait {
			c.waiting = append(c.waiting, request)
		} else {
			request.done(err)
		}
	}
	if len(c.waiting) == 0 {
		return
	}
	err := c.appendFragments()
	for _, request := range c.waiting {
		request.done(err)
	}
}

// admit adds a request to the commit unless its fragment exists. It reports
// whether the answer is the commit's; if not, the answer is the returned error.
func (c *committer) admit(request *writeRequest) (mustWait bool, err error) {
	var existing entry
	if i, isInCommit := c.indexByID[request.ID]; isInCommit {
		first := c.appended[i]
		existing = entry{location: location{size: uint32(len(first.Data))}, seed: first.ChecksumSeed, table: first.ChecksumTable}
		mustWait = true
	} else if c.store.ctx.Err() != nil {
		return false, c.store.newOfflineError()
	} else if !request.moved.isPresent() {
		if existing, err = c.store.index.get(request.ID); err != nil {
			return false, err
		}
	}
	if !existing.isPresent() {
		c.indexByID[request.ID] = len(c.appended)
		c.appended = append(c.appended, request)
		return true, nil
	}
	if int(existing.size) != len(request.Data) || existing.seed != request.ChecksumSeed || !bytes.Equal(existing.table, request.ChecksumTable) {
		return false, protocol.Errorf(protocol.Code_ALREADY_EXISTS, "fragment %s exists with other content", request.ID)
	}
	return mustWait, nil
}

// appendFragments makes the admitted fragments durable, and then visible.
func (c *committer) appendFragments() error {
	s := c.store
	if _, _, isFull := s.index.getBacklog(); isFull {
		return s.newBacklogError()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isRewriting && getOffset(c.position.getPage()) >= s.options.SegmentBytes {
		c.closeSegment()
		c.position = newPosition(c.position.getSegmentID()+1, 0)
	}
	if invariants.Enabled {
		c.assertAppendOnly()
	}
	end := c.layOutCommit()
	defer clear(c.vector)
	offset, size := getOffset(c.position.getPage()), getOffset(end.getPage()-c.position.getPage())
	if err := c.prepareSegment(size); err != nil {
		return err
	}
	if err := c.writeDurably(offset); err != nil {
		return err
	}
	c.changes = c.changes[:0]
	for i, written := range c.records {
		moved := c.appended[i].moved
		added := change{id: written.id, previous: moved, next: written.entry, isNew: !moved.isPresent()}
		c.changes = append(c.changes, added)
	}
	c.position = end
	s.index.apply(c.changes, end)
	s.commitCount.Add(1)
	s.writtenBytes.Add(uint64(size))
	return nil
}

// writeDurably writes the commit. No fragment is acknowledged before its sync.
func (c *committer) writeDurably(offset int64) error {
	err := c.file.WriteVectorAt(c.vector, offset)
	isFull := filesystem.IsFull(err)
	if err == nil {
		err = c.file.SyncData()
	}
	if err == nil {
		return nil
	}
	// After a failed sync the page cache may hold data that the device lacks, which a restart must not find.
	if truncateErr := c.file.Truncate(offset); !isFull || truncateErr != nil {
		return c.store.fail(errors.Join(err, truncateErr))
	}
	// The next commit reuses these pages, so no trace of this one may survive a crash.
	if err := c.file.SyncData(); err != nil {
		return c.store.fail(err)
	}
	c.budgetBytes = 0
	return c.store.newFullError()
}

// layOutCommit fills records and vector, and returns the position after the commit.
func (c *committer) layOutCommit() Position {
	c.records, c.vector = c.records[:0], c.vector[:0]
	segmentID, page := c.position.getSegmentID(), c.position.getPage()
	for groupIndex, remaining := 0, c.appended; len(remaining) > 0; groupIndex++ {
		if groupIndex == len(c.headerPages) {
			c.headerPages = append(c.headerPages, make([]byte, pageSize))
		}
		c.vector = append(c.vector, c.headerPages[groupIndex])
		next := location{segmentID: segmentID, headerPage: page, dataPage: page + 1}
		firstRecord := len(c.records)
		for space := headerRecordSpace; len(remaining) > 0; remaining = remaining[1:] {
			request := remaining[0]
			if space -= recordPrefixSize + len(request.ChecksumTable); space < 0 {
				break
			}
			next.size = uint32(len(request.Data))
			c.records = append(c.records, record{request.ID, entry{location: next, seed: request.ChecksumSeed, table: slices.Clone(request.ChecksumTable)}})
			c.vector = append(c.vector, request.Data)
			if padding := request.getPaddedSize() - len(request.Data); padding > 0 {
				c.vector = append(c.vector, zeroPage[:padding])
			}
			next.dataPage = next.getEndPage()
		}
		encodeHeader(c.headerPages[groupIndex], c.store.identity.Salt, group{c.position.getPage(), c.records[firstRecord:]})
		page = next.dataPage
	}
	return newPosition(segmentID, page)
}

// prepareSegment checks that size bytes fit outside the reserve, and creates the segment if it is new.
func (c *committer) prepareSegment(size int64) error {
	s := c.store
	if !c.isRewriting && c.budgetBytes < size {
		_, freeBytes, err := s.measureSpace()
		if err != nil {
			return s.fail(err)
		}
		if c.budgetBytes = int64(min(freeBytes, spaceCheckBytes)); c.budgetBytes < size {
			return s.newFullError()
		}
	}
	c.budgetBytes -= size
	if c.file != nil {
		return nil
	}
	file, err := s.createFile(segmentsDirectory, c.position.getSegmentID())
	if err != nil {
		return s.classifyWriteError(err)
	}
	c.file = file
	return nil
}

func (c *committer) closeSegment() {
	if c.file != nil {
		// Every commit has been synced.
		_ = c.file.Close()
		c.file = nil
	}
}
