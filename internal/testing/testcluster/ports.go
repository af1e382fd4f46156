package testcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const reservedPortCount = 100

// ReservePorts returns the first of 100 free ports that no other test uses until t ends.
// They are below Linux's ephemeral range; the reservation is a listener on the next port.
func ReservePorts(t testing.TB) int {
	const firstPort, blockCount = 20_000, 120
	for _, blockIndex := range rand.Perm(blockCount) {
		basePort := firstPort + blockIndex*(reservedPortCount+1)
		reservation, err := listenOnPort(basePort + reservedPortCount)
		if err != nil {
			continue
		}
		// A process can outlive the reservation of its test, or belong to no test.
		if checkPortsAreFree(basePort) == nil {
			t.Cleanup(func() { reservation.Close() })
			return basePort
		}
		reservation.Close()
	}
	require.FailNow(t, "no free block of ports")
	return 0
}

func checkPortsAreFree(basePort int) error {
	// A child that a parallel test forks would keep a listener open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for offset := range reservedPortCount {
		listener, err := listenOnPort(basePort + offset)
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

func listenOnPort(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
}
