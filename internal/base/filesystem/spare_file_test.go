package filesystem

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const spareHeadroomBytes = 64 << 10

func readUnpaddedFile(t *testing.T, memory *Memory, path string) string {
	contents, err := ReadFile(memory, path)
	require.NoError(t, err)
	return strings.TrimRight(string(contents), " ")
}

func TestReplaceFileFromSpareNeedsNoFreeSpace(t *testing.T) {
	memory := NewMemory()
	require.NoError(t, ReplaceFileFromSpare(memory, "/state", []byte("first"), spareHeadroomBytes))
	usage, err := memory.GetDiskUsage("/")
	require.NoError(t, err)
	memory.SetCapacity(int64(usage.UsedBytes))
	for _, size := range []int{10_000, 30_000, 64 << 10, 100, 50} {
		expected := strings.Repeat("x", size)
		require.NoError(t, ReplaceFileFromSpare(memory, "/state", []byte(expected), spareHeadroomBytes))
		require.Equal(t, expected, readUnpaddedFile(t, memory.CrashClone(), "/state"))
	}
	require.ErrorIs(t, ReplaceFileFromSpare(memory, "/state", make([]byte, 1<<20), spareHeadroomBytes), syscall.ENOSPC)
	require.Equal(t, strings.Repeat("x", 50), readUnpaddedFile(t, memory, "/state"))
}

// Operations fail at random, and the power fails before each one.
func TestReplaceFileFromSpareIsAtomicAndDurable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	buildContents := func(number int) string { return strings.Repeat(strconv.Itoa(number)+",", 3000) }
	memory := NewMemory()
	require.NoError(t, ReplaceFileFromSpare(memory, "/state", []byte(buildContents(0)), spareHeadroomBytes))
	allowedContents := []string{buildContents(0)}
	successCount := 0
	for number := 1; number < 200; number++ {
		allowedContents = append(allowedContents, buildContents(number))
		memory.SetFaultHook(func(Operation, string) error {
			require.Contains(t, allowedContents, readUnpaddedFile(t, memory.PartialCrashClone(random, 0.5), "/state"))
			if random.IntN(12) == 0 {
				return syscall.EIO
			}
			return nil
		})
		err := ReplaceFileFromSpare(memory, "/state", []byte(buildContents(number)), spareHeadroomBytes)
		if err == nil {
			successCount++
			allowedContents = []string{buildContents(number)}
		}
		if random.IntN(4) == 0 {
			memory = memory.PartialCrashClone(random, 0.5)
		}
	}
	require.Greater(t, successCount, 20)
}
