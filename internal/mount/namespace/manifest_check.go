package namespace

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

const maxManifestCheckCount = 100_000

// manifestCheckTable holds the check of each manifest whose lookup does not decide its class.
type manifestCheckTable struct {
	mutex sync.Mutex
	// checks is keyed by the manifest's key.
	checks map[string]*manifestCheck
}

// manifestCheck belongs to one version of a manifest.
type manifestCheck struct {
	version uint64
	checker *runs.ManifestCheck
	// latest is nil, or the latest result. A copy that was complete stays a run, like a committed one.
	latest atomic.Pointer[runState]
	// withContent and withoutContent share the calls of checker.
	withContent, withoutContent observationCache[runState]
}

func (t *manifestCheckTable) findOrAdd(client *runs.Client, manifest objectio.ObjectInfo) *manifestCheck {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	check := t.checks[manifest.Key]
	if (check != nil) && (check.version == manifest.Version) {
		return check
	}
	if (t.checks == nil) || (len(t.checks) >= maxManifestCheckCount) {
		t.checks = map[string]*manifestCheck{}
	}
	check = &manifestCheck{version: manifest.Version, checker: client.NewManifestCheck()}
	t.checks[manifest.Key] = check
	return check
}

// checkManifest classifies manifest for as long as that takes. It may fail with runs.ErrManifestReplaced.
func (n *Namespace) checkManifest(
	manifest objectio.ObjectInfo, required freshness, readsContent bool,
) (runState, error) {
	check := n.manifestChecks.findOrAdd(n.runs, manifest)
	calls, classify := &check.withoutContent, check.checker.ClassifyWithoutContent
	if readsContent {
		calls, classify = &check.withContent, check.checker.ClassifyManifest
	}
	return calls.observe("", required, func() (runState, error) {
		latest := check.latest.Load()
		if (latest != nil) && (isFinalClass(latest.class) || (!readsContent && latest.showsDirectory())) {
			return *latest, nil
		}
		class, err := classify(n.ctx, manifest)
		if errors.Is(err, objectio.ErrPermissionDenied) {
			return runState{manifest: manifest, isDenied: true}, nil
		}
		if err != nil {
			return runState{}, err
		}
		state := newRunState(check.checker, manifest, class)
		if readsContent {
			check.latest.Store(&state)
		} else {
			check.latest.CompareAndSwap(latest, &state)
		}
		return state, nil
	})
}

func isFinalClass(class runs.ManifestClass) bool {
	return class.IsRun() || (class == runs.ManifestOrdinaryFile)
}

// errRunUndecided means that rule 1 cannot be applied. It is no ErrPermissionDenied, so that its cause is logged.
var errRunUndecided = errors.New("the access key cannot tell whether an immutable object belongs to a run")

// confirmHidden precedes the omission of an immutable object at or below path, which no known run lists.
// It fails with errRunUndecided if a manifest above path may list it.
func (n *Namespace) confirmHidden(path string, required freshness) error {
	for prefix := range runfence.ListDirectories(path) {
		state, err := n.findDirectoryState(prefix, required)
		isUndecided := state.isDenied
		if isUndecided && (state.manifest.Version == 0) {
			isUndecided, err = n.deniedManifests.observe(prefix, required, func() (bool, error) {
				return n.runs.MayHaveManifest(n.ctx, n.bucket, prefix+runs.ManifestName)
			})
		}
		if err != nil {
			return err
		}
		if isUndecided {
			return fmt.Errorf("%w: it needs a read grant on %q, and on the files of a copy",
				errRunUndecided, prefix+runs.ManifestName)
		}
	}
	return nil
}
