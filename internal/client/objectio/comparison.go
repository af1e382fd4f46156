package objectio

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

// The checksum of a multipart object depends on its part boundaries, and anybody can make other bytes match a CRC.
// So if only the CRC of a commit equals that of the key's immutable content, the shard leaves the write undecided.
// The client reads its staged bytes back, hashes them at that content's part boundaries, and repeats the commit.

const (
	// maxComparisonCount allows for repairs of the staged stripes, and for racing writers with other part boundaries.
	maxComparisonCount  = 4
	comparisonReadBytes = 2 << 20
)

// comparisonError is the shard's request for a comparison.
type comparisonError struct {
	required *protocol.Object
	// readErr, if set, ended the last comparison. It is not wrapped, since its sentinel would misstate the outcome.
	readErr error
}

func (e comparisonError) Error() string {
	cause := cmp.Or(e.readErr, errors.New("other writers keep changing its part boundaries"))
	return fmt.Sprintf("%v: the content could not be compared with the key's immutable one: %v",
		ErrOutcomeUnknown, cause)
}

func (comparisonError) Unwrap() error { return ErrOutcomeUnknown }

// proposeCommit is proposeWrite for a commit with content.
func (c *Client) proposeCommit(
	ctx context.Context, operation string, t Target, commit *protocol.Commit,
) (Outcome, error) {
	commit.Comparison = &protocol.Comparison{}
	var readErr error
	for comparisonCount := 0; ; comparisonCount++ {
		command := &protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}}
		outcome, err := c.proposeWrite(ctx, operation, t, commit.Write, command)
		request, isRequested := errors.AsType[comparisonError](err)
		if !isRequested {
			// A duplicate of an undecided commit may still be in transit.
			return outcome, convertWriteError(err, writeState{hasUnansweredTry: comparisonCount > 0})
		}
		if comparisonCount == maxComparisonCount {
			failure, _ := errors.AsType[*Error](err)
			failure.Err = comparisonError{request.required, readErr}
			return outcome, failure
		}
		var sum Checksum
		sum, readErr = c.hashStagedContent(ctx, t, commit, request.required.PartSizes)
		// After another failure, the next commit tells whether the content is still staged.
		if (readErr == nil) || errors.Is(readErr, ErrPermissionDenied) {
			isEqual := (readErr == nil) && bytes.Equal(sum[:], request.required.Checksum)
			commit.Comparison = &protocol.Comparison{RequiredChecksum: request.required.Checksum, IsEqual: isEqual}
		}
	}
}

// hashStagedContent returns the checksum that the commit's content has in parts of the given sizes, or without parts.
func (c *Client) hashStagedContent(
	ctx context.Context, t Target, commit *protocol.Commit, partSizes []uint64,
) (Checksum, error) {
	source, destination := io.Pipe()
	group, ctx := errgroup.WithContext(ctx)
	renewalContext, stopRenewals := context.WithCancel(ctx)
	if len(commit.UploadId) > 0 {
		renewer := &partPipeline{client: c, target: t, uploadID: commit.UploadId}
		group.Go(func() error { return renewer.renewUntilDone(renewalContext) })
	}
	group.Go(func() error {
		defer stopRenewals()
		defer destination.Close()
		return c.copyStagedContent(ctx, destination, t, commit)
	})
	sum, hashErr := computeChecksumOfParts(context.WithoutCancel(ctx), source, partSizes)
	source.Close()
	return sum, errors.Join(group.Wait(), hashErr)
}

func computeChecksumOfParts(ctx context.Context, source io.Reader, partSizes []uint64) (Checksum, error) {
	if len(partSizes) == 0 {
		return ComputeChecksum(ctx, source)
	}
	parts := make([]PartInfo, len(partSizes))
	for index, size := range partSizes {
		var err error
		parts[index].Checksum, err = ComputeChecksum(ctx, io.LimitReader(source, int64(size)))
		if err != nil {
			return Checksum{}, err
		}
	}
	return combineChecksums(parts), nil
}

func (c *Client) copyStagedContent(
	ctx context.Context, destination io.Writer, t Target, commit *protocol.Commit,
) error {
	switch {
	case commit.Stripe != nil:
		span := protocol.ResolveStagedSpan(commit.Stripe, commit.Span)
		return c.copyStagedSpan(ctx, destination, &protocol.LocatedSpan{Span: span, Stripe: commit.Stripe})
	case len(commit.UploadId) == 0:
		_, err := destination.Write(commit.InlineData)
		return err
	}
	for _, part := range commit.Parts {
		err := c.copyStagedPart(ctx, destination, t, commit.UploadId, part)
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) copyStagedPart(
	ctx context.Context, destination io.Writer, t Target, uploadID []byte, part *protocol.Part,
) error {
	var spans []*protocol.LocatedSpan
	for offset := uint64(0); offset < part.Size; spans = spans[1:] {
		if len(spans) == 0 {
			request := &protocol.ListPartsRequest{
				BucketId: t.bucketID, Key: t.Key, UploadId: uploadID, PartId: part.PartId, Offset: offset,
				AcceptsSpans: true,
			}
			response := &protocol.ListPartsResponse{}
			err := c.queryShard(ctx, t, protocol.Method_LIST_PARTS, request, response)
			if err != nil {
				return err
			}
			spans = protocol.DecodeLocations(response)
		}
		if (len(spans) == 0) || (spans[0].ObjectOffset != offset) {
			return fmt.Errorf("%w: part %d has no span at offset %d", ErrInvalidPart, part.Number, offset)
		}
		err := c.copyStagedSpan(ctx, destination, spans[0])
		if err != nil {
			return err
		}
		offset = spans[0].GetEndOffset()
	}
	return nil
}

func (c *Client) copyStagedSpan(ctx context.Context, destination io.Writer, located *protocol.LocatedSpan) error {
	err := located.Validate()
	for offset := 0; (err == nil) && (offset < int(located.Span.Size)); {
		selected := stripeio.PlanSpanRange(located, offset, int(located.Span.Size), comparisonReadBytes)
		offset = selected.End
		err = c.RunStep(ctx, ErrUnavailable, func(ctx context.Context) error {
			pieces, err := c.transfer.NewSpanRead(ctx, selected).ReadPieces(ctx)
			defer stripeio.ReleaseAll(pieces)
			for index := 0; (err == nil) && (index < len(pieces)); index++ {
				_, err = destination.Write(pieces[index].Bytes)
			}
			return err
		})
	}
	return err
}
