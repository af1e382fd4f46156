package client

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/metadata/readsession"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// This file is the client's part of package readsession, which only the gateway uses.

// maxConcurrentReopens bounds the lookups in flight for one page of a listing.
const maxConcurrentReopens = 32

// lookUpInSession is admitAndLookUp with the reader and the step of ctx.
func (c *Client) lookUpInSession(
	ctx context.Context, t target, request *protocol.LookupRequest, onProvisional func(message []byte),
) (lookupResult, error) {
	access := readsession.GetAccess(ctx)
	request.ReaderId = access.ReaderID
	request.ReadStep = access.Step
	request.DefersReopen = access.Step == protocol.ReadStep_READ_STEP_OPEN
	result, err := c.admitAndLookUp(ctx, t, request, onProvisional)
	if request.DefersReopen && errors.Is(err, ErrPreconditionFailed) {
		request.DefersReopen = false
		return c.admitAndLookUp(ctx, t, request, nil)
	}
	return result, err
}

// reopenListedKeys moves the reader's outdated sessions to the current versions, and puts those versions in entries.
func (c *Client) reopenListedKeys(
	ctx context.Context, bucket string, current incarnation, entries []*protocol.ListEntry,
) error {
	access := readsession.GetAccess(ctx)
	var group errgroup.Group
	group.SetLimit(maxConcurrentReopens)
	for _, entry := range entries {
		if !entry.NeedsReopen {
			continue
		}
		group.Go(func() error {
			request := &protocol.LookupRequest{ReaderId: access.ReaderID, ReadStep: access.Step}
			response, err := c.lookUpKey(ctx, target{bucket, entry.Key, current}, request, nil)
			if errors.Is(err, ErrNotFound) {
				return nil
			}
			if err != nil {
				return err
			}
			entry.Object = response.Object
			entry.Object.Attributes = nil
			entry.Object.Tags = nil
			return nil
		})
	}
	return group.Wait()
}
