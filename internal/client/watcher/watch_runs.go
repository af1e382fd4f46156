package watcher

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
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
	classes := c.classifyEvents(ctx, objects)
	for index, object := range objects {
		switch {
		case classes[index].IsRun():
			selected = append(selected, events[index])
		case classes[index] != runs.ManifestOrdinaryFile:
			pending = append(pending, pendingManifest{Key: object.Key, Version: object.Version})
		}
	}
	return selected, pending, nil
}

// classifyEvents returns the class of each object, and ManifestOrdinaryFile for one that is no longer current.
// A committed run needs no request, unless its server may be of v0.5.0, which does not confirm its leadership.
func (c *Client) classifyEvents(ctx context.Context, objects []objectio.ObjectInfo) []runs.ManifestClass {
	isConfirmedByServer := c.objects.GetSettings().Revision >= protocol.Revision5
	classes := make([]runs.ManifestClass, len(objects))
	var undecidedIndexes []int
	for index, object := range objects {
		if isConfirmedByServer && (runs.GetManifestOrigin(object) == runs.OriginCommit) {
			classes[index] = runs.ManifestCommittedRun
		} else {
			undecidedIndexes = append(undecidedIndexes, index)
		}
	}
	if len(undecidedIndexes) == 0 {
		return classes
	}
	ctx, cancel := context.WithTimeout(admission.WithoutQueueBound(ctx), responseCheckTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(manifestCheckConcurrency)
	for _, index := range undecidedIndexes {
		group.Go(func() error {
			class, err := c.runs.NewManifestCheck().ClassifyManifest(ctx, objects[index])
			if errors.Is(err, runs.ErrManifestReplaced) {
				class = runs.ManifestOrdinaryFile
			}
			classes[index] = class
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	return classes
}
