package namespace

import (
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// view implements rule 4 for the names that a directory's own run does not list. A directory has the view of
// its parent, until the run that this view has pinned at the directory's own prefix is no longer current.
type view struct {
	// parent, which is nil for the view of the root, holds the pins of the prefixes that are shorter than prefix.
	parent *view
	prefix string
	number uint64
	// pins is keyed by the prefix of a run. It is guarded by viewTable.mutex.
	pins map[string]*runPin
}

// runPin is the first run that a view has shown at a prefix.
type runPin struct {
	// checksum is that of the manifest, which an undelete keeps.
	checksum objectio.Checksum
	// successor is the view that a lookup of the prefix now yields, or nil for the pin's own.
	successor *view
}

type viewTable struct {
	mutex      sync.Mutex
	lastNumber uint64
}

func (p *runPin) matchesRun(run *runs.StoredRun) bool {
	return (run != nil) && (run.GetManifestInfo().Checksum == p.checksum)
}

func newView(parent *view, prefix string, number uint64) *view {
	return &view{parent: parent, prefix: prefix, number: number, pins: map[string]*runPin{}}
}

// findOwner returns the view that holds the pin of prefix.
func (v *view) findOwner(prefix string) *view {
	for len(prefix) < len(v.prefix) {
		v = v.parent
	}
	return v
}

// pinOwnRun must follow the lookup of an entry that the run of directory does not list. It fails with ErrStale
// unless that run is still current, since the entry could otherwise belong to its replacement.
func (n *Namespace) pinOwnRun(directory Entry) error {
	if directory.run == nil {
		return nil
	}
	prefix := getRunPrefix(directory.run)
	current, err := n.findRun(prefix, requirePresentState())
	if err != nil {
		return err
	}
	pin := &runPin{checksum: directory.run.GetManifestInfo().Checksum}
	if !pin.matchesRun(current) {
		return ErrStale
	}
	n.views.mutex.Lock()
	defer n.views.mutex.Unlock()
	pins := directory.view.findOwner(prefix).pins
	if pins[prefix] == nil {
		pins[prefix] = pin
	}
	if !pins[prefix].matchesRun(current) {
		return ErrStale
	}
	return nil
}

// pinLayers pins the other runs that list directory, and fails with ErrStale unless layers include every pinned one.
func (t *viewTable) pinLayers(directory Entry, layers []layer) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for prefix := range runfence.ListDirectories(directory.ID.Path) {
		if len(prefix) < getMinNestedLength(directory) {
			continue
		}
		owner := directory.view.findOwner(prefix)
		index := slices.IndexFunc(layers, func(l layer) bool { return getRunPrefix(l.tree.run) == prefix })
		pin := owner.pins[prefix]
		switch {
		case pin != nil:
			if (index < 0) || !pin.matchesRun(layers[index].tree.run) {
				return ErrStale
			}
		case (index >= 0) && (layers[index].tree.directories[layers[index].localPath] != nil):
			owner.pins[prefix] = &runPin{checksum: layers[index].tree.run.GetManifestInfo().Checksum}
		}
	}
	return nil
}

// hasPin reports whether directory has shown a run whose prefix is at or above it.
func (t *viewTable) hasPin(directory Entry) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for prefix := range runfence.ListDirectories(directory.ID.Path) {
		if directory.view.findOwner(prefix).pins[prefix] != nil {
			return true
		}
	}
	return false
}

// findLatestView returns the view of prefix within parent, and its pin of prefix or nil. It first replaces
// the view whose pin is stalePin, which may be nil.
func (t *viewTable) findLatestView(parent *view, prefix string, stalePin *runPin) (*view, *runPin) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	firstPin := parent.pins[prefix]
	if firstPin == nil {
		return parent, nil
	}
	latest := parent
	if firstPin.successor != nil {
		latest = firstPin.successor
	}
	if (stalePin != nil) && (latest.pins[prefix] == stalePin) {
		t.lastNumber++
		latest = newView(parent, prefix, t.lastNumber)
		firstPin.successor = latest
	}
	return latest, latest.pins[prefix]
}

// assignView completes an entry of parent. It needs a request only for a directory whose prefix has a pin.
func (n *Namespace) assignView(parent Entry, entry *Entry) error {
	if !entry.Mode.IsDir() {
		return nil
	}
	latest, pin := n.views.findLatestView(parent.view, entry.ID.Path, nil)
	if pin != nil {
		required := allowAge(maxNameAge, GetKernelTimeout(parent))
		state, err := n.findManifest(entry.ID.Path, required)
		// Another manifest needs no class, which may take a read of its files.
		if (err == nil) && (state.manifest.Checksum == pin.checksum) {
			state, err = n.findRunState(entry.ID.Path, required)
		}
		if err != nil {
			return err
		}
		if !pin.matchesRun(state.run) {
			latest, _ = n.views.findLatestView(parent.view, entry.ID.Path, pin)
		}
	}
	entry.view = latest
	entry.ID.ViewNumber = latest.number
	return nil
}
