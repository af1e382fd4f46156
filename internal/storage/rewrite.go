package storage

import (
	"context"
	"crypto/sha256"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// An active step of a rewrite holds up to three copies of a pack in memory.
const maxActiveRewriteCount = 2

// rewriter serves the three steps of a pack's rewrite. The bytes that it stages count toward the rebuilder's rate
// limit. It reserves one fragment at a time, so it delays a repair by at most maxActiveRewriteCount fragments.
type rewriter struct {
	*rebuilder
	steps *admission.Queue
}

func (s *Server) registerRewriteHandlers() {
	r := &rewriter{rebuilder: s.rebuilder, steps: &admission.Queue{
		Description: "rewrites", MaxActiveCount: maxActiveRewriteCount,
		MaxQueuedCount: maxQueuedRebuildCount, MaxDelay: rebuildTimeout,
	}}
	rpc.Handle(s.options.Server, protocol.Method_HASH_RANGES, rpc.AccessNode, queueRewriteStep(r, r.hashRanges))
	rpc.Handle(s.options.Server, protocol.Method_STAGE_REWRITE, rpc.AccessNode, queueRewriteStep(r, r.stageRewrite))
	rpc.Handle(s.options.Server, protocol.Method_CHECK_REWRITE, rpc.AccessNode, queueRewriteStep(r, r.checkRewrite))
}

// queueRewriteStep returns the handler that runs step in a slot of r.
func queueRewriteStep[Request any](
	r *rewriter, step func(context.Context, *Request) (rpc.Message, error),
) func(context.Context, *rpc.Call, *Request) (rpc.Message, error) {
	return func(ctx context.Context, call *rpc.Call, request *Request) (response rpc.Message, _ error) {
		_, err := r.router.WaitForView(ctx, 1)
		if err != nil {
			return nil, err
		}
		err = r.steps.RunRequest(ctx, call, func() (err error) {
			response, err = step(ctx, request)
			return err
		})
		return response, err
	}
}

func (r *rewriter) hashRanges(ctx context.Context, request *protocol.HashRangesRequest) (rpc.Message, error) {
	payload, err := r.transfer.ReadRanges(ctx, request.Source, request.Ranges)
	if err != nil {
		return nil, err
	}
	defer payload.Release()
	digest := sha256.Sum256(payload.Bytes)
	return &protocol.HashRangesResponse{PayloadSha256: digest[:]}, nil
}

func (r *rewriter) stageRewrite(ctx context.Context, request *protocol.StageRewriteRequest) (rpc.Message, error) {
	err := request.Header.Validate()
	if err != nil {
		return nil, err
	}
	r.limiter.SetLimit(rate.Limit(r.router.View().Settings().RepairBytesPerSecond))
	stripe := request.Header.NewStripe()
	for range stripe.DiskIds {
		err = async.WaitForTokens(ctx, r.limiter, max(stripe.FragmentSize(), minRebuildCostBytes))
		if err != nil {
			return nil, protocol.Errorf(protocol.Code_OVERLOADED, "rewrite exceeds repair_rate: %v", err)
		}
	}
	return r.transfer.StageRewrite(ctx, request)
}

func (r *rewriter) checkRewrite(ctx context.Context, request *protocol.CheckRewriteRequest) (rpc.Message, error) {
	return r.transfer.CheckRewrite(ctx, request)
}

// checkHeaderAuthority refuses a fragment with a stripe header, or of a size that needs one, unless a rewrite or a
// repair has sent it. A gateway is a node too, but stages the bytes of its clients, and never in the background.
func checkHeaderAuthority(call *rpc.Call, id protocol.FragmentID, isBackground bool) error {
	data := call.Payload().Bytes
	switch {
	case isBackground && (call.KeyID() == protocol.NodeKeyID):
	case len(data) > protocol.MaxFragmentBytes:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"fragment %s has %d bytes, expected 1 to %d", id, len(data), protocol.MaxFragmentBytes)
	case protocol.HasStripeHeader(id, data):
		return protocol.Errorf(protocol.Code_PERMISSION_DENIED,
			"fragment %s begins with a stripe header, which only the rewrite of a pack may store", id)
	}
	return nil
}
