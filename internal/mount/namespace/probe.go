package namespace

import (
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
		run, err := n.findRun(strings.TrimSuffix(key, runs.ManifestName), time.Now())
		return run != nil, err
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
		run, err := n.findListedRun(prefix, page.Entries)
		if (run != nil) && (getRunPrefix(run) != prefix) {
			return run.GetManifestInfo().Key, nil
		}
		if (run != nil) || (err != nil) || !page.IsTruncated {
			return "", err
		}
		options.StartAfter = page.Entries[len(page.Entries)-1].Key
		options.Limit = objectio.MaxPageSize
	}
}

// findListedRun returns a run at or below prefix whose manifest is among entries, or nil.
// It also tries the manifests above the first entry, which may be listed only many pages later.
func (n *Namespace) findListedRun(prefix string, entries []objectio.ListEntry) (*runs.StoredRun, error) {
	minTime := time.Now()
	for index, entry := range entries {
		if (index > 0) && !runfence.IsManifestKey(entry.Key) {
			continue
		}
		found, err := n.findEnclosingRuns(entry.Key, len(prefix), minTime)
		if err != nil {
			return nil, err
		}
		if len(found) > 0 {
			return found[0], nil
		}
	}
	return nil, nil
}
