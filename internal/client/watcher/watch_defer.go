package watcher

import (
	"context"
	"errors"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// DeferIncompleteRun returns nil if every file of a run is stored. manifest is from the latest ReadObjects of a
// Watcher with RunsOnly. Otherwise it returns the reason, and w reports manifest again once the run is complete, unless
// it is replaced or deleted. The cursor keeps it meanwhile.
//
// A watch alone reports a committed run without this check, which looks up all its files.
func DeferIncompleteRun(ctx context.Context, w *Watcher, manifest objectio.ObjectInfo) error {
	candidate := pendingManifest{Key: manifest.Key, Version: manifest.Version}
	if w.checkedManifest != candidate {
		w.checkedManifest = candidate
		w.fileCheck = w.client.runs.NewManifestCheck()
	}
	err := checkRunFiles(admission.WithoutQueueBound(ctx), w.fileCheck, manifest)
	if err == nil {
		return nil
	}
	index := slices.Index(w.latestObjects, objectVersion{manifest.Key, manifest.Version})
	// Like an unprocessed object, it is not covered by a partial cursor.
	w.latestObjects[index].version = 0
	if !errors.Is(err, runs.ErrManifestReplaced) {
		position := &w.cursor.Shards[w.cursor.computeShardID(candidate.Key)]
		position.PendingManifests = append(slices.Clip(position.PendingManifests), candidate)
		w.poller.startRechecks(candidate, true)
	}
	return err
}

func checkRunFiles(ctx context.Context, check *runs.ManifestCheck, manifest objectio.ObjectInfo) error {
	hasAllFiles, err := check.HasAllFiles(ctx, manifest)
	if (err == nil) && !hasAllFiles {
		return errFileMissing
	}
	return err
}
