package filesystem

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallThatTimedOutLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readTimeout, writeTimeout = 3 * time.Second, time.Second
		memory := NewMemory()
		limited := WithTimeouts(memory, readTimeout, writeTimeout)
		require.NoError(t, ReplaceFile(limited, "/file", []byte{1}))
		file, err := limited.Open("/file")
		require.NoError(t, err)
		released := make(chan struct{})
		memory.SetFaultHook(func(Operation, string) error {
			<-released
			return nil
		})
		startTime := time.Now()
		data := []byte{0}
		for range 2 {
			_, err = file.ReadAt(data, 0)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			_, err = limited.Lock("/lock")
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Equal(t, readTimeout+writeTimeout, time.Since(startTime), "only the first calls wait")
		}
		close(released)
		synctest.Wait()
		require.Equal(t, []byte{0}, data, "the late read must not fill the caller's buffer")
		_, err = limited.Lock("/lock")
		require.NoError(t, err, "the late lock must be released")
		_, err = file.ReadAt(data, 0)
		require.NoError(t, err)
		require.Equal(t, []byte{1}, data)
	})
}
