package objectio

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/crc"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/encryption"
)

// Small objects of one shard are put together: PlanPacks groups them, BuildPack reads and encrypts one group, and
// PutPack stages it as one stripe and commits it with one log entry. See journal/packs.md.

const (
	// MaxMemberBytes is the size from which an object gains nothing by sharing a stripe.
	MaxMemberBytes = 1 << 20
	// maxInlineMemberBytes replaces inline_limit in a pack that is worth a stripe anyway.
	maxInlineMemberBytes = 256
	// maxMemberMetadataBytes bounds the encoded attributes, tags and ETag of a member.
	maxMemberMetadataBytes = 512
	// These are the encoded sizes of a member besides its key and its inline data, and of a span.
	minMemberBytes, minSpanBytes = 40, 56
	// These count their elements; see rpc.ComputeElementLimit. A smaller member lacks one for each 10 bytes.
	memberElementCount, spanElementCount = 6, 2
)

// PackEntry names an object of a pack.
type PackEntry struct {
	Key  string
	Size int
	// Index belongs to the caller of PlanPacks.
	Index int
}

// PackPlan lists objects that one entry can commit, in ascending order of key. Any of them may be removed.
type PackPlan struct {
	Entries []PackEntry
	// target has no key.
	target Target
	// inlineLimitBytes is the size above which an object becomes a span.
	inlineLimitBytes int
	// readers is shared by the plans of one PlanPacks.
	readers *packReaders
}

func (p PackPlan) computeStoredSize(entry PackEntry) int {
	if entry.Size <= p.inlineLimitBytes {
		return 0
	}
	return protocol.ComputeEncryptedSize(entry.Size)
}

// countFittingEntries returns how many of the first entries fit in a pack of maxPackBytes.
func (p PackPlan) countFittingEntries(maxPackBytes int) int {
	packBytes := 0
	for index, entry := range p.Entries {
		packBytes += p.computeStoredSize(entry)
		if packBytes > maxPackBytes {
			return index
		}
	}
	return len(p.Entries)
}

// SumSizes returns the size of all objects.
func (p PackPlan) SumSizes() (totalBytes int) {
	for _, entry := range p.Entries {
		totalBytes += entry.Size
	}
	return totalBytes
}

// SupportsPacks reports whether the cluster accepts packs. It requires that a bucket has been resolved.
func (c *Client) SupportsPacks() bool {
	return c.supportsBatches() && (c.GetSettings().GetEffectiveObjectLayout() >= protocol.ObjectLayout2)
}

// PlanPacks divides objects with distinct keys, each below MaxMemberBytes, into packs. It requires SupportsPacks.
func (c *Client) PlanPacks(ctx context.Context, bucket string, entries []PackEntry) ([]PackPlan, error) {
	incarnation, err := c.ResolveBucket(ctx, bucket, Incarnation{})
	if err != nil {
		return nil, err
	}
	groups, err := c.sortByShard(incarnation.bucketID, len(entries), func(index int) string {
		return entries[index].Key
	})
	var plans []PackPlan
	readers := newPackReaders()
	for _, indexes := range groups {
		shardPlan := PackPlan{target: Target{bucket: bucket, Incarnation: incarnation}, readers: readers}
		shardPlan.Entries = make([]PackEntry, len(indexes))
		for position, index := range indexes {
			shardPlan.Entries[position] = entries[index]
		}
		plans = append(plans, shardPlan.splitPlan(c.GetSettings())...)
	}
	return plans, err
}

// splitPlan divides the objects of one shard into packs of similar size, so that the last one has a full k too.
func (p PackPlan) splitPlan(settings *protocol.Settings) (plans []PackPlan) {
	totalBytes := p.SumSizes()
	p.inlineLimitBytes = int(settings.InlineLimitBytes)
	if totalBytes >= int(settings.MinFragmentBytes) {
		p.inlineLimitBytes = min(p.inlineLimitBytes, maxInlineMemberBytes)
	}
	maxPackBytes := settings.ComputeMaxPackBytes()
	packCount := 1 + max(totalBytes/maxPackBytes, (len(p.Entries)-1)/protocol.MaxBatchMembers)
	for remaining := p.Entries; len(remaining) > 0; {
		budget := batchBudget{extraMemberBytes: maxMemberMetadataBytes + minMemberBytes + minSpanBytes}
		packBytes := 0
		for _, entry := range remaining {
			storedSize := p.computeStoredSize(entry)
			encodedBytes, elementCount := minMemberBytes+len(entry.Key)+entry.Size, memberElementCount
			if storedSize > 0 {
				encodedBytes += minSpanBytes - entry.Size
				elementCount += spanElementCount
			}
			isFull := (packBytes+storedSize > maxPackBytes) || ((packCount > 1) && (packBytes > totalBytes/packCount))
			if isFull || !budget.tryAddMember(encodedBytes, elementCount) {
				break
			}
			packBytes += storedSize
		}
		p.Entries, remaining = remaining[:budget.memberCount:budget.memberCount], remaining[budget.memberCount:]
		plans = append(plans, p)
	}
	return plans
}

// MemberReader fills destination with the content of entry, and returns its checksum. It may set the condition, the
// immutability and up to 512 bytes of metadata in options. It is called concurrently.
type MemberReader func(ctx context.Context, entry PackEntry, destination []byte, options *PutOptions) (Checksum, error)

// Pack is the encrypted content of a PackPlan. It must be released.
type Pack struct {
	// Members corresponds to PackPlan.Entries.
	Members []*protocol.PackMember
	// Target has the key of the first member.
	Target Target
	data   *buffer.Buffer
	// onStaged, if set, follows the first staging, which releases data. A further one then calls read again.
	onStaged func(spanBytes int)
	plan     PackPlan
	read     MemberReader
}

// Release frees the content. The members stay valid.
func (p *Pack) Release() {
	p.data.Release()
	p.data = nil
}

// rebuildContent replaces the released content, and the spans of the members. It requires the same checksums.
func (p *Pack) rebuildContent(ctx context.Context) error {
	rebuilt, err := BuildPack(ctx, p.plan, p.read)
	if err != nil {
		return err
	}
	p.data = rebuilt.data
	for index, member := range rebuilt.Members {
		if !member.Object.HasSameChecksum(p.Members[index].Object) {
			return fmt.Errorf("%w: member %q has changed before it was staged again", ErrFileChanged, member.Key)
		}
		p.Members[index].Span = member.Span
	}
	return nil
}

// BuildPack reads the objects of a plan, which has at least one.
func BuildPack(ctx context.Context, plan PackPlan, read MemberReader) (*Pack, error) {
	offsets := make([]int, len(plan.Entries)+1)
	for index, entry := range plan.Entries {
		offsets[index+1] = offsets[index] + plan.computeStoredSize(entry)
	}
	pack := &Pack{
		Members: make([]*protocol.PackMember, len(plan.Entries)), Target: plan.target,
		data: buffer.Get(offsets[len(plan.Entries)]), plan: plan, read: read,
	}
	pack.Target.Key = plan.Entries[0].Key
	err := plan.readers.readMembers(ctx, len(plan.Entries), func(ctx context.Context, index int) (err error) {
		stored := pack.data.Bytes[offsets[index]:offsets[index+1]]
		pack.Members[index], err = buildMember(ctx, plan.Entries[index], stored, offsets[index], read)
		return err
	})
	if err != nil {
		pack.Release()
		return nil, err
	}
	return pack, nil
}

// reusedOptions saves an allocation for each member.
var reusedOptions = sync.Pool{New: func() any { return &PutOptions{} }}

// buildMember encrypts the object into stored, the part of its pack at packOffset. If that is empty, it is inline.
func buildMember(
	ctx context.Context, entry PackEntry, stored []byte, packOffset int, read MemberReader,
) (*protocol.PackMember, error) {
	member := &protocol.PackMember{Key: entry.Key}
	content := stored
	if len(stored) == 0 {
		member.InlineData = make([]byte, entry.Size)
		content = member.InlineData
	}
	content = content[:entry.Size]
	options := reusedOptions.Get().(*PutOptions)
	defer reusedOptions.Put(options)
	*options = PutOptions{}
	checksum, err := read(ctx, entry, content, options)
	if err != nil {
		return nil, err
	}
	staged := StagedObject{size: int64(entry.Size), checksum: checksum, options: *options}
	staged.crc64 = crc.Compute64(content)
	member.Condition = staged.options.encode()
	member.Object, err = staged.buildObject(CommitOptions{})
	if err != nil {
		return nil, err
	}
	metadataBytes := len(member.Object.Attributes) + len(member.Object.Tags) + len(member.Object.Etag)
	if metadataBytes > maxMemberMetadataBytes {
		return nil, fmt.Errorf("%w: member %q has %d bytes of metadata, the limit is %d",
			ErrInvalidArgument, entry.Key, metadataBytes, maxMemberMetadataBytes)
	}
	if len(stored) > 0 {
		member.Span = encryption.EncryptSpan(stored, entry.Size)
		member.Span.PackOffset = uint32(packOffset)
	}
	return member, nil
}

// StagePackContent returns a new attempt for the spans of pack, or nil if all its members are inline.
func (c *Client) StagePackContent(ctx context.Context, pack *Pack) (*protocol.Stripe, error) {
	spanCount := 0
	for _, member := range pack.Members {
		if member.Span != nil {
			spanCount++
		}
	}
	if spanCount == 0 {
		return nil, nil
	}
	if pack.data == nil {
		err := pack.rebuildContent(ctx)
		if err != nil {
			return nil, err
		}
	}
	spanBytes := len(pack.data.Bytes)
	stripe, err := c.StagePack(ctx, pack.Target, pack.data.Bytes, spanCount)
	if (err == nil) && (pack.onStaged != nil) {
		pack.Release()
		pack.onStaged(spanBytes)
		pack.onStaged = nil
	}
	return stripe, err
}

// PutPack is Put for each member of pack, under one write ID. After an error there are no results.
// A member that needs a comparison with immutable content fails with ErrWriteAborted: only a Put can make one.
func (c *Client) PutPack(ctx context.Context, pack *Pack) (results []MemberResult, err error) {
	t := pack.Target
	ctx, traced := c.startOperation(ctx, "put", t.bucket, t.Key)
	defer func() { c.endOperation(traced, err) }()
	request := &protocol.CommitPack{Members: pack.Members}
	isExpired := func(result MemberResult) bool { return errors.Is(result.Err, ErrAttemptExpired) }
	for stageCount := 1; ; stageCount++ {
		request.Stripe, err = c.StagePackContent(ctx, pack)
		if (err != nil) && (results != nil) {
			return results, nil
		}
		if err != nil {
			return nil, t.wrapError("put", err)
		}
		if request.Write == nil {
			request.Write = c.newWrite(Identity{})
		}
		command := &protocol.Command{Operation: &protocol.Command_CommitPack{CommitPack: request}}
		results, err = c.proposeBatch(ctx, "put", t, command)
		err = (&StagedObject{client: c, target: t}).convertError(ctx, err)
		mustStageAgain := errors.Is(err, ErrAttemptExpired) || slices.ContainsFunc(results, isExpired)
		if !mustStageAgain || (stageCount == maxStageCount) {
			c.abortUndecidedMembers(ctx, t, request, results)
			return results, err
		}
		ctx = admission.WithoutQueueBound(ctx)
		c.logger.Info("staging again", "write_id", WriteID(request.Write.Id), "error", err)
		c.refreshAfterExpiry(ctx)
	}
}

// abortUndecidedMembers resolves the members for which the shard has asked for a comparison.
func (c *Client) abortUndecidedMembers(
	ctx context.Context, t Target, request *protocol.CommitPack, results []MemberResult,
) {
	for index := range results {
		_, needsComparison := errors.AsType[comparisonError](results[index].Err)
		if !needsComparison {
			continue
		}
		t.Key = request.Members[index].Key
		outcome, err := c.resolveWrite(ctx, t, &protocol.ResolveWrite{Write: request.Write})
		if err == nil {
			resolved := &protocol.MemberResult{Outcome: outcome}
			results[index] = c.convertMemberResult(ctx, "put", t, request.Write, resolved)
		}
	}
}
