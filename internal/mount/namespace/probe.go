package namespace

import (
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// firstProbePageSize suffices for most directories, since their first key is plain or belongs to a committed run.
const firstProbePageSize = 4

// checkVisibility reports whether a plain object or another prefix's run is below prefix.
// It also reports true for an object that may belong to a run, so that the call that reaches it fails.
// It may report false if prefix has a run itself, whose directory must not outlast it.
func (n *Namespace) checkVisibility(prefix string) (bool, error) {
	evidenceKey := n.evidenceKeys.getHint(prefix)
	isVisible, err := n.checkEvidence(prefix, evidenceKey)
	if (err == nil) && !isVisible {
		evidenceKey, err = n.probeDirectory(prefix)
	}
	if (err != nil) || (evidenceKey == "") {
		return false, err
	}
	for directory := range runfence.ListDirectories(evidenceKey) {
		n.evidenceKeys.setHint(directory, evidenceKey)
	}
	return true, nil
}

// checkEvidence reports whether key, which may be empty, still makes prefix visible.
func (n *Namespace) checkEvidence(prefix, key string) (bool, error) {
	if (key == "") || (key == prefix+runs.ManifestName) {
		return false, nil
	}
	if runfence.IsManifestKey(key) {
		state, err := n.findDirectoryState(strings.TrimSuffix(key, runs.ManifestName), time.Now())
		return state.showsDirectory(), err
	}
	info, err := n.objects.Stat(n.ctx, n.bucket, key)
	if isAbsent(err) {
		return false, nil
	}
	return (err == nil) && isPlainObject(info), err
}

// probeDirectory returns a key that makes prefix visible, or "". It lists all keys of an unfinished publish.
func (n *Namespace) probeDirectory(prefix string) (evidenceKey string, _ error) {
	options := objectio.ListOptions{Prefix: prefix, Limit: firstProbePageSize}
	for {
		page, err := n.objects.ListPage(n.ctx, n.bucket, options)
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
		undecidedKey, err := n.findUndecidedKey(prefix, page.Entries)
		if (undecidedKey != "") || (err != nil) || !page.IsTruncated {
			return undecidedKey, err
		}
		options.StartAfter = page.Entries[len(page.Entries)-1].Key
		options.Limit = objectio.MaxPageSize
	}
}

// findListedRun returns the manifest key of a run at or below prefix that is among entries, or "".
// It also tries the manifests above the first entry, which may be listed only many pages later.
func (n *Namespace) findListedRun(prefix string, entries []objectio.ListEntry) (string, error) {
	minTime := time.Now()
	for index, entry := range entries {
		if (index > 0) && !runfence.IsManifestKey(entry.Key) {
			continue
		}
		states, err := findEnclosingStates(n.findDirectoryState, entry.Key, len(prefix), minTime)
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
func (n *Namespace) findUndecidedKey(prefix string, entries []objectio.ListEntry) (string, error) {
	minTime := time.Now().Add(-MaxObservationAge)
	own, err := n.findManifest(prefix, minTime)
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
		err := n.confirmHidden(checkedPath, minTime)
		if errors.Is(err, errRunUndecided) {
			return entry.Key, nil
		}
		if err != nil {
			return "", err
		}
	}
	return "", nil
}
