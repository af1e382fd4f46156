package namespace

import (
	"errors"
	"reflect"
	"slices"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// isValidKey reports whether the store could hold key.
func isValidKey(key string) bool { return (len(key) <= objectio.MaxKeyBytes) && utf8.ValidString(key) }

// runState describes the manifest key of one prefix.
type runState struct {
	// manifest is zero if the key is absent or outside the grants.
	manifest objectio.ObjectInfo
	// class is undecided if isDenied is set, or if the caller has not asked for the reads that decide it.
	class runs.ManifestClass
	// run is set if the class is that of a run.
	run *runs.StoredRun
	// isDenied means that the grants omit the key, which may be absent, or a file that decides its class.
	isDenied bool
}

// showsDirectory reports whether the manifest, as a run or as a plain object, makes its prefix a directory.
func (s runState) showsDirectory() bool {
	mayBeRun := s.class.IsRun() || (s.class == runs.ManifestUndecided)
	return (s.manifest.Version != 0) && (mayBeRun || isPlainObject(s.manifest))
}

// runFinder is findRunState or findDirectoryState.
type runFinder func(prefix string, required freshness) (runState, error)

// findRun returns the run whose manifest was current at prefix in an observation that satisfies required, or nil.
func (n *Namespace) findRun(prefix string, required freshness) (*runs.StoredRun, error) {
	state, err := n.findRunState(prefix, required)
	return state.run, err
}

// findRunState waits for the class, which may need the content of a copy's files.
func (n *Namespace) findRunState(prefix string, required freshness) (runState, error) {
	return n.classifyPrefix(prefix, required, true)
}

// findDirectoryState suffices for showsDirectory and for the Entry of the prefix, and reads no file.
func (n *Namespace) findDirectoryState(prefix string, required freshness) (runState, error) {
	return n.classifyPrefix(prefix, required, false)
}

func (n *Namespace) classifyPrefix(prefix string, required freshness, readsContent bool) (runState, error) {
	for ; ; required = requirePresentState() {
		state, err := n.findManifest(prefix, required)
		isSufficient := !readsContent && isPlainObject(state.manifest)
		if (err != nil) || state.isDenied || (state.class != runs.ManifestUndecided) || isSufficient {
			return state, err
		}
		state, err = n.checkManifest(state.manifest, required, readsContent)
		if !errors.Is(err, runs.ErrManifestReplaced) {
			return state, err
		}
	}
}

// findManifest sets the class only if the lookup decides it.
func (n *Namespace) findManifest(prefix string, required freshness) (runState, error) {
	if !isValidKey(prefix + runs.ManifestName) {
		return runState{class: runs.ManifestOrdinaryFile}, nil
	}
	return n.currentManifests.observe(prefix, required, n.newManifestLoader(prefix))
}

func (n *Namespace) prefetchManifest(prefix string, required freshness) {
	_, isObserved := n.currentManifests.findLatest(prefix, required)
	if !isObserved && isValidKey(prefix+runs.ManifestName) {
		n.currentManifests.prefetch(prefix, required, n.newManifestLoader(prefix))
	}
}

// refreshManifest prepares the calls of findManifest with allowAge(maxAge, kernelTimeout).
func (n *Namespace) refreshManifest(prefix string, maxAge, kernelTimeout time.Duration) {
	if !isValidKey(prefix + runs.ManifestName) {
		return
	}
	// A lookup is cheap, so its refreshes outlast a reader's wait for data.
	const roundTripCount = 3
	isEqual := func(a, b runState) bool {
		return (a.isDenied == b.isDenied) && (a.class == b.class) && reflect.DeepEqual(a.manifest, b.manifest)
	}
	n.currentManifests.refreshAhead(prefix, refreshPlan[runState]{
		maxAge: maxAge, kernelTimeout: kernelTimeout, countPerUse: maxRefreshCount, roundTripCount: roundTripCount,
		load: n.newManifestLoader(prefix), isEqual: isEqual,
	})
}

func (n *Namespace) newManifestLoader(prefix string) func() (runState, error) {
	return func() (runState, error) {
		key := prefix + runs.ManifestName
		object, err := n.objects.LookUpObject(n.ctx, "stat", n.bucket, key)
		switch {
		case errors.Is(err, objectio.ErrNotFound):
			return runState{class: runs.ManifestOrdinaryFile}, nil
		case errors.Is(err, objectio.ErrPermissionDenied):
			return runState{isDenied: true}, nil
		case err != nil:
			return runState{}, err
		}
		manifest, err := objectio.NewObjectInfo(n.bucket, key, object)
		return newRunState(n.runs.NewManifestCheck(), manifest, runs.GetManifestOrigin(manifest).GetClass()), err
	}
}

func newRunState(checker *runs.ManifestCheck, manifest objectio.ObjectInfo, class runs.ManifestClass) runState {
	state := runState{manifest: manifest, class: class}
	if class.IsRun() {
		state.run = checker.NewStoredRun(manifest)
	}
	return state
}

// findEnclosingStates returns the states of the prefixes that begin path and have at least minLength bytes,
// the outermost first.
func (n *Namespace) findEnclosingStates(
	find runFinder, path string, minLength int, required freshness,
) ([]runState, error) {
	prefixes := slices.Collect(runfence.ListDirectories(path))
	prefixes = slices.DeleteFunc(prefixes, func(prefix string) bool { return len(prefix) < minLength })
	states := make([]runState, len(prefixes))
	var group errgroup.Group
	for index, prefix := range prefixes {
		// Each element of a path repeats this for its ancestors.
		latest, isObserved := n.currentManifests.findLatest(prefix, required)
		if isObserved && (latest.class != runs.ManifestUndecided) {
			states[index] = latest
			continue
		}
		group.Go(func() (err error) {
			states[index], err = find(prefix, required)
			return err
		})
	}
	return states, group.Wait()
}

// findEnclosingRuns returns the runs of findEnclosingStates.
func (n *Namespace) findEnclosingRuns(path string, minLength int, required freshness) ([]*runs.StoredRun, error) {
	states, err := n.findEnclosingStates(n.findRunState, path, minLength, required)
	var found []*runs.StoredRun
	for _, state := range states {
		if state.run != nil {
			found = append(found, state.run)
		}
	}
	return found, err
}

// convertRunError returns ErrStale for the ErrVersionChanged of a run that is no longer current.
func (n *Namespace) convertRunError(run *runs.StoredRun, err error) error {
	if !errors.Is(err, objectio.ErrVersionChanged) {
		return err
	}
	current, findErr := n.findManifest(getRunPrefix(run), requirePresentState())
	if (findErr == nil) && (current.manifest.Version != run.GetManifestInfo().Version) {
		return ErrStale
	}
	return err
}

func getRunPrefix(run *runs.StoredRun) string {
	key := run.GetManifestInfo().Key
	return key[:len(key)-len(runs.ManifestName)]
}

// getRunID returns the ID of the run's own directory.
func getRunID(run *runs.StoredRun) ID {
	manifest := run.GetManifestInfo()
	return ID{Path: getRunPrefix(run), Version: manifest.Version, ManifestKey: manifest.Key}
}
