package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

type simulatedMachine struct {
	*injector
	node      *simcluster.Node
	cluster   *simcluster.Cluster
	savedDisk *filesystem.Memory

	stepsMutex sync.Mutex
	steps      []string
}

func newSimulatedMachine() *simulatedMachine {
	m := new(simulatedMachine)
	m.injector = newInjector(func(name string) {
		m.stepsMutex.Lock()
		defer m.stepsMutex.Unlock()
		m.steps = append(m.steps, name)
	})
	// Simulated time stands still while a goroutine waits for a mutex, and Pebble holds its own across syncs.
	m.disk.MayDelay = func(path string) bool {
		return strings.Contains(path, "/segments/") || strings.Contains(path, "/log/") ||
			strings.Contains(path, "/summaries/") || strings.HasSuffix(path, "/RESERVE")
	}
	return m
}

// startSimulatedCluster starts a cluster. It has the default timers if lease is 0.
func startSimulatedCluster(t *testing.T, shape topology, lease time.Duration) cluster {
	servers := &serverList{shape: shape, directory: "/"}
	servers.getAddress = func(addressIndex int) string { return fmt.Sprintf("host-%d:7400", addressIndex+1) }
	machines := map[string]*simulatedMachine{}
	started := cluster{shape: shape}
	simulated := simcluster.Start(t, func(options *simcluster.Options) {
		options.MetadataCount = shape.metadataCount
		options.StorageCount = shape.storageCount
		options.GatewayCount = gatewayCount
		options.TLS = shape.isTLS
		shape.applyTo(&options.Settings)
		if lease > 0 {
			shortenTimers(&options.Settings, lease, true)
		}
		started.settings = options.Settings
		options.FileSystems = map[string]*filesystem.Memory{}
		options.ConfigureServer = func(server *config.Server) {
			listed := servers.addServer(server.Role)
			listed.CacheSize = server.CacheSize
			*server = listed
			machines[server.Name] = newSimulatedMachine()
			options.FileSystems[server.Name] = filesystem.NewMemory()
			require.NoError(t, createDirectories(options.FileSystems[server.Name], listed))
		}
		options.ConfigureEnvironment = func(name string, environment *node.Environment) {
			machines[name].wrapEnvironment(environment, nil)
		}
	})
	simulated.Network.SetDefaultDelay(500 * time.Microsecond)
	attachMachine := func(attached *simcluster.Node) machine {
		m := machines[attached.Config.Name]
		m.node = attached
		m.cluster = simulated
		limitMetadataBandwidth(simulated)
		return m
	}
	for _, listed := range simulated.ListNodes("") {
		started.machines = append(started.machines, attachMachine(listed))
	}
	started.newClientConfig = simulated.NewClientConfig
	started.newNodeClientConfig = func(host string) (config.Client, error) {
		clientConfig := simulated.ListNodes(config.RoleMetadata)[0].Config.GetClientConfig()
		clientConfig.Dial = simulated.Network.Host(host).Dial
		return clientConfig, nil
	}
	started.getNetwork = func(host string) rpc.Network { return simulated.Network.Host(host) }
	started.addMachine = func(role string) (machine, error) {
		return attachMachine(simulated.AddStoppedNode(role)), nil
	}
	started.removeMachine = func(name string) error {
		servers.removeServer(name)
		simulated.RemoveNode(name)
		return nil
	}
	return started
}

// limitMetadataBandwidth bounds the CPU time of a simulated second. Diverged replicas retransmit
// their logs without a pause, and the run would otherwise not reach the timeout of a check.
func limitMetadataBandwidth(simulated *simcluster.Cluster) {
	const bytesPerSecond = 10 << 20
	servers := simulated.ListNodes(config.RoleMetadata)
	for _, sender := range servers {
		for _, receiver := range servers {
			simulated.Network.SetBandwidth(sender.Config.Name, receiver.Config.Name, bytesPerSecond)
		}
	}
}

func (m *simulatedMachine) listSteps() []string {
	m.stepsMutex.Lock()
	defer m.stepsMutex.Unlock()
	return m.steps
}

func (m *simulatedMachine) getConfig() config.Server     { return m.node.Config.Server }
func (m *simulatedMachine) getFileSystem() filesystem.FS { return m.node.GetFileSystem() }
func (m *simulatedMachine) kill()                        { m.node.Kill() }
func (m *simulatedMachine) shutDown()                    { _ = m.node.Shutdown() } // Injected faults make it fail.

func (*simulatedMachine) getMaxSyncDuration() time.Duration { return time.Millisecond }

func (m *simulatedMachine) start() error {
	m.node.Config.Machine = m.getMachineLabel()
	return m.node.Start()
}

func (m *simulatedMachine) powerOff(survivalProbability float64) error {
	m.node.PowerOffWith(func(memory *filesystem.Memory) *filesystem.Memory {
		return memory.PartialCrashClone(rand.New(rand.NewPCG(rand.Uint64(), 0)), survivalProbability)
	})
	return nil
}

func (m *simulatedMachine) setPaused(isPaused bool) {
	if isPaused {
		m.cluster.Network.Stall(m.node.Config.Name)
	} else {
		m.cluster.Network.Resume(m.node.Config.Name)
	}
}

func (m *simulatedMachine) getExit() error {
	running := m.node.GetRunning()
	if running != nil {
		select {
		case <-running.Done():
			return errors.Join(errors.New("the node has failed"), running.Err())
		default:
		}
	}
	return nil
}

func (m *simulatedMachine) saveDisk() error {
	m.savedDisk = m.node.GetFileSystem().Clone()
	return nil
}

func (m *simulatedMachine) restoreDisk() error {
	m.node.ReplaceDisk(m.savedDisk.Clone())
	return nil
}

func (m *simulatedMachine) measureBytes() (int64, error) {
	return m.node.GetFileSystem().GetAllocatedBytes("/"), nil
}
