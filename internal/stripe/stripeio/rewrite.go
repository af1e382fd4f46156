package stripeio

import (
	"bytes"
	"context"
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
)

// fragmentSlice is a byte range of a data fragment.
type fragmentSlice struct{ fragmentIndex, offset, size int }

// iterateSlices yields, in order, where the fragments of source hold ranges.
func iterateSlices(source *protocol.RewriteSource, ranges rangeset.Set) iter.Seq[fragmentSlice] {
	headerSize := int(source.Stripe.HeaderSize)
	shareSize := source.Stripe.FragmentSize() - headerSize
	return func(yield func(fragmentSlice) bool) {
		for start, end := range ranges.IterateRanges() {
			position, _ := rangeset.Set(source.Ranges).LocateRange(start, end-start)
			endOffset := int(position + (end - start))
			for offset := int(position); offset < endOffset; {
				size := min(endOffset-offset, shareSize-offset%shareSize)
				if !yield(fragmentSlice{offset / shareSize, headerSize + offset%shareSize, size}) {
					return
				}
				offset += size
			}
		}
	}
}

// ReadRanges returns the concatenated bytes of some offsets of a pack. The caller releases the buffer.
func (t *Transfer) ReadRanges(
	ctx context.Context, source *protocol.RewriteSource, ranges rangeset.Set,
) (*buffer.Buffer, error) {
	err := source.Validate(ranges)
	if err != nil {
		return nil, err
	}
	supplementRanges := ranges.Subtract(source.Ranges)
	if len(supplementRanges) == 0 {
		return t.readStripeRanges(ctx, source, ranges)
	}
	payload := buffer.Get(int(ranges.CountBytes()))
	for _, part := range []struct {
		source *protocol.RewriteSource
		ranges rangeset.Set
	}{{source, ranges.Intersect(source.Ranges)}, {source.Supplement, supplementRanges}} {
		if len(part.ranges) == 0 {
			continue
		}
		partPayload, err := t.readStripeRanges(ctx, part.source, part.ranges)
		if err != nil {
			payload.Release()
			return nil, err
		}
		remaining := partPayload.Bytes
		for start, end := range part.ranges.IterateRanges() {
			position, _ := ranges.LocateRange(start, end-start)
			remaining = remaining[copy(payload.Bytes[position:][:end-start], remaining):]
		}
		partPayload.Release()
	}
	return payload, nil
}

// readStripeRanges is ReadRanges for non-empty ranges that source holds without its supplement.
func (t *Transfer) readStripeRanges(
	ctx context.Context, source *protocol.RewriteSource, ranges rangeset.Set,
) (*buffer.Buffer, error) {
	hasDigest := len(source.PayloadSha256) > 0
	requiredRanges := ranges
	if hasDigest {
		requiredRanges = source.Ranges
	}
	var requiredIndexes []int
	for slice := range iterateSlices(source, requiredRanges) {
		requiredIndexes = append(requiredIndexes, slice.fragmentIndex)
	}
	fragments, err := t.readDataFragments(ctx, source, slices.Compact(requiredIndexes))
	defer ReleaseAll(fragments)
	if err != nil {
		return nil, err
	}
	if hasDigest {
		digest := sha256.New()
		for slice := range iterateSlices(source, source.Ranges) {
			digest.Write(fragments[slice.fragmentIndex].Bytes[slice.offset:][:slice.size])
		}
		if !bytes.Equal(digest.Sum(nil), source.PayloadSha256) {
			return nil, protocol.Errorf(protocol.Code_CORRUPT, "stripe %x has the SHA-256 %x, expected %x",
				source.Stripe.AttemptId, digest.Sum(nil), source.PayloadSha256)
		}
	}
	payload := buffer.Get(int(ranges.CountBytes()))
	payload.Bytes = payload.Bytes[:0]
	for slice := range iterateSlices(source, ranges) {
		payload.Bytes = append(payload.Bytes, fragments[slice.fragmentIndex].Bytes[slice.offset:][:slice.size]...)
	}
	return payload, nil
}

// readDataFragments returns a slice indexed by fragment, which the caller releases also after an error.
func (t *Transfer) readDataFragments(
	ctx context.Context, source *protocol.RewriteSource, requiredIndexes []int,
) ([]*buffer.Buffer, error) {
	stripe := source.Stripe
	dataCount := int(stripe.DataFragmentCount)
	missing := protocol.FragmentSet(source.MissingFragments)
	readIndexes := requiredIndexes
	// ReadFragments would compare a decoded fragment with its placeholder checksum.
	mustDecode := slices.ContainsFunc(requiredIndexes, missing.HasIndex)
	if mustDecode {
		readIndexes = nil
		for index := range stripe.DiskIds {
			if !missing.HasIndex(index) && (len(readIndexes) < dataCount) {
				readIndexes = append(readIndexes, index)
			}
		}
	}
	buffers, err := t.ReadFragments(ctx, stripe, readIndexes)
	if err != nil {
		return nil, err
	}
	fragments := make([]*buffer.Buffer, len(stripe.DiskIds))
	for position, index := range readIndexes {
		fragments[index] = buffers[position]
	}
	if mustDecode {
		err = erasure.Reconstruct(fragments, dataCount, requiredIndexes)
	}
	return fragments, err
}

// interleaveHeader returns the concatenated data fragments of the stripe that header describes. Each row of the parity
// matrix sums to 1, so the parity fragments begin with the header too. The caller releases the buffer.
func interleaveHeader(header *protocol.StripeHeader, payload []byte) *buffer.Buffer {
	encoded := header.Encode()
	fragmentSize := header.NewStripe().FragmentSize()
	data := buffer.Get(int(header.DataFragmentCount) * fragmentSize)
	for fragment := range slices.Chunk(data.Bytes, fragmentSize) {
		share := fragment[copy(fragment, encoded):]
		copiedCount := copy(share, payload)
		clear(share[copiedCount:])
		payload = payload[copiedCount:]
	}
	return data
}

// StageRewrite is Stage for the stripe that header describes, with the bytes that source holds.
func (t *Transfer) StageRewrite(ctx context.Context, request *protocol.StageRewriteRequest) (*protocol.Stripe, error) {
	source, header := request.Source, request.Header
	err := header.Validate()
	if err != nil {
		return nil, err
	}
	payload, err := t.ReadRanges(ctx, source, header.Ranges)
	if err != nil {
		return nil, err
	}
	data := interleaveHeader(header, payload.Bytes)
	payload.Release()
	defer data.Release()
	options := stageOptions{class: t.findMajorityClass(source.Stripe), reservedRatio: request.ReservedRatio}
	return t.stageStripe(ctx, header.NewStripe(), data.Bytes, options)
}

// findMajorityClass returns the class that a rewrite keeps, so that it brings no demoted pack back to flash.
func (t *Transfer) findMajorityClass(stripe *protocol.Stripe) protocol.DiskClass {
	view := t.router.View()
	diskCounts := map[protocol.DiskClass]int{}
	for _, diskID := range stripe.DiskIds {
		diskCounts[view.Disk(diskID).GetClass()]++
	}
	if diskCounts[placement.Flash] > diskCounts[placement.HardDisk] {
		return placement.Flash
	}
	return placement.HardDisk
}

// CheckRewrite fails unless the descriptor, with each of its checksums, is that of the stripe that the header
// describes. It derives them from the stored payload, which must match the header's SHA-256. So it finds any mistake of
// the process that staged the stripe, whose own checksums would cover it.
// It returns the descriptor with the checksums of the missing fragments.
func (t *Transfer) CheckRewrite(ctx context.Context, request *protocol.CheckRewriteRequest) (*protocol.Stripe, error) {
	stripe, header := request.Stripe, request.Header
	err := header.Validate()
	if err != nil {
		return nil, err
	}
	source := &protocol.RewriteSource{
		Stripe: stripe, Ranges: header.Ranges, PayloadSha256: header.PayloadSha256,
		MissingFragments: request.MissingFragments,
	}
	payload, err := t.ReadRanges(ctx, source, header.Ranges)
	if err != nil {
		return nil, err
	}
	data := interleaveHeader(header, payload.Bytes)
	payload.Release()
	defer data.Release()
	expected := header.NewStripe()
	copy(expected.DiskIds, stripe.DiskIds)
	expected.Replacements = stripe.Replacements
	dataCount, parityCount := int(header.DataFragmentCount), int(header.ParityFragmentCount)
	_, tables, scratch := encodeStripe(protocol.AttemptID(header.AttemptId), data.Bytes, dataCount, parityCount)
	scratch.Release()
	tableSize := len(tables) / len(expected.Checksums)
	completed := stripe.CloneVT()
	for index := range expected.Checksums {
		expected.Checksums[index] = checksum.HashTable(tables[index*tableSize:][:tableSize])
		if protocol.FragmentSet(request.MissingFragments).HasIndex(index) && (index < len(completed.Checksums)) {
			completed.Checksums[index] = expected.Checksums[index]
		}
	}
	if !expected.EqualVT(completed) {
		return nil, protocol.Errorf(protocol.Code_CORRUPT, "staged stripe is %v, expected %v", stripe, expected)
	}
	return completed, nil
}
