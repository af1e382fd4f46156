package runs

import (
	"context"
	"errors"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
)

// A recovery may restore versions whose fragments are gone, so it invalidates a try's checks of the files. The commit
// of a manifest then fails by the map epoch of its intent, and a confirmation by checkNoLaterRecovery.

// resetRecoveryView begins a try, before its first lookup of a file.
func (p *publication) resetRecoveryView(ctx context.Context) {
	p.tryMapEpoch = p.client.getMapEpoch()
	p.getRecoveryView = async.OnceValues(func() (*clustermap.View, bool) {
		view, isCurrent, err := p.client.objects.GetRecentView(ctx)
		return view, (err == nil) && isCurrent
	})
}

// checkNoLaterRecovery follows a try's checks of the files. It fails with errCommitInterrupted.
func (p *publication) checkNoLaterRecovery(ctx context.Context) error {
	view, _, err := p.client.objects.GetRecentView(ctx)
	if (err == nil) && (view.GetRecoveryEpoch() > p.tryMapEpoch) {
		return errCommitInterrupted
	}
	return err
}

func (p *publication) mayPredateRecovery(info objectio.ObjectInfo) bool {
	view, isCurrent := p.getRecoveryView()
	return !isCurrent || objectio.MayPredateRecovery(view, info)
}

// isLostByRecovery reads an object that may predate a recovery, and reports whether that fails for lack of fragments.
// It is false if the key no longer has the version of info.
func (p *publication) isLostByRecovery(ctx context.Context, info objectio.ObjectInfo) (bool, error) {
	if !p.mayPredateRecovery(info) {
		return false, nil
	}
	err := p.client.objects.ReadAndDiscard(ctx, info.Bucket, info.Key, objectio.GetOptions{IfVersion: info.Version})
	switch {
	case errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrPreconditionFailed):
		return false, nil
	case isContentUnreadable(err):
		return true, nil
	}
	return false, err
}

// commitRenamedRun is commitRun for a write-once key, which accepts only the bytes of its deleted manifest.
// It fails with errRunWasRemoved unless CheckRecoveredRuns has kept a copy of those.
func (p *publication) commitRenamedRun(ctx context.Context) (RunInfo, error) {
	key := joinKey(p.prefix, ManifestName)
	run, err := p.client.findRenamedRun(ctx, p.bucket, key)
	if errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrPermissionDenied) {
		return RunInfo{}, errRunWasRemoved
	}
	if err != nil {
		return RunInfo{}, err
	}
	err = p.client.runWithIntent(ctx, p.bucket, key, run.Manifest.Files, func(condition objectio.Condition) error {
		err := p.restoreRun(ctx, run)
		if err != nil {
			return err
		}
		condition.IfAbsent = true
		run.ManifestInfo, err = p.client.copyManifest(ctx, run.ManifestInfo, key, condition)
		if errors.Is(err, objectio.ErrPreconditionFailed) || errors.Is(err, objectio.ErrNotFound) {
			return errCommitInterrupted
		}
		return err
	})
	return run, err
}
