package runs

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

var errManifestsDisagree = fmt.Errorf("%w: the manifests of two runs describe different content",
	objectio.ErrPreconditionFailed)

// runStatus is shared by the plans of one run's keys.
type runStatus struct {
	manifestVersionID objectio.VersionID
	// publishedAt is when the manifest first became current. No undelete changes it.
	publishedAt time.Time
	// lastCommittedAt is when the manifest last became current, which may have been by an undelete.
	lastCommittedAt time.Time
	// isPublished means that the manifest is already current.
	isPublished bool
	// isExcluded means that the run conflicts with a current one, and so requires and restores nothing.
	isExcluded   bool
	isIncomplete atomic.Bool
}

// plannedRun is a run whose prefix contains the key that is being planned.
type plannedRun struct {
	*runStatus
	prefix string
	files  []ManifestFile
	// hasHistory corresponds to files, and is set for the keys that the listing has shown.
	hasHistory []bool
	// mayBeCopy means that a file without any version is no problem.
	mayBeCopy bool
}

// fileRequirement is the content that one run expects of a key.
type fileRequirement struct {
	*runStatus
	file ManifestFile
}

// keyRestoration is the plan of UndeletePrefix for one key.
type keyRestoration struct {
	key string
	// current is nil for an absent key.
	current *objectio.VersionEntry
	// requirements is ordered from the outermost run, which takes precedence, to the innermost.
	requirements []fileRequirement
	// candidates holds the versions that may be restored, newest first.
	candidates []objectio.VersionEntry
	// A key without requirements is not restored if it was deleted before minRetiredAt.
	minRetiredAt time.Time
	// describedRun is set if the key is a run's manifest.
	describedRun *runStatus
	// isExcluded means that the key is a file or the manifest of an excluded run. Another run may still require it.
	isExcluded bool
	// hasRetainedNull means that a version with NullVersionID is retained.
	hasRetainedNull bool
}

// planRestorations passes the plan of each key below the prefix to emit.
// It lists the prefix twice, so that it holds the files only of the runs that contain the present key.
func (r *prefixRestoration) planRestorations(ctx context.Context, emit func(*keyRestoration)) error {
	options := objectio.NewCompleteListOptions(r.prefix)
	entries := r.client.objects.ListVersions(ctx, r.bucket, objectio.ListVersionsOptions{ListOptions: options})
	manifests, err := r.findManifests(ctx, entries)
	if err != nil {
		return err
	}
	runs, err := r.openEnclosingRuns(ctx, false)
	if err != nil {
		return err
	}
	var plan *keyRestoration
	for entry, err := range r.readAhead(ctx, entries, manifests) {
		if err != nil {
			return err
		}
		if (plan != nil) && (plan.key != entry.Key) {
			emit(plan)
			plan = nil
		}
		if plan == nil {
			runs, err = r.openRuns(ctx, closeRuns(runs, entry.Key, emit), manifests, entry.Key)
			if err != nil {
				return err
			}
			plan = newKeyRestoration(entry.Key, runs)
		}
		plan.addEntry(entry)
	}
	if plan != nil {
		emit(plan)
	}
	for _, run := range runs {
		run.emitMissingFiles(emit)
	}
	return nil
}

// closeRuns returns the runs that contain key, and emits the missing files of the others.
func closeRuns(runs []plannedRun, key string, emit func(*keyRestoration)) []plannedRun {
	for (len(runs) > 0) && !strings.HasPrefix(key, runs[len(runs)-1].prefix) {
		runs[len(runs)-1].emitMissingFiles(emit)
		runs = runs[:len(runs)-1]
	}
	return runs
}

// emitMissingFiles emits a plan without candidates for each file whose key has no version at all.
func (r plannedRun) emitMissingFiles(emit func(*keyRestoration)) {
	if r.isExcluded || r.mayBeCopy {
		return
	}
	for index, file := range r.files {
		if !r.hasHistory[index] {
			requirement := fileRequirement{runStatus: r.runStatus, file: file}
			emit(&keyRestoration{key: r.prefix + file.Path, requirements: []fileRequirement{requirement}})
		}
	}
}

// newKeyRestoration requires a key that the listing contains, and records that in runs.
func newKeyRestoration(key string, runs []plannedRun) *keyRestoration {
	plan := &keyRestoration{key: key}
	for _, run := range runs {
		path := key[len(run.prefix):]
		if path == ManifestName {
			plan.isExcluded = run.isExcluded
			if !run.isExcluded {
				plan.describedRun = run.runStatus
			}
			continue
		}
		plan.minRetiredAt = run.publishedAt
		index, isListed := slices.BinarySearchFunc(run.files, path, compareFilePath)
		switch {
		case !isListed:
		case run.isExcluded:
			plan.isExcluded = true
		default:
			run.hasHistory[index] = true
			requirement := fileRequirement{runStatus: run.runStatus, file: run.files[index]}
			plan.requirements = append(plan.requirements, requirement)
		}
	}
	return plan
}

func (p *keyRestoration) acceptsVersion(entry objectio.VersionEntry) bool {
	if len(p.requirements) > 0 {
		return mayHoldFile(entry, p.requirements[0].file)
	}
	if p.describedRun != nil {
		return entry.VersionID == p.describedRun.manifestVersionID
	}
	isRestorable := !p.isExcluded && !entry.RetiredAt.Before(p.minRetiredAt)
	return !entry.IsDeleteMarker && (entry.IsLatest || isRestorable)
}

// addEntry receives the key's history, newest first.
func (p *keyRestoration) addEntry(entry objectio.VersionEntry) {
	if entry.IsLatest && !entry.IsDeleteMarker {
		p.current = &entry
	}
	if !entry.IsLatest && !entry.IsDeleteMarker && (entry.VersionID == objectio.NullVersionID) {
		p.hasRetainedNull = true
	}
	lastIndex := len(p.candidates) - 1
	isDecided := (lastIndex >= 0) && ((len(p.requirements) == 0) || (p.candidates[lastIndex].PartCount == 0))
	if !isDecided && p.acceptsVersion(entry) {
		p.candidates = append(p.candidates, entry)
	}
}

// selectVersion returns the version that the key should have, or nil if it should stay deleted or on an error.
func (p *keyRestoration) selectVersion(ctx context.Context, c *Client) (*objectio.VersionEntry, error) {
	if len(p.requirements) == 0 {
		return c.selectFileVersion(ctx, p.candidates, ManifestFile{}, true)
	}
	selected, err := c.selectFileVersion(ctx, p.candidates, p.requirements[0].file, false)
	switch {
	case err != nil:
		return nil, err
	case selected == nil:
		return nil, errContentNotRetained
	}
	return selected, nil
}

// needsFileCheck reports whether a manifest at the key must not be restored as an ordinary file. An enclosing run
// vouches for the files of a manifest that it lists only while it is complete.
func (p *keyRestoration) needsFileCheck() bool {
	isIncomplete := func(requirement fileRequirement) bool { return requirement.isIncomplete.Load() }
	return (p.describedRun != nil) || slices.ContainsFunc(p.requirements, isIncomplete)
}

func (p *keyRestoration) markRunsIncomplete() {
	for _, requirement := range p.requirements {
		requirement.isIncomplete.Store(true)
	}
}

// checkInnerRuns marks the runs as incomplete that need other content than the outermost one, which takes precedence.
// It fails if one of them is current.
func (p *keyRestoration) checkInnerRuns() (hasDisagreement bool, _ error) {
	for _, requirement := range p.requirements {
		if haveSameBytes(requirement.file, p.requirements[0].file) {
			continue
		}
		if requirement.isPublished {
			return true, errManifestsDisagree
		}
		requirement.isIncomplete.Store(true)
		hasDisagreement = true
	}
	return hasDisagreement, nil
}

// haveSameBytes compares the entries of two manifests, whose paths are relative to different prefixes.
func haveSameBytes(a, b ManifestFile) bool { return (a.Size == b.Size) && (a.Checksum == b.Checksum) }
