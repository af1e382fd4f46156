package objectio

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

// Many small objects are read in three steps: LookUpBatch locates them, PlanBatchReads joins the neighbours of each
// pack, and ReadBatch executes one such read. None of this renews a lease or retries a read: an object that it does
// not deliver is left to Get. See journal/batched-reads.md.

// MaxWholePackBytes bounds each read of PlanPackReads.
const MaxWholePackBytes = 4 << 20

const (
	// maxBatchReadObjects bounds the objects of any other read, which its caller usually processes one after the other.
	maxBatchReadObjects = 64
	// maxGapBytes bounds the unselected bytes between two objects of a read. More would cost as much as a request.
	maxGapBytes = 16 << 10
	// hedgedReadFactor weighs a read in a PackWindow. On a slow link its hedges fetch the bytes of other fragments too.
	hedgedReadFactor = 4
	// maxPreconnectedReadCount is the number of reads that start within a few round trips.
	maxPreconnectedReadCount = 32
	// A visit that takes slowVisitDuration has probably waited for a device or a file server.
	slowVisitDuration = 500 * time.Microsecond
)

// BatchRead is a group of objects that one read fetches, or that are all inline.
type BatchRead struct {
	// Indexes refer to the argument of PlanBatchReads.
	Indexes []int
	// ByteCount is the size of all objects.
	ByteCount int64
	// Window, if set, divides the read while the link may be slow.
	Window *PackWindow
	// ExtraVisitors, if set, bounds the goroutines that are added while calls of visit are slow, as a sync is.
	// Those calls are then concurrent.
	ExtraVisitors *semaphore.Weighted
	states        []KeyState
}

// IsReadableInBatch reports whether the lookup has located all of an object below MaxMemberBytes.
// That excludes a multipart object, whose checksum is not that of its content.
func (s *KeyState) IsReadableInBatch() bool {
	if (s.Info.Version == 0) || (s.Info.PartCount > 0) || (s.Info.Size >= MaxMemberBytes) {
		return false
	}
	if s.located == nil {
		return int64(len(s.inlineData)) == s.Info.Size
	}
	return (int64(s.located.Span.GetSize()) == s.Info.Size) && (s.located.Validate() == nil)
}

// PlanBatchReads divides the selected indexes of states, which are all readable in a batch, into reads.
// It keeps states.
func PlanBatchReads(states []KeyState, selectedIndexes []int) []BatchRead {
	return planBatchReads(states, selectedIndexes, 0)
}

// PlanPackReads is PlanBatchReads with one read for each pack of up to MaxWholePackBytes whose members are all
// selected. That takes k requests, which may go to any k servers. The caller must set BatchRead.Window.
func PlanPackReads(states []KeyState, selectedIndexes []int) []BatchRead {
	return planBatchReads(states, selectedIndexes, MaxWholePackBytes)
}

func planBatchReads(states []KeyState, selectedIndexes []int, maxWholePackBytes int) (reads []BatchRead) {
	// The inline objects form the group of the nil stripe.
	groups := map[*protocol.Stripe][]int{}
	var stripes []*protocol.Stripe
	for _, index := range selectedIndexes {
		stripe := states[index].located.GetStripe()
		if groups[stripe] == nil {
			stripes = append(stripes, stripe)
		}
		groups[stripe] = append(groups[stripe], index)
	}
	for _, stripe := range stripes {
		indexes := groups[stripe]
		slices.SortStableFunc(indexes, func(a, b int) int {
			return cmp.Compare(states[a].located.GetStripeOffset(), states[b].located.GetStripeOffset())
		})
		whole, storedBytes := BatchRead{Indexes: indexes, states: states}, 0
		for _, index := range indexes {
			whole.ByteCount += states[index].Info.Size
			if stripe != nil {
				storedBytes += states[index].located.Span.ComputeStoredSize()
			}
		}
		if (stripe != nil) && (storedBytes == int(stripe.Size)) && (storedBytes <= maxWholePackBytes) {
			reads = append(reads, whole)
			continue
		}
		for len(indexes) > 0 {
			read := planBatchRead(states, indexes)
			reads = append(reads, read)
			indexes = indexes[len(read.Indexes):]
		}
	}
	return reads
}

// planBatchRead returns the first read of some objects of one stripe, which are ordered by their offsets.
func planBatchRead(states []KeyState, indexes []int) BatchRead {
	read := BatchRead{states: states}
	startOffset := int64(states[indexes[0]].located.GetStripeOffset())
	endOffset := startOffset
	for position, index := range indexes[:min(len(indexes), maxBatchReadObjects)] {
		state := &states[index]
		offset := int64(state.located.GetStripeOffset())
		isSeparate := (offset > endOffset+maxGapBytes) || (offset+state.Info.Size > startOffset+BaseTransferBytes)
		if (position > 0) && isSeparate {
			break
		}
		endOffset = offset + state.Info.Size
		read.Indexes = indexes[:position+1]
		read.ByteCount += state.Info.Size
	}
	return read
}

// PreconnectForReads dials the servers of the first of reads, which a PackWindow would reach over several rounds.
func (c *Client) PreconnectForReads(reads []BatchRead) {
	c.transfer.PreconnectForReads(func(yield func(stripeio.SpanRange) bool) {
		for _, read := range reads[:min(len(reads), maxPreconnectedReadCount)] {
			for _, index := range read.Indexes {
				state := &read.states[index]
				if (state.located != nil) && !yield(state.getWholeRange()) {
					return
				}
			}
		}
	})
}

func (s *KeyState) getWholeRange() stripeio.SpanRange {
	return stripeio.SpanRange{Located: s.located, End: int(s.Info.Size)}
}

// ReadBatch calls visit for each object of read in turn, until that fails. With isRead, content is that of the
// version in the object's state, has passed its checksum, and is valid until visit returns.
// Otherwise the read has failed or its lease has run out, and Get either reads the object or reports the cause.
func (c *Client) ReadBatch(
	ctx context.Context, read BatchRead, visit func(index int, content []byte, isRead bool) error,
) error {
	isLimited := (read.Window != nil) && (len(read.Indexes) > 1) && (read.states[read.Indexes[0]].located != nil)
	if !isLimited {
		return c.readObjects(ctx, read, func() {}, visit)
	}
	remaining := make([]PackEntry, len(read.Indexes))
	for position, index := range read.Indexes {
		remaining[position].Size = hedgedReadFactor * int(read.states[index].Info.Size)
	}
	for len(remaining) > 0 {
		objectCount, weight, err := read.Window.acquireEntries(ctx, remaining)
		if err != nil {
			return ConvertError(ctx, err, ErrUnavailable)
		}
		part := read
		part.Indexes = read.Indexes[:objectCount]
		startTime := time.Now()
		onFetched := func() { read.Window.releaseWeight(weight, time.Since(startTime)) }
		err = c.readObjects(ctx, part, onFetched, visit)
		if err != nil {
			return err
		}
		remaining, read.Indexes = remaining[objectCount:], read.Indexes[objectCount:]
	}
	return nil
}

// readObjects is ReadBatch without a window. It calls onFetched before visit.
func (c *Client) readObjects(
	ctx context.Context, read BatchRead, onFetched func(), visit func(index int, content []byte, isRead bool) error,
) error {
	stored, isFetched := c.fetchSpans(ctx, read)
	defer stored.Release()
	onFetched()
	if !isFetched && (read.states[read.Indexes[0]].located != nil) {
		// Each visit sends its own requests then, over a link that may be slow.
		read.ExtraVisitors = nil
	}
	return visitPositions(len(read.Indexes), read.ExtraVisitors, func(position int) error {
		index := read.Indexes[position]
		state := &read.states[index]
		content := state.inlineData
		var plaintext *buffer.Buffer
		if isFetched {
			plaintext, _ = stored.DecodeRange(position)
			content = plaintext.GetBytes()
		}
		defer plaintext.Release()
		isRead := (int64(len(content)) == state.Info.Size) && (verifyInlineData(state.Info, content) == nil)
		return visit(index, content, isRead)
	})
}

// visitPositions calls visit for each position below positionCount, and starts no call after an error.
// Each slow call adds a goroutine if extraVisitors, which may be nil, has a slot for it.
func visitPositions(positionCount int, extraVisitors *semaphore.Weighted, visit func(position int) error) error {
	var startedCount atomic.Int64
	var group errgroup.Group
	var visitRemaining func() error
	visitRemaining = func() error {
		for {
			position := int(startedCount.Add(1)) - 1
			if position >= positionCount {
				return nil
			}
			startTime := time.Now()
			err := visit(position)
			if err != nil {
				startedCount.Store(int64(positionCount))
				return err
			}
			needsVisitor := (time.Since(startTime) >= slowVisitDuration) && (int(startedCount.Load())+1 < positionCount)
			if !needsVisitor || (extraVisitors == nil) {
				continue
			}
			isAcquired := extraVisitors.TryAcquire(1)
			if isAcquired {
				group.Go(func() error {
					defer extraVisitors.Release(1)
					return visitRemaining()
				})
			}
		}
	}
	err := visitRemaining()
	return cmp.Or(err, group.Wait())
}

// fetchSpans reads the spans of read, unless its objects are inline, in one step.
func (c *Client) fetchSpans(ctx context.Context, read BatchRead) (_ stripeio.StoredRanges, isFetched bool) {
	// The objects of one stripe come from one reply, and so have one lease.
	first := &read.states[read.Indexes[0]]
	if (first.located == nil) || (time.Since(first.requestedAt) >= c.GetSettings().ReadLease()) {
		return stripeio.StoredRanges{}, false
	}
	ranges := make([]stripeio.SpanRange, len(read.Indexes))
	byteCount := 0
	for position, index := range read.Indexes {
		state := &read.states[index]
		ranges[position] = state.getWholeRange()
		byteCount += int(state.Info.Size)
	}
	stored, err := runInWindow(ctx, byteCount, func() (stripeio.StoredRanges, error) {
		step := c.limiter.StartStep(ctx, fragmentReads)
		stored, err := c.transfer.NewSpanRead(ctx, ranges...).FetchRanges(ctx)
		endStep(step, byteCount, err)
		return stored, err
	})
	if err == nil {
		c.addReadBytes(byteCount)
	}
	return stored, err == nil
}
