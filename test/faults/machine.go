// Package faults runs the workload against a cluster while it injects faults, and then
// checks that the cluster heals and frees its space. docs/internals/fault-harness.md describes it.
package faults

import (
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/test/faults/diskfault"
	"github.com/curlew-genomics/cpstore/test/faults/netfault"
)

// machine is a server with its disk, simulated or real. Calls must not overlap.
// Those that stop or signal the server have no effect if it is stopped.
type machine interface {
	getConfig() config.Server
	setRules(rules) error
	// start has no effect if the server is running.
	start() error
	kill()
	shutDown()
	// powerOff drops each unsynced page with probability 1 - survivalProbability.
	powerOff(survivalProbability float64) error
	setPaused(isPaused bool)
	// getExit returns why the server has stopped by itself, or nil.
	getExit() error
	// saveDisk requires a stopped or paused server, and restoreDisk a stopped one.
	saveDisk() error
	restoreDisk() error
	getFileSystem() filesystem.FS
	// getMaxSyncDuration bounds two syncs of a log without a fault, with the waits for a CPU.
	getMaxSyncDuration() time.Duration
	measureBytes() (int64, error)
	// listSteps returns the names that netfault.NewLinks has reported in all runs of the server.
	// It may overlap any call.
	listSteps() []string
}

// cluster is what the harness needs of a running cluster.
type cluster struct {
	shape topology
	// machines holds the initial servers.
	machines []machine
	// These two change the inventory and every configuration. The server is stopped in both cases.
	addMachine    func(role string) (machine, error)
	removeMachine func(name string) error
	// newClientConfig returns an administrator's configuration for a client on the named host.
	newClientConfig func(host string) client.Config
	// newNodeClientConfig returns one with the credential of the nodes.
	newNodeClientConfig func(host string) (config.Client, error)
	getNetwork          func(host string) rpc.Network
	settings            config.Settings
}

// rules are the faults that one process injects into itself.
type rules struct {
	Links map[string]netfault.Rule
	// NetworkSeed seeds the draws for Links.
	NetworkSeed uint64
	Disk        diskfault.Rules
	ClockOffset time.Duration
	// IsLogBlocked makes the writes to the log of a real process wait.
	IsLogBlocked bool
	// MachineLabel takes effect when the server starts. "" selects the server's name.
	MachineLabel string
}

func (r *rules) modifyLink(address string, modify func(*netfault.Rule)) {
	rule := r.Links[address]
	modify(&rule)
	r.Links[address] = rule
}

// injector applies rules inside a process.
type injector struct {
	links        *netfault.Links
	disk         *diskfault.Disk
	clockOffset  atomic.Int64
	machineLabel atomic.Value
	isLogBlocked atomic.Bool
}

// newInjector passes onStep to netfault.NewLinks. It may be nil for a client.
func newInjector(onStep func(name string)) *injector {
	return &injector{links: netfault.NewLinks(onStep), disk: diskfault.NewDisk()}
}

func (i *injector) setRules(next rules) error {
	i.links.SetSeed(next.NetworkSeed)
	i.links.SetRules(next.Links)
	i.disk.SetRules(next.Disk)
	i.clockOffset.Store(int64(next.ClockOffset))
	i.machineLabel.Store(next.MachineLabel)
	i.isLogBlocked.Store(next.IsLogBlocked)
	return nil
}

func (i *injector) getMachineLabel() string {
	label, _ := i.machineLabel.Load().(string) // It is nil before the first setRules.
	return label
}

func (i *injector) readWallClock() time.Time {
	return time.Now().Add(time.Duration(i.clockOffset.Load()))
}

// wrapEnvironment takes a nil journal for a file system that drops unsynced writes by itself.
func (i *injector) wrapEnvironment(environment *node.Environment, journal *diskfault.Journal) {
	environment.FS = i.disk.Wrap(environment.FS, journal)
	environment.Network = i.links.Wrap(environment.Network)
	environment.WallClock = i.readWallClock
}
