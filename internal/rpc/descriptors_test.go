package rpc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const testDescriptorLimit = 200

// runWithDescriptorLimit runs test in a child process, so that the server's sockets do not count toward the limit.
// The server never answers methodCustom.
func runWithDescriptorLimit(t *testing.T, test func(f *fixture)) {
	const addressVariable = "CPSTORE_TEST_SERVER_ADDRESS"
	address := os.Getenv(addressVariable)
	if address != "" {
		limit := syscall.Rlimit{Cur: testDescriptorLimit, Max: testDescriptorLimit}
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
		options := PoolOptions{ClusterID: testClusterID, Credential: newCredential("user")}
		test(&fixture{address: address, poolOptions: options})
		return
	}
	f := startLoopback(t, false)
	f.holdCalls(methodCustom, AccessKey)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), addressVariable+"="+f.address)
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// exhaustDescriptors returns the number of descriptors that were free.
func exhaustDescriptors(t *testing.T) int {
	for openCount := 0; ; openCount++ {
		file, err := os.Open(os.DevNull)
		if err != nil {
			require.ErrorIs(t, err, syscall.EMFILE)
			return openCount
		}
		t.Cleanup(func() { _ = file.Close() })
	}
}

func TestPoolsCloseIdleConnectionsBeforeDescriptorLimit(t *testing.T) {
	runWithDescriptorLimit(t, func(f *fixture) {
		openCall, _ := f.startCall(f.newPool(t), Request{Method: methodCustom})
		pools := make([]*Pool, 3*testDescriptorLimit)
		for index := range pools {
			pools[index] = f.newPool(t)
		}
		var group errgroup.Group
		group.SetLimit(8)
		for range 4 * len(pools) {
			group.Go(func() error { return f.callEcho(pools[rand.N(len(pools))]) })
		}
		require.NoError(t, group.Wait())
		require.False(t, openCall.IsDone(), "a connection with an open call was closed")
		require.Greater(t, exhaustDescriptors(t), testDescriptorLimit/8)
		require.NoError(t, f.callEcho(f.newPool(t)), "a dial must take the descriptor of an idle connection")
	})
}

func TestDescriptorExhaustionIsNotAttributedToServer(t *testing.T) {
	runWithDescriptorLimit(t, func(f *fixture) {
		exhaustDescriptors(t)
		pool := f.newPool(t)
		err := f.callEcho(pool)
		require.ErrorIs(t, err, ErrLocalResource)
		require.ErrorContains(t, err, "limit of 200 file descriptors")
		require.True(t, pool.IsResponsive(f.address))
	})
}

// silentNetwork reaches only address. Every other dial is counted, and never ends.
type silentNetwork struct {
	TCP
	address   string
	dialCount *atomic.Int64
}

func (n silentNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == n.address {
		return n.TCP.Dial(ctx, address)
	}
	n.dialCount.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestFullCacheBoundsDialsAndPassesSilentServers(t *testing.T) {
	runWithDescriptorLimit(t, func(f *fixture) {
		const silentCount = testDescriptorLimit + 4*maxReplacementCount
		network := silentNetwork{address: f.address, dialCount: &atomic.Int64{}}
		healthyPool := f.newPool(t)
		f.poolOptions.Network = network
		pool := f.newPool(t)
		require.NoError(t, f.callEcho(pool))
		startTime := time.Now()
		for index := range silentCount {
			pool.Connect(fmt.Sprint("silent-", index))
		}
		time.Sleep(replacementSlotTimeout / 2)
		dialCount := network.dialCount.Load()
		roundCount := 1 + int64(time.Since(startTime)/replacementSlotTimeout)
		require.LessOrEqual(t, dialCount, testDescriptorLimit+roundCount*maxReplacementCount)
		require.NoError(t, f.callEcho(healthyPool))
	})
}

func TestWaitForReplacementSlotIsNotAttributedToServer(t *testing.T) {
	runWithDescriptorLimit(t, func(f *fixture) {
		for range testDescriptorLimit {
			require.NoError(t, f.callEcho(f.newPool(t)))
		}
		require.NoError(t, outboundSockets.replacementSlots.Acquire(t.Context(), maxReplacementCount))
		pool, abandonedPool := f.newPool(t), f.newPool(t)
		_, result := f.startCall(pool, Request{Method: methodEcho})
		abandonedCall, _ := f.startCall(abandonedPool, Request{Method: methodEcho})
		time.Sleep(2 * unresponsiveCheckCount * pingInterval)
		require.True(t, pool.IsResponsive(f.address))
		abandonedCall.Cancel()
		_, err := abandonedCall.Result()
		require.ErrorIs(t, err, context.Canceled)
		require.ErrorContains(t, err, "limit of 200 file descriptors")

		outboundSockets.replacementSlots.Release(maxReplacementCount)
		require.NoError(t, <-result)
		require.Eventually(t, func() bool { return !abandonedPool.HasConnection(f.address) }, time.Minute, pingInterval)
		require.True(t, abandonedPool.IsResponsive(f.address))
	})
}

// Each pool dials a server that is down again and again, to notice its return.
func TestProbesOfDownServersDelayNoOtherDial(t *testing.T) {
	runWithDescriptorLimit(t, func(f *fixture) {
		const downCount = 80 * maxReplacementCount
		network := silentNetwork{address: f.address, dialCount: &atomic.Int64{}}
		f.poolOptions.Network = network
		probingPool := f.newPool(t)
		require.NoError(t, f.callEcho(probingPool))
		for index := range downCount {
			address := fmt.Sprint("silent-", index)
			probingPool.getPeer(address).isDown.Store(true)
			require.False(t, probingPool.IsResponsive(address))
		}
		// The dials have reached their queue once its first ones have timed out.
		require.Eventually(t, func() bool {
			return network.dialCount.Load() > testDescriptorLimit+maxReplacementCount
		}, time.Minute, pingInterval)

		f.poolOptions.Network = TCP{}
		healthyPool := f.newPool(t)
		healthyPool.usesDescriptors.Store(true)
		require.NoError(t, f.callEcho(healthyPool))
		require.Less(t, network.dialCount.Load(), int64(downCount*3/4), "the dial has waited for the probes")
	})
}
