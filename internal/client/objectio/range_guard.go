package objectio

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// This file is the client's part of package rangeguard, which only the gateway uses.

// maxConcurrentReopens bounds the lookups in flight for one page of a listing.
const maxConcurrentReopens = 32

// LookupGuard makes a lookup a step of a read session. The zero value takes part in none.
type LookupGuard struct {
	// Request.DefersReopen and Request.OpenedObject are set by the Client.
	Request *protocol.GuardedLookup
	// ReopenDelay is how long a lookup waits, and then starts again, if it would move the session to other content.
	ReopenDelay time.Duration
	// IsAbandoned, if set, reports whether the reader has stopped waiting for the request.
	IsAbandoned func() bool
}

// ListingGuard makes a listing start the read sessions of its keys. The zero value starts none.
type ListingGuard struct {
	Request *protocol.GuardedListing
	// IsAbandoned is as in LookupGuard.
	IsAbandoned func() bool
}

// GuardedInfo is the result of a guarded lookup.
type GuardedInfo struct {
	ObjectInfo
	// OtherContentUnixMs is the field of that name in protocol.Object.
	OtherContentUnixMs int64
}

// GetGuarded is Get as a step of a read session.
func (c *Client) GetGuarded(
	ctx context.Context, bucket, key string, options GetOptions, guard LookupGuard,
) (*Reader, GuardedInfo, error) {
	options.guard = guard
	reader, err := c.Get(ctx, bucket, key, options)
	if err != nil {
		return nil, GuardedInfo{}, err
	}
	return reader, GuardedInfo{reader.Info(), reader.otherContentUnixMs}, nil
}

// lookUpGuarded is AdmitAndLookUp, followed by the reopen that the leader has deferred, if any.
func (c *Client) lookUpGuarded(
	ctx context.Context, t Target, request *protocol.LookupRequest, guard LookupGuard, onProvisional func([]byte),
) (LookupResult, error) {
	if guard.Request == nil {
		return c.AdmitAndLookUp(ctx, t, request, onProvisional)
	}
	access := guard.Request.CloneVT()
	access.DefersReopen = access.Step == protocol.ReadStep_READ_STEP_OPEN
	request.SetGuard(access, c.GetSettings().Revision)
	result, err := c.AdmitAndLookUp(ctx, t, request, onProvisional)
	if (err == nil) && result.NeedsReopen && (guard.ReopenDelay != 0) {
		// The session stays as it is meanwhile, so the reader's concurrent lookups wait too.
		err = async.Sleep(ctx, guard.ReopenDelay)
		if err != nil {
			return LookupResult{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		result, err = c.AdmitAndLookUp(ctx, t, request, nil)
	}
	if (err == nil) && result.NeedsReopen {
		err = c.reopenSession(ctx, t, request.VersionId, result.Object, guard)
	}
	return result, err
}

// reopenSession moves the reader's session to object, which a lookup or a listing has returned. The reader still waits
// after that reply, so any request with which it replaces this one opens the same version or a later one.
func (c *Client) reopenSession(
	ctx context.Context, t Target, versionID uint64, object *protocol.Object, guard LookupGuard,
) error {
	if (guard.IsAbandoned != nil) && guard.IsAbandoned() {
		return fmt.Errorf("%w: the reader has closed its connection", ErrUnavailable)
	}
	access := &protocol.GuardedLookup{
		ReaderId: guard.Request.ReaderId, Step: guard.Request.Step, IgnoresSize: guard.Request.IgnoresSize,
		SignedUnixSeconds: guard.Request.SignedUnixSeconds,
		OpenedObject: &protocol.Object{
			Version: object.Version, Size: object.Size, Checksum: object.Checksum, Crc64: object.Crc64,
			ShrunkUnixMs: object.ShrunkUnixMs,
		},
	}
	request := &protocol.LookupRequest{VersionId: versionID}
	request.SetGuard(access, c.GetSettings().Revision)
	_, err := c.LookUpKey(ctx, t, request, nil)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// reopenListedKeys moves the reader's outdated sessions to the versions in entries.
func (c *Client) reopenListedKeys(
	ctx context.Context, bucket string, current Incarnation, entries []*protocol.ListEntry, guard ListingGuard,
) error {
	listing := guard.Request
	reopenGuard := LookupGuard{IsAbandoned: guard.IsAbandoned, Request: &protocol.GuardedLookup{
		ReaderId: listing.GetReaderId(), Step: listing.GetStep(), SignedUnixSeconds: listing.GetSignedUnixSeconds(),
	}}
	var group errgroup.Group
	group.SetLimit(maxConcurrentReopens)
	for _, entry := range entries {
		if entry.NeedsReopen {
			t := Target{bucket: bucket, Key: entry.Key, Incarnation: current}
			group.Go(func() error { return c.reopenSession(ctx, t, 0, entry.Object, reopenGuard) })
		}
	}
	return group.Wait()
}

// OpenVersions raises a reader's session of each key to the given version, for READ_STEP_CHECK_OPENED.
// The sessions hold no content, so readerID must take part in no other step.
func (c *Client) OpenVersions(
	ctx context.Context, bucket string, readerID uint64, versionsByKey map[string]uint64,
) error {
	guard := LookupGuard{Request: &protocol.GuardedLookup{ReaderId: readerID, Step: protocol.ReadStep_READ_STEP_OPEN}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReopens)
	for key, version := range versionsByKey {
		group.Go(func() error {
			return c.RunWithKey(ctx, "open", bucket, key, func(t Target) error {
				return c.reopenSession(ctx, t, 0, &protocol.Object{Version: version}, guard)
			})
		})
	}
	return group.Wait()
}
