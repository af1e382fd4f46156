package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// A shard dates an outcome by its own clock, which may be behind the issue time of a concurrent try. So it can drop the
// outcome and still accept that try. The try therefore has a deadline on the monotonic clock, which the shard's leader
// enforces as the proposal deadline. journal/bugs/paused-retry-commits-twice.md has the argument.

func (c *call) getWriteIDRetention() time.Duration {
	return time.Duration(c.Router.View().Settings().GetWriteIdRetentionMs()) * time.Millisecond
}

// computeIdentityDeadline returns a time until which each outcome that is recorded after startTime exists.
func computeIdentityDeadline(startTime time.Time, retention time.Duration) time.Time {
	return startTime.Add(retention / 2)
}

// newCommitContext returns a context whose steps end by c.identityDeadline, if that is set.
func (c *call) newCommitContext() context.Context {
	if c.identityDeadline.IsZero() {
		return c.ctx
	}
	return objectio.WithStepDeadline(c.ctx, c.identityDeadline)
}

// limitDeletes ends the request's remaining steps by the deadline of identity, if that is derived.
func (c *call) limitDeletes(identity objectio.Identity) {
	if identity.IdempotencyKey != "" {
		c.identityDeadline = computeIdentityDeadline(c.startTime, c.getWriteIDRetention())
		c.ctx = c.newCommitContext()
	}
}

// convertExpiredIdentity replaces the failure of a try whose derived identity may have lost its outcome. SDKs retry the
// usual statuses with a new signature, whose issue time the shard would accept as that of a new write.
func (c *call) convertExpiredIdentity(err error) error {
	if (err == nil) || c.identityDeadline.IsZero() || errors.Is(err, apierror.WriteOutcomeUnknown) {
		return err
	}
	if !errors.Is(err, objectio.ErrWriteIDExpired) && time.Now().Before(c.identityDeadline) {
		return err
	}
	return apierror.WriteOutcomeUnknown.Errorf("a try of this call may have committed, and its outcome may have "+
		"expired (write_id_retention is %s); read the key before you write it again: %v", c.getWriteIDRetention(), err)
}
