package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// runLookupConcurrency bounds the lookups in flight for one response of a watch.
const runLookupConcurrency = 32

// selectRunEvents returns the events of the current manifests of runs. In every release, Publish gives a manifest
// manifestContentType and a file no content type, so that tells a manifest from a run's file of the same name.
func (c *Client) selectRunEvents(
	ctx context.Context, bucket string, events []*protocol.WatchEvent,
) ([]*protocol.WatchEvent, error) {
	objects, err := decodeWatchEvents(bucket, events)
	if err != nil {
		return nil, err
	}
	selected := make([]*protocol.WatchEvent, len(events))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runLookupConcurrency)
	for index, object := range objects {
		group.Go(func() error {
			current, err := c.Stat(ctx, bucket, object.Key)
			if errors.Is(err, ErrNotFound) {
				return nil
			}
			isManifest := strings.HasPrefix(current.SystemMetadata["Content-Type"], manifestContentType)
			if isManifest && (current.Version == object.Version) {
				selected[index] = events[index]
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		// The watch repeats its request from the same position, and the answer shows whether the cause is final.
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "%v", err)
	}
	return slices.DeleteFunc(selected, func(event *protocol.WatchEvent) bool { return event == nil }), nil
}
