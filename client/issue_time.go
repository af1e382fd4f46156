package client

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const issueTimeRenewalsPerRetention = 4

// startIssueTimeRenewal keeps Identity.IssuedAt from expiring during a long upload. stop returns the renewed identity.
//
// The time advances only to the start of a query that has found no outcome. An outcome that is recorded after the
// query is kept for write_id_retention from then, so the commit finds it or fails with ErrWriteIDExpired.
func (c *Client) startIssueTimeRenewal(
	ctx context.Context, bucket, key string, identity Identity,
) (stop func() Identity) {
	view := c.router.View()
	if (identity.IdempotencyKey == "") || identity.IssuedAt.IsZero() || (view == nil) {
		return func() Identity { return identity }
	}
	interval := time.Duration(view.Settings().WriteIdRetentionMs) * time.Millisecond / issueTimeRenewalsPerRetention
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	// A short upload starts no goroutine.
	timer := time.AfterFunc(interval, func() {
		defer close(done)
		for ctx.Err() == nil {
			queryTime := c.wallClock()
			outcome, err := c.GetOutcome(ctx, bucket, key, identity)
			if (err == nil) && (outcome.Kind == OutcomeUnrecorded) {
				identity.IssuedAt = queryTime
			}
			_ = async.Sleep(ctx, interval)
		}
	})
	return func() Identity {
		cancel()
		isUnstarted := timer.Stop()
		if !isUnstarted {
			<-done
		}
		return identity
	}
}
