package runs

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// PublishOptions are the options of Publish.
type PublishOptions struct {
	// Exclude omits the entries that match one of these globs, with everything below them. A glob without "/" matches
	// a name at any depth; any other matches a path from the top. "**" matches any number of directories.
	Exclude []string
	// FollowsLinks stores a symbolic link to a regular file as that file, and one to a directory that the run would
	// lack as that directory. Otherwise only the link is stored.
	FollowsLinks bool
	// Digests adds hashes of each file to the manifest, and to the metadata of the objects that the call uploads.
	Digests objectio.DigestSelection
	// Concurrency bounds the uploads in flight, and the small files that share one. 0 selects the default.
	Concurrency int
	// Progress is never called concurrently.
	Progress func(Progress)
	// OnWait is called once, if the call must wait for a Publish of other files to the same or an overlapping prefix.
	OnWait func()
	// Until, if set, is a glob like those of Exclude. The call uploads the directory while it is being written,
	// and publishes its final state once a matching file exists. It outlasts outages and changes, until its
	// context ends. Progress may then decrease. PlanPublish ignores it.
	Until string
	// TrustsModificationTimes asserts that no writer restores a file's modification time. Without it, a call
	// with Until reads each file again after the marker, if the file system has no change time.
	TrustsModificationTimes bool
	// OnWarning receives, about once a minute at most, a problem that a call with Until waits out.
	OnWarning func(error)
}

// publication is the state of one Publish call.
type publication struct {
	client         *Client
	directory      string
	bucket, prefix string
	options        PublishOptions
	// manifest has the entries of scan, with the stored content. The two share the memory of their files.
	scan     *directoryScan
	manifest Manifest
	// sourceID is the result of computeSourceID for the first scan.
	sourceID uint64
	// fingerprint is that of the first scan.
	fingerprint sourceFingerprint
	// waitReport limits the calls of PublishOptions.OnWait.
	waitReport sync.Once
	// hasLostRace is set once another publisher's manifest has refused a commit, which leaves the intent open.
	hasLostRace bool
	// isStored is set once the files of manifest have been uploaded, staged or found.
	isStored bool
	// stager is set if the files stay invisible until all are uploaded.
	stager *stager
	// isDirectoryVerified is set once those files may be committed. A later change of the directory is ignored.
	isDirectoryVerified bool
	// markerID is CommitRecordContent.marker_id, for scan.
	markerID uint64
	// hasSentCommitRecord is set once another process may finish the call's commit.
	hasSentCommitRecord bool
	// isRecorded is set if manifest is the state that another process has verified. No local file is opened then.
	isRecorded bool
	// incompleteRecord is set while the run upload has a commit record that lacks a file.
	incompleteRecord *incompleteRecord
	// hasResumedRecord is set once the call has begun to commit the state of a commit record.
	hasResumedRecord bool
	// hasFinishedRecord is set once the call has published the state of a commit record.
	hasFinishedRecord bool
	// writtenVersions corresponds to the states of scan. It holds the version that was written since the latest intent,
	// and so needs no renewal, or 0.
	writtenVersions []atomic.Uint64
	// hasUnusedKeys is set if no file's key had an object or a tombstone under the claim. Each write still requires
	// an absent key, so this only saves lookups.
	hasUnusedKeys bool
	// isResumed is set once a key was found to exist. From then on, each upload follows a lookup.
	isResumed     atomic.Bool
	uploadedCount atomic.Int64
	// hasVisibleObjects is set once the run includes an object that a mount shows without a manifest.
	hasVisibleObjects atomic.Bool

	// getRecoveryView returns a map with every recovery before its first call in this try, unless the control group is
	// unavailable. tryMapEpoch is that of the cached map before the try's first lookup of a file.
	getRecoveryView func() (_ *clustermap.View, isCurrent bool)
	tryMapEpoch     uint64
	// isInPlace is set if the files are existing objects, which another publisher may have left incomplete.
	isInPlace bool

	conflictMutex sync.Mutex
	// conflicts are the objects of an unpublished prefix that differ from their files.
	conflicts []ManifestFile
}

// Publish stores each file under directory as PREFIX/PATH, and then commits PREFIX/manifest.json.
// Success means that the manifest lists exactly the directory's entries, and that each file is stored.
// Repeating it resumes an interrupted call, and restores deleted objects. A create grant suffices, unless a matching
// manifest lacks its content type.
// If that call had begun to commit invisible files, it publishes their state, and then compares the directory with it.
// With Until and the marker of that call, a difference is only a warning. Without a repetition, the cluster publishes
// that state after stage_timeout. So a call that leaves such a state fails with ErrOutcomeUnknown.
// It reads each existing object that predates a metadata recovery, and rewrites it if it is unreadable.
// If a DeletePrefix or an expiry deletes files during the call, it uploads them again before it commits.
// It first waits for a Publish of other files to the same or an overlapping prefix.
// The objects that it writes, including the manifest, are immutable; see PutOptions.IsImmutable.
//
// Before any upload, it refuses a directory without files, and lists all unsuitable entries in a *RunError.
// It fails with ErrFileChanged if the directory changes during the call, unless Until is set. If the caller could not
// delete a stale file, for its grant or in a write-once bucket, no file is visible before that has been checked.
// It never changes stored bytes: if the prefix holds other content, or a manifest of other files,
// it fails with ErrPreconditionFailed. If deleting objects would resolve that, it wraps a *PublishConflictError.
func (c *Client) Publish(
	ctx context.Context, directory, bucket, prefix string, options PublishOptions,
) (RunInfo, error) {
	ctx = admission.WithoutQueueBound(ctx)
	p := &publication{client: c, directory: directory, bucket: bucket, prefix: prefix, options: options}
	publish := p.publishDirectory
	if options.Until != "" {
		publish = p.publishUntil
	}
	run, err := publish(ctx, directory)
	isAborted := p.closeStager(ctx, err)
	err = p.explainRecordedFailure(ctx, err, isAborted)
	if p.hasFinishedRecord && errors.Is(err, objectio.ErrPreconditionFailed) {
		err = fmt.Errorf("the run is now published in the state that an interrupted publish had verified, "+
			"and the directory differs from that: %w", err)
	}
	if (err == nil) && p.hasVisibleObjects.Load() {
		err = p.finishCommittedRun(ctx, run.ManifestInfo)
	}
	err = objectio.WrapError("publish", bucket, prefix, err)
	if (p.hasSentCommitRecord || p.hasResumedRecord) && errors.Is(err, objectio.ErrOutcomeUnknown) {
		// The record may be finished although no write is in flight.
		objectio.RecordUnknownOutcome(ctx, err)
	}
	if err != nil {
		return RunInfo{}, err
	}
	run.TransferredCount = int(p.uploadedCount.Load())
	return run, nil
}

func (p *publication) getFullPath(file ManifestFile) string {
	return p.scan.getFullPath(file.GetLocalPath())
}

func (p *publication) publishDirectory(ctx context.Context, directory string) (RunInfo, error) {
	p.client.objects.StartMapFetch()
	err := p.scanAndValidate(ctx, directory)
	if err == nil {
		p.client.objects.PreconnectForWrites(len(p.scan.manifest.Files), sumSizes(p.scan.manifest.Files))
		err = p.scan.settleStates(ctx)
	}
	if err != nil {
		return RunInfo{}, err
	}
	return p.publishScan(ctx)
}

// publishScan requires a valid p.scan, after its settleStates.
func (p *publication) publishScan(ctx context.Context) (RunInfo, error) {
	err := p.checkFormatSupport(ctx)
	if err != nil {
		return RunInfo{}, err
	}
	var fingerprinter sync.WaitGroup
	fingerprinter.Go(func() { p.fingerprint = p.scan.computeFingerprint() })
	p.sourceID, err = p.computeSourceID()
	fingerprinter.Wait()
	if err != nil {
		return RunInfo{}, err
	}
	return p.commitScan(ctx)
}

// commitScan continues publishScan, also after its failure.
func (p *publication) commitScan(ctx context.Context) (run RunInfo, err error) {
	err = p.client.retryCommit(ctx, func() (err error) {
		run, err = p.commitRunWhenUnclaimed(ctx)
		return err
	})
	return run, err
}

// commitRun is one try to create the run, or to confirm the published one.
func (p *publication) commitRun(ctx context.Context) (RunInfo, error) {
	p.writtenVersions = make([]atomic.Uint64, len(p.scan.states))
	p.conflicts = nil
	p.hasLostRace = false
	isStored := p.isStored
	waitForEnclosingCheck, cancelEnclosingCheck := startStep(ctx, func(ctx context.Context) error {
		if isStored {
			return nil
		}
		return p.checkEnclosingIntents(ctx)
	})
	defer cancelEnclosingCheck()
	run, err := p.readPublishedRun(ctx)
	p.resetRecoveryView(ctx)
	switch {
	case err == nil:
		// No deleter passes a current manifest, so this needs no intent.
		err = p.restoreRun(ctx, run)
		if err != nil {
			return RunInfo{}, err
		}
		return p.confirmManifest(ctx, run)
	case !errors.Is(err, objectio.ErrNotFound):
		return RunInfo{}, err
	}
	err = p.checkNoRemovedRun(ctx)
	if errors.Is(err, errRunWasRemoved) {
		return p.commitRenamedRun(ctx)
	}
	if err != nil {
		return RunInfo{}, err
	}
	if !p.isStored {
		p.scan.resetFiles()
		// An enclosing publisher waits for the intent of the prefix, so a try must not open or prolong that.
		err = waitForEnclosingCheck()
		if err != nil {
			return RunInfo{}, err
		}
	}
	return p.claimAndCreateRun(ctx)
}

// startStep runs step beside its caller, who must call cancel. Both functions return after step has ended.
func startStep(ctx context.Context, step func(context.Context) error) (wait func() error, cancel func()) {
	ctx, cancelContext := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error { return step(ctx) })
	return group.Wait, func() {
		cancelContext()
		_ = group.Wait()
	}
}

// claimAndCreateRun continues commitRun for a prefix without a manifest.
func (p *publication) claimAndCreateRun(ctx context.Context) (run RunInfo, err error) {
	waitForStager, cancelStager := startStep(ctx, p.openStagerIfFinal)
	defer cancelStager()
	create := func(condition objectio.Condition) error {
		err := waitForStager()
		if err == nil {
			run, err = p.createRun(ctx, condition)
		}
		return err
	}
	key := joinKey(p.prefix, ManifestName)
	holderID := rand.Uint64() | 1
	err = p.client.runWithClaimedIntent(ctx, p.bucket, key, p.scan.manifest.Files, p.sourceID, holderID, create)
	switch {
	case p.hasConflicts():
		// Every holder has the same files.
		p.releaseClaim(ctx, 0)
	case p.hasLostRace, errors.Is(err, errEnclosingPrefixClaimed), errors.Is(err, objectio.ErrFileChanged):
		p.releaseClaim(ctx, holderID)
	}
	return run, err
}

// readPublishedRun fails with ErrPreconditionFailed if the manifest's key holds an invalid manifest.
func (p *publication) readPublishedRun(ctx context.Context) (RunInfo, error) {
	run, err := p.client.readManifest(ctx, p.bucket, p.prefix)
	if errors.Is(err, objectio.ErrInvalidManifest) {
		return RunInfo{}, fmt.Errorf("%w: the manifest's key holds other content: %w", objectio.ErrPreconditionFailed,
			err)
	}
	return run, err
}

// createRun requires the open intent of condition.
func (p *publication) createRun(ctx context.Context, condition objectio.Condition) (RunInfo, error) {
	if !p.isStored {
		err := p.storeFiles(ctx, condition)
		if err != nil {
			return RunInfo{}, err
		}
		if p.hasConflicts() {
			return RunInfo{}, p.explainConflicts(ctx)
		}
		p.isStored = true
	}
	committedCount, err := p.commitStagedFiles(ctx)
	if err != nil {
		return RunInfo{}, err
	}
	// A lookup directly after the commits of all files would repeat their results.
	if committedCount == len(p.manifest.Files) {
		return p.commitVerifiedManifest(ctx, condition, skipCheck)
	}
	if p.areAllFilesWritten() {
		waitForLookups, cancelLookups := startStep(ctx, p.checkVersionsAreCurrent)
		run, err := p.commitVerifiedManifest(ctx, condition, waitForLookups)
		cancelLookups()
		if !errors.Is(err, errVersionReplaced) {
			return run, err
		}
	}
	err = p.protectFiles(ctx)
	if err != nil {
		return RunInfo{}, err
	}
	return p.commitVerifiedManifest(ctx, condition, skipCheck)
}

// storeFiles completes p.manifest, or finds conflicts.
func (p *publication) storeFiles(ctx context.Context, intent objectio.Condition) error {
	p.manifest = p.scan.manifest
	p.isDirectoryVerified = false
	waitForRecord, cancelRecord := startStep(ctx, p.finishRecordedCommit)
	defer cancelRecord()
	err := p.inspectPrefix(ctx)
	if err == nil {
		err = waitForRecord()
	}
	if err != nil {
		return err
	}
	return p.storeCheckedFiles(ctx, intent)
}

// inspectPrefix is waitForOverlappingRuns. In the same round trip, it sets p.hasUnusedKeys and lists the staged files.
func (p *publication) inspectPrefix(ctx context.Context) error {
	var hasOverlap, hasUsedKey bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		hasOverlap, err = p.waitForOverlappingRuns(ctx)
		return err
	})
	group.Go(func() (err error) {
		hasUsedKey, err = p.hasUsedKey(ctx)
		return err
	})
	if p.stager != nil {
		group.Go(func() error { return p.loadMembers(ctx) })
	}
	err := group.Wait()
	// An overlapping run may have stored its files after the lookups.
	p.hasUnusedKeys = !hasUsedKey && !hasOverlap
	return err
}

// confirmManifest renews an existing manifest, and rewrites it if it lacks the content type that a watch selects.
func (p *publication) confirmManifest(ctx context.Context, run RunInfo) (RunInfo, error) {
	info := run.ManifestInfo
	err := p.checkNoLaterRecovery(ctx)
	if err == nil {
		err = p.renewManifest(ctx, run)
	}
	if (err != nil) || hasManifestContentType(info) {
		return run, err
	}
	run.ManifestInfo, err = p.client.copyManifest(ctx, info, info.Key, objectio.Condition{IfVersion: info.Version})
	switch {
	case errors.Is(err, objectio.ErrPermissionDenied):
		return RunInfo{}, fmt.Errorf("rewrite %q, because its content type is not %s: %w",
			info.Key, ManifestContentType, err)
	case errors.Is(err, objectio.ErrNotFound) || isVersionReplaced(err, info.Version):
		return RunInfo{}, errCommitInterrupted
	}
	return run, err
}

// renewManifest confirms that the manifest of run is still current, and that no earlier removal will delete it.
// It follows the renewals of all files, and so makes a copy a committed run.
func (p *publication) renewManifest(ctx context.Context, run RunInfo) error {
	request := &protocol.RenewVersion{MakesImmutable: true, MarksRunCommit: true}
	isRenewed, err := p.client.proposeRenewal(ctx, run.ManifestInfo, request)
	if (err == nil) && !isRenewed {
		return errCommitInterrupted
	}
	return err
}

// restoreRun checks that the directory has the content of a published manifest, and uploads the missing objects.
func (p *publication) restoreRun(ctx context.Context, run RunInfo) error {
	published := run.Manifest
	err := p.checkPublishedStructure(published)
	if err != nil {
		return err
	}
	if p.isDirectoryVerified && slices.EqualFunc(published.Files, p.manifest.Files, ManifestFile.hasSameContent) {
		// Another process has finished this call's commit.
		return p.protectFiles(ctx)
	}
	p.isStored = false
	p.isDirectoryVerified = false
	p.manifest = published
	p.manifest.Files = p.scan.manifest.Files
	copy(p.manifest.Files, published.Files)
	isUnchanged := p.fingerprint.matchManifest(run.ManifestInfo)
	restoreFile := func(ctx context.Context, file *ManifestFile, addBytes func(int64)) (err error) {
		if !isUnchanged(p.scan.getState(file.GetLocalPath())) {
			err = p.compareFile(ctx, *file)
		}
		if err != nil {
			return err
		}
		// The manifest may be a copy, whose versions belong to other keys.
		file.Version = 0
		if file.Size < objectio.MaxMemberBytes {
			// verifyRun looks these up in batches.
			return nil
		}
		_, err = p.findOrUpload(ctx, file, addBytes)
		return err
	}
	err = processFiles(ctx, p.manifest.Files, p.options.Concurrency, p.options.Progress, restoreFile)
	if err != nil {
		return err
	}
	return p.verifyRun(ctx)
}

// checkPublishedStructure fails unless a published manifest has the scanned entries and the requested digests.
func (p *publication) checkPublishedStructure(published Manifest) error {
	differences := compareStructure(p.scan.manifest, published)
	if len(differences) > 0 {
		return newRunError(
			objectio.ErrPreconditionFailed, "the prefix is already published, with other entries", differences,
		)
	}
	return p.checkPublishedDigests(published)
}

func (p *publication) checkPublishedDigests(published Manifest) error {
	requested := p.options.Digests
	for _, file := range published.Files {
		if (requested.MD5 && file.MD5 == "") || (requested.SHA256 && file.SHA256 == "") {
			return fmt.Errorf("%w: the prefix is already published, without that digest",
				objectio.ErrPreconditionFailed)
		}
	}
	return nil
}

// storeFile uploads a file if its key is absent, accepts an object with the same
// content, and completes the file's entry. A differing object may belong to a
// manifest that another publisher is about to commit, so it is never replaced.
func (p *publication) storeFile(ctx context.Context, file *ManifestFile, addBytes func(int64)) error {
	if file.Version != 0 {
		// findConflict has completed the entry.
		return nil
	}
	if p.hasConflicts() {
		return p.findConflict(ctx, file)
	}
	// Under a new prefix, the lookups of small files would cost more than the uploads that they can save.
	skipsLookup := (p.hasUnusedKeys || (file.Size < objectio.MinProbedBytes)) && !p.isResumed.Load()
	options := objectio.PutOptions{Progress: addBytes}
	info, isUploaded, err := p.uploadIfAbsent(ctx, file, skipsLookup, options)
	if err != nil {
		return err
	}
	*file, err = p.describeObject(ctx, *file, info)
	if err != nil || isUploaded {
		return err
	}
	p.isResumed.Store(true)
	return p.recordIfConflicting(ctx, file)
}

// newRewriteOptions returns the options of a put that must store the content of a complete entry.
func (p *publication) newRewriteOptions(file *ManifestFile, addBytes func(int64)) objectio.PutOptions {
	return objectio.PutOptions{Progress: addBytes, BeforeCommit: func(staged *objectio.StagedObject) error {
		if staged.Checksum() != file.Checksum {
			return objectio.NewFileChangedError(p.getFullPath(*file))
		}
		return nil
	}}
}

// findOrUpload checks that the key of a complete entry holds its content, and uploads the file if the key is
// absent. file.Version is 0 or a version that is known to have that content; it becomes the current one.
func (p *publication) findOrUpload(
	ctx context.Context, file *ManifestFile, addBytes func(int64),
) (objectio.ObjectInfo, error) {
	info, _, err := p.uploadIfAbsent(ctx, file, false, p.newRewriteOptions(file, addBytes))
	if (err != nil) || (info.Version == file.Version) {
		return info, err
	}
	stored, err := p.describeObject(ctx, *file, info)
	if err != nil {
		return info, err
	}
	if !stored.hasSameContent(*file) {
		err = p.waitForWithdrawal(ctx, info)
		if err == nil {
			err = p.explainReplacement(ctx, stored)
		}
		return info, err
	}
	file.Version = stored.Version
	return info, nil
}

// ensureStored is findOrUpload, after which the object is immutable and no earlier removal will delete it.
func (p *publication) ensureStored(ctx context.Context, file *ManifestFile, addBytes func(int64)) error {
	for {
		info, err := p.findOrUpload(ctx, file, addBytes)
		if err != nil {
			return err
		}
		isProtected, err := p.protectObject(ctx, file, info)
		if isProtected || (err != nil) {
			return err
		}
	}
}

// protectObject renews an object with the content of file. isProtected is false if the key has changed meanwhile.
func (p *publication) protectObject(
	ctx context.Context, file *ManifestFile, info objectio.ObjectInfo,
) (isProtected bool, err error) {
	if p.isWrittenSinceIntent(file.Path, info.Version) {
		return true, nil
	}
	isLost, err := p.isLostByRecovery(ctx, info)
	if err != nil {
		return false, err
	}
	if isLost {
		return p.rewriteObject(ctx, file, info)
	}
	p.recordIfVisible(info)
	return p.client.renewFileVersion(ctx, info, file, true)
}

// rewriteObject replaces the version of info, whose fragments are unreadable, by the same content.
func (p *publication) rewriteObject(
	ctx context.Context, file *ManifestFile, info objectio.ObjectInfo,
) (isRewritten bool, err error) {
	options := p.newRewriteOptions(file, nil)
	options.IfVersion = info.Version
	rewritten, err := p.uploadFile(ctx, file, options)
	switch {
	case errors.Is(err, objectio.ErrPermissionDenied):
		return false, fmt.Errorf("rewrite %q, because its fragments are unreadable: %w", info.Key, err)
	case isVersionReplaced(err, info.Version):
		return false, nil
	}
	file.Version = rewritten.Version
	return err == nil, err
}

// isVersionReplaced reports whether a put with IfVersion failed because the key no longer has that version.
func isVersionReplaced(err error, version uint64) bool {
	failure, isWrapped := errors.AsType[*objectio.Error](err)
	return isWrapped && errors.Is(err, objectio.ErrPreconditionFailed) && (failure.CurrentVersion != version)
}

// uploadIfAbsent returns the object at the key of file, which it creates from the local file if there is none.
func (p *publication) uploadIfAbsent(
	ctx context.Context, file *ManifestFile, skipsLookup bool, options objectio.PutOptions,
) (info objectio.ObjectInfo, isUploaded bool, err error) {
	key := joinKey(p.prefix, file.Path)
	if !skipsLookup {
		info, err = p.client.objects.Stat(ctx, p.bucket, key)
		if !errors.Is(err, objectio.ErrNotFound) {
			return info, false, err
		}
	}
	options.IfAbsent = true
	objectio.SkipProbe(&options)
	for {
		info, err = p.uploadFile(ctx, file, options)
		if !isKeyOccupied(err) {
			return info, err == nil, err
		}
		info, err = p.client.objects.Stat(ctx, p.bucket, key)
		if !errors.Is(err, objectio.ErrNotFound) {
			return info, false, err
		}
		// The object was deleted after the put, which has already reported the file's bytes.
		options.Progress = nil
	}
}

// describeObject is Client.describeObject, for an object that may be deleted or replaced before it is read.
func (p *publication) describeObject(
	ctx context.Context, file ManifestFile, info objectio.ObjectInfo,
) (ManifestFile, error) {
	stored, err := p.client.describeObject(ctx, file, info)
	if errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrPreconditionFailed) {
		return stored, errCommitInterrupted
	}
	return stored, err
}

func (p *publication) uploadFile(
	ctx context.Context, file *ManifestFile, options objectio.PutOptions,
) (info objectio.ObjectInfo, err error) {
	if p.isRecorded {
		return objectio.ObjectInfo{}, fmt.Errorf("%w: the recorded file %q is not stored", objectio.ErrFileChanged,
			file.Path)
	}
	options.IsImmutable = true
	options.Size = file.Size
	options.HasSize = true
	objectio.SetResumable(&options, options.IfAbsent && (file.Size > objectio.MinResumableBytes))
	// An object that is restored gets the digests of its entry, whatever the options are.
	digests := p.options.Digests
	if file.Digests != (objectio.Digests{}) {
		digests = selectPresentDigests(file.Digests)
	}
	err = p.scan.useFile(ctx, file.GetLocalPath(), digests, func(source *objectio.FileSource) (err error) {
		info, err = p.client.objects.Put(ctx, p.bucket, joinKey(p.prefix, file.Path), source, options)
		if err == nil {
			file.Digests = source.GetDigests()
		}
		return err
	})
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	p.recordUpload(file.Path, info.Version)
	return info, nil
}

func (p *publication) recordUpload(path string, version uint64) {
	p.uploadedCount.Add(1)
	p.recordWrittenVersion(path, version)
}

func (p *publication) recordWrittenVersion(path string, version uint64) {
	index, isFound := p.scan.fileIndex.findEncodedPath(path)
	if isFound {
		p.writtenVersions[index].Store(version)
	}
}

func (p *publication) isWrittenSinceIntent(path string, version uint64) bool {
	index, isFound := p.scan.fileIndex.findEncodedPath(path)
	if !isFound {
		return false
	}
	writtenVersion := p.writtenVersions[index].Load()
	return writtenVersion == version
}

// isKeyOccupied reports whether a put with IfAbsent failed because the key has a version.
func isKeyOccupied(err error) bool {
	failure, isWrapped := errors.AsType[*objectio.Error](err)
	return isWrapped && errors.Is(err, objectio.ErrPreconditionFailed) && failure.CurrentVersion != 0
}

// describeObject returns file with the version and the content of an object. It reads a multipart
// object, whose stored checksum is not that of its content.
func (c *Client) describeObject(
	ctx context.Context, file ManifestFile, info objectio.ObjectInfo,
) (ManifestFile, error) {
	file.Version = info.Version
	file.Size = info.Size
	file.Checksum = info.Checksum
	if info.PartCount == 0 {
		return file, nil
	}
	reader, err := c.objects.Get(ctx, info.Bucket, info.Key, objectio.GetOptions{IfVersion: info.Version})
	if err != nil {
		return file, err
	}
	defer reader.Close()
	hasher := xxh3.New()
	_, err = reader.WriteTo(hasher)
	file.Checksum = hasher.Sum128().Bytes()
	return file, err
}

// compareFile checks that a local file has the content of a published entry.
func (p *publication) compareFile(ctx context.Context, stored ManifestFile) error {
	local, err := p.scan.describeFile(ctx, stored, objectio.DigestSelection{})
	if err == nil && !local.hasSameContent(stored) {
		return p.newConflictError(stored, publishedAdvice)
	}
	return err
}

func (p *publication) newConflictError(stored ManifestFile, advice string) error {
	key := joinKey(p.prefix, stored.Path)
	path := p.getFullPath(stored)
	err := fmt.Errorf("%w: the key holds other content than %q; %s", objectio.ErrPreconditionFailed, path, advice)
	return &objectio.Error{Operation: "publish", Bucket: p.bucket, Key: key, CurrentVersion: stored.Version, Err: err}
}

// commitManifest commits nothing unless waitForCheck succeeds, and returns only after that. It may call it repeatedly.
func (p *publication) commitManifest(
	ctx context.Context, condition objectio.Condition, waitForCheck func() error,
) (RunInfo, error) {
	condition.IfAbsent = true
	info, putErr := p.putManifest(ctx, condition, waitForCheck)
	err := waitForCheck()
	if err != nil {
		return RunInfo{}, err
	}
	if !isKeyOccupied(putErr) {
		if errors.Is(putErr, objectio.ErrPreconditionFailed) {
			// The intent was aborted, or else the next try finds a removed run in a write-once bucket.
			return RunInfo{}, errCommitInterrupted
		}
		return newRunInfo(p.manifest, info), putErr
	}
	p.hasLostRace = true
	// Another publisher was first. That is a success if it published the same content.
	published, err := p.readPublishedRun(ctx)
	if errors.Is(err, objectio.ErrNotFound) {
		return RunInfo{}, errCommitInterrupted
	}
	if err != nil {
		return RunInfo{}, err
	}
	if !slices.EqualFunc(published.Manifest.Files, p.manifest.Files, ManifestFile.hasSameContent) {
		return RunInfo{}, putErr
	}
	err = p.checkPublishedStructure(published.Manifest)
	if err != nil {
		return RunInfo{}, err
	}
	return p.confirmManifest(ctx, published)
}
