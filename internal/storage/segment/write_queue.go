package segment

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// Small and large fragments have separate queues and commits, which alternate or run in parallel.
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
	// OnDequeue, unless nil, is called when the fragment's commit starts. It must not block.
	OnDequeue func()
}

type writeRequest struct {
	Fragment
	// moved is the entry that compaction replaces; zero for a new fragment.
	moved       entry
	done        func(error)
	enqueueTime time.Time
}

func (r *writeRequest) getPaddedSize() int { return int(countPages(int64(len(r.Data)))) * pageSize }

// Write verifies a fragment and queues it. It does not block. done runs once,
// when the fragment is durable or has been refused, and must not block. Data
// must stay unchanged until then. Repeating a write succeeds; other content for
// the same ID fails with ALREADY_EXISTS.
func (s *Store) Write(fragment Fragment, done func(error)) {
	err := validateFragment(fragment)
	if err == nil {
		err = s.checkWritable()
	}
	if err == nil {
		err = s.committers.enqueue(writeRequest{Fragment: fragment, done: done, enqueueTime: time.Now()})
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

// lane is the queue of one size class.
type lane struct {
	requests                []writeRequest
	queuedBytes, limitBytes int
	// commitLimitBytes bounds the data of one commit.
	commitLimitBytes int
	// commitCount is the number of running commits that came from this lane.
	commitCount int
}

// addRequest reports whether the request was within limitBytes.
func (l *lane) addRequest(request writeRequest) bool {
	if l.queuedBytes+request.getPaddedSize() > l.limitBytes {
		return false
	}
	l.requests = append(l.requests, request)
	l.queuedBytes += request.getPaddedSize()
	return true
}

// isReady reports whether fewer than commitLimit commits are running, and takeRequests would return a request.
func (l *lane) isReady(commitLimit int, activeIDs map[protocol.FragmentID]struct{}) bool {
	if (len(l.requests) == 0) || (l.commitCount >= commitLimit) {
		return false
	}
	_, isActive := activeIDs[l.requests[0].ID]
	return !isActive
}

// takeRequests appends the requests of the next commit to taken. It stops before any of activeIDs.
func (l *lane) takeRequests(taken []writeRequest, activeIDs map[protocol.FragmentID]struct{}) []writeRequest {
	var count, totalBytes int
	for ; count < len(l.requests); count++ {
		request := &l.requests[count]
		_, isActive := activeIDs[request.ID]
		if isActive || (totalBytes+request.getPaddedSize() > l.commitLimitBytes) {
			break
		}
		totalBytes += request.getPaddedSize()
	}
	taken = append(taken, l.requests[:count]...)
	l.requests = slices.Delete(l.requests, 0, count)
	l.queuedBytes -= totalBytes
	return taken
}
