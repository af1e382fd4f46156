package client

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// SkipExistingAsAtRevision2 moves the cursor as the start of a watch does beside servers of v0.3.0.
func (w *Watcher) SkipExistingAsAtRevision2(ctx context.Context) error {
	return w.skipExistingAtRevision(ctx, time.Now(), protocol.Revision2)
}
