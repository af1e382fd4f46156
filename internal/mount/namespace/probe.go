package namespace

import (
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// firstProbePageSize suffices for most directories, since their first key is plain or belongs to a committed run.
const firstProbePageSize = 4

// observeVisibility reports whether a plain object or another prefix's run is below prefix.
// It also reports true for an object that may belong to a run, so that the call that reaches it fails.
// It may report false if prefix has a run itself, whose directory must not outlast it.
func (n *Namespace) observeVisibility(prefix string, required freshness) (bool, error) {
	evidenceKey := n.evidenceKeys.getHint(prefix)
	if runfence.IsManifestKey(evidenceKey) && (evidenceKey != prefix+runs.ManifestName) {
		state, err := n.findDirectoryState(strings.TrimSuffix(evidenceKey, runs.ManifestName), required)
		if err != nil {
			return false, err
		}
		if state.showsDirectory() {
			n.recordEvidence(evidenceKey)
			return true, nil
		}
	}
	return n.visibleDirectories.observe(prefix, required, func() (bool, error) {
		return n.checkVisibility(prefix, required)
	})
}

// checkVisibility is observeVisibility for the present state, and without the hint of a manifest.
// requiredOfGrants applies to the observations that show which manifests the access key may read.
func (n *Namespace) checkVisibility(prefix string, requiredOfGrants freshness) (bool, error) {
	evidenceKey := n.evidenceKeys.getHint(prefix)
	isVisible, err := n.checkPlainEvidence(evidenceKey)
	if (err == nil) && !isVisible {
		evidenceKey, err = n.probeDirectory(prefix, requiredOfGrants)
	}
	if (err != nil) || (evidenceKey == "") {
		return false, err
	}
	n.recordEvidence(evidenceKey)
	return true, nil
}

func (n *Namespace) recordEvidence(key string) {
	for directory := range runfence.ListDirectories(key) {
		n.evidenceKeys.setHint(directory, key)
	}
}

// checkPlainEvidence reports whether key, which may be empty, is a plain object other than a manifest.
func (n *Namespace) checkPlainEvidence(key string) (bool, error) {
	if (key == "") || runfence.IsManifestKey(key) {
		return false, nil
	}
	info, err := n.objects.Stat(n.ctx, n.bucket, key)
	if isAbsent(err) {
		return false, nil
	}
	return (err == nil) && isPlainObject(info), err
}

// probeDirectory returns a key that makes prefix visible, or "". It lists all keys of an unfinished publish.
func (n *Namespace) probeDirectory(prefix string, requiredOfGrants freshness) (evidenceKey string, _ error) {
	for startAfter := ""; ; {
		page, err := n.listProbePage(prefix, startAfter)
		if isAbsent(err) {
			return "", nil
		}
		if (err != nil) || (len(page.Entries) == 0) {
			return "", err
		}
		index := slices.IndexFunc(page.Entries, func(entry objectio.ListEntry) bool {
			return isPlainObject(entry.ObjectInfo)
		})
		if index >= 0 {
			return page.Entries[index].Key, nil
		}
		manifestKey, err := n.findListedRun(prefix, page.Entries)
		if (err != nil) || (manifestKey == prefix+runs.ManifestName) {
			return "", err
		}
		if manifestKey != "" {
			return manifestKey, nil
		}
		undecidedKey, err := n.findUndecidedKey(prefix, page.Entries, requiredOfGrants)
		if (undecidedKey != "") || (err != nil) || !page.IsTruncated {
			return undecidedKey, err
		}
		startAfter = page.Entries[len(page.Entries)-1].Key
	}
}

func (n *Namespace) listProbePage(prefix, startAfter string) (objectio.Page, error) {
	if startAfter == "" {
		return n.objects.ListPage(n.ctx, n.bucket, objectio.ListOptions{Prefix: prefix, Limit: firstProbePageSize})
	}
	options := objectio.BulkListOptions{Prefix: prefix, StartAfter: startAfter}
	return objectio.ListBulkPage(n.ctx, n.objects, n.bucket, options)
}

// findListedRun returns the manifest key of a run at or below prefix that is among entries, or "".
// It also tries the manifests above the first entry, which may be listed only many pages later.
func (n *Namespace) findListedRun(prefix string, entries []objectio.ListEntry) (string, error) {
	required := requirePresentState()
	for index, entry := range entries {
		if (index > 0) && !runfence.IsManifestKey(entry.Key) {
			continue
		}
		states, err := n.findEnclosingStates(n.findDirectoryState, entry.Key, len(prefix), required)
		if err != nil {
			return "", err
		}
		runIndex := slices.IndexFunc(states, runState.showsDirectory)
		if runIndex >= 0 {
			return states[runIndex].manifest.Key, nil
		}
	}
	return "", nil
}

// findUndecidedKey returns one of the immutable entries below prefix that confirmHidden refuses, or "".
func (n *Namespace) findUndecidedKey(prefix string, entries []objectio.ListEntry, required freshness) (string, error) {
	own, err := n.findManifest(prefix, required)
	if err != nil {
		return "", err
	}
	// The grant of the prefix covers every manifest below it, so one entry represents all.
	if !own.isDenied {
		entries = entries[:1]
	}
	for index, entry := range entries {
		if (index > 0) && (path.Dir(entry.Key) == path.Dir(entries[index-1].Key)) {
			continue
		}
		checkedPath := prefix
		if own.isDenied {
			checkedPath = entry.Key
		}
		err := n.confirmHidden(checkedPath, required)
		if errors.Is(err, errRunUndecided) {
			return entry.Key, nil
		}
		if err != nil {
			return "", err
		}
	}
	return "", nil
}
