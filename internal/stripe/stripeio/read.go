package stripeio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
)

// ErrUnreadable means that fewer than k fragments of a stripe could be read intact.
var ErrUnreadable = errors.New("too few intact fragments are reachable")

// fragmentRange selects bytes of a fragment, as in protocol.ReadFragmentRequest.
type fragmentRange struct{ firstBlock, blockCount, byteOffset, byteCount int }

// reading is the state of one read of the same range from several fragments.
type reading struct {
	batch
	transfer *Transfer
	view     *clustermap.View
	stripe   *protocol.Stripe
	fragmentRange
	isStreamed bool
	// isSpread lets the read use parity fragments and caches to spread load, although no server is failing.
	isSpread bool
	// avoidsHandshakes prefers the connected servers, where the read may choose its fragments.
	avoidsHandshakes bool
	// isTiered means that the cluster has both flash and hard disks.
	isTiered bool
	// copyCount is the number of servers that serve each fragment: its disk's, and copyCount-1 caches.
	// It is 0 if the read must not use a cache.
	copyCount int
	caches    placement.CacheRing
	// blocks holds the range of each received fragment. It is verified unless byteCount is positive.
	blocks             []*buffer.Buffer
	required, received protocol.FragmentSet
	// These concern only the requests to a fragment's own disk. A redirect removes the fragment from started.
	started, failed, redirected protocol.FragmentSet
	// overloaded is the part of failed that was refused with OVERLOADED.
	overloaded protocol.FragmentSet
	retryCount int
}

// ReadFragments returns whole fragments, copied or decoded, and verified against
// stripe.Checksums. The caller releases the buffers.
func (t *Transfer) ReadFragments(
	ctx context.Context, stripe *protocol.Stripe, fragmentIndexes []int,
) ([]*buffer.Buffer, error) {
	err := stripe.Validate()
	if err != nil {
		return nil, err
	}
	var required protocol.FragmentSet
	for _, index := range fragmentIndexes {
		if index < 0 || index >= len(stripe.DiskIds) || required.HasIndex(index) {
			return nil, protocol.Errorf(
				protocol.Code_INVALID_ARGUMENT, "fragment indexes are %v, expected distinct values below %d",
				fragmentIndexes, len(stripe.DiskIds),
			)
		}
		required |= 1 << index
	}
	allBlocks := fragmentRange{blockCount: checksum.CountBlocks(stripe.FragmentSize())}
	blocks, err := t.newReading(ctx, stripe, required, allBlocks).readBlocks(ctx)
	if err != nil {
		return nil, err
	}
	fragments := make([]*buffer.Buffer, len(fragmentIndexes))
	for position, index := range fragmentIndexes {
		fragments[position] = blocks[index]
		table := checksum.AppendTable(
			nil, checksum.ComputeSeed(protocol.AttemptID(stripe.AttemptId), index), blocks[index].Bytes,
		)
		// A client could stage parity from which a repair decodes a header that the client may not store itself.
		isForged := (stripe.HeaderSize == 0) && protocol.HasStripeHeader(stripe.FragmentID(index), blocks[index].Bytes)
		if isForged || (checksum.HashTable(table) != stripe.Checksums[index]) {
			ReleaseAll(blocks)
			return nil, protocol.Errorf(
				protocol.Code_CORRUPT, "decoded fragment %s differs from the stripe descriptor",
				stripe.FragmentID(index),
			)
		}
	}
	return fragments, nil
}

// ReleaseAll releases each buffer.
func ReleaseAll(buffers []*buffer.Buffer) {
	for _, released := range buffers {
		released.Release()
	}
}

func (t *Transfer) newReading(
	ctx context.Context, stripe *protocol.Stripe, required protocol.FragmentSet, selected fragmentRange,
) *reading {
	r := &reading{
		transfer: t, view: t.router.View(), stripe: stripe,
		required: required, fragmentRange: selected,
		blocks: make([]*buffer.Buffer, len(stripe.DiskIds)),
	}
	requestBytes := min(r.blockCount*checksum.BlockSize, r.stripe.FragmentSize()-r.firstBlock*checksum.BlockSize)
	requestBytes = cmp.Or(r.byteCount, requestBytes)
	r.isTiered = t.getPickers().primary.IsTiered()
	r.initialize(ctx, t, r.selectTracker(), r.required.CountFragments(), requestBytes)
	r.callLog = tracing.NewCallLog(ctx)
	deadline, _ := ctx.Deadline()
	r.deadline = cmp.Or(deadline, r.startedAt.Add(r.transfer.Timeout))
	return r
}

// excludeFragment treats a fragment as failed. It must precede the first request.
func (r *reading) excludeFragment(fragmentIndex int) {
	r.started |= 1 << fragmentIndex
	r.failed |= 1 << fragmentIndex
}

// readBlocks returns a slice indexed by fragment, in which the required elements are set.
func (r *reading) readBlocks(ctx context.Context) ([]*buffer.Buffer, error) {
	span := tracing.StartSpan(ctx, "read_fragments")
	defer span.EndWait(r.callLog)
	// The requests that StartRequests sent may have been answered long ago, and must not count as stragglers.
	for _, completed := range r.wait(ctx, 0, 0) {
		r.recordCall(completed)
	}
	err := r.run(ctx)
	r.close()
	if err == nil && r.required&^r.received != 0 {
		err = r.decode()
	}
	if err != nil {
		ReleaseAll(r.blocks)
		return nil, err
	}
	r.recordSuccess()
	for index, blocks := range r.blocks {
		if !r.required.HasIndex(index) {
			blocks.Release()
			r.blocks[index] = nil
		}
	}
	return r.blocks, nil
}

// run returns nil once it has received the required fragments, or any k.
func (r *reading) run(ctx context.Context) error {
	dataCount := int(r.stripe.DataFragmentCount)
	for {
		awaitedCount := min((r.required &^ r.received).CountFragments(), dataCount-r.received.CountFragments())
		if awaitedCount <= 0 {
			return nil
		}
		lost := r.failed &^ r.received
		if r.required&lost != 0 && len(r.blocks)-lost.CountFragments() < dataCount {
			if !r.isPartOfJob || (r.overloaded == 0) {
				return r.describeFailures()
			}
			r.retryOverloadedReads(ctx)
		}
		err := r.checkDeadline(ctx, r.transfer.Timeout)
		if err != nil {
			return fmt.Errorf("read fragments: %w", err)
		}
		r.hedgeStragglers()
		r.startReads()
		for _, completed := range r.wait(ctx, awaitedCount, r.getCheckDelay()) {
			r.recordCall(completed)
		}
	}
}

// retryOverloadedReads waits for a backoff or the end of ctx, and makes the refused fragments candidates again.
func (r *reading) retryOverloadedReads(ctx context.Context) {
	// The caller checks ctx.
	_ = async.Sleep(ctx, async.ComputeBackoff(r.retryCount, minRetryDelay, maxRetryDelay))
	r.retryCount++
	r.started &^= r.overloaded
	r.failed &^= r.overloaded
	r.overloaded = 0
}

// getExpected returns the fragments that are received, or whose request is in flight and not hedged.
func (r *reading) getExpected() protocol.FragmentSet {
	expected := r.received
	for _, read := range r.calls {
		if read.isInFlight && !read.isHedged() {
			expected |= 1 << read.fragmentIndex
		}
	}
	return expected
}

// isSufficient reports whether fragments holds the required ones, or any k.
func (r *reading) isSufficient(fragments protocol.FragmentSet) bool {
	return r.required&^fragments == 0 || fragments.CountFragments() >= int(r.stripe.DataFragmentCount)
}

// startReads requests fragments, from the best sources first, until the expected ones are sufficient.
func (r *reading) startReads() {
	expected := r.getExpected()
	if r.isSufficient(expected) {
		return
	}
	var sources [protocol.MaxStripeFragments]source
	ranked := r.appendUsualSources(sources[:0])
	if len(ranked) == 0 {
		ranked = r.appendSources(sources[:0], ^(expected | r.started))
	}
	for _, chosen := range ranked {
		r.startRead(chosen)
		expected |= 1 << chosen.fragmentIndex
		if r.isSufficient(expected) {
			return
		}
	}
}

// hedgeStragglers stops expecting slow reads, so that other sources are asked.
func (r *reading) hedgeStragglers() {
	r.reportStragglers(r.transfer, r.view)
	for _, straggler := range r.calls {
		hasUnusedSource := (r.started | r.received).CountFragments() < len(r.blocks)
		if !hasUnusedSource || !r.isStraggler(r.transfer, r.view, straggler) {
			continue
		}
		addedCount := max(int(r.stripe.DataFragmentCount)-r.getExpected().CountFragments(), 0) + 1
		// Decoding around one fragment takes up to k requests. A job waits one more delay for each doubling of them.
		jobHedgeDelay := time.Duration(bits.Len(uint(addedCount))) * r.hedgeDelay
		if r.isPartOfJob && (addedCount > 1) && (time.Since(straggler.startedAt) < jobHedgeDelay) {
			continue
		}
		isGranted := r.acquireBudget(addedCount)
		if !isGranted {
			return
		}
		straggler.hedgeCost = addedCount
		r.transfer.hedgeCount.Add(1)
		if straggler.cacheNode != nil {
			r.copyCount = 0
		}
	}
}

func (r *reading) startRead(chosen source) {
	read := &call{
		fragmentIndex:  chosen.fragmentIndex,
		diskID:         r.stripe.DiskIds[chosen.fragmentIndex],
		fragmentID:     r.stripe.FragmentID(chosen.fragmentIndex),
		cacheNode:      chosen.cacheNode,
		allowsRedirect: r.copyCount == 1 && !r.redirected.HasIndex(chosen.fragmentIndex),
		hasAlternative: r.hasAlternative(chosen.fragmentIndex),
	}
	if read.cacheNode == nil {
		r.started |= 1 << read.fragmentIndex
	}
	r.start(r.view, read, rpc.Request{
		Method: protocol.Method_READ_FRAGMENT,
		Message: &protocol.ReadFragmentRequest{
			DiskId:         read.diskID,
			FragmentId:     read.fragmentID[:],
			FirstBlock:     uint32(r.firstBlock),
			BlockCount:     uint32(r.blockCount),
			ByteOffset:     uint32(r.byteOffset),
			ByteCount:      uint32(r.byteCount),
			IsStreamed:     r.isStreamed,
			CopyCount:      uint32(r.copyCount),
			UseCache:       read.cacheNode != nil,
			HasAlternative: read.hasAlternative,
			// Only rebuilds read without spreading.
			IsBackground: !r.isSpread,
		},
		Response: &read.response,
		IsBulk:   r.requestBytes > bulkBytes,
	})
}

func (r *reading) recordCall(read *call) {
	if read.err == nil {
		r.recordCopyCount(read.response.CopyCount)
	}
	if read.err == nil && read.response.IsRedirect && read.allowsRedirect {
		read.payload.Release()
		r.started &^= 1 << read.fragmentIndex
		r.redirected |= 1 << read.fragmentIndex
		return
	}
	if read.err == nil && read.response.QueueLength > 0 && read.hasAlternative {
		read.payload.Release()
		r.started &^= 1 << read.fragmentIndex
		return
	}
	data := read.payload.GetBytes()
	if read.err == nil && len(data) != r.requestBytes {
		read.err = protocol.Errorf(protocol.Code_CORRUPT, "reply has %d bytes, expected %d", len(data), r.requestBytes)
	}
	if (read.err == nil) && (r.byteCount == 0) {
		read.err = verifyBlocks(r.stripe, read.fragmentIndex, r.firstBlock, read.response.ChecksumTable, data)
	}
	if read.err == nil {
		// A cache and the disk may both have answered.
		r.blocks[read.fragmentIndex].Release()
		r.blocks[read.fragmentIndex] = read.payload
		r.received |= 1 << read.fragmentIndex
		return
	}
	read.payload.Release()
	if read.cacheNode != nil {
		// The failure of a cache is no evidence about the stored fragment.
		r.copyCount = 0
		return
	}
	r.failed |= 1 << read.fragmentIndex
	if protocol.GetCode(read.err) == protocol.Code_OVERLOADED {
		r.overloaded |= 1 << read.fragmentIndex
		r.recordOverload()
		// The replacement displaces a hedge. It is sent even without budget, since each disk fails a read only once.
		r.acquireBudget(1)
	}
	code := protocol.GetCode(read.err)
	if code == protocol.Code_CORRUPT || code == protocol.Code_NOT_FOUND {
		r.reportFragment(read)
	}
}

// reportFragment tells every replica of the fragment's shard, which reaches the leader without a retry.
func (r *reading) reportFragment(bad *call) {
	if !r.transfer.reportLimiter.Allow() {
		return
	}
	request := rpc.Request{
		Method:  protocol.Method_REPORT_FRAGMENTS,
		Message: &protocol.ReportFragmentsRequest{DiskId: bad.diskID, FragmentIds: bad.fragmentID[:]},
	}
	shardID := bad.fragmentID.AttemptID().ShardID(r.view.Settings().ShardCount)
	for _, replica := range r.view.Group(shardID).GetReplicas() {
		node := r.view.Node(replica.NodeID())
		if node != nil {
			r.pool.Send(node.Address, request)
		}
	}
}

func (r *reading) decode() error {
	var indexes []int
	for index := range r.blocks {
		if (r.required &^ r.received).HasIndex(index) {
			indexes = append(indexes, index)
		}
	}
	return erasure.Reconstruct(r.blocks, int(r.stripe.DataFragmentCount), indexes)
}

// describeFailures returns ErrUnreadable, unless the cause is local, or a server refused access or was overloaded.
func (r *reading) describeFailures() error {
	var descriptions []string
	for _, read := range r.calls {
		if read.isInFlight || read.err == nil {
			continue
		}
		if errors.Is(read.err, rpc.ErrLocalResource) {
			return read.err
		}
		// A job has repeated its refused reads.
		isOverloaded := !r.isPartOfJob && (protocol.GetCode(read.err) == protocol.Code_OVERLOADED)
		if isRefusal(read.err) || isOverloaded {
			return fmt.Errorf("read fragment %s from disk %d: %w", read.fragmentID, read.diskID, read.err)
		}
		descriptions = append(
			descriptions, fmt.Sprintf("fragment %d on disk %d: %v", read.fragmentIndex, read.diskID, read.err),
		)
	}
	return fmt.Errorf("%w: the stripe at offset %d needs %d of its %d fragments (%s)",
		ErrUnreadable, r.stripe.Offset, r.stripe.DataFragmentCount, len(r.blocks), strings.Join(descriptions, "; "))
}
