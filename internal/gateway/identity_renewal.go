package gateway

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// attemptHeader numbers the tries of an AWS SDK's call, as in "attempt=2; max=3".
const attemptHeader = "Amz-Sdk-Request"

// identityRenewal keeps a derived identity usable during an upload, which may outlast write_id_retention.
//
// Invariant: if the shard has held an outcome of the identity since the request began, it drops that only after
// deadline, or once it refuses identity.IssuedAt. journal/bugs/slow-retry-commits-twice.md has the argument.
type identityRenewal struct {
	client      *objectio.Client
	wallClock   func() time.Time
	bucket, key string
	// retention is write_id_retention.
	retention time.Duration

	identity objectio.Identity
	// renewedAt is identity.IssuedAt on the monotonic clock.
	renewedAt time.Time
	deadline  time.Time
}

// renewIdentityDuring calls upload, and returns the issue time for the commit that follows.
// It is zero unless identity is derived. In that case it also sets c.identityDeadline.
func (c *call) renewIdentityDuring(identity objectio.Identity, upload func() error) (issuedAt time.Time, err error) {
	if identity.IdempotencyKey == "" {
		return time.Time{}, upload()
	}
	retention := c.getWriteIDRetention()
	r := &identityRenewal{
		client: c.Client, wallClock: c.WallClock, bucket: c.bucket, key: c.key, retention: retention,
		identity: identity, renewedAt: time.Now().Add(-c.WallClock().Sub(identity.IssuedAt)),
		deadline: computeIdentityDeadline(c.startTime, retention),
	}
	defer func() { c.identityDeadline = r.deadline }()
	// No outcome precedes the signature of a first try.
	attempt, _, _ := strings.Cut(c.request.Header.Get(attemptHeader), ";")
	if attempt != "attempt=1" {
		err = r.renewIdentity(c.ctx)
		if err != nil {
			return time.Time{}, err
		}
	}
	stopRenewals := r.startRenewals(c.ctx)
	err = upload()
	stopRenewals()
	return r.identity.IssuedAt, err
}

// startRenewals starts no goroutine before the first renewal is due. r is in use until stop returns.
func (r *identityRenewal) startRenewals(ctx context.Context) (stop func()) {
	const renewalsPerRetention = 8
	interval := r.retention / renewalsPerRetention
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	timer := time.AfterFunc(interval, func() {
		defer close(done)
		for (ctx.Err() == nil) && r.isRenewable() {
			_ = r.renewIdentity(ctx) // After a failure, the issue time stays as it is.
			_ = async.Sleep(ctx, interval)
		}
	})
	return func() {
		cancel()
		if !timer.Stop() {
			<-done
		}
	}
}

// isRenewable reports whether every outcome that was recorded since renewedAt still exists.
func (r *identityRenewal) isRenewable() bool { return time.Since(r.renewedAt) < r.retention/2 }

// renewIdentity extends the retention of the identity's outcome, if it has one, and then advances the issue time.
func (r *identityRenewal) renewIdentity(ctx context.Context) error {
	startTime := time.Now()
	renewed := r.identity
	renewed.IssuedAt = r.wallClock()
	if renewed.IssuedAt.Before(r.identity.IssuedAt) {
		renewed.IssuedAt = r.identity.IssuedAt
	}
	outcome, err := r.client.GetOutcome(ctx, r.bucket, r.key, r.identity)
	if err != nil {
		return err
	}
	if outcome.Kind != objectio.OutcomeUnrecorded {
		// An entry with a later issue time makes the shard keep the outcome for as long as it accepts that time.
		resolved, err := r.client.ResolveIdentity(ctx, r.bucket, r.key, renewed)
		if err != nil {
			return err
		}
		if resolved.Kind != outcome.Kind {
			return fmt.Errorf("%w: the outcome %s of an earlier try has just expired",
				objectio.ErrWriteIDExpired, outcome.Kind)
		}
	}
	if r.isRenewable() {
		r.identity = renewed
		r.renewedAt = startTime
		r.deadline = computeIdentityDeadline(startTime, r.retention)
	}
	return nil
}
