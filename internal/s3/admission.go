package s3

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/s3/apierror"
)

// budget is a limit that the requests of one gateway share.
type budget struct {
	semaphore *semaphore.Weighted
	limit     int64
	unit      string
}

func newBudget(limit int64, unit string) *budget {
	return &budget{semaphore: semaphore.NewWeighted(limit), limit: limit, unit: unit}
}

type reservation struct {
	budget *budget
	amount int64
}

// reserveBudget holds amount until the request ends. It waits up to admissionTimeout, because htslib does not retry a 503.
func (c *call) reserveBudget(shared *budget, amount int64) error {
	ctx, cancel := context.WithTimeout(c.ctx, admissionTimeout)
	defer cancel()
	if shared.semaphore.Acquire(ctx, amount) != nil {
		return apierror.SlowDown.Errorf("the gateway has reached its limit of %d %s", shared.limit, shared.unit)
	}
	c.reservations = append(c.reservations, reservation{shared, amount})
	return nil
}

func (c *call) releaseBudgets() {
	for _, held := range c.reservations {
		held.budget.semaphore.Release(held.amount)
	}
}

// admitTransfer precedes the buffering of a body of size bytes, which may be unknownSize.
func (c *call) admitTransfer(size int64) error {
	if size != unknownSize && size <= maxSmallTransferBytes {
		return nil
	}
	return c.reserveBudget(c.transferBudget, 1)
}

// admitDocument precedes the buffering of an XML body.
func (c *call) admitDocument(body *content) error {
	size := body.size
	if size == unknownSize {
		size = body.limit.bytes
	}
	if size <= maxSmallXMLBytes {
		return nil
	}
	return c.reserveBudget(c.xmlBudget, size)
}
