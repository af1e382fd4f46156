package expiry

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ApplyRules runs one pass as if it were as much later as options.ReadConfirmedTime is ahead.
// Shard time cannot be advanced, so the pass has the right time and lower ages instead.
func ApplyRules(ctx context.Context, options Options, bucket *protocol.Bucket) error {
	later, isConfirmed := options.ReadConfirmedTime()
	leadMs := uint64(time.Until(later).Milliseconds())
	options.ReadConfirmedTime = func() (time.Time, bool) { return time.Now().Add(anyAge), isConfirmed }
	bucket = bucket.CloneVT()
	for _, rule := range bucket.GetLifecycle().GetRules() {
		for _, ageMs := range []*uint64{&rule.ObjectAgeMs, &rule.NoncurrentAgeMs, &rule.UploadAgeMs} {
			if *ageMs > 0 {
				*ageMs = *ageMs - min(*ageMs, leadMs) + uint64(anyAge.Milliseconds())
			}
		}
	}
	p := &pass{service: newService(options), bucket: bucket}
	return p.applyRules(ctx)
}
