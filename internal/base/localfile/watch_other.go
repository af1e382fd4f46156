//go:build !linux

package localfile

// DirectoryWatch watches directories only on Linux.
type DirectoryWatch struct{}

// ReadWatchBudget returns 0.
func ReadWatchBudget() int { return 0 }

// AddDirectory has no effect.
func (*DirectoryWatch) AddDirectory(_, _ string) (isWatched bool) { return false }

// ReadChanges visits nothing.
func (*DirectoryWatch) ReadChanges(func(DirectoryChange)) (isComplete bool) { return true }

// Close has no effect.
func (*DirectoryWatch) Close() {}
