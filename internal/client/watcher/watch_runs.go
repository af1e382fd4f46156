package watcher

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// manifestCheckConcurrency applies to each response, and to the pending manifests.
const manifestCheckConcurrency = 16

// responseCheckTimeout bounds the time for which the checks of a response delay the server's later events.
const responseCheckTimeout = 2 * time.Second

// selectRunEvents returns the events of manifests, and the candidates that it cannot decide yet. The servers have
// checked only the name and the content type, which S3 tools also give to a run's own file.
func (c *Client) selectRunEvents(
	ctx context.Context, bucket string, events []*protocol.WatchEvent,
) (selected []*protocol.WatchEvent, pending []pendingManifest, err error) {
	objects, err := decodeWatchEvents(bucket, events)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(admission.WithoutQueueBound(ctx), responseCheckTimeout)
	defer cancel()
	classes := make([]runs.ManifestClass, len(objects))
	checkErrors := make([]error, len(objects))
	var group errgroup.Group
	group.SetLimit(manifestCheckConcurrency)
	for index, object := range objects {
		group.Go(func() error {
			classes[index], checkErrors[index] = c.runs.NewManifestCheck().ClassifyManifest(ctx, object)
			return nil
		})
	}
	err = group.Wait()
	for index, object := range objects {
		switch {
		case classes[index].IsRun():
			selected = append(selected, events[index])
		case (classes[index] != runs.ManifestOrdinaryFile) && !errors.Is(checkErrors[index], runs.ErrManifestReplaced):
			pending = append(pending, pendingManifest{Key: object.Key, Version: object.Version})
		}
	}
	return selected, pending, err
}
