package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cli/supervisor"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/tools/internal/namespace"
)

const (
	// The addresses exist only in the tool's namespaces.
	serverHost, commandHost = "10.213.0.1", "10.213.0.2"
	commandInterface        = "commands"
	// basePort is below Linux's ephemeral range.
	basePort = 10_000
	// startInterval spaces the starts of processes. Thousands of disks that open at once would use up the process IDs.
	startInterval = 20 * time.Millisecond
)

// cluster is a set of server processes with TLS.
type cluster struct {
	*options
	directory string
	inventory inventory.Inventory
	client    config.Client
	// commandNetwork is a process whose network namespace has only the traffic of newCommand.
	commandNetwork *exec.Cmd

	mutex sync.Mutex
	// processes holds the running servers, by name.
	processes map[string]*supervisor.Process
	// endedCPUSeconds sums the CPU time of the stopped servers, by role.
	endedCPUSeconds map[string]float64
}

// prepareCluster writes the configurations. The caller must be inside the namespaces, and calls close in any case.
func prepareCluster(ctx context.Context, o *options) (c *cluster, err error) {
	c = &cluster{options: o, processes: map[string]*supervisor.Process{}, endedCPUSeconds: map[string]float64{}}
	c.directory, err = os.MkdirTemp("", "manyservers-")
	if err != nil {
		return c, err
	}
	err = unix.Mount("tmpfs", c.directory, "tmpfs", 0, "nr_inodes=0")
	if err != nil {
		return c, fmt.Errorf("mount a tmpfs at %s: %w", c.directory, err)
	}
	err = c.createNetwork(ctx)
	if err != nil {
		return c, err
	}
	c.inventory.Settings = config.NewFleetSettings()
	c.inventory.Settings.ShardCount = o.shardCount
	c.inventory.Settings.MaxFragmentsPerRack = 3
	if o.zoneCount > 0 {
		c.inventory.Settings.DataFragments = 6
	}
	c.inventory.Settings.ReadLease.Duration = o.timers
	c.inventory.Settings.StageTimeout.Duration = o.timers
	c.addServers(config.RoleMetadata, o.metadataCount, 0)
	c.addServers(config.RoleStorage, o.storageCount, o.diskCount)
	err = c.inventory.Validate()
	if err != nil {
		return c, err
	}
	deployment, err := inventory.Write(c.inventory, c.directory, "")
	c.client = deployment.Client
	return c, err
}

func (c *cluster) createNetwork(ctx context.Context) error {
	c.commandNetwork = exec.CommandContext(ctx, "sleep", "infinity")
	c.commandNetwork.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	err := c.commandNetwork.Start()
	if err != nil {
		return err
	}
	pid := c.commandNetwork.Process.Pid
	return errors.Join(
		namespace.ConfigureLoopback(ctx),
		namespace.RunIP(ctx, os.Getpid(),
			fmt.Sprintf("link add servers type veth peer name %s netns %d", commandInterface, pid),
			"address add "+serverHost+"/24 dev servers", "link set servers up"),
		namespace.RunIP(ctx, pid,
			"address add "+commandHost+"/24 dev "+commandInterface, "link set "+commandInterface+" up"),
	)
}

func (c *cluster) addServers(role string, count, diskCount int) {
	for index := range count {
		name := fmt.Sprintf("%s-%d", role, index)
		port := basePort + 2*len(c.inventory.Servers)
		server := config.Server{
			Name: name, Machine: name, Role: role, Rack: formatRack(index % c.rackCount),
			Address: fmt.Sprint(serverHost, ":", port), HTTPAddress: fmt.Sprint(serverHost, ":", port+1),
			DataDirectory: filepath.Join(c.directory, name),
		}
		if c.zoneCount > 0 {
			server.Zone = fmt.Sprint("zone-", index%c.rackCount%c.zoneCount)
		}
		for diskIndex := range diskCount {
			server.Disks = append(server.Disks, filepath.Join(server.DataDirectory, strconv.Itoa(diskIndex)))
		}
		c.inventory.Servers = append(c.inventory.Servers, server)
	}
}

func formatRack(index int) string { return fmt.Sprint("rack-", index) }

func (c *cluster) listRack(index int) (servers []config.Server) {
	for _, server := range c.inventory.Servers {
		if server.Rack == formatRack(index) {
			servers = append(servers, server)
		}
	}
	return servers
}

func (c *cluster) startServers(ctx context.Context, servers []config.Server) error {
	logDirectory := c.outputDirectory
	if logDirectory == "" {
		logDirectory = c.directory
	}
	for _, server := range servers {
		// The limit on processors also bounds the threads.
		processors := map[string]string{config.RoleStorage: "GOMAXPROCS=1", config.RoleMetadata: "GOMAXPROCS=6"}
		configPath := inventory.GetNodePath(c.directory, server.Name)
		arguments := []string{"env", processors[server.Role], c.executable, "node", "--config", configPath}
		if slices.Contains(c.phaseNames, partitionPhase) {
			groupID := strconv.Itoa(c.getGroupID(server))
			prefix := []string{"setpriv", "--regid", groupID, "--keep-groups", "--pdeathsig", "keep"}
			arguments = slices.Concat(prefix, arguments)
		}
		process, err := supervisor.Start(server.Name, arguments, logDirectory)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		c.processes[server.Name] = process
		c.mutex.Unlock()
		err = async.Sleep(ctx, startInterval)
		if err != nil {
			return err
		}
	}
	return nil
}

// stopServers applies stop to those of servers that run, in parallel.
func (c *cluster) stopServers(servers []config.Server, stop func(*supervisor.Process)) {
	var stops sync.WaitGroup
	defer stops.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, server := range servers {
		process := c.processes[server.Name]
		if process != nil {
			c.endedCPUSeconds[server.Role] += measureProcess(process.PID(), false).cpuSeconds
			delete(c.processes, server.Name)
			stops.Go(func() { stop(process) })
		}
	}
}

func (c *cluster) close() {
	c.stopServers(c.inventory.Servers, (*supervisor.Process).Kill)
	if (c.commandNetwork != nil) && (c.commandNetwork.Process != nil) {
		_ = c.commandNetwork.Process.Kill()
	}
	_ = unix.Unmount(c.directory, unix.MNT_DETACH)
	_ = os.Remove(c.directory)
}

// newCommand returns a cpstore command with the admin key, and a cache directory in the tmpfs.
func (c *cluster) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := namespace.NewCommand(ctx, c.commandNetwork.Process.Pid, append([]string{c.executable}, arguments...)...)
	command.Env = append(os.Environ(), "CPSTORE_CONFIG="+filepath.Join(c.directory, inventory.ClientFileName),
		"XDG_CACHE_HOME="+filepath.Join(c.directory, "cache"))
	return command
}

// getStatus also returns the status that a failed command has printed.
func (c *cluster) getStatus(ctx context.Context, arguments ...string) (status admin.Status, _ error) {
	command := c.newCommand(ctx, append([]string{"status", "--json"}, arguments...)...)
	var message strings.Builder
	command.Stderr = &message
	output, err := command.Output()
	decodeError := json.Unmarshal(output, &status)
	if err != nil {
		return status, fmt.Errorf("cpstore status: %w: %.400s", err, message.String())
	}
	return status, decodeError
}

// waitUntil calls check every second until it succeeds, and otherwise returns its last error.
func waitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := check()
		if (err == nil) || time.Now().After(deadline) || (async.Sleep(ctx, time.Second) != nil) {
			return err
		}
	}
}

func (c *cluster) waitForHealth(ctx context.Context) error {
	return waitUntil(ctx, c.healthTimeout, func() error {
		status, err := c.getStatus(ctx, "--wait", "20s")
		if (err == nil) && (len(status.Nodes) < len(c.inventory.Servers)) {
			return fmt.Errorf("%d of %d servers have joined", len(status.Nodes), len(c.inventory.Servers))
		}
		return err
	})
}
