package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// The pause between two scans doubles from minScanInterval while nothing changes. It ends at maxScanInterval, or
	// at idleFactor times the duration of a scan if that is more.
	minScanInterval = 100 * time.Millisecond
	maxScanInterval = 2 * time.Second
	// idleFactor also delays the next comparison of a large file that has changed, by the duration of the last one.
	idleFactor = 10
	// Small files wait until this much is due for each shard, so that its pack has some size. Those that replace a
	// member are counted apart, so that a file that changes in every cycle is uploaded once more, at the marker.
	heldBytesPerShard = 128 << 10
	heldFilesPerShard = 8
	// maxHoldingShardCount bounds what is left to upload at the marker.
	maxHoldingShardCount = 256
	maxRetryDelay        = 5 * time.Second
	warningInterval      = time.Minute
)

var errNoChangeTime = errors.New("the file system has no reliable change time, so every file is read again after the " +
	"marker; if no writer restores modification times, --trust-mtime (TrustsModificationTimes) avoids that")

// follower is the state of a Publish with PublishOptions.Until.
type follower struct {
	*publication
	local      localRun
	marker     *markerMonitor
	continuity runContinuity
	// quietPeriod is the time without a change that must precede the final scan; see until_final_scan.go.
	quietPeriod time.Duration
	// changedAt is the time of the latest scan that differed from its predecessor.
	changedAt time.Time
	// storedPaths holds the paths whose keys existed at the start. They cannot be replaced, so they are not staged.
	storedPaths map[string]bool
	// nextWarningAt limits the calls of PublishOptions.OnWarning.
	nextWarningAt time.Time
	// isRereadReported is set once errNoChangeTime has been reported.
	isRereadReported bool
	// unansweredCommits holds the errors of the tries whose manifest may have been committed, the oldest first.
	unansweredCommits []*objectio.Error
}

// publishUntil stages the directory until its marker exists, and then publishes it. It outlasts outages and changes.
func (p *publication) publishUntil(ctx context.Context, directory string) (RunInfo, error) {
	local, err := p.parseLocalRun(directory)
	if err != nil {
		return RunInfo{}, err
	}
	marker, err := startMarkerMonitor(ctx, local, p.options.Until)
	if err != nil {
		return RunInfo{}, err
	}
	defer marker.stopMonitor()
	f := &follower{publication: p, local: local, marker: marker, continuity: runContinuity{marker: marker}}
	run, err := f.repeatTries(ctx)
	if (err != nil) && (len(f.unansweredCommits) > 0) {
		return RunInfo{}, f.explainUnansweredCommit(ctx, err)
	}
	return run, err
}

// repeatTries returns the result of the last try.
func (f *follower) repeatTries(ctx context.Context) (run RunInfo, err error) {
	for retryIndex := 0; ; retryIndex++ {
		startTime := time.Now()
		err = f.resolveCommits(ctx)
		if err == nil {
			run, err = f.followAndPublish(ctx)
			f.recordUnansweredCommit(err)
		}
		if (ctx.Err() != nil) || !isRetriedByFollower(err) {
			return run, err
		}
		f.reportWarning(fmt.Errorf("trying again after this error: %w", err))
		if time.Since(startTime) > warningInterval {
			retryIndex = 0
		}
		if (f.stager != nil) && errors.Is(err, objectio.ErrFileChanged) {
			f.stager.forgetEntries(func(file *trackedFile) bool { return file.state.MayBeMapped })
			// A file that must be uploaded again no longer has its verified content.
			f.isDirectoryVerified = false
			f.quietPeriod = max(f.quietPeriod, lateChangeQuietPeriod)
		}
		err = async.Sleep(ctx, async.ComputeBackoff(retryIndex, markerPollInterval, maxRetryDelay))
		if err != nil {
			return RunInfo{}, objectio.ConvertLocalError(ctx, err)
		}
	}
}

// recordUnansweredCommit keeps err if it leaves the outcome of a write of the manifest unknown.
func (f *follower) recordUnansweredCommit(err error) {
	failure, isWrapped := errors.AsType[*objectio.Error](err)
	isManifestWrite := isWrapped && (failure.Key == joinKey(f.prefix, ManifestName)) && !failure.WriteID.IsZero()
	isUnknown := errors.Is(err, objectio.ErrOutcomeUnknown) || errors.Is(err, objectio.ErrWriteIDExpired)
	if isManifestWrite && isUnknown {
		f.unansweredCommits = append(f.unansweredCommits, failure)
	}
}

// resolveCommits removes the leading unanswered commits that can no longer take effect. It fails only in an outage.
func (f *follower) resolveCommits(ctx context.Context) error {
	for ; len(f.unansweredCommits) > 0; f.unansweredCommits = f.unansweredCommits[1:] {
		commit := f.unansweredCommits[0]
		outcome, err := f.client.objects.Resolve(ctx, commit.Bucket, commit.Key, commit.WriteID)
		if errors.Is(err, objectio.ErrOutcomeUnknown) && !errors.Is(err, objectio.ErrClosed) {
			return err
		}
		hasNoEffect := (err == nil) && (outcome.Kind != objectio.OutcomeCommitted)
		if !hasNoEffect {
			break
		}
	}
	return nil
}

// explainUnansweredCommit does not wrap lastErr, whose sentinel may mean that the call has committed nothing.
func (f *follower) explainUnansweredCommit(ctx context.Context, lastErr error) error {
	failure := *f.unansweredCommits[0]
	failure.Err = fmt.Errorf("%w: an earlier try may have committed the manifest, and the last one failed: %s",
		objectio.ErrOutcomeUnknown, lastErr.Error())
	if ctx.Err() != nil {
		failure.Err = errors.Join(failure.Err, ctx.Err())
	}
	return &failure
}

// isRetriedByFollower reports whether an outage, an expiry of staged data or a change of the directory explains err.
func isRetriedByFollower(err error) bool {
	if errors.Is(err, errMarkerRemoved) || errors.Is(err, errDirectoryReplaced) || errors.Is(err, errFilesReplaced) {
		return false
	}
	runError, isRunError := errors.AsType[*RunError](err)
	if isRunError {
		return !slices.ContainsFunc(runError.Problems, isLastingProblem)
	}
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	if isPathError && isSourceOutage(pathError) {
		return true
	}
	return slices.ContainsFunc([]error{
		objectio.ErrFileChanged, objectio.ErrUnavailable, objectio.ErrOutcomeUnknown, objectio.ErrWriteIDExpired,
		objectio.ErrAttemptExpired, objectio.ErrUploadNotFound, objectio.ErrInvalidPart,
	}, func(sentinel error) bool { return errors.Is(err, sentinel) })
}

func isLastingProblem(problem RunProblem) bool { return !isSourceOutage(problem.Err) }

// isSourceOutage reports whether err is the failure of a system call that the removal of an entry or an unavailable
// file system may explain. Their error numbers depend on the file system, so it lists the others.
func isSourceOutage(err error) bool {
	number, isSystemError := errors.AsType[syscall.Errno](err)
	isLasting := errors.Is(err, fs.ErrPermission) || (number == syscall.ENAMETOOLONG) || (number == syscall.ELOOP)
	return isSystemError && !isLasting
}

func (f *follower) reportWarning(err error) {
	if time.Now().Before(f.nextWarningAt) {
		return
	}
	f.nextWarningAt = time.Now().Add(warningInterval)
	f.client.objects.GetLogger().Warn("publish continues", "bucket", f.bucket, "prefix", f.prefix, "error", err)
	if f.options.OnWarning != nil {
		f.options.OnWarning(err)
	}
}

// followAndPublish is one try. Each begins with what the earlier ones have staged.
func (f *follower) followAndPublish(ctx context.Context) (RunInfo, error) {
	if f.isDirectoryVerified {
		// Files of that state may be visible, and a later one could never replace them.
		err := f.stager.upload.ForgetLostMembers(ctx)
		if err != nil {
			return RunInfo{}, err
		}
		return f.commitScan(ctx)
	}
	err := f.marker.checkDirectory()
	if err == nil {
		err = f.openRunUpload(ctx)
	}
	if err != nil {
		return RunInfo{}, err
	}
	// Any upload may replace a member of a recorded state.
	run, isPublished, err := f.resumeRecordedCommit(ctx)
	if isPublished {
		return run, nil
	}
	if (err == nil) && !f.marker.hasSeenMarker() {
		err = f.followDirectory(ctx)
	}
	if err == nil {
		err = f.scanFinalDirectory(ctx)
	}
	if err == nil {
		err = f.validateScan()
	}
	if err != nil {
		return RunInfo{}, err
	}
	f.stager.forgetEntries(func(file *trackedFile) bool {
		return file.isRenumbered || (!f.options.TrustsModificationTimes && !file.state.HasChangeTime())
	})
	return f.publishScan(ctx)
}

// openRunUpload sets f.stager.
func (f *follower) openRunUpload(ctx context.Context) error {
	if f.stager != nil {
		return nil
	}
	upload, err := f.client.objects.OpenRunUpload(ctx, f.bucket, joinKey(f.prefix, ""))
	if err == nil {
		f.startStager(ctx, upload)
		f.local.getEarlierState = f.stager.getState
	}
	return err
}

// followDirectory is stageUntilMarker, after it has found the objects and the members of an earlier process.
// That needs every shard, and the publish of a final directory only those of its files. So the marker interrupts it.
func (f *follower) followDirectory(ctx context.Context) error {
	waitContext := f.marker.waitContext
	err := f.checkPrefix(waitContext)
	if err == nil {
		err = f.stager.upload.LoadAllMembers(waitContext)
	}
	if (err != nil) && ((waitContext.Err() == nil) || (ctx.Err() != nil)) {
		return err
	}
	return f.stageUntilMarker(ctx)
}

// checkPrefix fails if the prefix can accept no new run, and otherwise sets storedPaths.
func (f *follower) checkPrefix(ctx context.Context) error {
	prefix := joinKey(f.prefix, "")
	storedPaths := map[string]bool{}
	for entry, err := range f.client.objects.List(ctx, f.bucket, objectio.ListOptions{Prefix: prefix}) {
		if err != nil {
			return err
		}
		storedPaths[strings.TrimPrefix(entry.Key, prefix)] = true
	}
	if storedPaths[ManifestName] {
		return fmt.Errorf("%w: the directory has no marker, but %s", objectio.ErrPreconditionFailed, publishedAdvice)
	}
	f.storedPaths = storedPaths
	return f.checkNoRemovedRun(ctx)
}

// setScan is stager.setScan.
func (f *follower) setScan(scan *directoryScan) (hasChanges bool) {
	hasChanges = f.stager.setScan(scan)
	if hasChanges {
		f.changedAt = time.Now()
	}
	return hasChanges
}

// stageUntilMarker returns nil once the marker has been seen, or can no longer appear.
// A scan that began earlier may lack the last changes.
func (f *follower) stageUntilMarker(ctx context.Context) error {
	// The marker interrupts a scan and a pause, but no upload.
	waitContext := f.marker.waitContext
	for interval := minScanInterval; waitContext.Err() == nil; {
		// The previous scan need not stay in memory beside the next one.
		f.stager.scan = nil
		startTime := time.Now()
		scan, err := f.local.scanDirectory(waitContext)
		scanDuration := time.Since(startTime)
		if err == nil {
			// The scan of another directory would discard the staged files.
			err = f.marker.checkDirectory()
		}
		isObserved := false
		if err == nil {
			isObserved, err = f.continuity.checkScan(&f.stager.tracker, scan)
		}
		interval = min(2*interval, max(maxScanInterval, idleFactor*scanDuration))
		switch {
		case errors.Is(err, objectio.ErrInvalidArgument), errors.Is(err, errFilesReplaced):
			return err
		case waitContext.Err() != nil:
		case err != nil:
			f.reportWarning(err)
		case isObserved:
			if f.setScan(scan) {
				interval = max(minScanInterval, 2*scanDuration)
			}
			err = f.stageScan(ctx, scan)
			if err != nil {
				return err
			}
		}
		_ = async.Sleep(waitContext, interval)
	}
	return objectio.ConvertLocalError(ctx, ctx.Err())
}

// stageScan is one pass over the files of the stager's scan.
func (f *follower) stageScan(ctx context.Context, scan *directoryScan) error {
	s := f.stager
	err := f.discardRecordOfOtherMarker(ctx)
	if err != nil {
		return err
	}
	err = forEachWindow(scan.manifest.Files, func(files []ManifestFile) error { return f.stageDueFiles(ctx, files) })
	if err != nil {
		return err
	}
	f.reportPass(scan)
	// A share that is unmounted or failing looks like a directory whose files were deleted.
	if (len(scan.manifest.Files) == 0) || slices.ContainsFunc(scan.problems, isExistingEntry) {
		return nil
	}
	prefix := joinKey(f.prefix, "")
	return s.upload.DropMembers(ctx, func(key string) bool { return s.findFile(key[len(prefix):]) != nil })
}

// stageDueFiles requires files of the stager's scan.
func (f *follower) stageDueFiles(ctx context.Context, files []ManifestFile) error {
	s := f.stager
	dueFiles, growingFiles, smallFiles := f.selectFiles(files)
	err := s.compareMembers(ctx, smallFiles)
	if err != nil {
		return err
	}
	err = s.stageFiles(ctx, append(dueFiles, f.selectFullPools(smallFiles)...), nil)
	if err != nil {
		return err
	}
	stageGrowingFile := func(ctx context.Context, file *ManifestFile) error {
		return s.stageLargeFile(ctx, *file, true, nil)
	}
	return forEachFile(ctx, growingFiles, f.options.Concurrency, stageGrowingFile)
}

// selectFiles returns the large files to stage whole, those that still grow, and the small ones that have settled.
func (f *follower) selectFiles(files []ManifestFile) (dueFiles, growingFiles, smallFiles []ManifestFile) {
	s := f.stager
	now := time.Now()
	stripeBytes := int64(f.client.objects.GetSettings().ComputeMaxSpanBytes())
	for _, file := range files {
		if f.storedPaths[file.Path] || s.isStaged(file) {
			continue
		}
		tracked := s.findFile(file.Path)
		isQuiet := tracked.isSettled && now.After(tracked.conclusiveAt)
		err := cmp.Or(protocol.ValidateKey(s.getKey(file)), checkFileSize(file))
		switch {
		case err != nil:
			s.scan.addProblem(file.GetLocalPath(), err)
		case s.isPacked(file):
			if isQuiet {
				smallFiles = append(smallFiles, file)
			}
		case isQuiet && (now.Sub(tracked.conclusiveAt) >= idleFactor*tracked.rereadDuration):
			dueFiles = append(dueFiles, file)
		case tracked.hasGrown && !tracked.isSettled && (file.Size >= stripeBytes):
			growingFiles = append(growingFiles, file)
		}
	}
	return dueFiles, growingFiles, smallFiles
}

// selectFullPools returns the small files that must no longer be held back.
func (f *follower) selectFullPools(smallFiles []ManifestFile) (selected []ManifestFile) {
	pools := map[bool][]ManifestFile{}
	for _, file := range smallFiles {
		_, hasMember := f.stager.upload.GetContent(f.stager.getKey(file))
		if !f.stager.isStaged(file) {
			pools[hasMember] = append(pools[hasMember], file)
		}
	}
	shardCount := min(int(f.client.objects.GetSettings().ShardCount), maxHoldingShardCount)
	for _, pool := range pools {
		if (len(pool) >= shardCount*heldFilesPerShard) || (sumSizes(pool) >= int64(shardCount)*heldBytesPerShard) {
			selected = append(selected, pool...)
		}
	}
	return selected
}

// reportPass reports the staged files, and whatever will fail or delay the commit.
func (f *follower) reportPass(scan *directoryScan) {
	s := f.stager
	problems := slices.DeleteFunc(slices.Clone(scan.problems), func(p RunProblem) bool { return !isExistingEntry(p) })
	hasNoChangeTime := func(state localfile.State) bool { return !state.IsZero() && !state.HasChangeTime() }
	switch {
	case len(problems) > 0:
		f.reportWarning(newRunError(objectio.ErrInvalidArgument, "these entries cannot be published yet", problems))
	case (s.fileErr != nil) && !errors.Is(s.fileErr, objectio.ErrFileChanged):
		f.reportWarning(s.fileErr)
	case !f.options.TrustsModificationTimes && !f.isRereadReported && slices.ContainsFunc(scan.states, hasNoChangeTime):
		f.isRereadReported = true
		f.nextWarningAt = time.Time{}
		f.reportWarning(errNoChangeTime)
	}
	if f.options.Progress == nil {
		return
	}
	progress := Progress{TotalBytes: sumSizes(scan.manifest.Files), TotalFileCount: len(scan.manifest.Files)}
	for _, file := range scan.manifest.Files {
		if s.isStaged(file) {
			progress.DoneBytes += file.Size
			progress.DoneFileCount++
		}
	}
	f.options.Progress(progress)
}
