package objectio

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// This file is the client's part of package readsession, which only the gateway uses.

// maxConcurrentReopens bounds the lookups in flight for one page of a listing.
const maxConcurrentReopens = 32

// lookUpInSession is AdmitAndLookUp with the reader and the step of ctx.
func (c *Client) lookUpInSession(
	ctx context.Context, t Target, request *protocol.LookupRequest, onProvisional func(message []byte),
) (LookupResult, error) {
	result, err := c.lookUpAndReopen(ctx, t, request, onProvisional)
	onLookup := GetSessionAccess(ctx).OnLookup
	if (err == nil) && (onLookup != nil) {
		onLookup(result.Object)
	}
	return result, err
}

func (c *Client) lookUpAndReopen(
	ctx context.Context, t Target, request *protocol.LookupRequest, onProvisional func(message []byte),
) (LookupResult, error) {
	access := GetSessionAccess(ctx)
	request.ReaderId = access.ReaderID
	request.ReadStep = access.Step
	request.DefersReopen = access.Step == protocol.ReadStep_READ_STEP_OPEN
	request.AcceptsNeedsReopen = request.DefersReopen && c.supportsOpenedObject()
	request.ComparesParts = access.ComparesParts
	request.IgnoresSize = access.IgnoresSize
	if access.ContinuesLargeObject {
		request.ReopenLimit = protocol.ReopenLimit_REOPEN_LIMIT_SMALL
	}
	request.FallbackReaderId = access.FallbackReaderID
	request.SignedUnixSeconds = access.SignedUnixSeconds
	result, err := c.AdmitAndLookUp(ctx, t, request, onProvisional)
	if (err == nil) && result.NeedsReopen && (access.ReopenDelay != 0) {
		// The session stays as it is meanwhile, so the reader's concurrent lookups wait too.
		err = async.Sleep(ctx, access.ReopenDelay)
		if err != nil {
			return LookupResult{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		result, err = c.AdmitAndLookUp(ctx, t, request, nil)
	}
	if (err == nil) && result.NeedsReopen {
		return result, c.reopenSession(ctx, t, request.VersionId, result.Object)
	}
	if request.DefersReopen && !request.AcceptsNeedsReopen && errors.Is(err, ErrPreconditionFailed) {
		err = checkReaderWaits(access)
		if err != nil {
			return LookupResult{}, err
		}
		request.DefersReopen = false
		return c.AdmitAndLookUp(ctx, t, request, nil)
	}
	return result, err
}

func (c *Client) supportsOpenedObject() bool { return c.GetSettings().Revision >= protocol.Revision3 }

func checkReaderWaits(access SessionAccess) error {
	if (access.IsAbandoned != nil) && access.IsAbandoned() {
		return fmt.Errorf("%w: the reader has closed its connection", ErrUnavailable)
	}
	return nil
}

// reopenSession moves the reader's session to object, which a lookup or a listing has returned. The reader still waits
// after that reply, so any request with which it replaces this one opens the same version or a later one.
func (c *Client) reopenSession(ctx context.Context, t Target, versionID uint64, object *protocol.Object) error {
	access := GetSessionAccess(ctx)
	err := checkReaderWaits(access)
	if err != nil {
		return err
	}
	opened := &protocol.Object{
		Version: object.Version, Size: object.Size, Checksum: object.Checksum, Crc64: object.Crc64,
	}
	request := &protocol.LookupRequest{
		ReaderId: access.ReaderID, ReadStep: access.Step, VersionId: versionID, OpenedObject: opened,
		IgnoresSize:       access.IgnoresSize,
		SignedUnixSeconds: access.SignedUnixSeconds,
	}
	_, err = c.LookUpKey(ctx, t, request, nil)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// reopenListedKeys moves the reader's outdated sessions to the versions in entries.
// Below Revision3 it moves them to the current versions, and puts those in entries.
func (c *Client) reopenListedKeys(
	ctx context.Context, bucket string, current Incarnation, entries []*protocol.ListEntry,
) error {
	access := GetSessionAccess(ctx)
	var group errgroup.Group
	group.SetLimit(maxConcurrentReopens)
	for _, entry := range entries {
		if !entry.NeedsReopen {
			continue
		}
		group.Go(func() error {
			t := Target{bucket, entry.Key, current}
			if c.supportsOpenedObject() {
				return c.reopenSession(ctx, t, 0, entry.Object)
			}
			request := &protocol.LookupRequest{ReaderId: access.ReaderID, ReadStep: access.Step}
			response, err := c.LookUpKey(ctx, t, request, nil)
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
