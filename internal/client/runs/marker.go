package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// The search for the marker polls, since network file systems report no events. It lists directories, because NFS
// caches the absence of a name. It spends at most one part in markerIdleFactor of its time on each kind of search.
const (
	markerPollInterval = 25 * time.Millisecond
	markerIdleFactor   = 10
)

const finalErrorAdvice = "publish the complete directory to the same prefix, which continues the upload"

// These errors are final, because the path may now hold another run.
var (
	errMarkerRemoved = fmt.Errorf("%w: the marker was removed before the commit; %s",
		objectio.ErrFileChanged, finalErrorAdvice)
	errDirectoryReplaced = fmt.Errorf("%w: another directory has taken the path before the commit; %s",
		objectio.ErrFileChanged, finalErrorAdvice)
)

// errDirectoryEmpty is retried, because the mount point of a share that is not mounted looks the same.
var errDirectoryEmpty = fmt.Errorf("%w: the directory is empty and on another device, so it may not be mounted",
	objectio.ErrFileChanged)

// markerMonitor looks for an entry that matches globs and is no directory, and for the signs that the next run has
// taken the path. It runs for the whole call, so that no upload or outage hides either. Exclusions do not apply to it.
type markerMonitor struct {
	run   localRun
	globs globSet
	// waitContext ends with the call, once the marker has been seen, and at a final error.
	waitContext context.Context
	endWait     context.CancelFunc
	pollers     sync.WaitGroup

	mutex sync.Mutex
	// markerPath is the local path at which a marker was last seen, or "".
	markerPath string
	// isMarkerRemoved is set while the latest event of markerPath is its removal.
	isMarkerRemoved bool
	// watch covers only the top directory, since the watches of a user are limited.
	watch localfile.DirectoryWatch
	// identity is that of the directory. Another one may take its place until it has had an entry.
	identity      localfile.DirectoryIdentity
	hasHadEntries bool
	finalErr      error
}

// startMarkerMonitor returns after the first search. It fails if the directory cannot be read.
func startMarkerMonitor(ctx context.Context, run localRun, glob string) (*markerMonitor, error) {
	globs, err := parseGlobs([]string{glob})
	if err != nil {
		return nil, err
	}
	m := &markerMonitor{run: run, globs: globs}
	m.waitContext, m.endWait = context.WithCancel(ctx)
	err = m.checkDirectory()
	if err != nil {
		m.stopMonitor()
		return nil, err
	}
	m.searchOnce(true)
	for _, isRecursive := range []bool{false, true} {
		m.pollers.Go(func() { m.pollMarker(isRecursive) })
	}
	return m, nil
}

func (m *markerMonitor) stopMonitor() {
	m.endWait()
	m.pollers.Wait()
	m.watch.Close()
}

func (m *markerMonitor) pollMarker(isRecursive bool) {
	var previousDuration time.Duration
	for delay := markerPollInterval; async.Sleep(m.waitContext, delay) == nil; {
		startTime := time.Now()
		if !isRecursive {
			_ = m.checkDirectory() // It keeps a final error, and the next scan reports any other.
		}
		m.searchOnce(isRecursive)
		// One stall of the process must not delay the next search tenfold.
		duration := time.Since(startTime)
		delay = max(markerPollInterval, markerIdleFactor*min(duration, previousDuration))
		previousDuration = duration
	}
}

func (m *markerMonitor) searchOnce(isRecursive bool) {
	markerPath, _ := m.findMarker(m.waitContext, "", isRecursive)
	if markerPath != "" {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.recordMarker(markerPath)
	}
}

// recordMarker requires the mutex.
func (m *markerMonitor) recordMarker(markerPath string) {
	m.markerPath = markerPath
	m.isMarkerRemoved = false
	m.endWait()
}

func (m *markerMonitor) getMarkerPath() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.markerPath
}

func (m *markerMonitor) hasSeenMarker() bool { return m.getMarkerPath() != "" }

// hasIdentity reports whether checkDirectory would detect another directory at the path.
func (m *markerMonitor) hasIdentity() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.identity.IsKnown()
}

// findMarker searches the directory at parentPath and, if isRecursive is set, those below it.
// Without a marker, it returns "" and the first error that an outage may explain.
func (m *markerMonitor) findMarker(ctx context.Context, parentPath string, isRecursive bool) (string, error) {
	entries, firstErr := os.ReadDir(m.run.getDirectoryPath(parentPath))
	if !isSourceOutage(firstErr) {
		firstErr = nil
	}
	for _, entry := range entries {
		localPath := path.Join(parentPath, entry.Name())
		if !entry.IsDir() && m.globs.matchesPath(localPath, false) {
			return localPath, nil
		}
		if !entry.IsDir() || !isRecursive || (ctx.Err() != nil) || !m.globs.mayMatchBelow(localPath) {
			continue
		}
		markerPath, err := m.findMarker(ctx, localPath, true)
		if markerPath != "" {
			return markerPath, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return "", cmp.Or(objectio.ConvertLocalError(ctx, ctx.Err()), firstErr)
}

// confirmMarker follows the end of waitContext. It fails unless the run's directory is at its path, with a marker.
func (m *markerMonitor) confirmMarker(ctx context.Context) (markerPath string, _ fs.FileInfo, _ error) {
	markerPath = m.getMarkerPath()
	info, err := os.Lstat(m.run.getFullPath(markerPath))
	if (err != nil) || info.IsDir() {
		markerPath, err = m.findMarker(ctx, "", true)
	}
	if (markerPath != "") && ((info == nil) || info.IsDir()) {
		info, err = os.Lstat(m.run.getFullPath(markerPath))
	}
	// An unavailable directory explains the absence of the marker, so this comes last.
	err = cmp.Or(m.checkDirectory(), err)
	if (err == nil) && (markerPath == "") {
		err = errMarkerRemoved
	}
	return markerPath, info, err
}

// checkDirectory fails unless the path names the run's directory, as far as its identity and its events show.
func (m *markerMonitor) checkDirectory() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The polls replace the events that are lost.
	_ = m.watch.ReadChanges(m.observeChange)
	if m.finalErr != nil {
		return m.finalErr
	}
	directoryPath := m.run.getDirectoryPath("")
	hasEntries, err := hasDirectoryEntries(directoryPath)
	if err != nil {
		return err
	}
	identity, err := localfile.ReadDirectoryIdentity(directoryPath)
	switch {
	case err != nil:
		return err
	case m.hasHadEntries && !hasEntries && (identity.Device != m.identity.Device):
		return errDirectoryEmpty
	case m.hasHadEntries && identity.DiffersFrom(m.identity):
		m.failMonitor(errDirectoryReplaced)
	case identity != m.identity:
		m.identity = identity
		m.watch.AddDirectory(directoryPath, "")
	}
	m.hasHadEntries = m.hasHadEntries || hasEntries
	return m.finalErr
}

func hasDirectoryEntries(directoryPath string) (bool, error) {
	directory, err := os.Open(directoryPath)
	if err != nil {
		return false, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(1)
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return len(names) > 0, err
}

// observeChange detects a marker that no poll has seen, and a run that has begun after its removal.
func (m *markerMonitor) observeChange(change localfile.DirectoryChange) {
	m.hasHadEntries = true
	isMarker := !change.IsDirectory && m.globs.matchesPath(change.Name, false)
	switch {
	case isMarker && !change.IsRemoval:
		m.recordMarker(change.Name)
	case isMarker && (change.Name == m.markerPath):
		m.isMarkerRemoved = true
	case m.isMarkerRemoved && !change.IsRemoval && m.run.isSelected("", change.Name, change.IsDirectory):
		m.failMonitor(errMarkerRemoved)
	}
}

// failMonitor requires the mutex.
func (m *markerMonitor) failMonitor(err error) {
	m.finalErr = cmp.Or(m.finalErr, err)
	m.endWait()
}
