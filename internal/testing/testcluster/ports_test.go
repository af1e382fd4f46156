package testcluster

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockWithListenerIsNotFree(t *testing.T) {
	basePort := ReservePorts(t)
	for _, offset := range []int{0, reservedPortCount - 1} {
		listener, err := listenOnPort(basePort + offset)
		require.NoError(t, err)
		require.ErrorIs(t, checkPortsAreFree(basePort), syscall.EADDRINUSE)
		require.NoError(t, listener.Close())
		require.NoError(t, checkPortsAreFree(basePort))
	}
}
