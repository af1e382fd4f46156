package segment

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// Small and large fragments have separate queues and commits, which alternate.
// So a small write waits for one large commit at most, however many are queued.
const (
	maxSmallFragmentBytes = 256 << 10
	maxCommitBytes        = protocol.MaxFragmentBytes
	maxSmallQueueBytes    = 32 << 20
	maxLargeQueueBytes    = 128 << 20
)

// Fragment is the argument of Store.Write.
type Fragment struct {
	ID protocol.FragmentID
	// ChecksumTable holds the block checksums of Data under ChecksumSeed.
	ChecksumSeed  uint64
	ChecksumTable []byte
	Data          []byte
	// KeyID names the writer. Writers with queued fragments get equal parts of the disk's bandwidth.
	KeyID string
	// OnDequeue, unless nil, is called when the fragment's commit starts. It must not block.
	OnDequeue func()
}

type writeRequest struct {
	Fragment
	// moved is the entry that compaction replaces; zero for a new fragment.
	moved       entry
	done        func(error)
	enqueueTime time.Time
	// finishBytes is the position in the fair order of a lane.
	finishBytes int64
}

func (r *writeRequest) isLarge() bool { return len(r.Data) > maxSmallFragmentBytes }

func (r *writeRequest) getPaddedSize() int { return int(countPages(int64(len(r.Data)))) * pageSize }

// Write verifies a fragment and queues it. It does not block. done runs once,
// when the fragment is durable or has been refused, and must not block. Data
// must stay unchanged until then. Repeating a write succeeds; other content for
// the same ID fails with ALREADY_EXISTS.
func (s *Store) Write(fragment Fragment, done func(error)) {
	err := s.checkWrite(fragment)
	if err != nil {
		done(err)
		return
	}
	s.commits.enqueueRequests(writeRequest{Fragment: fragment, done: done})
}

// WriteBatch is Write for fragments that should share a commit. done runs once for each, in any order.
func (s *Store) WriteBatch(fragments []Fragment, done func(error)) {
	var requests []writeRequest
	for _, fragment := range fragments {
		err := s.checkWrite(fragment)
		if err != nil {
			done(err)
			continue
		}
		requests = append(requests, writeRequest{Fragment: fragment, done: done})
	}
	s.commits.enqueueRequests(requests...)
}

func (s *Store) checkWrite(fragment Fragment) error {
	return cmp.Or(validateFragment(fragment), s.checkWritable())
}

func validateFragment(fragment Fragment) error {
	size := len(fragment.Data)
	if size == 0 || size > protocol.MaxRewrittenFragmentBytes {
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT, "fragment %s has %d bytes, expected 1 to %d", fragment.ID, size,
			protocol.MaxRewrittenFragmentBytes,
		)
	}
	if len(fragment.ChecksumTable) != getTableSize(size) {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"fragment %s has a checksum table of %d bytes, expected %d",
			fragment.ID, len(fragment.ChecksumTable), getTableSize(size))
	}
	err := checksum.VerifyBlocks(fragment.ChecksumTable, fragment.ChecksumSeed, 0, fragment.Data)
	if err != nil {
		return protocol.Errorf(protocol.Code_CORRUPT, "fragment %s: %v", fragment.ID, err)
	}
	return nil
}

// lane is the queue of one size class. It is a self-clocked fair queue: requests is sorted by finishBytes.
type lane struct {
	requests                []writeRequest
	queuedBytes, limitBytes int
	// commitLimitBytes bounds the data of a commit with several fragments.
	commitLimitBytes int
	// servedBytes is the finishBytes of the latest request taken, and finishBytesByKey that of each key's last one.
	servedBytes      int64
	finishBytesByKey map[string]int64
}

// addRequest reports whether the request was within limitBytes. A key's only request may exceed it by a quarter.
func (l *lane) addRequest(request writeRequest) bool {
	startBytes := max(l.finishBytesByKey[request.KeyID], l.servedBytes)
	limitBytes := l.limitBytes
	if startBytes == l.servedBytes {
		limitBytes += limitBytes / 4
	}
	if l.queuedBytes+request.getPaddedSize() > limitBytes {
		return false
	}
	if l.finishBytesByKey == nil {
		l.finishBytesByKey = map[string]int64{}
	}
	request.finishBytes = startBytes + int64(request.getPaddedSize())
	l.finishBytesByKey[request.KeyID] = request.finishBytes
	index := sort.Search(len(l.requests), func(i int) bool { return l.requests[i].finishBytes > request.finishBytes })
	l.requests = slices.Insert(l.requests, index, request)
	l.queuedBytes += request.getPaddedSize()
	return true
}

// takeRequests appends the requests of the next commit to taken.
func (l *lane) takeRequests(taken []writeRequest) []writeRequest {
	var count, totalBytes int
	for ; count < len(l.requests); count++ {
		request := &l.requests[count]
		if (count > 0) && (totalBytes+request.getPaddedSize() > l.commitLimitBytes) {
			break
		}
		totalBytes += request.getPaddedSize()
		l.servedBytes = request.finishBytes
	}
	taken = append(taken, l.requests[:count]...)
	l.requests = slices.Delete(l.requests, 0, count)
	l.queuedBytes -= totalBytes
	if len(l.requests) == 0 {
		clear(l.finishBytesByKey)
	}
	return taken
}
