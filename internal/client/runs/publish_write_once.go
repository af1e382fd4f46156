package runs

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// storeCheckedFiles continues storeFiles. The uploads to unused keys come last, so that a publisher with a conflict
// makes none: they may be final, or make a stalled publisher fail too. A deleted write-once key accepts only its former
// content, and only a put compares that, so the uploads to such keys precede them.
func (p *publication) storeCheckedFiles(ctx context.Context, intent objectio.Condition) error {
	report := newMonotonicReporter(p.options.Progress)
	deletedFiles, otherFiles, err := p.partitionFiles(ctx, newProgressCounter(p.manifest.Files, report))
	if (err != nil) || p.hasConflicts() {
		return err
	}
	err = p.discardIncompleteRecord(ctx)
	if err != nil {
		return err
	}
	err = processFiles(ctx, deletedFiles, p.options.Concurrency, p.newPartialReporter(report, nil), p.storeDeletedFile)
	if (err != nil) || p.hasConflicts() {
		return err
	}
	storeFiles := p.storeFileList
	if p.stager != nil {
		storeFiles = p.stageFileList
	}
	err = storeFiles(ctx, otherFiles, p.newPartialReporter(report, deletedFiles))
	if len(deletedFiles) > 0 {
		copy(p.manifest.Files, deletedFiles)
		copy(p.manifest.Files[len(deletedFiles):], otherFiles)
		slices.SortFunc(p.manifest.Files, func(a, b ManifestFile) int { return compareFilePath(a, b.Path) })
	}
	switch {
	case err != nil:
		return err
	case p.stager != nil:
		return p.verifyStagedFiles(ctx, intent)
	case p.hasConflicts() && !p.isWriteOnce():
		return p.withdrawFromRace(ctx)
	}
	return nil
}

// storedFile is a file whose key has an object.
type storedFile struct {
	file *ManifestFile
	info objectio.ObjectInfo
}

// partitionFiles separates the files whose keys have a tombstone, and calls compareObject for those with an object.
// Without a tombstone, otherFiles is p.manifest.Files itself.
func (p *publication) partitionFiles(
	ctx context.Context, progress *progressCounter,
) (deletedFiles, otherFiles []ManifestFile, err error) {
	if p.canSkipLookups() {
		return nil, p.manifest.Files, nil
	}
	var isDeleted []bool
	err = forEachWindow(p.manifest.Files, func(window []ManifestFile) error {
		hasTombstone, err := p.compareFinalKeys(ctx, window, progress)
		isDeleted = append(isDeleted, hasTombstone...)
		return err
	})
	if (err != nil) || !slices.Contains(isDeleted, true) {
		return nil, p.manifest.Files, err
	}
	for index, file := range p.manifest.Files {
		if isDeleted[index] {
			deletedFiles = append(deletedFiles, file)
		} else {
			otherFiles = append(otherFiles, file)
		}
	}
	return deletedFiles, otherFiles, nil
}

// compareFinalKeys is partitionFiles for a window. isDeleted corresponds to files.
func (p *publication) compareFinalKeys(
	ctx context.Context, files []ManifestFile, progress *progressCounter,
) (isDeleted []bool, err error) {
	isDeleted = make([]bool, len(files))
	var mutex sync.Mutex
	var storedFiles []storedFile
	err = p.client.objects.StatBatch(ctx, p.bucket, p.listKeys(files), true, func(index int, state objectio.KeyState) {
		isDeleted[index] = state.HasTombstone
		if state.Info.Version != 0 {
			mutex.Lock()
			defer mutex.Unlock()
			storedFiles = append(storedFiles, storedFile{&files[index], state.Info})
		}
	})
	if err != nil {
		return nil, err
	}
	getSize := func(stored *storedFile) int64 { return stored.file.Size }
	compare := func(ctx context.Context, stored *storedFile) error {
		compareFile := func(ctx context.Context, file *ManifestFile, _ func(int64)) error {
			return p.compareObject(ctx, file, stored.info)
		}
		return progress.processFile(ctx, stored.file, compareFile)
	}
	return isDeleted, forEachTransfer(ctx, storedFiles, getSize, p.options.Concurrency, compare)
}

// lookUpWriteOnceKey fails with ErrPreconditionFailed for a deleted key, and with ErrNotFound for an unused one.
func (p *publication) lookUpWriteOnceKey(ctx context.Context, path string) error {
	key := joinKey(p.prefix, path)
	return p.client.objects.RunWithKey(ctx, "publish", p.bucket, key, func(t objectio.Target) error {
		_, err := p.client.objects.AdmitAndLookUp(ctx, t, &protocol.LookupRequest{DetectsTombstone: true}, nil)
		return err
	})
}

// storeDeletedFile is storeFile for a key with a tombstone. A refusal of the content is a conflict.
func (p *publication) storeDeletedFile(ctx context.Context, file *ManifestFile, addBytes func(int64)) error {
	err := p.storeFile(ctx, file, addBytes)
	if errors.Is(err, objectio.ErrPreconditionFailed) {
		p.recordConflict(*file)
		return nil
	}
	return err
}

// newMonotonicReporter omits the reports of a step that counts the files of the previous one again. It may return nil.
func newMonotonicReporter(report func(Progress)) func(Progress) {
	if report == nil {
		return nil
	}
	var latest Progress
	return func(next Progress) {
		if (next.DoneBytes >= latest.DoneBytes) && (next.DoneFileCount >= latest.DoneFileCount) {
			latest = next
			report(next)
		}
	}
}

// newPartialReporter converts the progress of the files that follow doneFiles to that of the run. It may return nil.
func (p *publication) newPartialReporter(report func(Progress), doneFiles []ManifestFile) func(Progress) {
	if report == nil {
		return nil
	}
	doneBytes := sumSizes(doneFiles)
	totalBytes := sumSizes(p.manifest.Files)
	return func(partial Progress) {
		report(Progress{
			DoneBytes: doneBytes + partial.DoneBytes, TotalBytes: totalBytes,
			DoneFileCount: len(doneFiles) + partial.DoneFileCount, TotalFileCount: len(p.manifest.Files),
		})
	}
}
