package runs

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// Invariant: after scanUntilStable, the directory has held exactly the manifest at one instant between two scans.
//
// A scan is no snapshot, and neither is one listing. But a file or a directory that has the same state in two scans
// was unchanged from the conclusive time of the first state to the second one. Its reads and its second listing lie
// in that interval, and all intervals contain the start of the second scan.
//
// The entries that the run excludes also change the state of their directory. All such volatile directories are
// listed together before the second scan, which then provides the instant. See journal/stable-scans.md.

const (
	// maxScanCount bounds the scans of one scanUntilStable.
	maxScanCount = 8
	// A snapshot of the volatile directories is tried up to maxSnapshotCount times, within snapshotTimeout.
	maxSnapshotCount = 50
	snapshotTimeout  = 10 * time.Second
	// minLoggedCacheWait is the shortest wait for the caches of a file system that is logged.
	minLoggedCacheWait = 5 * time.Second
)

var errKeepsChanging = errors.New("it has changed again after each scan")

// fileComparer reads the files at the local paths of changes, and returns those that differ from the manifest.
type fileComparer func(_ context.Context, changes map[string]stateChange) ([]RunProblem, error)

// selectChangedFiles returns the elements of files that have a change.
func selectChangedFiles(files []ManifestFile, changes map[string]stateChange) (selected []*ManifestFile) {
	for index := range files {
		_, isChanged := changes[files[index].GetLocalPath()]
		if isChanged {
			selected = append(selected, &files[index])
		}
	}
	return selected
}

func (c *Client) logCacheWait(directory string, delay time.Duration) {
	if delay >= minLoggedCacheWait {
		c.objects.GetLogger().Warn("waiting until the caches of the file system have expired",
			"directory", directory, "delay", delay)
	}
}

// settleStates returns once a write to any scanned file or directory would change its state. It precedes the reads.
// A file that has changed meanwhile keeps its state, so that its read or the next scan detects that.
func (s *directoryScan) settleStates(ctx context.Context) error {
	var conclusiveAt time.Time
	addState := func(state localfile.State) {
		if !state.IsSettled() && !state.IsZero() && state.GetConclusiveTime().After(conclusiveAt) {
			conclusiveAt = state.GetConclusiveTime()
		}
	}
	for _, state := range s.states {
		addState(state)
	}
	for _, record := range s.directories {
		addState(record.state)
	}
	_ = async.Sleep(ctx, time.Until(conclusiveAt)) // forEachIndex reports the end of ctx.
	var reader localfile.StateReader
	err := forEachIndex(ctx, len(s.states), func(index int) {
		if !s.states[index].CanSettle() {
			return
		}
		current, err := reader.ReadNextState(s.getFullPath(s.getLocalPath(index)), s.states[index])
		if (err == nil) && !current.IsChangedSince(s.states[index]) {
			s.states[index] = current
		}
	})
	return objectio.ConvertLocalError(ctx, err)
}

// scanUntilStable returns no difference only if the directory has held exactly the entries of s.manifest, with the
// attributes of s.states and s.directories, at one instant of the call. It requires that each file was found to have
// the content of its entry by a read after settleStates, and passes to compareFiles those that need another read.
func (s *directoryScan) scanUntilStable(ctx context.Context, compareFiles fileComparer) ([]RunProblem, error) {
	check := newStabilityCheck(s)
	var unstablePath string
	for range maxScanCount {
		wasStable := check.isStable
		differences, err := check.scanAgain(ctx)
		if err != nil {
			return nil, err
		}
		changes := check.fileChanges
		switch {
		case len(differences) > 0:
			// The result lists every difference.
			maps.Copy(changes, check.hiddenChanges)
		case !check.isStable:
			unstablePath = check.unstablePath
		case wasStable || (len(check.hiddenChanges) == 0):
			return nil, nil
		default:
			// Only a read on each side of the instant shows the content of these. That takes time, so a scan follows.
			changes = check.hiddenChanges
		}
		if !check.isStable {
			err = s.settleStates(ctx)
		}
		if (err == nil) && (len(changes) > 0) {
			var contentDifferences []RunProblem
			contentDifferences, err = compareFiles(ctx, changes)
			differences = append(differences, contentDifferences...)
		}
		if (err != nil) || (len(differences) > 0) {
			return differences, err
		}
	}
	return []RunProblem{{Path: unstablePath, Err: errKeepsChanging}}, nil
}

// stabilityCheck is the state of one scanUntilStable. Its maps have local paths as their keys.
type stabilityCheck struct {
	scan *directoryScan
	// isStable is set if the latest scan has found no change of a state. Otherwise unstablePath has one.
	isStable     bool
	unstablePath string
	// fileChanges holds the files whose state has changed in the latest scan.
	fileChanges map[string]stateChange
	// hiddenChanges holds the files that had stateChange.mayBeHidden in any scan.
	hiddenChanges map[string]stateChange
	// volatilePaths holds the directories whose state has changed in any scan.
	volatilePaths map[string]bool
	// watchesAll is set once a directory outside a snapshot has changed, since each scan may find yet another one.
	watchesAll bool
}

func newStabilityCheck(scan *directoryScan) *stabilityCheck {
	return &stabilityCheck{scan: scan, hiddenChanges: map[string]stateChange{}, volatilePaths: map[string]bool{}}
}

// scanAgain repeats the scan, and compares it with the previous one.
func (c *stabilityCheck) scanAgain(ctx context.Context) ([]RunProblem, error) {
	s := c.scan
	digests, err := s.snapshotDirectories(ctx, slices.Collect(maps.Keys(c.volatilePaths)), c.watchesAll)
	if (err == nil) && !c.isStable {
		// A cached state must not predate the instant, or a read.
		err = s.waitForCaches(ctx)
	}
	if err != nil {
		return nil, err
	}
	earlierDirectories := s.directories
	current, err := s.repeatScan(ctx)
	if err != nil {
		return nil, err
	}
	c.isStable = true
	c.fileChanges = map[string]stateChange{}
	for index, change := range current.changes {
		switch {
		case change.mayBeHidden:
			c.hiddenChanges[s.getLocalPath(index)] = change
		case change != stateChange{}:
			c.recordChange(s.getLocalPath(index))
			c.fileChanges[s.getLocalPath(index)] = change
		}
	}
	for localPath, record := range s.directories {
		earlier := earlierDirectories[localPath].state
		digest, isInSnapshot := digests[localPath]
		hasSameEntries := !record.state.IsChangedSince(earlier) || (isInSnapshot && (digest == record.digest))
		if !hasSameEntries || (record.state.Mode != earlier.Mode) {
			c.recordChange(localPath)
			c.volatilePaths[localPath] = true
			c.watchesAll = c.watchesAll || ((digests != nil) && !isInSnapshot)
		}
	}
	maps.DeleteFunc(c.volatilePaths, func(localPath string, _ bool) bool {
		return s.directories[localPath].state.IsZero()
	})
	return current.differences, nil
}

func (c *stabilityCheck) recordChange(localPath string) {
	c.isStable = false
	c.unstablePath = localPath
	if localPath == "" {
		c.unstablePath = "."
	}
}

func (s *directoryScan) waitForCaches(ctx context.Context) error {
	lifetime := s.stateReader.FindCacheLifetime()
	if lifetime == 0 {
		return nil
	}
	if s.onCacheWait != nil {
		s.onCacheWait(lifetime)
	}
	return objectio.ConvertLocalError(ctx, async.Sleep(ctx, lifetime))
}

// snapshotDirectories returns the digests that the listings of all directories at localPaths had at one instant.
// It returns nil if they did not stay unchanged for long enough, or could not be read.
// With watchesAll, it includes each other directory of s for which a watch is available.
func (s *directoryScan) snapshotDirectories(
	ctx context.Context, localPaths []string, watchesAll bool,
) (map[string]uint64, error) {
	if len(localPaths) == 0 {
		return nil, nil
	}
	var watch localfile.DirectoryWatch
	defer watch.Close()
	// A watch distinguishes the changes of excluded entries. Without one, the directory must not change at all.
	unwatchedPaths := slices.DeleteFunc(slices.Clone(localPaths), func(localPath string) bool {
		return watch.AddDirectory(s.getDirectoryPath(localPath), localPath)
	})
	if watchesAll {
		localPaths = s.watchOtherDirectories(&watch, localPaths)
	}
	deadline := time.Now().Add(snapshotTimeout)
	for tryCount := 0; (tryCount < maxSnapshotCount) && time.Now().Before(deadline); tryCount++ {
		digests, err := s.listUnchangedDirectories(ctx, localPaths, unwatchedPaths)
		if ctx.Err() != nil {
			return nil, objectio.ConvertLocalError(ctx, ctx.Err())
		}
		hasSelectedChange := false
		isComplete := watch.ReadChanges(func(change localfile.DirectoryChange) {
			isSelected := s.isSelected(joinKey(change.Label, ""), change.Name, change.IsDirectory)
			hasSelectedChange = hasSelectedChange || isSelected
		})
		if (err == nil) && isComplete && !hasSelectedChange {
			return digests, nil
		}
	}
	return nil, nil
}

// watchOtherDirectories returns localPaths and the directories that it has added to watch.
func (s *directoryScan) watchOtherDirectories(watch *localfile.DirectoryWatch, localPaths []string) []string {
	otherDirectories := maps.Clone(s.directories)
	for _, localPath := range localPaths {
		delete(otherDirectories, localPath)
	}
	maxWatchCount := localfile.ReadWatchBudget()
	for localPath := range otherDirectories {
		if (len(localPaths) < maxWatchCount) && watch.AddDirectory(s.getDirectoryPath(localPath), localPath) {
			localPaths = append(localPaths, localPath)
		}
	}
	return localPaths
}

// listUnchangedDirectories returns the digest of each of localPaths. It fails unless those of checkedPaths have had
// one conclusive state before and after all listings.
func (s *directoryScan) listUnchangedDirectories(
	ctx context.Context, localPaths, checkedPaths []string,
) (map[string]uint64, error) {
	earlierStates, err := s.readDirectoryStates(checkedPaths)
	for index := 0; (err == nil) && (index < len(earlierStates)); index++ {
		err = async.Sleep(ctx, time.Until(earlierStates[index].GetConclusiveTime()))
	}
	if (err == nil) && (len(checkedPaths) > 0) {
		err = s.waitForCaches(ctx)
	}
	digests := map[string]uint64{}
	for index := 0; (err == nil) && (index < len(localPaths)); index++ {
		localPath := localPaths[index]
		digests[localPath], _, err = s.listDirectory(localPath, func([]fs.DirEntry) error { return ctx.Err() })
	}
	if err != nil {
		return nil, err
	}
	laterStates, err := s.readDirectoryStates(checkedPaths)
	isUnchanged := func(earlier, later localfile.State) bool { return !later.IsChangedSince(earlier) }
	if (err == nil) && !slices.EqualFunc(earlierStates, laterStates, isUnchanged) {
		return nil, objectio.ErrFileChanged
	}
	return digests, err
}

func (s *directoryScan) readDirectoryStates(localPaths []string) (states []localfile.State, _ error) {
	var reader localfile.StateReader
	for _, localPath := range localPaths {
		state, err := reader.ReadDirectoryState(s.getDirectoryPath(localPath))
		if err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	return states, nil
}
