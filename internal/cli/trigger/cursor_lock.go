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
// Without mayCreate, it locks nothing if that file is absent.
func LockCursorFile(path string, mayCreate bool) (unlock func(), _ error) {
	target, err := localfile.ResolveLinks(path)
	if err == nil {
		path = target
	}
	_, err = os.Stat(path + lockSuffix)
	hasLockFile := err == nil
	if !mayCreate && !hasLockFile {
		return func() {}, nil
	}
	file, err := os.OpenFile(path+lockSuffix, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, fmt.Errorf("lock the cursor file: %w", err)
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
