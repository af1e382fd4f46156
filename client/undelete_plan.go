package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

var errManifestsDisagree = errors.New("the manifest of an enclosing run describes other content")

// runStatus is shared by the plans of one run's keys.
type runStatus struct {
	manifestVersionID VersionID
	publishedAt       time.Time
	// isPublished means that the manifest is already current.
	isPublished  bool
	isIncomplete atomic.Bool
}

// plannedRun is a run whose prefix contains the key that is being planned.
type plannedRun struct {
	*runStatus
	prefix string
	files  []ManifestFile
	// hasHistory corresponds to files, and is set for the keys that the listing has shown.
	hasHistory []bool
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
	current *VersionEntry
	// requirements is ordered from the outermost run, which takes precedence, to the innermost.
	requirements []fileRequirement
	// candidates holds the versions that may be restored, newest first.
	candidates []VersionEntry
	// A key without requirements is not restored if it was deleted before minRetiredAt.
	minRetiredAt time.Time
	// describedRun is set if the key is a run's manifest.
	describedRun *runStatus
}

// planRestorations passes the plan of each key below the prefix to emit.
// It lists the prefix twice, so that it holds the files only of the runs that contain the present key.
func (r *prefixRestoration) planRestorations(ctx context.Context, emit func(*keyRestoration)) error {
	options := ListOptions{Prefix: r.prefix, requiresAllKeys: true}
	entries := r.client.ListVersions(ctx, r.bucket, ListVersionsOptions{ListOptions: options})
	manifests, err := r.findManifests(ctx, entries)
	if err != nil {
		return err
	}
	var runs []plannedRun
	var plan *keyRestoration
	for entry, err := range entries {
		if err != nil {
			return err
		}
		if (plan != nil) && (plan.key != entry.Key) {
			emit(plan)
			plan = nil
		}
		if plan == nil {
			runs, err = r.client.openRuns(ctx, closeRuns(runs, entry.Key, emit), manifests, entry.Key)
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
	for index, file := range r.files {
		if !r.hasHistory[index] {
			requirement := fileRequirement{runStatus: r.runStatus, file: file}
			emit(&keyRestoration{key: r.prefix + file.Path, requirements: []fileRequirement{requirement}})
		}
	}
}

// findManifests returns the selected or else the newest version of each manifest, by the prefix of its run.
func (r *prefixRestoration) findManifests(
	ctx context.Context, entries iter.Seq2[VersionEntry, error],
) (map[string]VersionEntry, error) {
	manifests := map[string]VersionEntry{}
	if r.options.ManifestVersionID != 0 {
		run, err := r.client.readManifestVersion(ctx, r.bucket, r.prefix+ManifestName, r.options.ManifestVersionID)
		if err != nil {
			return nil, err
		}
		manifests[r.prefix] = VersionEntry{ListEntry: ListEntry{ObjectInfo: run.ManifestInfo}}
	}
	for entry, err := range entries {
		if err != nil {
			return nil, err
		}
		prefix := strings.TrimSuffix(entry.Key, ManifestName)
		_, isKnown := manifests[prefix]
		if runfence.IsManifestKey(entry.Key) && !entry.IsDeleteMarker && !isKnown {
			manifests[prefix] = entry
		}
	}
	return manifests, nil
}

// openRuns appends to runs the further ones that contain key, outermost first.
// It removes the manifests that it has read from unread.
func (c *Client) openRuns(
	ctx context.Context, runs []plannedRun, unread map[string]VersionEntry, key string,
) ([]plannedRun, error) {
	prefixLength := 0
	for element := range strings.SplitAfterSeq(key, "/") {
		prefix := key[:prefixLength]
		prefixLength += len(element)
		manifest, isUnread := unread[prefix]
		delete(unread, prefix)
		if !isUnread || !newKeyRestoration(manifest.Key, runs).acceptsVersion(manifest) {
			continue
		}
		run, err := c.readManifestVersion(ctx, manifest.Bucket, manifest.Key, manifest.VersionID)
		// Other programs write files of that name too.
		if errors.Is(err, ErrInvalidManifest) {
			continue
		}
		if err != nil {
			return nil, err
		}
		run.Manifest.sortEntries()
		runs = append(runs, plannedRun{
			runStatus: &runStatus{
				manifestVersionID: manifest.VersionID, publishedAt: manifest.ModifiedAt, isPublished: manifest.IsLatest,
			},
			prefix: prefix, files: run.Manifest.Files, hasHistory: make([]bool, len(run.Manifest.Files)),
		})
	}
	return runs, nil
}

// newKeyRestoration requires a key that the listing contains, and records that in runs.
func newKeyRestoration(key string, runs []plannedRun) *keyRestoration {
	plan := &keyRestoration{key: key}
	comparePath := func(file ManifestFile, path string) int { return cmp.Compare(file.Path, path) }
	for _, run := range runs {
		path := key[len(run.prefix):]
		if path == ManifestName {
			plan.describedRun = run.runStatus
			continue
		}
		plan.minRetiredAt = run.publishedAt
		index, isListed := slices.BinarySearchFunc(run.files, path, comparePath)
		if isListed {
			run.hasHistory[index] = true
			requirement := fileRequirement{runStatus: run.runStatus, file: run.files[index]}
			plan.requirements = append(plan.requirements, requirement)
		}
	}
	return plan
}

func (p *keyRestoration) acceptsVersion(entry VersionEntry) bool {
	if len(p.requirements) > 0 {
		return entry.mayHoldFile(p.requirements[0].file)
	}
	if p.describedRun != nil {
		return entry.VersionID == p.describedRun.manifestVersionID
	}
	return !entry.IsDeleteMarker && (entry.IsLatest || !entry.RetiredAt.Before(p.minRetiredAt))
}

// addEntry receives the key's history, newest first.
func (p *keyRestoration) addEntry(entry VersionEntry) {
	if entry.IsLatest && !entry.IsDeleteMarker {
		p.current = &entry
	}
	lastIndex := len(p.candidates) - 1
	isDecided := (lastIndex >= 0) && ((len(p.requirements) == 0) || (p.candidates[lastIndex].PartCount == 0))
	if !isDecided && p.acceptsVersion(entry) {
		p.candidates = append(p.candidates, entry)
	}
}

// selectVersion returns the version that the key should have, or nil if it should stay deleted or on an error.
func (p *keyRestoration) selectVersion(ctx context.Context, c *Client) (*VersionEntry, error) {
	var expected ManifestFile
	trustsLast := true
	if (len(p.requirements) > 0) && (len(p.candidates) > 0) {
		requirement := p.requirements[0]
		expected = requirement.file
		// A version that is newer than the manifest may have replaced a file that is no longer retained.
		last := p.candidates[len(p.candidates)-1]
		trustsLast = !last.ModifiedAt.After(requirement.publishedAt) || (last.IsLatest && requirement.isPublished)
	}
	selected, err := c.selectFileVersion(ctx, p.candidates, expected, trustsLast)
	if err != nil {
		return nil, err
	}
	if (selected == nil) && (len(p.requirements) > 0) {
		return nil, errContentNotRetained
	}
	return selected, nil
}

func (p *keyRestoration) markRunsIncomplete() {
	for _, requirement := range p.requirements {
		requirement.isIncomplete.Store(true)
	}
}

// checkInnerRuns marks the runs as incomplete that need other content than the outermost one, which got selected.
func (p *keyRestoration) checkInnerRuns(selected VersionEntry) (err error) {
	for _, requirement := range p.requirements {
		if !selected.mayHoldFile(requirement.file) {
			requirement.isIncomplete.Store(true)
			err = errManifestsDisagree
		}
	}
	return err
}
