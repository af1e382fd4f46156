package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// runBudgetBytes bounds the manifests in progress. Each weighs its size, within these bounds.
	// A larger one is not kept in memory, but read again for each pass.
	runBudgetBytes         = 384 << 20
	minManifestWeightBytes = 2 << 20
	maxCachedManifestBytes = 128 << 20
	// runWindowCount bounds the files of a run that are in memory.
	runWindowCount = 32 * 1024
	// A manifest without any of its files may be the first object of a copy, for loneManifestDelay.
	loneManifestDelay = time.Minute
	// A run waits for the files of other shares until none has arrived for takeoverDelay,
	// and for as long as the largest needs at takeoverBytesPerSecond.
	takeoverDelay          = time.Minute
	takeoverBytesPerSecond = 10 << 20
	sharePollInterval      = 500 * time.Millisecond
)

var errRunIncomplete = errors.New("the run is incomplete at the source")

// runCopy is the state of one try to copy a key that is named like a manifest.
type runCopy struct {
	*Mirror
	manifest *write
	// directory is the prefix of the files' keys.
	directory string
	// content is the manifest, unless it exceeds maxCachedManifestBytes.
	content []byte
	// directoryFiles holds a file of each directory.
	directoryFiles []runs.ManifestFile
	fileCount      int
	// windowVersions maps each path of the current window to the target's version that has its content.
	// versions holds those that await their renewal, in the order of the manifest.
	windowVersions map[string]storedVersion
	versions       []storedVersion
	// lackingCount counts the files that neither site has. lackingPath is the first of them.
	lackingCount int
	lackingPath  string
}

// storedVersion is the target's version of a file.
type storedVersion struct {
	version     uint64
	isMultipart bool
	// awaitsManifest means that a mount shows it without a manifest, which its renewal must not change.
	awaitsManifest bool
}

// copyManifest is the processor of one key that is named like a manifest.
func (m *Mirror) copyManifest(ctx context.Context, items []*item) error {
	it := items[0]
	weight, budget := min(max(it.size, minManifestWeightBytes), maxCachedManifestBytes), m.runBudget
	if !budget.TryAcquire(weight) {
		// An enclosing run holds a part of the budget while it waits for this one, so it lends one turn.
		if it.isRunFile {
			weight, budget = 1, it.nestedRunTurn
		}
		err := budget.Acquire(ctx, weight)
		if err != nil {
			return err
		}
	}
	defer budget.Release(weight)
	return m.locks.runLocked(ctx, items, func([]*item) error {
		it.err = m.copySingle(ctx, it, func(w *write) error {
			defer m.status.trackWork(it.committedAt)()
			r := &runCopy{Mirror: m, manifest: w, directory: strings.TrimSuffix(it.key, runs.ManifestName)}
			return r.copyRun(ctx)
		})
		return selectLookupError(it.err)
	})
}

// copyRun stores the files, and then the manifest. It copies any other object of that name by itself.
func (r *runCopy) copyRun(ctx context.Context) error {
	if runs.GetManifestOrigin(r.manifest.source) == runs.OriginFile {
		return r.putManifest(ctx)
	}
	if r.manifest.source.Size <= maxCachedManifestBytes {
		reader, err := r.openLimitedObject(ctx, r.manifest.source)
		if err != nil {
			return err
		}
		content := bytes.NewBuffer(make([]byte, 0, r.manifest.source.Size+bytes.MinRead))
		_, err = content.ReadFrom(reader)
		r.content = content.Bytes()
		_ = reader.Close()
		if err != nil {
			return err
		}
	}
	isManifest, err := r.forEachWindow(ctx, r.recordDirectories)
	if err != nil {
		return err
	}
	if !isManifest || (r.fileCount == 0) {
		return r.putManifest(ctx)
	}
	err = r.completeStamp(ctx, r.manifest)
	if err != nil {
		return err
	}
	r.manifest.stamp.isImmutable = true
	r.manifest.openManifest = r.openManifest
	err = r.target.runWithIntent(ctx, r.manifest, r.directoryFiles,
		func(condition objectio.Condition, renew renewer) error { return r.commitRun(ctx, condition, renew) })
	if errors.Is(err, errRunIncomplete) && (r.lackingCount > 0) {
		if r.isSavedManifest() {
			r.manifest.stamp.isImmutable = r.manifest.source.IsImmutable
			return r.putManifest(ctx)
		}
		// A removal deletes the manifest before its files.
		return cmp.Or(r.confirmSource(ctx, r.manifest.source), err)
	}
	if err == nil {
		r.status.updateCounters(func(s *Status) { s.CopiedRunCount++ })
		r.options.Logger.Info("copied a run", "key", r.manifest.key, "file_count", r.fileCount)
	}
	return err
}

// isSavedManifest reports whether a manifest that lacks files describes a run at another prefix.
func (r *runCopy) isSavedManifest() bool {
	source := r.manifest.source
	isPublished := runs.GetManifestOrigin(source).IsPublished()
	mayPrecedeFiles := r.isFollowing && (r.status.readTime().Sub(source.ModifiedAt) < loneManifestDelay)
	return r.manifest.isRunFile || ((r.lackingCount == r.fileCount) && !isPublished && !mayPrecedeFiles)
}

func (r *runCopy) openManifest(ctx context.Context) (io.ReadCloser, error) {
	if r.content != nil {
		return io.NopCloser(bytes.NewReader(r.content)), nil
	}
	return r.openLimitedObject(ctx, r.manifest.source)
}

// putManifest confirms the source first. Hours may have passed, and the source may have removed the run and its files.
func (r *runCopy) putManifest(ctx context.Context) error {
	err := r.confirmSource(ctx, r.manifest.source)
	if err != nil {
		return err
	}
	return r.putContent(ctx, r.manifest, func() (io.ReadCloser, error) { return r.openManifest(ctx) })
}

// forEachWindow passes consecutive parts of the manifest's files to process, which may modify them.
func (r *runCopy) forEachWindow(
	ctx context.Context, process func(context.Context, []runs.ManifestFile) error,
) (isManifest bool, _ error) {
	reader, err := r.openManifest(ctx)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	var window []runs.ManifestFile
	isManifest, err = runs.VisitManifestFiles(reader, r.manifest.source, func(file runs.ManifestFile) (err error) {
		window = append(window, file)
		if len(window) == runWindowCount {
			err = process(ctx, window)
			window = window[:0]
		}
		return err
	})
	if isManifest && (err == nil) && (len(window) > 0) {
		err = process(ctx, window)
	}
	return isManifest, err
}

func (r *runCopy) listKeys(files []runs.ManifestFile) []string {
	keys := make([]string, len(files))
	for index, file := range files {
		keys[index] = r.directory + file.Path
	}
	return keys
}

// findMissingFiles returns the files whose content the target lacks, and records the versions of the others.
func (r *runCopy) findMissingFiles(ctx context.Context, files []runs.ManifestFile) ([]runs.ManifestFile, error) {
	stored, missing, err := r.compareFiles(ctx, files)
	if (err != nil) || r.isTargetCluster() {
		return missing, err
	}
	// An S3 store has no renewals. Only a copy that is not of the source's version can have a replacement in transit
	// whose writer has not seen the manifest's upload.
	outdated, err := r.selectOutdatedCopies(ctx, stored)
	if (err != nil) || (len(outdated) == 0) {
		return missing, err
	}
	err = r.target.abortReplacements(ctx, r.listKeys(outdated))
	if err != nil {
		return nil, wrapSiteError("target", err)
	}
	_, replaced, err := r.compareFiles(ctx, outdated)
	return append(missing, replaced...), err
}

// storedFile is a file whose content the target has.
type storedFile struct {
	*runs.ManifestFile
	object *targetObject
}

// selectOutdatedCopies returns the files whose objects are no copies of the source's current versions.
func (r *runCopy) selectOutdatedCopies(
	ctx context.Context, files []storedFile,
) (outdated []runs.ManifestFile, _ error) {
	keys := make([]string, len(files))
	for index, file := range files {
		keys[index] = r.directory + file.Path
	}
	states, err := r.lookUpSource(ctx, keys, objectio.LookupBatchOptions{})
	for index, state := range states {
		if !r.isCopyOf(*files[index].object, state.Info) {
			outdated = append(outdated, *files[index].ManifestFile)
		}
	}
	return outdated, err
}

// compareFiles looks files up at the target, and records the versions of those that it has.
func (r *runCopy) compareFiles(
	ctx context.Context, files []runs.ManifestFile,
) (stored []storedFile, missing []runs.ManifestFile, _ error) {
	objects, err := r.target.lookUpContents(ctx, r.listKeys(files))
	if err != nil {
		return nil, nil, lookupError{wrapSiteError("target", err)}
	}
	isReclaimed, err := r.findReclaimedObjects(ctx, objects)
	if err != nil {
		return nil, nil, wrapSiteError("target", err)
	}
	for index, file := range files {
		match, err := objects[index].matchFile(file), objects[index].err
		if isReclaimed[index] {
			match = runs.FileDiffers
		}
		isStored := match == runs.FileMatches
		if (err == nil) && (match == runs.FileUndecided) {
			isStored, err = r.hasContent(ctx, objects[index], file.Size, file.Checksum)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("its file %q: %w", r.directory+file.Path, err)
		}
		if isStored {
			stored = append(stored, storedFile{&files[index], &objects[index]})
			r.windowVersions[file.Path] = storedVersion{
				objects[index].Version, objects[index].PartCount > 0, !needsImmutableCopy(objects[index].ObjectInfo),
			}
		} else {
			missing = append(missing, file)
		}
	}
	return stored, missing, nil
}

func (r *runCopy) recordDirectories(_ context.Context, files []runs.ManifestFile) error {
	r.fileCount += len(files)
	for index, file := range files {
		if (index == 0) || (path.Dir(file.Path) != path.Dir(files[index-1].Path)) {
			r.directoryFiles = append(r.directoryFiles, runs.ManifestFile{Path: strings.Clone(file.Path)})
		}
	}
	return nil
}

// storeFiles succeeds once the target has each of files, or after it has counted one that the source lacks.
func (r *runCopy) storeFiles(ctx context.Context, files []runs.ManifestFile) error {
	r.windowVersions = make(map[string]storedVersion, len(files))
	files = slices.DeleteFunc(files, func(file runs.ManifestFile) bool {
		// No manifest can hold its own checksum.
		isImpossible := (len(r.directory)+len(file.Path) > objectio.MaxKeyBytes) || (file.Path == runs.ManifestName)
		if isImpossible {
			r.recordLacking(file)
		}
		return isImpossible
	})
	for _, file := range files {
		r.locks.waitForKey(ctx, r.directory+file.Path)
	}
	missing, err := r.findMissingFiles(ctx, files)
	if err == nil {
		err = r.countLackingFiles(ctx, missing)
	}
	if (err != nil) || (r.lackingCount > 0) {
		return err
	}
	if r.options.ShareCount > 1 {
		missing, err = r.copyOwnShare(ctx, missing)
	}
	if err == nil {
		missing, err = r.copyFiles(ctx, missing)
	}
	if (err == nil) && (len(missing) > 0) {
		err = r.classifyUncopiedFiles(ctx, missing)
	}
	for _, file := range files {
		r.versions = append(r.versions, r.windowVersions[file.Path])
	}
	return err
}

// classifyUncopiedFiles concerns files that the target lacks after copyFiles. It fails if the source has one of them,
// since isSavedManifest would otherwise admit the manifest of a whole run without that file.
func (r *runCopy) classifyUncopiedFiles(ctx context.Context, files []runs.ManifestFile) error {
	states, err := r.lookUpSource(ctx, r.listKeys(files), objectio.LookupBatchOptions{IncludesMetadata: true})
	for index, state := range states {
		key := r.directory + files[index].Path
		switch {
		case runs.MatchFile(state.Info, files[index]) != runs.FileMatches:
			// The source's object is in parts, or has been replaced meanwhile.
			r.recordLacking(files[index])
		case r.getOriginalVersion(state.Info) != 0:
			return fmt.Errorf("its file %q: %w", key, errLaterAtTarget)
		default:
			return fmt.Errorf("%w: its file %q was replaced or deleted at the target",
				objectio.ErrPreconditionFailed, key)
		}
	}
	return err
}

func (r *runCopy) recordLacking(file runs.ManifestFile) {
	if r.lackingCount == 0 {
		r.lackingPath = file.Path
	}
	r.lackingCount++
}

func (r *runCopy) countLackingFiles(ctx context.Context, files []runs.ManifestFile) error {
	states, err := r.lookUpSource(ctx, r.listKeys(files), objectio.LookupBatchOptions{})
	for index := 0; (err == nil) && (index < len(files)); index++ {
		if runs.MatchFile(states[index].Info, files[index]) == runs.FileDiffers {
			r.recordLacking(files[index])
		}
	}
	return err
}

// copyFiles fails if a copy does. It returns the files whose copies have other content.
func (r *runCopy) copyFiles(ctx context.Context, files []runs.ManifestFile) (missing []runs.ManifestFile, _ error) {
	d := r.newDispatcher(ctx, false)
	d.isNested = true
	items := make([]*item, len(files))
	turn := semaphore.NewWeighted(1)
	for index, file := range files {
		items[index] = &item{key: r.directory + file.Path, size: file.Size, isRunFile: true, nestedRunTurn: turn}
		d.addItem(items[index])
	}
	err := d.finishItems(ctx)
	if err != nil {
		return nil, err
	}
	for _, it := range items {
		if it.err != nil {
			return nil, fmt.Errorf("its file %q: %w", it.key, it.err)
		}
	}
	missing, err = r.findMissingFiles(ctx, files)
	return missing, err
}

// copyOwnShare copies the files of this share, and waits for the others. It returns those that it must take over.
func (r *runCopy) copyOwnShare(ctx context.Context, files []runs.ManifestFile) ([]runs.ManifestFile, error) {
	isOwnFile := func(file runs.ManifestFile) bool { return r.isOwnKey(r.directory + file.Path) }
	isOtherFile := func(file runs.ManifestFile) bool { return !isOwnFile(file) }
	_, err := r.copyFiles(ctx, slices.DeleteFunc(slices.Clone(files), isOtherFile))
	var deadline time.Time
	for previousCount := len(files) + 1; err == nil; previousCount = len(files) {
		files, err = r.findMissingFiles(ctx, files)
		if len(files) < previousCount {
			var maxBytes int64
			for _, file := range files {
				maxBytes = max(maxBytes, file.Size)
			}
			deadline = time.Now().Add(takeoverDelay + time.Duration(maxBytes/takeoverBytesPerSecond)*time.Second)
		}
		if (err != nil) || !slices.ContainsFunc(files, isOtherFile) || time.Now().After(deadline) {
			break
		}
		err = async.Sleep(ctx, sharePollInterval)
	}
	return files, err
}

// commitRun stores each file, renews it if the target is a cluster, and then writes the manifest.
func (r *runCopy) commitRun(ctx context.Context, condition objectio.Condition, renew renewer) error {
	// An earlier try may have left some.
	r.versions = nil
	var waitEnds []*protocol.RenewMember
	renewFiles := func(ctx context.Context, files []runs.ManifestFile) error {
		members := make([]*protocol.RenewMember, len(files))
		for index, stored := range r.versions[:len(files)] {
			file := &files[index]
			members[index] = runs.NewFileRenewal(r.directory+file.Path, stored.version, stored.isMultipart, file)
			if stored.awaitsManifest {
				members[index].ManifestWait = protocol.ManifestWait_MANIFEST_WAIT_BEGIN
				waitEnds = append(waitEnds, &protocol.RenewMember{
					Key: members[index].Key, Version: stored.version,
					ManifestWait: protocol.ManifestWait_MANIFEST_WAIT_END,
				})
			}
		}
		r.versions = r.versions[len(files):]
		return renew(ctx, members)
	}
	// A renewal makes a file immutable. Those of a published run are that already, and need not wait for the last one.
	renewsEarly := (renew != nil) && runs.GetManifestOrigin(r.manifest.source).IsPublished()
	_, err := r.forEachWindow(ctx, func(ctx context.Context, files []runs.ManifestFile) error {
		err := r.storeFiles(ctx, files)
		if (err != nil) || !renewsEarly || (r.lackingCount > 0) {
			return err
		}
		return renewFiles(ctx, files)
	})
	if (err == nil) && (r.lackingCount > 0) {
		return fmt.Errorf("%w: %d of its %d files are absent or differ, such as %q",
			errRunIncomplete, r.lackingCount, r.fileCount, r.lackingPath)
	}
	if (err == nil) && (renew != nil) && !renewsEarly {
		_, err = r.forEachWindow(ctx, renewFiles)
	}
	if err != nil {
		return err
	}
	r.manifest.condition = condition
	err = r.putManifest(ctx)
	if (err != nil) || (len(waitEnds) == 0) {
		return err
	}
	return r.target.endManifestWait(ctx, waitEnds)
}
