package objectio

import (
	"context"
	"math"

	"github.com/curlew-genomics/cpstore/internal/admission"
)

// minWindowBytes is one full stripe of the default layout.
const minWindowBytes = 24 << 20

type transferWindowKey struct{}

// WithTransferWindow gives all transfers under ctx, such as the files of a run, one window of stripe bytes.
func WithTransferWindow(ctx context.Context) context.Context {
	return context.WithValue(ctx, transferWindowKey{}, admission.NewTransferWindow(minWindowBytes, math.MaxInt64))
}

// withoutTransferWindow is for transfers that have a window of their own.
func withoutTransferWindow(ctx context.Context) context.Context {
	return context.WithValue(ctx, transferWindowKey{}, nil)
}

// runInWindow calls transfer once the window of ctx, if any, has room for byteCount. That wait has no timeout.
func runInWindow[T any](ctx context.Context, byteCount int, transfer func() (T, error)) (result T, err error) {
	window, hasWindow := ctx.Value(transferWindowKey{}).(*admission.TransferWindow)
	if !hasWindow {
		return transfer()
	}
	started, err := window.StartTransfer(ctx, int64(byteCount))
	if err != nil {
		return result, ConvertError(ctx, err, ErrUnavailable)
	}
	result, err = transfer()
	started.End(err)
	return result, err
}
