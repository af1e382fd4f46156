package buffer

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// hasHugePageAdvice reports whether any mapping of the process has the flag of MADV_HUGEPAGE.
func hasHugePageAdvice(t *testing.T) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	return strings.Contains(string(mappings), " hg ")
}

func TestHugePagesRequireEnablingAndLargeBuffer(t *testing.T) {
	_, err := os.Stat("/sys/kernel/mm/transparent_hugepage")
	if (err != nil) || hasHugePageAdvice(t) {
		t.Skip("the kernel has no transparent huge pages, or the process has advised them already")
	}
	t.Cleanup(func() {
		usesHugePages.Store(false)
		processArena.limits.Store(nil)
	})
	storages := [][]byte{allocateStorage(minHugePagedBytes)}
	EnableHugePages()
	storages = append(storages, allocateStorage(minHugePagedBytes-1))
	require.False(t, hasHugePageAdvice(t))
	storages = append(storages, allocateStorage(minHugePagedBytes))
	require.True(t, hasHugePageAdvice(t))
	runtime.KeepAlive(storages)
}
