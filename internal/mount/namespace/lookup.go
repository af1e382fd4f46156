package namespace

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// firstProbePageSize suffices for most directories, since their first key is plain or belongs to a committed run.
const firstProbePageSize = 4

// LookUp resolves a name in a directory, or fails with fs.ErrNotExist. The directory's own run has precedence,
// then the other current runs from the outermost on, then a subdirectory, and then a plain object.
func (n *Namespace) LookUp(parent Entry, name string) (Entry, error) {
	if parent.run != nil {
		entry, isFound, err := n.lookUpOwnEntry(parent, name)
		if err != nil {
			return Entry{}, err
		}
		if isFound {
			entry.IsPermanent = true
			return entry, nil
		}
	}
	startTime := time.Now()
	entry, err := n.lookUpCurrentEntry(parent, name, startTime.Add(-MaxObservationAge))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrStale) {
		return n.lookUpCurrentEntry(parent, name, startTime)
	}
	return entry, err
}

// lookUpCurrentEntry uses no observation from before minTime.
func (n *Namespace) lookUpCurrentEntry(parent Entry, name string, minTime time.Time) (Entry, error) {
	layers, err := n.loadLayers(parent, minTime)
	if err != nil {
		return Entry{}, err
	}
	for _, l := range layers {
		child, isFound := l.findChild(name)
		switch {
		case isFound:
			return l.newEntry(child), nil
		case l.isManifestName(name):
			return newPlainFile(l.tree.run.GetManifestInfo()), nil
		case l.ownsName(name):
			return Entry{}, fs.ErrNotExist
		}
	}
	key := parent.ID.Path + name
	if !isValidKey(key) {
		return Entry{}, fs.ErrNotExist
	}
	exclusiveLayers, err := n.loadExclusiveLayer(parent, key+"/")
	if err != nil {
		return Entry{}, err
	}
	// The segment spares a probe. A run or an object of that name needs only a lookup, and so appears at once.
	directory, err := n.lookUpDirectory(key+"/", len(exclusiveLayers) == 0, minTime)
	if errors.Is(err, fs.ErrNotExist) {
		return n.lookUpPlainFile(key)
	}
	return directory, err
}

// loadLayers returns the layer of the directory's own run, and those of the other runs that enclose it now.
// It omits those above its own run, whose commit replaces the Entry of an ancestor.
func (n *Namespace) loadLayers(directory Entry, minTime time.Time) ([]layer, error) {
	enclosingRuns, err := n.findEnclosingRuns(directory.ID.Path, getMinNestedLength(directory), minTime)
	if err != nil {
		return nil, err
	}
	if directory.run != nil {
		enclosingRuns = append([]*runs.StoredRun{directory.run}, enclosingRuns...)
	}
	layers := make([]layer, len(enclosingRuns))
	for index, run := range enclosingRuns {
		t, err := n.loadTree(run)
		if err != nil {
			return nil, err
		}
		layers[index] = t.getLayer(directory.ID.Path)
	}
	return layers, nil
}

// getMinNestedLength returns a lower bound of the prefixes of the runs that are nested in that of directory.
func getMinNestedLength(directory Entry) int {
	if directory.run == nil {
		return 0
	}
	return len(getRunPrefix(directory.run)) + 1
}

// lookUpPlainFile keeps the version open for a moment, so that an open that follows cannot miss it.
func (n *Namespace) lookUpPlainFile(key string) (Entry, error) {
	reader, err := n.objects.Get(n.ctx, n.bucket, key, objectio.GetOptions{})
	if isAbsent(err) {
		return Entry{}, fs.ErrNotExist
	}
	if err != nil {
		return Entry{}, err
	}
	if !isPlainObject(reader.Info()) {
		_ = reader.Close()
		return Entry{}, fs.ErrNotExist
	}
	entry := newPlainFile(reader.Info())
	n.addIdleReader(entry, reader)
	return entry, nil
}

// lookUpDirectory resolves a prefix that no enclosing run lists. Without mayProbe, it finds only a run.
func (n *Namespace) lookUpDirectory(prefix string, mayProbe bool, minTime time.Time) (Entry, error) {
	if !isValidKey(prefix) {
		return Entry{}, fs.ErrNotExist
	}
	run, err := n.findRun(prefix, minTime)
	isVisible := false
	if (err == nil) && (run == nil) && mayProbe {
		isVisible, err = n.visibleDirectories.observe(prefix, minTime, func() (bool, error) {
			return n.probeDirectory(prefix)
		})
	}
	if (err == nil) && (run == nil) {
		// The probe may have observed a commit.
		run, err = n.findRun(prefix, minTime)
	}
	switch {
	case err != nil:
		return Entry{}, err
	case run != nil:
		committedAt := run.GetManifestInfo().ModifiedAt
		return Entry{ID: getRunID(run), Mode: defaultDirectoryMode, ModifiedAt: committedAt, run: run}, nil
	case isVisible:
		return Entry{ID: ID{Path: prefix}, Mode: defaultDirectoryMode, ModifiedAt: n.root.ModifiedAt}, nil
	}
	return Entry{}, fs.ErrNotExist
}

// probeDirectory reports whether a plain object or another prefix's run is below prefix. It stops with false
// at a run of prefix itself, whose directory must not outlast it. It lists all keys of an unfinished publish.
func (n *Namespace) probeDirectory(prefix string) (isVisible bool, _ error) {
	options := objectio.ListOptions{Prefix: prefix, Limit: firstProbePageSize}
	for {
		page, err := n.objects.ListPage(n.ctx, n.bucket, options)
		if isAbsent(err) {
			return false, nil
		}
		if (err != nil) || (len(page.Entries) == 0) {
			return false, err
		}
		hasPlainObject := slices.ContainsFunc(page.Entries, func(entry objectio.ListEntry) bool {
			return isPlainObject(entry.ObjectInfo)
		})
		if hasPlainObject {
			return true, nil
		}
		run, err := n.findListedRun(prefix, page.Entries)
		if run != nil {
			return getRunPrefix(run) != prefix, nil
		}
		if (err != nil) || !page.IsTruncated {
			return false, err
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
