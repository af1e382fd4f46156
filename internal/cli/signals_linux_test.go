package cli

import (
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A signal between the end of a command and the exit would replace the exit code. Here it would end the test binary.
func TestSignalAfterCommandDoesNotTerminateProcess(t *testing.T) {
	require.Equal(t, exitSuccess, Run([]string{"version"}, nil, io.Discard, io.Discard))
	require.NoError(t, syscall.Kill(syscall.Getpid(), syscall.SIGTERM))
	flushSignals()
}
