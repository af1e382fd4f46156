package runs

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// These functions decide which manifests describe the runs of an UndeletePrefix, before any of their keys is written.

// manifestIndex describes the manifests of the first listing.
type manifestIndex struct {
	// unread holds the selected or else the newest version of each manifest, by the prefix of its run.
	unread map[string]objectio.VersionEntry
	// fetches holds those that readAhead has taken from unread, until openRuns uses them.
	fetches map[string]manifestFetch
	// currentKeys is sorted.
	currentKeys []string
}

func (r *prefixRestoration) findManifests(
	ctx context.Context, entries iter.Seq2[objectio.VersionEntry, error],
) (manifestIndex, error) {
	manifests := manifestIndex{unread: map[string]objectio.VersionEntry{}, fetches: map[string]manifestFetch{}}
	if r.options.ManifestVersionID != 0 {
		run, err := r.client.readManifestVersion(ctx, r.bucket, r.prefix+ManifestName, r.options.ManifestVersionID)
		if err != nil {
			return manifestIndex{}, err
		}
		manifests.unread[r.prefix] = objectio.VersionEntry{ListEntry: objectio.ListEntry{ObjectInfo: run.ManifestInfo}}
	}
	for entry, err := range entries {
		if err != nil {
			return manifestIndex{}, err
		}
		if !runfence.IsManifestKey(entry.Key) || entry.IsDeleteMarker {
			continue
		}
		if entry.IsLatest {
			manifests.currentKeys = append(manifests.currentKeys, entry.Key)
		}
		_, isKnown := manifests.unread[getManifestDirectory(entry.Key)]
		if !isKnown {
			manifests.unread[getManifestDirectory(entry.Key)] = entry
		}
	}
	return manifests, nil
}

// newPlannedRun requires sorted files.
func newPlannedRun(manifest objectio.VersionEntry, files []ManifestFile) plannedRun {
	return plannedRun{
		runStatus: &runStatus{
			manifestVersionID: manifest.VersionID, isPublished: manifest.IsLatest,
			publishedAt: objectio.GetCommitTime(manifest.ObjectInfo), lastCommittedAt: manifest.ModifiedAt,
		},
		prefix: getManifestDirectory(manifest.Key), files: files, hasHistory: make([]bool, len(files)),
	}
}

func newCurrentEntry(info objectio.ObjectInfo) objectio.VersionEntry {
	return objectio.VersionEntry{ListEntry: objectio.ListEntry{ObjectInfo: info}, IsLatest: true}
}

// findKey returns the file that the run lists for key.
func (r plannedRun) findKey(key string) (_ ManifestFile, isListed bool) {
	path, isBelow := strings.CutPrefix(key, r.prefix)
	if !isBelow || r.isExcluded {
		return ManifestFile{}, false
	}
	return findFile(r.files, path)
}

// openEnclosingRuns returns the current runs above the prefix that have files below it, with only those files.
// With skipsDenied, it omits those whose manifests the caller may not read.
func (r *prefixRestoration) openEnclosingRuns(ctx context.Context, skipsDenied bool) (runs []plannedRun, _ error) {
	for directory := range runfence.ListDirectories(r.prefix) {
		if directory == r.prefix {
			break
		}
		key := directory + ManifestName
		run, err := r.client.readRunIfPresent(ctx, r.bucket, key)
		if skipsDenied && errors.Is(err, objectio.ErrPermissionDenied) {
			continue
		}
		if errors.Is(err, errRunUnknown) && r.options.IsDryRun {
			// A dry run needs only a read grant on the prefix.
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("the prefix may hold files of the run of %q: %w", key, err)
		}
		files := slices.DeleteFunc(run.Manifest.Files, func(file ManifestFile) bool {
			return !strings.HasPrefix(file.Path, r.prefix[len(directory):])
		})
		if (len(files) > 0) && !isCopiedManifest(run, runs) {
			runs = append(runs, newPlannedRun(newCurrentEntry(run.ManifestInfo), files))
		}
	}
	return runs, nil
}

// openRuns appends to runs the further ones that contain key, outermost first.
// It removes the manifests that it has read from manifests.fetches.
func (r *prefixRestoration) openRuns(
	ctx context.Context, runs []plannedRun, manifests manifestIndex, key string,
) ([]plannedRun, error) {
	for prefix := range runfence.ListDirectories(key) {
		fetch, isUnread := manifests.fetches[prefix]
		if !isUnread {
			continue
		}
		delete(manifests.fetches, prefix)
		refreshed, err := fetch.refresh()
		if err != nil {
			return nil, err
		}
		manifest, err := r.selectListedManifest(ctx, refreshed, runs)
		if err != nil {
			return nil, err
		}
		readManifest := fetch.readRefreshed
		if manifest.VersionID != refreshed.VersionID {
			readManifest = func() (RunInfo, error) {
				return r.client.readManifestVersion(ctx, r.bucket, manifest.Key, manifest.VersionID)
			}
		}
		runs, err = r.openRun(ctx, runs, manifest, readManifest, manifests.currentKeys)
		if err != nil {
			return nil, err
		}
	}
	return runs, nil
}

// selectListedManifest returns the version that an enclosing run needs at the key of newest, or else newest.
func (r *prefixRestoration) selectListedManifest(
	ctx context.Context, newest objectio.VersionEntry, runs []plannedRun,
) (objectio.VersionEntry, error) {
	plan := newKeyRestoration(newest.Key, runs)
	if (len(plan.requirements) == 0) || r.isSelectedManifest(newest.Key) {
		return newest, nil
	}
	listed, err := r.selectFromPresentHistory(ctx, plan)
	switch {
	case errors.Is(err, errContentNotRetained):
		// The key's own plan reports that.
		return newest, nil
	case err != nil:
		return objectio.VersionEntry{}, err
	}
	return *listed, nil
}

// selectFromPresentHistory is plan.selectVersion, after it has replaced the plan's versions by a new listing.
func (r *prefixRestoration) selectFromPresentHistory(
	ctx context.Context, plan *keyRestoration,
) (*objectio.VersionEntry, error) {
	plan.current, plan.candidates, plan.hasRetainedNull = nil, nil, false
	for entry, err := range r.client.objects.ListKeyVersions(ctx, r.bucket, plan.key, objectio.MaxPageSize) {
		if err != nil {
			return nil, err
		}
		plan.addEntry(entry)
	}
	return plan.selectVersion(ctx, r.client)
}

// openRun appends the run of manifest to runs, which enclose it, unless that version is an ordinary file or belongs
// to an earlier run.
func (r *prefixRestoration) openRun(
	ctx context.Context, runs []plannedRun, manifest objectio.VersionEntry, readManifest func() (RunInfo, error),
	currentKeys []string,
) ([]plannedRun, error) {
	isSelected := r.isSelectedManifest(manifest.Key)
	plan := newKeyRestoration(manifest.Key, runs)
	isAccepted := isSelected || plan.acceptsVersion(manifest)
	// The time of a run above the prefix excludes only files, since the caller has not asked for that run.
	isOutermost := (len(runs) == 0) || (len(runs[len(runs)-1].prefix) < len(r.prefix))
	if !isAccepted && (!isOutermost || (len(plan.requirements) > 0)) {
		return runs, nil
	}
	run, err := readManifest()
	switch {
	case errors.Is(err, objectio.ErrInvalidManifest):
		// Other programs write files of that name too.
		return runs, nil
	case errors.Is(err, objectio.ErrNotFound) && !isSelected:
		// Its retention has ended since the listing.
		r.addProblem(manifest.Key, err)
		expired := newPlannedRun(manifest, nil)
		expired.isExcluded = true
		return append(runs, expired), nil
	case err != nil:
		return nil, err
	}
	isFile := GetManifestOrigin(run.ManifestInfo) == OriginFile
	if (!isAccepted && isFile) || (!isSelected && isCopiedManifest(run, runs)) {
		return runs, nil
	}
	planned := newPlannedRun(manifest, run.Manifest.Files)
	// Another run at the prefix may have left it as a file. It is current, so this call does not publish it.
	isUnrelated := (r.options.ManifestVersionID != 0) && !isSelected && (len(plan.requirements) == 0)
	planned.mayBeCopy = isUnrelated && manifest.IsLatest && !GetManifestOrigin(run.ManifestInfo).IsPublished()
	planned.isExcluded = r.contradictsSelectedRun(planned, manifest.RetiredAt, runs)
	if !planned.isExcluded {
		err = r.checkCurrentRuns(ctx, planned, manifest, runs, currentKeys)
	}
	if errors.Is(err, objectio.ErrPreconditionFailed) {
		planned.isExcluded = true
		r.addProblem(manifest.Key, err)
	} else if err != nil {
		return nil, err
	}
	return append(runs, planned), nil
}

// contradictsSelectedRun reports whether a deleted run is ruled out by an enclosing run that has other content for one
// of its files and does not list its manifest. That run must be selected by this call, or undeleted after retiredAt.
// A run above the prefix rules out none, since the caller has not asked for it.
func (r *prefixRestoration) contradictsSelectedRun(
	run plannedRun, retiredAt time.Time, enclosingRuns []plannedRun,
) bool {
	return !run.isPublished && slices.ContainsFunc(enclosingRuns, func(outer plannedRun) bool {
		_, isListed := outer.findKey(run.prefix + ManifestName)
		isNewer := (len(outer.prefix) >= len(r.prefix)) && retiredAt.Before(outer.lastCommittedAt)
		isSelected := isNewer || r.isSelectedManifest(outer.prefix+ManifestName)
		return isSelected && !isListed && (findDisagreement(outer, run) != "")
	})
}

func (r *prefixRestoration) isSelectedManifest(key string) bool {
	return (r.options.ManifestVersionID != 0) && (key == r.prefix+ManifestName)
}

// refreshManifest returns the current version in place of a deleted one, since the first listing may be long past.
func (r *prefixRestoration) refreshManifest(
	ctx context.Context, listed objectio.VersionEntry,
) (objectio.VersionEntry, error) {
	if listed.IsLatest {
		return listed, nil
	}
	info, err := r.client.objects.Stat(ctx, r.bucket, listed.Key)
	switch {
	case errors.Is(err, objectio.ErrNotFound):
		return listed, nil
	case err != nil:
		return objectio.VersionEntry{}, err
	case !r.isSelectedManifest(listed.Key) || objectio.HaveSameOrigin(info, listed.ObjectInfo):
		return newCurrentEntry(info), nil
	case r.options.IsDryRun:
		return listed, nil
	}
	return objectio.VersionEntry{}, newManifestConflictError(listed.Key)
}

func newManifestConflictError(key string) error {
	return fmt.Errorf("%w: another version of the manifest %q is current", objectio.ErrPreconditionFailed, key)
}

// isCopiedManifest reports whether an enclosing run has uploaded a manifest as a file, without all that it lists.
func isCopiedManifest(run RunInfo, enclosingRuns []plannedRun) bool {
	return !GetManifestOrigin(run.ManifestInfo).IsPublished() && isListedWithoutAllFiles(run, enclosingRuns)
}

// isListedWithoutAllFiles reports whether one of enclosingRuns lists the manifest of run, but not all of its files.
func isListedWithoutAllFiles(run RunInfo, enclosingRuns []plannedRun) bool {
	key := run.ManifestInfo.Key
	return slices.ContainsFunc(enclosingRuns, func(outer plannedRun) bool {
		lacksFile := func(file ManifestFile) bool {
			outerFile, isListed := outer.findKey(getManifestDirectory(key) + file.Path)
			return !isListed || !haveSameBytes(file, outerFile)
		}
		return outer.listsManifest(run) && slices.ContainsFunc(run.Manifest.Files, lacksFile)
	})
}

// listsManifest reports whether the manifest of nested is a file of r.
func (r plannedRun) listsManifest(nested RunInfo) bool {
	listed, isListed := r.findKey(nested.ManifestInfo.Key)
	return isListed && mayHoldFile(newCurrentEntry(nested.ManifestInfo), listed)
}

// checkCurrentRuns fails with ErrPreconditionFailed if run is deleted, and needs
// other content for a key than a current run above or below it.
func (r *prefixRestoration) checkCurrentRuns(
	ctx context.Context, run plannedRun, manifest objectio.VersionEntry, enclosingRuns []plannedRun,
	currentKeys []string,
) error {
	if run.isPublished {
		return nil
	}
	for _, outer := range enclosingRuns {
		if !outer.isPublished {
			continue
		}
		listed, isListed := outer.findKey(manifest.Key)
		if isListed && !mayHoldFile(manifest, listed) {
			return newRunConflictError(manifest.Key, outer.prefix)
		}
		key := findDisagreement(outer, run)
		if key != "" {
			return newRunConflictError(key, outer.prefix)
		}
	}
	start, _ := slices.BinarySearch(currentKeys, run.prefix)
	for _, key := range currentKeys[start:] {
		if !strings.HasPrefix(key, run.prefix) {
			break
		}
		if key == manifest.Key {
			continue
		}
		err := r.checkNestedRun(ctx, run, key)
		if err != nil {
			return err
		}
	}
	return nil
}

// checkNestedRun is checkCurrentRuns for one manifest below the prefix of outer.
func (r *prefixRestoration) checkNestedRun(ctx context.Context, outer plannedRun, manifestKey string) error {
	nested, err := r.client.readRunIfPresent(ctx, r.bucket, manifestKey)
	if (err != nil) || (nested.ManifestInfo.Version == 0) || isCopiedManifest(nested, []plannedRun{outer}) {
		return err
	}
	manifest := newCurrentEntry(nested.ManifestInfo)
	inner := newPlannedRun(manifest, nested.Manifest.Files)
	listed, isListed := outer.findKey(manifestKey)
	if isListed && (GetManifestOrigin(nested.ManifestInfo) != OriginFile) && !mayHoldFile(manifest, listed) {
		return newRunConflictError(manifestKey, inner.prefix)
	}
	key := findDisagreement(outer, inner)
	if key != "" {
		return newRunConflictError(key, inner.prefix)
	}
	return nil
}

// findDisagreement returns a key that both runs list with different content, or "".
func findDisagreement(outer, inner plannedRun) string {
	for _, file := range inner.files {
		outerFile, isListed := outer.findKey(inner.prefix + file.Path)
		if isListed && !haveSameBytes(file, outerFile) {
			return inner.prefix + file.Path
		}
	}
	return ""
}

func newRunConflictError(key, currentPrefix string) error {
	return fmt.Errorf("%w: the run stays deleted, since it has other content for %q than the current run of %q",
		objectio.ErrPreconditionFailed, key, currentPrefix+ManifestName)
}
