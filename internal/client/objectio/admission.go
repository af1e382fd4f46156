package objectio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The resources that are not those of one metadata server.
var (
	noResource     = admission.Resource{}
	fragmentReads  = admission.Resource{Kind: admission.FragmentReads}
	fragmentWrites = admission.Resource{Kind: admission.FragmentWrites}
	listings       = admission.Resource{Kind: admission.Listings}
)

// getLeaderResource returns noResource while the shard of t has no known leader.
func (c *Client) getLeaderResource(t Target, kind admission.ResourceKind) admission.Resource {
	address := c.router.GetLeaderAddress(c.GetShardID(t))
	if address == "" {
		return noResource
	}
	return admission.Resource{Kind: kind, Address: address}
}

// admitOperation precedes the first request of an operation. See admission.Limiter.AdmitOperation.
func (c *Client) admitOperation(ctx context.Context, first, next admission.Resource) (admission.Step, error) {
	span := tracing.StartSpan(ctx, "admission")
	defer span.EndWait(nil)
	step, err := c.limiter.AdmitOperation(ctx, first, next)
	return step, convertAdmissionError(ctx, err)
}

func convertAdmissionError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, admission.ErrOverloaded) {
		return &remoteError{sentinel: ErrOverloaded, message: err.Error()}
	}
	return ConvertError(ctx, fmt.Errorf("wait for congested servers: %w", err), ErrUnavailable)
}

// admitWrite lets the commit of staged content pass at once. Any other write is a new operation.
func (c *Client) admitWrite(ctx context.Context, t Target, command *protocol.Command) (admission.Step, error) {
	commits := c.getLeaderResource(t, admission.Commits)
	commit := command.GetCommit()
	admit := func() (admission.Step, error) {
		if (commit.GetStripe() != nil) || (commit.GetUploadId() != nil) {
			return c.limiter.StartStep(ctx, commits), nil
		}
		return c.admitOperation(ctx, commits, noResource)
	}
	condition := cmp.Or(commit.GetCondition(), command.GetDelete().GetCondition())
	if (condition.GetIfVersion() == 0) && (condition.GetIfEtag() == "") {
		return admit()
	}
	// The leader holds the refusals of a contended key until the writer that has the turn commits.
	return c.limiter.AdmitGroupMember([2]string{t.bucket, t.Key}, admit)
}

// endStep passes the latency of a step to its window, unless the step failed.
func endStep(step admission.Step, byteCount int, err error) {
	if (err == nil) || errors.Is(err, ErrNotFound) {
		step.RecordAnswer(byteCount)
	} else {
		step.ReleaseSlots()
	}
}

// LookupResult is the answer to a lookup.
type LookupResult struct {
	*protocol.LookupResponse
	// requestedAt precedes the request, so the read lease lasts at least from then. It excludes the wait for admission.
	requestedAt time.Time
}

// AdmitAndLookUp is LookUpKey as the first step of an operation. A long-poll needs no admission.
func (c *Client) AdmitAndLookUp(
	ctx context.Context, t Target, request *protocol.LookupRequest, onProvisional func(message []byte),
) (result LookupResult, err error) {
	next := noResource
	if request.Length > 0 {
		next = fragmentReads
	}
	var step admission.Step
	if request.WaitMs == 0 {
		step, err = c.admitOperation(ctx, c.getLeaderResource(t, admission.Lookups), next)
	}
	if err != nil {
		return LookupResult{}, err
	}
	result.requestedAt = time.Now()
	result.LookupResponse, err = c.LookUpKey(ctx, t, request, onProvisional)
	endStep(step, 0, err)
	return result, err
}

// StagePack is Transfer.StagePack under a new attempt of t. It is the first step of an operation.
func (c *Client) StagePack(ctx context.Context, t Target, data []byte, spanCount int) (*protocol.Stripe, error) {
	err := c.fullShards.checkSpace(ctx, c.GetShardID(t))
	if err != nil {
		return nil, err
	}
	// The transfer window comes first, since the wait for admission has a timeout.
	return runInWindow(ctx, len(data), func() (*protocol.Stripe, error) {
		step, err := c.admitOperation(ctx, fragmentWrites, c.getLeaderResource(t, admission.Commits))
		if err != nil {
			return nil, err
		}
		stripe, err := c.stageStripe(ctx, t, data, spanCount)
		endStep(step, len(data), err)
		return stripe, err
	})
}

// readPieces counts only a reader's first read in the storage window, so that a long read blocks no new operation.
func (c *Client) readPieces(
	ctx context.Context, operation *admission.Operation, read plannedRead, isFirst bool,
) ([]*buffer.Buffer, error) {
	resource := noResource
	if isFirst {
		resource = fragmentReads
	}
	step := c.limiter.ContinueOperation(ctx, operation, resource)
	pieces, err := c.transfer.NewSpanRead(ctx, read.SpanRange).ReadPieces(ctx)
	endStep(step, read.CountBytes(), err)
	return pieces, err
}
