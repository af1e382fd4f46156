package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	quotaBytes = 128 << 10
	// A put of up to maxCreditedPutBytes can spend a server's credit, and a larger one waits for the usage.
	maxCreditedPutBytes = quotaBytes / 200 / 8
	maxQuotaPutBytes    = quotaBytes / 4
	quotaPutInterval    = 200 * time.Millisecond
	// quotaStream is the random stream of the quota client. No other client has one near it.
	quotaStream = 1 << 61
)

// quotaClient fills a bucket that has a quota, and deletes objects when it is full. It settles each call before the
// next, so it knows the usage, and no write is in progress beside the one that it checks.
type quotaClient struct {
	*Workload
	random    *rand.Rand
	stored    []quotaPut
	usedBytes int64
}

type quotaPut struct {
	writeID client.WriteID
	size    int64
}

func (p quotaPut) getKey() string { return p.writeID.String() }

func (w *Workload) startQuotaClient() {
	c := &quotaClient{Workload: w, random: rand.New(rand.NewPCG(w.options.Seed, quotaStream))}
	w.goroutines.Go(func() {
		// A cluster that is being upgraded refuses this until it has reached Revision4.
		_, _ = c.repeatCall(func(ctx context.Context, store *client.Client) error {
			update := client.BucketUpdate{QuotaBytes: new(int64(quotaBytes))}
			return store.UpdateBucket(ctx, w.buckets.limited.name, update)
		})
		for !w.isStopped() && w.sleep(quotaPutInterval) {
			c.runPut()
		}
	})
}

func (c *quotaClient) sendPut(put quotaPut) error {
	caller := c.pickSession(c.random)
	ctx, cancel := caller.newCallContext(c.random)
	defer cancel()
	options := client.PutOptions{Identity: client.Identity{WriteID: put.writeID}}
	source := bytes.NewReader(make([]byte, put.size))
	_, err := caller.native.Put(ctx, c.buckets.limited.name, put.getKey(), source, options)
	return err
}

// repeatCall returns the first error that is nil or one of finalErrors, unless the workload stops before.
func (c *quotaClient) repeatCall(
	call func(context.Context, *client.Client) error, finalErrors ...error,
) (isRunning bool, _ error) {
	for {
		caller := c.pickSession(c.random)
		ctx, cancel := caller.newCallContext(c.random)
		err := call(ctx, caller.native.Client)
		cancel()
		if (err == nil) || isAnyOf(err, finalErrors...) {
			return true, err
		}
		if !c.sleep(quotaPutInterval) {
			return false, err
		}
	}
}

// settlePut reports whether put has committed, once it no longer can.
func (c *quotaClient) settlePut(put quotaPut) (isCommitted, isRunning bool) {
	bucketName := c.buckets.limited.name
	isRunning, _ = c.repeatCall(func(ctx context.Context, store *client.Client) error {
		_, err := store.Resolve(ctx, bucketName, put.getKey(), put.writeID)
		return err
	}, client.ErrWriteIDExpired)
	if !isRunning {
		return false, false
	}
	isRunning, err := c.repeatCall(func(ctx context.Context, store *client.Client) error {
		_, err := store.Stat(ctx, bucketName, put.getKey())
		return err
	}, client.ErrNotFound)
	return err == nil, isRunning
}

func (c *quotaClient) runPut() {
	maxBytes := []int64{maxCreditedPutBytes, maxQuotaPutBytes}[c.random.IntN(2)]
	put := quotaPut{writeID: c.pickSession(c.random).native.NewWriteID(), size: 1 + c.random.Int64N(maxBytes)}
	err := c.sendPut(put)
	description := fmt.Sprintf("a put of %d bytes at a usage of %d of %d", put.size, c.usedBytes, quotaBytes)
	isRefused := errors.Is(err, client.ErrQuotaExceeded)
	if isRefused {
		c.countEvent("put refused by a quota")
		if c.usedBytes+put.size <= quotaBytes {
			c.AddViolation(history.Quota, "%s was refused: %v", description, err)
		}
		// Now there is room, so only the recorded refusal can stop a duplicate.
		c.repeatStoredPut()
		c.deleteHalf()
		_ = c.sendPut(put) // settlePut finds its effect.
	}
	isCommitted := err == nil
	if !isCommitted {
		isCommitted, _ = c.settlePut(put)
	}
	if !isCommitted {
		return
	}
	c.stored = append(c.stored, put)
	c.usedBytes += put.size
	if isRefused {
		c.AddViolation(history.Refusal, "%s has committed after this refusal: %v", description, err)
	}
	if c.usedBytes > quotaBytes+quotaBytes/100 {
		c.AddViolation(history.Quota, "%s has committed", description)
	}
}

// repeatStoredPut requires a full bucket.
func (c *quotaClient) repeatStoredPut() {
	if len(c.stored) == 0 {
		return
	}
	put := c.stored[len(c.stored)-1]
	err := c.sendPut(put)
	if errors.Is(err, client.ErrQuotaExceeded) {
		c.AddViolation(history.ExactlyOnce, "the retry of committed write ID %s was refused: %v", put.writeID, err)
	}
}

func (c *quotaClient) deleteHalf() {
	for (c.usedBytes > quotaBytes/2) && !c.isStopped() {
		put := c.stored[0]
		isRunning, err := c.repeatCall(func(ctx context.Context, store *client.Client) error {
			_, err := store.Delete(ctx, c.buckets.limited.name, put.getKey(), client.DeleteOptions{})
			return err
		}, client.ErrQuotaExceeded)
		if isRunning && (err != nil) {
			c.AddViolation(history.Quota, "a delete was refused: %v", err)
		}
		c.stored = c.stored[1:]
		c.usedBytes -= put.size
	}
}
