package async

import (
	"context"

	"golang.org/x/time/rate"
)

// WaitForTokens is limiter.WaitN for a tokenCount that may exceed the limiter's positive burst.
func WaitForTokens(ctx context.Context, limiter *rate.Limiter, tokenCount int) (err error) {
	for ; (err == nil) && (tokenCount > 0); tokenCount -= limiter.Burst() {
		err = limiter.WaitN(ctx, min(tokenCount, limiter.Burst()))
	}
	return err
}
