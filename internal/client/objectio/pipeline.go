package objectio

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/crc"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxPipelineBytes bounds the stripes that one upload holds, without their parity.
	maxPipelineBytes = 96 << 20
	// The pipeline starts with initialDepth stripes, and deepens while they take less than maxPromptStripeDuration.
	initialDepth            = 3
	maxPromptStripeDuration = admission.MaxPromptTransferDuration
	// maxStageCount bounds how often the same bytes are staged after ErrAttemptExpired.
	maxStageCount = 3
	// renewalsPerTimeout is the number of renewals of an upload within stage_timeout.
	renewalsPerTimeout = 4
)

// partPipeline stages the stripes of one part and attaches them to an upload,
// while it reads the following ones.
type partPipeline struct {
	client   *Client
	target   Target
	uploadID []byte
	partID   []byte
	source   *sourceReader
	progress func(byteCount int64)

	// durations receives one value from each stripe in flight when it ends. Its capacity bounds depth.
	durations            chan time.Duration
	inFlightCount, depth int
	// stripeCRCs is in order of offset. Each stripe's goroutine sets the value of its element.
	stripeCRCs []*stripeCRC
}

type stripeCRC struct {
	size  int64
	value uint64
}

func (c *Client) newPartPipeline(t Target, uploadID []byte, source *sourceReader, progress func(int64)) *partPipeline {
	partID := protocol.NewUUIDv7(c.wallClock())
	return &partPipeline{
		client: c, target: t, uploadID: uploadID, partID: partID[:], source: source, progress: progress,
		durations: make(chan time.Duration, maxPipelineBytes/source.getFullStripeBytes()), depth: initialDepth,
	}
}

// run consumes firstStripe, if it is set, and the rest of the source. It returns
// the part, without its number, once every stripe is attached.
func (p *partPipeline) run(parent context.Context, firstStripe stripeData) (*protocol.Part, error) {
	group, ctx := errgroup.WithContext(parent)
	renewalContext, stopRenewals := context.WithCancel(ctx)
	defer stopRenewals()
	group.Go(func() error { return p.renewUntilDone(renewalContext) })

	part := p.startStripes(ctx, group, firstStripe)
	for ; p.inFlightCount > 0; p.inFlightCount-- {
		<-p.durations
	}
	stopRenewals()
	part.Crc64 = p.combineStripeCRCs()
	err := group.Wait()
	return part, convertWriteError(err, writeState{ownsPart: true})
}

// startStripes is the first half of run: it returns once the source is read. Errors go to group.
func (p *partPipeline) startStripes(ctx context.Context, group *errgroup.Group, firstStripe stripeData) *protocol.Part {
	hasher := p.source.startHashing(firstStripe.GetBytes())
	for data := firstStripe; ; data = (stripeData{}) {
		if data.Buffer == nil {
			data = p.allocateStripe()
			err := p.source.fillStripe(ctx, data, 0)
			if err != nil {
				// This cancels the other stripes, unless a failure of theirs is the cause.
				group.Go(func() error { return err })
				break
			}
		}
		p.startStripe(ctx, group, data)
		if p.source.isAtEnd {
			break
		}
	}
	sum := hasher.Sum128().Bytes()
	return &protocol.Part{PartId: p.partID, Size: uint64(p.source.offset), Checksum: sum[:]}
}

// combineStripeCRCs requires that every stripe of the part has ended.
func (p *partPipeline) combineStripeCRCs() (combined uint64) {
	for _, stripeSum := range p.stripeCRCs {
		combined = crc.Combine64(combined, stripeSum.value, stripeSum.size)
	}
	return combined
}

// continueWithPart returns the pipeline of the next part, which counts the stripes that p still has in flight.
func (p *partPipeline) continueWithPart(source *sourceReader) *partPipeline {
	next := p.client.newPartPipeline(p.target, p.uploadID, source, p.progress)
	next.durations = p.durations
	next.inFlightCount = p.inFlightCount
	next.depth = p.depth
	return next
}

// allocateStripe waits until the pipeline has room for another stripe. The depth
// shrinks on a slow link, where queued stripes would otherwise run into the timeout.
func (p *partPipeline) allocateStripe() stripeData {
	for {
		if p.inFlightCount < p.depth && len(p.durations) == 0 {
			data, isAllocated := p.source.allocateStripe(p.inFlightCount == 0)
			if isAllocated {
				return data
			}
		}
		p.inFlightCount--
		duration := <-p.durations
		if duration < maxPromptStripeDuration {
			p.depth = min(p.depth+1, cap(p.durations))
		} else {
			p.depth = max(p.depth-1, 1)
		}
	}
}

func (p *partPipeline) startStripe(ctx context.Context, group *errgroup.Group, data stripeData) {
	p.inFlightCount++
	stripeSum := &stripeCRC{size: int64(len(data.Bytes))}
	p.stripeCRCs = append(p.stripeCRCs, stripeSum)
	group.Go(func() error {
		stripeSum.value = crc.Compute64(data.Bytes)
		startedAt := time.Now()
		err := p.attachStripe(ctx, data)
		p.source.releaseStripe(data)
		p.durations <- time.Since(startedAt)
		return err
	})
}

func (p *partPipeline) attachStripe(ctx context.Context, data stripeData) error {
	if len(data.Bytes) == 0 {
		return nil
	}
	pack, span := data.encodePack(ctx)
	for stageCount := 1; ; stageCount++ {
		stripe, err := runInWindow(ctx, len(pack), func() (*protocol.Stripe, error) {
			return p.client.stageStripe(ctx, p.target, pack, countSpans(span))
		})
		if err == nil {
			stripe.Offset = uint64(data.offset)
			attach := &protocol.AttachAttempt{UploadId: p.uploadID, PartId: p.partID, Stripe: stripe, Span: span}
			command := &protocol.Command{Operation: &protocol.Command_AttachAttempt{AttachAttempt: attach}}
			_, err = p.client.ProposeCommand(ctx, p.target, command, ErrUnavailable)
		}
		if err == nil {
			reportProgress(p.progress, len(data.Bytes))
		}
		if !errors.Is(err, ErrAttemptExpired) || stageCount == maxStageCount {
			return err
		}
		p.client.refreshAfterExpiry(ctx)
		if p.client.isEncodingOutdated(data, pack) {
			return p.attachReencodedStripes(ctx, data, pack, span)
		}
	}
}

// attachReencodedStripes attaches the content of data as the stripes of the present settings.
func (p *partPipeline) attachReencodedStripes(
	ctx context.Context, data stripeData, pack []byte, span *protocol.Span,
) error {
	reader, err := p.client.rereadStripe(data, pack, span)
	for (err == nil) && !reader.isAtEnd {
		piece, _ := reader.allocateStripe(true)
		err = reader.fillStripe(ctx, piece, 0)
		if err != nil {
			break
		}
		piece.offset += data.offset
		err = p.attachStripe(ctx, piece)
		reader.releaseStripe(piece)
	}
	return err
}

// renewUntilDone keeps the upload and the part alive while the source stalls.
// It fails only when they are gone.
func (p *partPipeline) renewUntilDone(ctx context.Context) error {
	for {
		settings := p.client.GetSettings()
		interval := min(
			settings.StageTimeout(), time.Duration(settings.MultipartTimeoutMs)*time.Millisecond,
		) / renewalsPerTimeout
		if async.Sleep(ctx, interval) != nil {
			return nil //nolint:nilerr // The end of ctx is the normal way to stop the renewals.
		}
		err := p.renewPart(ctx)
		if err != nil {
			return err
		}
	}
}

// renewPart is one step of renewUntilDone.
func (p *partPipeline) renewPart(ctx context.Context) error {
	renewal := &protocol.RenewUpload{UploadId: p.uploadID, PartId: p.partID}
	command := &protocol.Command{Operation: &protocol.Command_RenewUpload{RenewUpload: renewal}}
	_, err := p.client.ProposeCommand(ctx, p.target, command, ErrUnavailable)
	if errors.Is(err, ErrUploadNotFound) || errors.Is(err, ErrInvalidPart) {
		return err
	}
	return nil
}

func (c *Client) stageStripe(ctx context.Context, t Target, data []byte, spanCount int) (*protocol.Stripe, error) {
	stripe, err := c.transfer.StagePack(ctx, c.newAttemptID(t), data, spanCount)
	if err == nil {
		c.addWrittenBytes(len(data))
	}
	return stripe, ConvertError(ctx, err, ErrUnavailable)
}

// refreshAfterExpiry updates the map, because an attempt also expires when one of its disks is being drained.
func (c *Client) refreshAfterExpiry(ctx context.Context) {
	_, _, _ = c.GetRecentView(ctx)
}

func reportProgress(progress func(byteCount int64), byteCount int) {
	if progress != nil && byteCount > 0 {
		progress(int64(byteCount))
	}
}
