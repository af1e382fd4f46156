package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

const (
	publishedAdvice = "the prefix is already published, so use a new one"
	otherRunAdvice  = "it %s to the published run of %q, so use a new prefix"
	writeOnceAdvice = "a write-once bucket never accepts other content under the key, even if the key is absent, " +
		"so use a new prefix"
	openIntentAdvice = "it may belong to the unfinished run of %q, so use a new prefix"
)

// errRunWasRemoved is final unless a recovery has kept a copy of the manifest,
// because a second manifest would list other versions than the deleted one.
var errRunWasRemoved = fmt.Errorf("%w: the bucket is write-once, and the run of this prefix was removed; "+
	"publish under a new prefix or, if the bucket retains versions, undelete the run", objectio.ErrPreconditionFailed)

// PublishConflictError lists all objects of an unpublished prefix that differ from their files, such as those that
// an earlier Publish stored before the files were complete. It matches ErrPreconditionFailed.
//
// Publish cannot replace them: a concurrent publisher may be about to commit a manifest that lists them, and no
// condition spans two keys. A caller that knows of no such publisher deletes each with IfVersion, and publishes again.
type PublishConflictError struct {
	// Objects is sorted by key, and not empty.
	Objects []ConflictingObject
}

// ConflictingObject is an element of PublishConflictError.
type ConflictingObject struct {
	Key     string
	Version uint64
}

func (e *PublishConflictError) Error() string {
	return fmt.Sprintf("%v: the prefix has no manifest, but holds other content for %d of the files; "+
		"use a new prefix or, if no other publish to it is running, delete those objects and publish again",
		objectio.ErrPreconditionFailed, len(e.Objects))
}

func (e *PublishConflictError) Unwrap() error { return objectio.ErrPreconditionFailed }

// checkNoRemovedRun detects before the first upload that a write-once bucket would refuse the manifest.
func (p *publication) checkNoRemovedRun(ctx context.Context) error {
	if !p.isWriteOnce() {
		return nil
	}
	err := p.lookUpWriteOnceKey(ctx, ManifestName)
	switch {
	case errors.Is(err, objectio.ErrPreconditionFailed):
		return errRunWasRemoved
	case errors.Is(err, objectio.ErrNotFound):
		return nil
	}
	return err
}

func (p *publication) hasConflicts() bool {
	p.conflictMutex.Lock()
	defer p.conflictMutex.Unlock()
	return len(p.conflicts) > 0
}

// findConflict is storeFile without the upload, which could make a concurrent publisher fail too.
func (p *publication) findConflict(ctx context.Context, file *ManifestFile) error {
	info, err := p.client.objects.Stat(ctx, p.bucket, joinKey(p.prefix, file.Path))
	if errors.Is(err, objectio.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return p.compareObject(ctx, file, info)
}

// compareObject completes the entry of a file from the object at its key, and records a conflict if they differ.
func (p *publication) compareObject(ctx context.Context, file *ManifestFile, info objectio.ObjectInfo) (err error) {
	*file, err = p.describeObject(ctx, *file, info)
	if err != nil {
		return err
	}
	return p.recordIfConflicting(ctx, file)
}

// recordIfConflicting compares an object with its file, and adds the file's digests to stored.
func (p *publication) recordIfConflicting(ctx context.Context, stored *ManifestFile) error {
	local, err := p.scan.describeFile(ctx, *stored, p.options.Digests)
	stored.Digests = local.Digests
	if err != nil || local.hasSameContent(*stored) {
		return err
	}
	p.recordConflict(*stored)
	return nil
}

func (p *publication) recordConflict(stored ManifestFile) {
	p.conflictMutex.Lock()
	defer p.conflictMutex.Unlock()
	p.conflicts = append(p.conflicts, stored)
}

// explainReplacement returns the error for an object that has replaced the content of a complete entry.
func (p *publication) explainReplacement(ctx context.Context, stored ManifestFile) error {
	if p.isWriteOnce() {
		return p.newConflictError(stored, writeOnceAdvice)
	}
	err := p.checkOtherRuns(ctx, []ManifestFile{stored})
	if err != nil {
		return err
	}
	const advice = "delete the object if it still has version %d, and publish again to restore it"
	return p.newConflictError(stored, fmt.Sprintf(advice, stored.Version))
}

// explainConflicts returns the error for p.conflicts. It advises a delete only where that can help.
func (p *publication) explainConflicts(ctx context.Context) error {
	slices.SortFunc(p.conflicts, func(a, b ManifestFile) int { return cmp.Compare(a.Path, b.Path) })
	_, err := p.client.objects.Stat(ctx, p.bucket, joinKey(p.prefix, ManifestName))
	if err == nil {
		return p.newConflictError(p.conflicts[0], publishedAdvice)
	}
	if !errors.Is(err, objectio.ErrNotFound) {
		return err
	}
	if p.isWriteOnce() {
		return p.newConflictError(p.conflicts[0], writeOnceAdvice)
	}
	err = p.checkOtherRuns(ctx, p.conflicts)
	if err != nil {
		return err
	}
	conflict := &PublishConflictError{}
	for _, stored := range p.conflicts {
		object := ConflictingObject{Key: joinKey(p.prefix, stored.Path), Version: stored.Version}
		conflict.Objects = append(conflict.Objects, object)
	}
	first := conflict.Objects[0]
	return &objectio.Error{
		Operation: "publish", Bucket: p.bucket, Key: first.Key, CurrentVersion: first.Version, Err: conflict,
	}
}

// fenceAndReadRun aborts the intent of a manifest key before it reads the run, so that
// the delayed commit of an earlier Publish cannot follow the advised delete of stored.
func (p *publication) fenceAndReadRun(ctx context.Context, manifestKey string, stored ManifestFile) (RunInfo, error) {
	fence, err := p.client.fenceManifest(ctx, p.bucket, manifestKey, joinKey(p.prefix, ""))
	if err != nil {
		return RunInfo{}, err
	}
	if fence.HasIntent {
		return RunInfo{}, p.newConflictError(stored, fmt.Sprintf(openIntentAdvice, manifestKey))
	}
	return p.client.readRunIfPresent(ctx, p.bucket, manifestKey)
}

// checkOtherRuns fails if a conflicting object is, or may be, a part of a run at, above or below the prefix.
func (p *publication) checkOtherRuns(ctx context.Context, conflicts []ManifestFile) error {
	filesByDirectory := map[string][]ManifestFile{}
	for _, stored := range conflicts {
		key := joinKey(p.prefix, stored.Path)
		for directory := range runfence.ListDirectories(key) {
			manifestKey := directory + ManifestName
			files, isRead := filesByDirectory[directory]
			var err error
			if !isRead {
				var run RunInfo
				run, err = p.fenceAndReadRun(ctx, manifestKey, stored)
				files = run.Manifest.Files
				filesByDirectory[directory] = files
			}
			listed, isListed := findFile(files, key[len(directory):])
			if directory == joinKey(p.prefix, "") {
				// The run of the prefix gains from the delete if it lists other content.
				isListed = isListed && haveSameBytes(listed, stored)
			}
			switch {
			case isListed, (key == manifestKey) && (len(files) > 0):
				return p.newConflictError(stored, fmt.Sprintf(otherRunAdvice, "belongs", manifestKey))
			case errors.Is(err, objectio.ErrPermissionDenied):
				return p.newConflictError(stored, fmt.Sprintf(otherRunAdvice, "may belong", manifestKey))
			case err != nil:
				return err
			}
		}
	}
	return nil
}

// withdrawFromRace follows a conflict with an object that was written after the lookups. If that is of a publisher
// that has lost or taken the claim, each holds keys of the other. So both delete their own uploads, and fail with
// errCommitInterrupted. The next try of the later one finds none of those.
func (p *publication) withdrawFromRace(ctx context.Context) error {
	info, err := p.client.objects.Stat(ctx, p.bucket, joinKey(p.prefix, p.conflicts[0].Path))
	isPublishersObject := info.IsImmutable || errors.Is(err, objectio.ErrNotFound)
	if !isPublishersObject {
		return err
	}
	err = forEachWindow(p.manifest.Files, func(window []ManifestFile) error { return p.deleteUploads(ctx, window) })
	switch {
	case errors.Is(err, objectio.ErrPermissionDenied):
		return nil
	case err != nil:
		// The outcome of the deletes does not concern the caller, whose run is not committed.
		return fmt.Errorf("%w: delete the uploads that conflict with another publisher: %s",
			objectio.ErrUnavailable, err.Error())
	}
	p.conflicts = nil
	return errCommitInterrupted
}

// waitForWithdrawal is the counterpart of withdrawFromRace for a publisher that has committed members, which it
// never deletes. It fails with errCommitInterrupted once the conflicting version is gone. It returns nil if that stays:
// its publisher has committed a manifest, or has not deleted it within the timeout of a claim.
func (p *publication) waitForWithdrawal(ctx context.Context, conflict objectio.ObjectInfo) error {
	if !p.isDirectoryVerified || !conflict.IsImmutable || p.isWriteOnce() {
		return nil
	}
	for deadline := time.Now().Add(p.client.getClaimTimeout(p.bucket)); time.Now().Before(deadline); {
		_, err := p.client.objects.Stat(ctx, p.bucket, joinKey(p.prefix, ManifestName))
		if !errors.Is(err, objectio.ErrNotFound) {
			return err
		}
		err = async.Sleep(ctx, claimPollInterval)
		if err != nil {
			return objectio.ConvertLocalError(ctx, err)
		}
		current, err := p.client.objects.Stat(ctx, p.bucket, conflict.Key)
		if (err != nil) && !errors.Is(err, objectio.ErrNotFound) {
			return err
		}
		if current.Version != conflict.Version {
			return errCommitInterrupted
		}
	}
	return nil
}

// deleteUploads deletes the versions of files that this try has written. Whoever else lists one in a manifest renews
// it first, so the condition spares those; see package runfence.
func (p *publication) deleteUploads(ctx context.Context, files []ManifestFile) error {
	var requests []objectio.DeleteRequest
	for _, file := range files {
		if (file.Version != 0) && p.isWrittenSinceIntent(file.Path, file.Version) {
			request := objectio.DeleteRequest{Key: joinKey(p.prefix, file.Path)}
			written := runfence.Object{Version: file.Version, FenceMapEpoch: p.tryMapEpoch}
			request.Condition = objectio.NewUnchangedCondition(written)
			requests = append(requests, request)
		}
	}
	results, err := p.client.objects.DeleteBatch(ctx, p.bucket, requests)
	for _, result := range results {
		switch {
		case result.Err == nil:
			p.uploadedCount.Add(-1)
		case errors.Is(result.Err, objectio.ErrPermissionDenied):
			err = cmp.Or(err, result.Err)
		}
	}
	return err
}
