package namespace

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// LookUp resolves a name in a directory, or fails with fs.ErrNotExist. The directory's own run has precedence,
// then the other current runs from the outermost on, then a subdirectory, and then a plain object.
func (n *Namespace) LookUp(parent Entry, name string) (Entry, error) {
	entry, err := n.lookUpEntry(parent, name)
	if (err == nil) && !entry.IsPermanent {
		err = n.pinOwnRun(parent)
	}
	if err == nil {
		err = n.assignView(parent, &entry)
	}
	if (err == nil) && (parent.run == nil) && (entry.run != nil) {
		n.prepareNextLookups(parent, entry.run)
	}
	return entry, err
}

// prepareNextLookups follows a lookup that has entered run from outside. Each absolute path of its reader repeats
// that lookup and those of the directories above it, once the kernel's entries have expired.
func (n *Namespace) prepareNextLookups(parent Entry, run *runs.StoredRun) {
	manifestKey := run.GetManifestInfo().Key
	n.recordEvidence(manifestKey)
	for prefix := range runfence.ListDirectories(manifestKey) {
		n.refreshManifest(prefix, maxNameAge, GetKernelTimeout(parent))
	}
}

// prefetchDirectory sends the lookups of the manifests that decide a name in parent together.
func (n *Namespace) prefetchDirectory(parent Entry, name string, required freshness) {
	prefix := parent.ID.Path + name + "/"
	deepestKey := n.evidenceKeys.getHint(prefix)
	if !runfence.IsManifestKey(deepestKey) {
		if n.views.hasPin(parent) {
			// The name probably belongs to that run.
			return
		}
		deepestKey = prefix
	}
	for directory := range runfence.ListDirectories(deepestKey) {
		n.prefetchManifest(directory, required)
	}
}

func (n *Namespace) lookUpEntry(parent Entry, name string) (Entry, error) {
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
	sinceStart := requirePresentState()
	entry, err := n.lookUpRecentEntry(parent, name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrStale) {
		// The commit of an enclosing run may have hidden a plain object from the first try.
		return n.lookUpCurrentEntry(parent, name, requirePresentState(), sinceStart)
	}
	return entry, err
}

// lookUpRecentEntry is lookUpCurrentEntry for the oldest observations that its result permits.
func (n *Namespace) lookUpRecentEntry(parent Entry, name string) (Entry, error) {
	required := allowAge(maxNameAge, GetKernelTimeout(parent))
	if parent.run == nil {
		n.prefetchDirectory(parent, name, required)
	}
	return n.lookUpCurrentEntry(parent, name, required, required)
}

// lookUpCurrentEntry applies requiredOfLayers to the observations of the enclosing runs, and required to the others.
func (n *Namespace) lookUpCurrentEntry(
	parent Entry, name string, requiredOfLayers, required freshness,
) (Entry, error) {
	layers, err := n.loadLayers(parent, requiredOfLayers)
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
	if n.unshadowedKeys.getHint(key) {
		entry, err := n.lookUpKey(key, false, required)
		if !errors.Is(err, fs.ErrNotExist) {
			return entry, err
		}
	}
	exclusiveLayers, err := n.loadExclusiveLayer(parent, key+"/", MaxKernelTimeout)
	if err != nil {
		return Entry{}, err
	}
	entry, err := n.lookUpKey(key, len(exclusiveLayers) == 0, required)
	if err == nil {
		n.unshadowedKeys.setHint(key, entry.Mode.IsRegular())
	}
	return entry, err
}

// lookUpKey resolves a name that no enclosing run has. A run or an object of that name needs no probe.
func (n *Namespace) lookUpKey(key string, mayProbe bool, required freshness) (Entry, error) {
	directory, err := n.lookUpDirectory(key+"/", mayProbe, required)
	if errors.Is(err, fs.ErrNotExist) {
		return n.lookUpPlainFile(key, required)
	}
	return directory, err
}

// loadLayers returns the layer of the directory's own run, and those of the other runs that enclose it now.
// It omits those above its own run, whose commit replaces the Entry of an ancestor.
func (n *Namespace) loadLayers(directory Entry, required freshness) ([]layer, error) {
	enclosingRuns, err := n.findEnclosingRuns(directory.ID.Path, getMinNestedLength(directory), required)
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
	return layers, n.views.pinLayers(directory, layers)
}

// getMinNestedLength returns a lower bound of the prefixes of the runs that are nested in that of directory.
func getMinNestedLength(directory Entry) int {
	if directory.run == nil {
		return 0
	}
	return len(getRunPrefix(directory.run)) + 1
}

// lookUpPlainFile keeps the version open for a moment, so that an open that follows cannot miss it.
func (n *Namespace) lookUpPlainFile(key string, required freshness) (Entry, error) {
	reader, err := n.objects.Get(n.ctx, n.bucket, key, objectio.GetOptions{})
	if isAbsent(err) {
		return Entry{}, fs.ErrNotExist
	}
	if err != nil {
		return Entry{}, err
	}
	if !isPlainObject(reader.Info()) {
		_ = reader.Close()
		return Entry{}, cmp.Or(n.confirmHidden(key, required), fs.ErrNotExist)
	}
	entry := newPlainFile(reader.Info())
	n.addIdleReader(entry, reader)
	return entry, nil
}

// lookUpDirectory resolves a prefix that no enclosing run lists. Without mayProbe, it finds only one with a manifest.
// The directory of a copy belongs to no run, so its Entry needs no read of any file. It shows the run as a layer.
func (n *Namespace) lookUpDirectory(prefix string, mayProbe bool, required freshness) (Entry, error) {
	if !isValidKey(prefix) {
		return Entry{}, fs.ErrNotExist
	}
	state, err := n.findDirectoryState(prefix, required)
	isVisible := false
	if (err == nil) && !state.showsDirectory() && mayProbe {
		isVisible, err = n.observeVisibility(prefix, required)
	}
	if (err == nil) && !state.showsDirectory() {
		// The probe may have observed a commit.
		state, err = n.findDirectoryState(prefix, required)
	}
	switch {
	case err != nil:
		return Entry{}, err
	case state.class == runs.ManifestCommittedRun:
		committedAt := state.manifest.ModifiedAt
		return Entry{ID: getRunID(state.run), Mode: defaultDirectoryMode, ModifiedAt: committedAt, run: state.run}, nil
	case isVisible || state.showsDirectory():
		return Entry{ID: ID{Path: prefix}, Mode: defaultDirectoryMode, ModifiedAt: n.root.ModifiedAt}, nil
	}
	return Entry{}, fs.ErrNotExist
}
