package stripeio

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/buffer"
	"github.com/curlew-genomics/cpstore/internal/checksum"
	"github.com/curlew-genomics/cpstore/internal/clustermap"
	"github.com/curlew-genomics/cpstore/internal/erasure"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// ErrUnreadable means that fewer than k fragments of a stripe could be read intact.
var ErrUnreadable = errors.New("too few intact fragments are reachable")

// fragmentSet has one bit per fragment index.
type fragmentSet uint32

func (s fragmentSet) has(fragmentIndex int) bool { return s&(1<<fragmentIndex) != 0 }
func (s fragmentSet) getCount() int              { return bits.OnesCount32(uint32(s)) }

// reading is the state of one read of the same blocks from several fragments.
type reading struct {
	batch
	transfer               *Transfer
	view                   *clustermap.View
	stripe                 *protocol.Stripe
	firstBlock, blockCount int
	// blocks holds the verified blocks of each received fragment.
	blocks                                      []*buffer.Buffer
	required, started, received, failed, hedged fragmentSet
}

// ReadExtent returns the verified bytes of an extent of a valid stripe, in order.
// The caller releases the buffers.
func (t *Transfer) ReadExtent(ctx context.Context, stripe *protocol.Stripe, extent erasure.Extent) ([]*buffer.Buffer, error) {
	required := fragmentSet(1<<extent.FragmentCount-1) << extent.FirstFragment
	blocks, err := t.readBlocks(ctx, stripe, required, extent.FirstBlock, extent.BlockCount)
	if err != nil {
		return nil, err
	}
	pieces := blocks[extent.FirstFragment:][:extent.FragmentCount]
	pieces[0].Bytes = pieces[0].Bytes[extent.Skip:]
	for _, piece := range pieces {
		piece.Bytes = piece.Bytes[:min(len(piece.Bytes), extent.Length)]
		extent.Length -= len(piece.Bytes)
	}
	return pieces, nil
}

// ReadFragments returns whole fragments, copied or decoded, and verified against
// stripe.Checksums. The caller releases the buffers.
func (t *Transfer) ReadFragments(ctx context.Context, stripe *protocol.Stripe, fragmentIndexes []int) ([]*buffer.Buffer, error) {
	if err := stripe.Validate(); err != nil {
		return nil, err
	}
	var required fragmentSet
	for _, index := range fragmentIndexes {
		if index < 0 || index >= len(stripe.DiskIds) || required.has(index) {
			return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "fragment indexes are %v, expected distinct values below %d", fragmentIndexes, len(stripe.DiskIds))
		}
		required |= 1 << index
	}
	blocks, err := t.readBlocks(ctx, stripe, required, 0, checksum.CountBlocks(stripe.FragmentSize()))
	if err != nil {
		return nil, err
	}
	fragments := make([]*buffer.Buffer, len(fragmentIndexes))
	for position, index := range fragmentIndexes {
		fragments[position] = blocks[index]
		table := checksum.AppendTable(nil, checksum.ComputeSeed(protocol.AttemptID(stripe.AttemptId), index), blocks[index].Bytes)
		if checksum.HashTable(table) != stripe.Checksums[index] {
			ReleaseAll(blocks)
			return nil, protocol.Errorf(protocol.Code_CORRUPT, "decoded fragment %s differs from the stripe descriptor", stripe.FragmentID(index))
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

// readBlocks returns a slice indexed by fragment, in which the required elements are set.
func (t *Transfer) readBlocks(ctx context.Context, stripe *protocol.Stripe, required fragmentSet, firstBlock, blockCount int) ([]*buffer.Buffer, error) {
	r := &reading{
		transfer: t, view: t.router.View(), stripe: stripe, required: required, firstBlock: firstBlock, blockCount: blockCount,
		blocks: make([]*buffer.Buffer, len(stripe.DiskIds)),
	}
	r.initialize(t.router.Pool(), &t.reads, required.getCount(), min(blockCount*checksum.BlockSize, stripe.FragmentSize()-firstBlock*checksum.BlockSize))
	err := r.run(ctx)
	r.close()
	if err == nil && required&^r.received != 0 {
		err = r.decode()
	}
	if err != nil {
		ReleaseAll(r.blocks)
		return nil, err
	}
	r.recordSuccess()
	for index, blocks := range r.blocks {
		if !required.has(index) {
			blocks.Release()
			r.blocks[index] = nil
		}
	}
	return r.blocks, nil
}

// run returns nil once it has received the required fragments, or any k.
func (r *reading) run(ctx context.Context) error {
	dataCount := int(r.stripe.DataFragmentCount)
	r.startFirstReads()
	for {
		awaitedCount := min((r.required &^ r.received).getCount(), dataCount-r.received.getCount())
		if awaitedCount <= 0 {
			return nil
		}
		if r.required&r.failed != 0 && len(r.blocks)-r.failed.getCount() < dataCount {
			return r.describeFailures()
		}
		if err := r.checkDeadline(ctx, r.transfer.Timeout); err != nil {
			return fmt.Errorf("read fragments: %w", err)
		}
		r.hedgeStragglers()
		if r.required&^r.started != 0 || r.required&(r.failed|r.hedged) != 0 {
			r.startDecodingReads()
		}
		for _, completed := range r.wait(ctx, awaitedCount, min(r.hedgeDelay, maxCheckInterval)) {
			r.recordCall(completed)
		}
	}
}

// startFirstReads requests the required fragments whose disks are healthy.
func (r *reading) startFirstReads() {
	for index := range r.blocks {
		if r.required.has(index) && r.getHealth(index) == healthy {
			r.startRead(index)
		}
	}
}

// startDecodingReads brings the number of fragments that are received or promptly
// expected to k. It prefers healthy disks, and among equals the required fragments.
func (r *reading) startDecodingReads() {
	offset := rand.N(len(r.blocks))
	for allowedHealth := healthy; allowedHealth <= down; allowedHealth++ {
		for _, candidates := range [...]fragmentSet{r.required, ^r.required} {
			for step := range r.blocks {
				isDirect := r.required&^r.started == 0 && r.required&(r.failed|r.hedged) == 0
				if isDirect || r.countExpected() >= int(r.stripe.DataFragmentCount) {
					return
				}
				if index := (offset + step) % len(r.blocks); (candidates &^ r.started).has(index) && r.getHealth(index) <= allowedHealth {
					r.startRead(index)
				}
			}
		}
	}
}

func (r *reading) countExpected() int {
	return (r.received | r.started&^(r.failed|r.hedged)).getCount()
}

// hedgeStragglers stops counting on slow reads, so that other fragments are requested.
func (r *reading) hedgeStragglers() {
	for _, slow := range r.calls {
		isSlow, isUnhealthy := r.assessCall(r.transfer, r.view, slow)
		if !isSlow || r.started.getCount() == len(r.blocks) {
			continue
		}
		addedCount := max(int(r.stripe.DataFragmentCount)-r.countExpected(), 0) + 1
		if isUnhealthy || r.isOverdue(slow) || r.tracker.acquireHedges(addedCount) {
			slow.isHedged = true
			r.hedged |= 1 << slow.fragmentIndex
		}
	}
}

func (r *reading) getHealth(fragmentIndex int) health {
	return r.transfer.getHealth(r.view, r.tracker, r.stripe.DiskIds[fragmentIndex])
}

func (r *reading) startRead(fragmentIndex int) {
	r.started |= 1 << fragmentIndex
	read := &call{fragmentIndex: fragmentIndex, diskID: r.stripe.DiskIds[fragmentIndex], fragmentID: r.stripe.FragmentID(fragmentIndex)}
	r.start(r.view, read, rpc.Request{
		Method: protocol.Method_READ_FRAGMENT,
		Message: &protocol.ReadFragmentRequest{
			DiskId:     read.diskID,
			FragmentId: read.fragmentID[:],
			FirstBlock: uint32(r.firstBlock),
			BlockCount: uint32(r.blockCount),
		},
		Response: &read.response,
		IsBulk:   r.requestBytes > bulkBytes,
	})
}

func (r *reading) recordCall(read *call) {
	data := read.payload.GetBytes()
	if read.err == nil && len(data) != r.requestBytes {
		read.err = protocol.Errorf(protocol.Code_CORRUPT, "reply has %d bytes, expected %d", len(data), r.requestBytes)
	}
	if read.err == nil {
		read.err = verifyBlocks(r.stripe, read.fragmentIndex, r.firstBlock, read.response.ChecksumTable, data)
	}
	if read.err == nil {
		r.blocks[read.fragmentIndex] = read.payload
		r.received |= 1 << read.fragmentIndex
		return
	}
	read.payload.Release()
	r.failed |= 1 << read.fragmentIndex
	r.tracker.recordFailure(read)
	if code := protocol.GetCode(read.err); code == protocol.Code_CORRUPT || code == protocol.Code_NOT_FOUND {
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
		if node := r.view.Node(replica.NodeID()); node != nil {
			r.pool.Send(node.Address, request)
		}
	}
}

func (r *reading) decode() error {
	var indexes []int
	for index := range r.blocks {
		if (r.required &^ r.received).has(index) {
			indexes = append(indexes, index)
		}
	}
	return erasure.Reconstruct(r.blocks, int(r.stripe.DataFragmentCount), indexes)
}

// describeFailures returns ErrUnreadable, unless a server refused access or was overloaded.
func (r *reading) describeFailures() error {
	var descriptions []string
	for _, read := range r.calls {
		if read.isInFlight || read.err == nil {
			continue
		}
		if isRefusal(read.err) || protocol.GetCode(read.err) == protocol.Code_OVERLOADED {
			return fmt.Errorf("read fragment %s from disk %d: %w", read.fragmentID, read.diskID, read.err)
		}
		descriptions = append(descriptions, fmt.Sprintf("fragment %d on disk %d: %v", read.fragmentIndex, read.diskID, read.err))
	}
	return fmt.Errorf("%w: the stripe at offset %d needs %d of its %d fragments (%s)",
		ErrUnreadable, r.stripe.Offset, r.stripe.DataFragmentCount, len(r.blocks), strings.Join(descriptions, "; "))
}
