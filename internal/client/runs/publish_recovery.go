package runs

import (
	"context"
	"errors"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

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
