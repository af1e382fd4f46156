//go:build !linux

package localfile

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

// EnlargePipe has no effect: only Linux can resize a pipe.
func EnlargePipe(any) {}

// openDescriptor relies on the open of /dev/fd/N, which duplicates the descriptor on macOS and the BSDs.
func openDescriptor(path string) (*os.File, error) { return os.OpenFile(path, os.O_WRONLY, 0) }

// copyAccessRights copies only the permissions.
func copyAccessRights(file *os.File, _ string, existing fs.FileInfo) error {
	return file.Chmod(existing.Mode().Perm())
}

func (regularFile) evictCleanPages() {}

// getPageCleaner cannot inspect the pages, so only the age of a file shows that they are clean.
func getPageCleaner(*os.File, inodeState) pageCleaner { return func(int64) bool { return true } }

func readBirthUnixNs(string) int64 { return 0 }

func findCacheLifetime(uint64) time.Duration { return defaultCacheLifetime }

func hasDefaultACL(string) bool { return false }

func hasReliableSyncfs(*os.File) bool { return false }

func syncFileSystem(*os.File) error { return errors.ErrUnsupported }

func createUnlinkedFile(string, fs.FileMode) (*os.File, error) { return nil, errors.ErrUnsupported }

func linkFile(*os.File) error { return errors.ErrUnsupported }

// changeModificationTime clamps the time to the years 1678 to 2262, outside which Chtimes overflows.
func changeModificationTime(root *os.Root, entryPath string, _ *os.File, modifiedAt time.Time) error {
	epoch := time.Unix(0, 0)
	clampedOffset := modifiedAt.Sub(epoch)
	return root.Chtimes(entryPath, time.Time{}, epoch.Add(clampedOffset))
}

// getChangeUnixNs is needed only for a settled State, which only Linux has.
func getChangeUnixNs(fs.FileInfo) int64 { return 0 }

func openBeneath(root *os.Root, _ *os.File, entryPath string, flags int, permissions fs.FileMode) (*os.File, error) {
	return root.OpenFile(entryPath, flags, permissions)
}

// FindOpenFile finds the files of other processes only on Linux.
func FindOpenFile(string, func(string) bool) string { return "" }

// isOnLocalFileSystem is false, since only Linux has createSmallFile.
func isOnLocalFileSystem(*os.File) bool { return false }

func (*Tree) createSmallFile(string, Attributes, []byte) (isCreated bool, _ error) { return false, nil }
