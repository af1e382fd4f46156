package expiry

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ApplyRules runs one pass.
func ApplyRules(ctx context.Context, options Options, bucket *protocol.Bucket) error {
	p := &pass{service: newService(options), bucket: bucket}
	return p.applyRules(ctx)
}
