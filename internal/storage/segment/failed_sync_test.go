package segment

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

func TestWriteRepeatedAfterFailedSyncIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		fragment := newFragment(1, 10_000)
		failed := openTestStore(t, memory)
		memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if !strings.Contains(path, segmentsDirectory) {
				return nil
			}
			if operation == filesystem.OperationTruncate {
				return syscall.EIO
			}
			return memory.FailWriteback(operation, path)
		})
		require.Error(t, writeAll(failed, fragment)[0])
		_ = failed.Close() // It may repeat the error.
		memory.SetFaultHook(nil)

		restarted := openTestStore(t, memory)
		defer restarted.Close()
		writeEach(t, restarted, fragment)

		remounted := openTestStore(t, memory.CrashClone())
		defer remounted.Close()
		requirePresence(t, remounted, true, fragment)
	})
}
