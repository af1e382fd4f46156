package objectio

import (
	"context"
	"errors"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// GetCurrentOutcome returns the outcome of the write that has committed the key's current version.
// Its kind is OutcomeUnrecorded if the key is absent or the outcome has expired.
func (c *Client) GetCurrentOutcome(ctx context.Context, bucket, key string) (outcome Outcome, err error) {
	current, err := c.Stat(ctx, bucket, key)
	if err == nil {
		write := &protocol.Write{Id: current.WriteID[:], IssuedUnixMs: current.ModifiedAt.UnixMilli()}
		err = c.RunWithKey(ctx, "get outcome", bucket, key, func(t Target) error {
			recorded, err := c.QueryOutcome(ctx, t, write)
			outcome = newOutcome(write, recorded)
			return err
		})
	}
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrWriteIDExpired) {
		return Outcome{}, nil
	}
	return outcome, err
}
