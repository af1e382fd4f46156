package faults

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/filesystem"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/simcluster"
)

type simulatedMachine struct {
	*injector
	node      *simcluster.Node
	cluster   *simcluster.Cluster
	savedDisk *filesystem.Memory
}

// startSimulatedCluster starts a cluster with the default timers.
func startSimulatedCluster(t *testing.T, shape topology) cluster {
	injectors := map[string]*injector{}
	var settings config.Settings
	simulated := simcluster.Start(t, func(options *simcluster.Options) {
		options.MetadataCount, options.StorageCount, options.GatewayCount, options.TLS = shape.metadataCount, shape.storageCount, gatewayCount, shape.isTLS
		shape.applyTo(&options.Settings)
		options.Settings.ShardCount = 2
		settings = options.Settings
		options.ConfigureServer = func(server *config.Server) {
			injectors[server.Name] = newInjector()
			// Simulated time stands still while a goroutine waits for a mutex, and Pebble holds its own across syncs.
			injectors[server.Name].disk.MayDelay = func(path string) bool { return strings.Contains(path, "/segments/") || strings.Contains(path, "/log/") }
		}
		options.ConfigureEnvironment = func(name string, environment *node.Environment) { injectors[name].wrapEnvironment(environment, nil) }
	})
	simulated.Network.SetDefaultDelay(500 * time.Microsecond)
	started := cluster{newClientConfig: simulated.NewClientConfig, settings: settings}
	started.getNetwork = func(host string) rpc.Network { return simulated.Network.Host(host) }
	for _, listed := range simulated.ListNodes("") {
		started.machines = append(started.machines, &simulatedMachine{injector: injectors[listed.Config.Name], node: listed, cluster: simulated})
	}
	return started
}

func (m *simulatedMachine) getConfig() config.Server     { return m.node.Config.Server }
func (m *simulatedMachine) getFileSystem() filesystem.FS { return m.node.GetFileSystem() }
func (m *simulatedMachine) start() error                 { return m.node.Start() }
func (m *simulatedMachine) kill()                        { m.node.Kill() }
func (m *simulatedMachine) shutDown()                    { _ = m.node.Shutdown() } // Injected faults make it fail.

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
	if running := m.node.GetRunning(); running != nil {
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

func (m *simulatedMachine) emptyDisk() error {
	m.node.ReplaceDisk(filesystem.NewMemory())
	return nil
}

func (m *simulatedMachine) measureBytes() (int64, error) {
	return m.node.GetFileSystem().GetAllocatedBytes("/"), nil
}
