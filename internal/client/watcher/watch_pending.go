package watcher

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The delay between the checks of a pending manifest is its age divided by recheckAgeDivisor, within these bounds.
const (
	minRecheckDelay   = time.Second
	maxRecheckDelay   = 10 * time.Minute
	recheckAgeDivisor = 4
)

// errFileMissing is usual during a copy, and so causes no warning.
var errFileMissing = errors.New("a listed file is absent or has other content")

var errRunIncomplete = errors.New("it may be a published run, but a listed file is not stored")

// pendingManifest is a candidate of a watch with RunsOnly that the position has passed without a decision.
type pendingManifest struct {
	Key     string `json:"key"`
	Version uint64 `json:"version"`
}

// updatePending applies a response to the cursor's pending manifests, and starts the checks of the new ones.
func (p *watchPoller) updatePending(result watchResult) {
	// A later version must not be followed by an earlier one.
	for _, event := range result.response.Events {
		p.cursor.removePending(event.Key, func(uint64) bool { return true })
	}
	for _, candidate := range result.pending {
		p.cursor.removePending(candidate.Key, func(version uint64) bool { return version < candidate.Version })
		position := &p.cursor.Shards[p.cursor.computeShardID(candidate.Key)]
		if !position.hasReported(candidate.Key, candidate.Version) {
			position.PendingManifests = append(slices.Clip(position.PendingManifests), candidate)
			p.startRechecks(candidate, false)
		}
	}
}

// handleDecision ends a pending manifest, and reports it if the result has its event.
func (p *watchPoller) handleDecision(result watchResult, consume func([]*protocol.WatchEvent) error) error {
	decided := result.decided
	isRemoved := p.cursor.removePending(decided.Key, func(version uint64) bool { return version == decided.Version })
	if !isRemoved {
		return nil
	}
	return consume(result.response.Events)
}

// startRechecks checks candidate until it has a final answer, which it sends to p.results.
// With needsFiles, a committed run must also have all its files, and the caller has reported that it may not.
func (p *watchPoller) startRechecks(candidate pendingManifest, needsFiles bool) {
	p.calls.Go(func() {
		startTime := time.Now()
		hasWarned := needsFiles
		check := p.client.runs.NewManifestCheck()
		for p.recheckSlots.Acquire(p.ctx, 1) == nil {
			ctx := admission.WithoutQueueBound(p.ctx)
			events, err := p.client.recheckManifest(ctx, p.bucket, candidate, check, needsFiles)
			p.recheckSlots.Release(1)
			if err == nil {
				response := &protocol.WatchObjectsResponse{Events: events}
				p.queueResult(watchResult{decided: &candidate, response: response})
				return
			}
			if !hasWarned && !errors.Is(err, errFileMissing) && (p.ctx.Err() == nil) {
				hasWarned = true
				p.client.objects.GetLogger().Warn(
					"the watch cannot check whether an object is a manifest, and keeps trying",
					"bucket", p.bucket, "key", candidate.Key, "error", err)
			}
			delay := min(max(time.Since(startTime)/recheckAgeDivisor, minRecheckDelay), maxRecheckDelay)
			_ = async.Sleep(p.ctx, delay) // Acquire fails too once the context has ended.
		}
	})
}

// recheckManifest classifies a pending manifest. It returns one event, none if it can never be a run, or an error.
func (c *Client) recheckManifest(
	ctx context.Context, bucket string, candidate pendingManifest, check *runs.ManifestCheck, needsFiles bool,
) ([]*protocol.WatchEvent, error) {
	object, err := c.objects.LookUpObject(ctx, "watch", bucket, candidate.Key)
	if errors.Is(err, objectio.ErrNotFound) {
		return nil, nil
	}
	if (err != nil) || (object.GetVersion() != candidate.Version) {
		return nil, err
	}
	object.Attributes = nil
	object.Tags = nil
	info, err := objectio.NewObjectInfo(bucket, candidate.Key, object)
	if err != nil {
		return nil, err
	}
	class, err := check.ClassifyManifest(ctx, info)
	if needsFiles && (class == runs.ManifestCommittedRun) {
		err = checkRunFiles(ctx, check, info)
	}
	switch {
	case errors.Is(err, runs.ErrManifestReplaced), class == runs.ManifestOrdinaryFile:
		return nil, nil
	case err != nil:
		return nil, err
	case (class == runs.ManifestIncompleteCopy) && (info.IsImmutable || (object.IsRunCommit == nil)):
		return nil, errRunIncomplete
	case class == runs.ManifestIncompleteCopy:
		return nil, errFileMissing
	}
	encoded, err := object.MarshalVT()
	return []*protocol.WatchEvent{{Key: candidate.Key, Object: encoded}}, err
}
