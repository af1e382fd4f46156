package namespace

import (
	"errors"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

const (
	// maxCopyCheckWait bounds the wait for the check of a copied manifest, whose files are plain objects meanwhile.
	maxCopyCheckWait = 2 * time.Second
	// An incomplete copy is checked again after copyCheckPauseFactor times the duration of the previous check.
	copyCheckPauseFactor  = 4
	maxManifestCheckCount = 100_000
)

// isValidKey reports whether the store could hold key.
func isValidKey(key string) bool { return (len(key) <= objectio.MaxKeyBytes) && utf8.ValidString(key) }

// findRun returns the run whose manifest was current at prefix at some time after minTime, or nil.
func (n *Namespace) findRun(prefix string, minTime time.Time) (*runs.StoredRun, error) {
	key := prefix + runs.ManifestName
	if !isValidKey(key) {
		return nil, nil
	}
	return n.currentRuns.observe(prefix, minTime, func() (*runs.StoredRun, error) {
		object, err := n.objects.LookUpObject(n.ctx, "stat", n.bucket, key)
		if isAbsent(err) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		manifest, err := objectio.NewObjectInfo(n.bucket, key, object)
		if (err != nil) || !runs.MayBeRunManifest(manifest) {
			return nil, err
		}
		if object.GetIsRunCommit() {
			return n.runs.NewStoredRun(manifest), nil
		}
		return n.checkManifest(manifest)
	})
}

// findEnclosingRuns returns the runs whose prefixes begin path and have at least minLength bytes, the outermost first.
func (n *Namespace) findEnclosingRuns(path string, minLength int, minTime time.Time) ([]*runs.StoredRun, error) {
	prefixes := slices.Collect(runfence.ListDirectories(path))
	found := make([]*runs.StoredRun, len(prefixes))
	var group errgroup.Group
	for index, prefix := range prefixes {
		if len(prefix) >= minLength {
			group.Go(func() (err error) {
				found[index], err = n.findRun(prefix, minTime)
				return err
			})
		}
	}
	err := group.Wait()
	return slices.DeleteFunc(found, func(run *runs.StoredRun) bool { return run == nil }), err
}

// convertRunError returns ErrStale for the ErrVersionChanged of a run that is no longer current.
func (n *Namespace) convertRunError(run *runs.StoredRun, err error) error {
	if !errors.Is(err, objectio.ErrVersionChanged) {
		return err
	}
	current, findErr := n.findRun(getRunPrefix(run), time.Now())
	if (findErr == nil) && ((current == nil) || (getRunID(current) != getRunID(run))) {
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

// manifestCheckTable holds the latest check of each manifest that is a copy, or that precedes v0.5.0.
type manifestCheckTable struct {
	mutex sync.Mutex
	// checks is keyed by the manifest's key.
	checks map[string]*manifestCheck
}

// manifestCheck is one call of IsRunManifest.
type manifestCheck struct {
	version   uint64
	startedAt time.Time
	checker   *runs.ManifestCheck
	// done is closed once the following fields are set.
	done    chan struct{}
	run     *runs.StoredRun
	err     error
	retryAt time.Time
}

// checkManifest returns the run of manifest by the rules of a watch, or nil.
func (n *Namespace) checkManifest(manifest objectio.ObjectInfo) (*runs.StoredRun, error) {
	check := n.startManifestCheck(manifest)
	var timeout <-chan time.Time
	if !manifest.IsImmutable && !isClosed(check.done) {
		timeout = time.After(maxCopyCheckWait - time.Since(check.startedAt))
	}
	select {
	case <-check.done:
	case <-timeout:
		return nil, nil
	}
	if errors.Is(check.err, runs.ErrFileNotStored) || errors.Is(check.err, objectio.ErrPermissionDenied) {
		return nil, nil
	}
	return check.run, check.err
}

// startManifestCheck returns the previous check of manifest, unless that must be repeated.
func (n *Namespace) startManifestCheck(manifest objectio.ObjectInfo) *manifestCheck {
	table := &n.manifestChecks
	table.mutex.Lock()
	defer table.mutex.Unlock()
	check := &manifestCheck{
		version: manifest.Version, startedAt: time.Now(), checker: n.runs.NewManifestCheck(), done: make(chan struct{}),
	}
	previous := table.checks[manifest.Key]
	if (previous != nil) && (previous.version == manifest.Version) {
		if !isClosed(previous.done) || (previous.err == nil) || time.Now().Before(previous.retryAt) {
			return previous
		}
		check.checker = previous.checker
	}
	if (table.checks == nil) || (len(table.checks) >= maxManifestCheckCount) {
		table.checks = map[string]*manifestCheck{}
	}
	table.checks[manifest.Key] = check
	go func() {
		defer close(check.done)
		var isRun bool
		isRun, check.err = check.checker.IsRunManifest(n.ctx, manifest)
		if isRun {
			check.run = check.checker.NewStoredRun(manifest)
		}
		if errors.Is(check.err, runs.ErrFileNotStored) {
			check.retryAt = time.Now().Add(copyCheckPauseFactor * time.Since(check.startedAt))
		}
	}()
	return check
}
