package trigger

import (
	"errors"
	"fmt"
	"os"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

const lockSuffix = ".lock"

// LockCursorFile excludes other watches from a cursor file until unlock is called or the process ends.
// Each save replaces the cursor file, so the lock is on PATH.lock, which is never removed.
func LockCursorFile(path string) (unlock func(), _ error) {
	target, err := localfile.ResolveLinks(path)
	if err == nil {
		path = target
	}
	file, err := os.OpenFile(path+lockSuffix, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, fmt.Errorf("lock the file in which to save the cursor: %w", err)
	}
	err = lockFile(file)
	if err == nil {
		return func() { _ = file.Close() }, nil
	}
	_ = file.Close()
	if errors.Is(err, errLockIsHeld) {
		return nil, fmt.Errorf("another watch is using the cursor file %q; stop it, or name another file", path)
	}
	return nil, fmt.Errorf("lock %q: %w", file.Name(), err)
}
