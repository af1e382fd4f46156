package segment

import (
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/checksum"
	"github.com/curlew-genomics/cpstore/internal/protocol"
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
}

type writeRequest struct {
	Fragment
	// moved is the entry that compaction replaces; zero for a new fragment.
	moved entry
	done  func(error)
}

func (r *writeRequest) getPaddedSize() int { return int(countPages(int64(len(r.Data)))) * pageSize }

// Write verifies a fragment and queues it. It does not block. done runs once,
// when the fragment is durable or has been refused, and must not block. Data
// must stay unchanged until then. Repeating a write succeeds; other content for
// the same ID fails with ALREADY_EXISTS.
func (s *Store) Write(fragment Fragment, done func(error)) {
	err := validateFragment(fragment)
	if err == nil {
		err = s.enqueue(writeRequest{Fragment: fragment, done: done})
	}
	if err != nil {
		done(err)
	}
}

func validateFragment(fragment Fragment) error {
	size := len(fragment.Data)
	if size == 0 || size > protocol.MaxFragmentBytes {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "fragment %s has %d bytes, expected 1 to %d", fragment.ID, size, protocol.MaxFragmentBytes)
	}
	if len(fragment.ChecksumTable) != getTableSize(size) {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "fragment %s has a checksum table of %d bytes, expected %d",
			fragment.ID, len(fragment.ChecksumTable), getTableSize(size))
	}
	if err := checksum.VerifyBlocks(fragment.ChecksumTable, fragment.ChecksumSeed, 0, fragment.Data); err != nil {
		return protocol.Errorf(protocol.Code_CORRUPT, "fragment %s: %v", fragment.ID, err)
	}
	return nil
}

type lane struct {
	requests    []writeRequest
	queuedBytes int
}

type writeQueue struct {
	wake chan struct{}

	mutex        sync.Mutex
	small, large lane
	wasLastSmall bool
	isClosed     bool
}

func (s *Store) enqueue(request writeRequest) error {
	q := &s.queue
	target, limitBytes := &q.small, maxSmallQueueBytes
	if len(request.Data) > maxSmallFragmentBytes {
		target, limitBytes = &q.large, maxLargeQueueBytes
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return s.newOfflineError()
	}
	if target.queuedBytes+request.getPaddedSize() > limitBytes {
		return protocol.Errorf(protocol.Code_OVERLOADED, "disk %s has %d bytes of queued writes", s.options.Directory, target.queuedBytes)
	}
	target.requests = append(target.requests, request)
	target.queuedBytes += request.getPaddedSize()
	async.Notify(q.wake)
	return nil
}

// takeCommit appends the requests of the next commit to requests.
func (q *writeQueue) takeCommit(requests []writeRequest) []writeRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	source := &q.large
	q.wasLastSmall = len(q.small.requests) > 0 && (!q.wasLastSmall || len(q.large.requests) == 0)
	if q.wasLastSmall {
		source = &q.small
	}
	count, totalBytes := 0, 0
	for count < len(source.requests) && totalBytes+source.requests[count].getPaddedSize() <= maxCommitBytes {
		totalBytes += source.requests[count].getPaddedSize()
		count++
	}
	requests = append(requests, source.requests[:count]...)
	source.requests = slices.Delete(source.requests, 0, count)
	source.queuedBytes -= totalBytes
	return requests
}

func (q *writeQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
}
