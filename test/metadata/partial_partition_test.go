package metadata_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// dialHook returns the error of a dial from the node with a name, or nil to let it proceed.
type dialHook func(ctx context.Context, name, address string) error

// dialFaults applies a dialHook to the nodes of a cluster. Established connections are not affected.
type dialFaults struct{ hook atomic.Pointer[dialHook] }

func (d *dialFaults) setHook(hook dialHook) { d.hook.Store(&hook) }

func (d *dialFaults) configureCluster(options *simcluster.Options) {
	options.Settings.RepairDelay.Duration = 20 * time.Second
	options.ConfigureEnvironment = func(name string, environment *node.Environment) {
		environment.Network = hookedNetwork{Network: environment.Network, name: name, faults: d}
	}
}

type hookedNetwork struct {
	rpc.Network
	name   string
	faults *dialFaults
}

func (n hookedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	hook := n.faults.hook.Load()
	if hook != nil {
		err := (*hook)(ctx, n.name, address)
		if err != nil {
			return nil, err
		}
	}
	return n.Network.Dial(ctx, address)
}

// requireStorageServersUp checks the map throughout three repair delays, and then the status and puts.
func (f *fixture) requireStorageServersUp() {
	f.t.Helper()
	for range 60 {
		time.Sleep(time.Second)
		for _, listed := range f.refreshView().Nodes() {
			require.False(f.t, listed.IsDown, "%s is down in the map", listed.Name)
		}
	}
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	for _, listed := range status.Nodes {
		require.False(f.t, listed.IsDown, "%s is down in the status", listed.Name)
	}
	f.putObjects()
	f.requireContents()
}

// getStableControlLeader waits until the leaderships have reached their preferred replicas.
func (f *fixture) getStableControlLeader() string {
	time.Sleep(20 * time.Second)
	return f.GetLeader(protocol.ControlGroupID).Config.Name
}

func TestFailedDialsOfControlLeaderMarkNoServerDown(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"refused": func(context.Context) error { return syscall.ECONNREFUSED },
		"dropped": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			var faults dialFaults
			runSimulation(t, faults.configureCluster, func(_ *testing.T, f *fixture) {
				leaderName := f.getStableControlLeader()
				faults.setHook(func(ctx context.Context, name, address string) error {
					if (name == leaderName) && strings.HasPrefix(address, "storage-1:") {
						return fail(ctx)
					}
					return nil
				})
				f.Network.ResetConnections("storage-1")
				f.requireStorageServersUp()
			})
		})
	}
}

func TestResolverOutageMarksNoServerDown(t *testing.T) {
	for name, hangs := range map[string]bool{"fails": false, "hangs": true} {
		t.Run(name, func(t *testing.T) {
			var faults dialFaults
			runSimulation(t, faults.configureCluster, func(_ *testing.T, f *fixture) {
				f.getStableControlLeader()
				faults.setHook(func(ctx context.Context, _, address string) error {
					if !strings.HasPrefix(address, config.RoleStorage) {
						return nil
					}
					if hangs {
						<-ctx.Done()
					}
					return &net.DNSError{Name: address, IsTemporary: true, IsTimeout: hangs}
				})
				f.requireStorageServersUp()
			})
		})
	}
}

func TestServerWhoseNameDoesNotExistIsDown(t *testing.T) {
	var faults dialFaults
	runSimulation(t, faults.configureCluster, func(t *testing.T, f *fixture) {
		faults.setHook(func(_ context.Context, _, address string) error {
			if strings.HasPrefix(address, "storage-1:") {
				return &net.DNSError{Name: address, IsNotFound: true}
			}
			return nil
		})
		time.Sleep(20 * time.Second)
		require.True(t, f.refreshView().NodeByName("storage-1").IsDown)
	})
}

func TestServerWithoutGenerationLeaseLeadsNoShard(t *testing.T) {
	// Through a tunnel, the server would renew its lease.
	runSimulation(t, simcluster.RefuseTunnels, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.getStableControlLeader()
		const metricName = "cpstore_raft_led_groups"
		isolated := f.GetNode("metadata-1")
		require.Positive(t, f.readMetric(isolated, metricName))
		zoneNames := []string{"metadata-3", "storage-1", "storage-2", "storage-3", "storage-4", "storage-5"}
		f.Network.Partition([]string{isolated.Config.Name}, zoneNames)
		time.Sleep(20 * time.Second)
		for range 30 {
			require.Zero(t, f.readMetric(isolated, metricName))
			time.Sleep(time.Second)
		}
		f.putObjects()
		f.requireContents()

		f.Network.Heal()
		time.Sleep(time.Minute)
		require.Positive(t, f.readMetric(isolated, metricName))
	})
}

func TestHeartbeatsReachControlLeaderThroughReplica(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		leaderName := f.getStableControlLeader()
		f.Network.Partition([]string{leaderName}, []string{"storage-1", "storage-2"})
		f.requireStorageServersUp()
		require.Equal(t, leaderName, f.GetLeader(protocol.ControlGroupID).Config.Name)
	})
}
