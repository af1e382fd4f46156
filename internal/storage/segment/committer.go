package segment

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// spaceCheckBytes is the most that is written between two measurements of the free space.
const spaceCheckBytes = 16 << 20

var zeroPage [pageSize]byte

// committer appends fragments to its own segment, with one write and one sync per commit.
// A commit begins only after the previous one is durable, which recovery relies on.
type committer struct {
	store *Store
	// isRewriting marks the committer of a rewrite, which stays in one segment and may use the reserve.
	isRewriting bool

	// requests and timing describe the running commit of the commitLoop.
	requests []writeRequest
	timing   commitTiming
	// hasLargeBacklog means that the running commit has large fragments, and that more of them are queued.
	hasLargeBacklog bool
	// isCopySlow means that the last large commit through the page cache took longer to write than to sync.
	isCopySlow bool

	// file is the segment of position, or nil before the first commit to it.
	file *appendFile
	// position is 0 while the committer has no open segment.
	position Position
	// summaryRecords holds the encoded records of the open segment.
	summaryRecords []byte
	// committedHeader is the group.previousHeader of the next commit, and latestHeader that of the next group.
	committedHeader, latestHeader []byte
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

func newCommitter(store *Store) *committer {
	return &committer{store: store, indexByID: map[protocol.FragmentID]int{}}
}

// commit answers every request.
func (c *committer) commit(requests []writeRequest) {
	c.appended = c.appended[:0]
	c.waiting = c.waiting[:0]
	clear(c.indexByID)
	for i := range requests {
		request := &requests[i]
		mustWait, err := c.admit(request)
		if mustWait {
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
	i, isInCommit := c.indexByID[request.ID]
	switch {
	case isInCommit:
		first := c.appended[i]
		existing = entry{
			location: location{size: uint32(len(first.Data))}, seed: first.ChecksumSeed, table: first.ChecksumTable,
		}
		mustWait = true
	case c.store.ctx.Err() != nil:
		return false, c.store.newOfflineError()
	case !request.moved.isPresent():
		existing, err = c.store.index.get(request.ID)
		if err != nil {
			return false, err
		}
	}
	if !existing.isPresent() {
		c.indexByID[request.ID] = len(c.appended)
		c.appended = append(c.appended, request)
		return true, nil
	}
	if int(existing.size) != len(request.Data) || existing.seed != request.ChecksumSeed ||
		!bytes.Equal(existing.table, request.ChecksumTable) {
		return false, protocol.Errorf(protocol.Code_ALREADY_EXISTS, "fragment %s exists with other content", request.ID)
	}
	if mustWait {
		return true, nil
	}
	return false, c.store.checkSegment(existing.segmentID)
}

// appendFragments makes the admitted fragments durable, and then visible.
func (c *committer) appendFragments() error {
	s := c.store
	_, _, isFull := s.index.getBacklog()
	if isFull {
		return s.newBacklogError()
	}
	isFull = !c.isRewriting && (getOffset(c.position.getPage()) >= s.options.SegmentBytes)
	if isFull {
		c.sealSegment()
	}
	if !c.hasSegment() {
		c.position = s.index.openSegment()
	}
	if invariants.Enabled {
		c.assertAppendOnly()
	}
	end := c.layOutCommit()
	defer clear(c.vector)
	offset := getOffset(c.position.getPage())
	size := getOffset(end.getPage() - c.position.getPage())
	err := c.prepareSegment(size)
	if err != nil {
		return err
	}
	err = c.writeDurably(offset)
	if err != nil {
		return err
	}
	err = c.file.checkReachable(offset + size)
	if err != nil {
		return err
	}
	c.changes = c.changes[:0]
	for i, written := range c.records {
		moved := c.appended[i].moved
		added := change{id: written.id, previous: moved, next: written.entry, isNew: !moved.isPresent()}
		c.changes = append(c.changes, added)
		c.summaryRecords = appendSummaryRecord(c.summaryRecords, written)
	}
	c.committedHeader, c.latestHeader = c.latestHeader, c.committedHeader
	c.position = end
	s.index.apply(c.changes, end)
	c.timing.writtenBytes = size
	s.commitCount.Add(1)
	s.writtenBytes.Add(uint64(size))
	return nil
}

// shouldBypassCache reports whether the copy into the page cache limits the rate of large writes. Otherwise new
// fragments are cached, since they are often read soon. See journal/large-transfers.md.
func (c *committer) shouldBypassCache() bool {
	return c.hasLargeBacklog && c.isCopySlow && !c.store.isHardDisk()
}

// writeDurably writes the commit. No fragment is acknowledged before its sync.
func (c *committer) writeDurably(offset int64) error {
	c.store.activeSyncCount.Add(1)
	defer c.store.activeSyncCount.Add(-1)
	c.file.bypassesCache = c.shouldBypassCache()
	startTime := time.Now()
	err := c.file.appendVector(c.vector, offset)
	c.timing.writeDuration = time.Since(startTime)
	isFull := filesystem.IsFull(err)
	if err == nil {
		err = c.file.SyncData()
	}
	if err == nil {
		c.timing.syncDuration = time.Since(startTime) - c.timing.writeDuration
		if c.appended[0].isLarge() && !c.file.bypassesCache {
			c.isCopySlow = c.timing.writeDuration > c.timing.syncDuration
		}
		return nil
	}
	// After a failed sync the page cache may hold data that the device lacks, which a restart must not find.
	truncateErr := c.file.Truncate(offset)
	if !isFull || truncateErr != nil {
		return c.store.fail(errors.Join(err, truncateErr))
	}
	// The next commit reuses these pages, so no trace of this one may survive a crash.
	err = c.file.SyncData()
	if err != nil {
		return c.store.fail(err)
	}
	c.budgetBytes = 0
	return c.store.newFullError()
}

// layOutCommit fills records and vector, and returns the position after the commit.
func (c *committer) layOutCommit() Position {
	c.records = c.records[:0]
	c.vector = c.vector[:0]
	segmentID := c.position.getSegmentID()
	page := c.position.getPage()
	previousHeader := c.committedHeader
	for groupIndex, remaining := 0, c.appended; len(remaining) > 0; groupIndex++ {
		if groupIndex == len(c.headerPages) {
			c.headerPages = append(c.headerPages, make([]byte, pageSize))
		}
		c.vector = append(c.vector, c.headerPages[groupIndex])
		next := location{segmentID: segmentID, headerPage: page, dataPage: page + 1}
		firstRecord := len(c.records)
		for space := headerRecordSpace; len(remaining) > 0; remaining = remaining[1:] {
			request := remaining[0]
			space -= recordPrefixSize + len(request.ChecksumTable)
			if space < 0 {
				break
			}
			next.size = uint32(len(request.Data))
			c.records = append(c.records, record{
				request.ID,
				entry{location: next, seed: request.ChecksumSeed, table: slices.Clone(request.ChecksumTable)},
			})
			c.vector = request.appendPages(c.vector)
			next.dataPage = next.getEndPage()
		}
		written := group{c.position.getPage(), c.records[firstRecord:], previousHeader}
		body := encodeHeader(c.headerPages[groupIndex], c.store.identity.Salt, written)
		c.latestHeader = append(byteOrder.AppendUint32(c.latestHeader[:0], page), body...)
		previousHeader = c.latestHeader
		page = next.dataPage
	}
	return newPosition(segmentID, page)
}

// appendPages appends the fragment with its padding. Direct I/O needs whole pages in each buffer, and an encrypted
// fragment rarely has those, so the end of a large one is copied.
func (r *writeRequest) appendPages(vector [][]byte) [][]byte {
	tailBytes := len(r.Data) % pageSize
	switch {
	case tailBytes == 0:
		return append(vector, r.Data)
	case !r.isLarge():
		return append(vector, r.Data, zeroPage[tailBytes:])
	}
	lastPage := make([]byte, pageSize)
	copy(lastPage, r.Data[len(r.Data)-tailBytes:])
	return append(vector, r.Data[:len(r.Data)-tailBytes], lastPage)
}

// prepareSegment checks that size bytes fit outside the reserve, and creates the segment if it is new.
func (c *committer) prepareSegment(size int64) error {
	s := c.store
	if !c.isRewriting && c.budgetBytes < size {
		_, freeBytes, err := s.measureSpace()
		if err != nil {
			return s.fail(err)
		}
		c.budgetBytes = int64(min(freeBytes, uint64(max(spaceCheckBytes, size))))
		if c.budgetBytes < size {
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

func (c *committer) hasSegment() bool { return c.position != 0 }

// sealSegment makes the next commit open a new segment.
func (c *committer) sealSegment() {
	c.finishSegment()
	if c.hasSegment() {
		c.store.index.sealSegment(c.position.getSegmentID())
		c.position = 0
	}
}

// finishSegment closes the file, and passes its records to the summarizer.
func (c *committer) finishSegment() {
	if len(c.summaryRecords) > 0 {
		c.store.summarizer.enqueueSummary(pendingSummary{c.position.getSegmentID(), c.summaryRecords})
		c.budgetBytes -= getOffset(countPages(int64(len(c.summaryRecords) + summaryTrailerSize)))
	}
	c.summaryRecords = nil
	c.committedHeader = c.committedHeader[:0]
	if c.file != nil {
		// Every commit has been synced.
		_ = c.file.Close()
		c.file = nil
	}
}
