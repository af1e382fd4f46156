package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// processCluster is a cluster of processes on loopback whose inventory can change.
type processCluster struct {
	devcluster.Cluster
	executable string
	settings   config.Settings
	servers    serverList
}

// startProcessCluster runs each node as a child of this executable, which must pass `node --config FILE` to RunNode.
func startProcessCluster(ctx context.Context, options LocalOptions) (started cluster, stop func(), err error) {
	c, err := newProcessCluster(options)
	if err != nil {
		return cluster{}, nil, err
	}
	machines, err := c.startMachines(ctx)
	if err != nil {
		c.stopMachines()
		return cluster{}, nil, err
	}
	return cluster{
		shape:               c.servers.shape,
		machines:            machines,
		addMachine:          c.addMachine,
		removeMachine:       c.removeMachine,
		newClientConfig:     func(string) client.Config { return c.ClientConfig },
		newNodeClientConfig: c.loadNodeClientConfig,
		getNetwork:          func(string) rpc.Network { return rpc.TCP{} },
		settings:            c.settings,
	}, c.stopMachines, nil
}

func newProcessCluster(options LocalOptions) (c *processCluster, err error) {
	c = &processCluster{settings: config.NewDevSettings()}
	c.executable, err = os.Executable()
	if err != nil {
		return nil, err
	}
	c.Directory, err = filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	c.servers = serverList{
		shape:      options.getTopology(),
		directory:  filepath.Join(c.Directory, "data"),
		getAddress: func(addressIndex int) string { return fmt.Sprintf("127.0.0.1:%d", options.BasePort+addressIndex) },
	}
	// With the default cache_size, no run fills the change log, so no watcher resumes by a scan.
	if options.Seed%2 == 1 {
		c.servers.cacheSize = 2 << 20
	}
	c.servers.shape.applyTo(&c.settings)
	// Two seeds in five run long enough to cross the ID horizon.
	shortenTimers(&c.settings, options.Lease, options.Seed%5 >= 3)
	return c, nil
}

// startMachines starts the topology's servers, and returns them once the cluster is ready.
func (c *processCluster) startMachines(ctx context.Context) (machines []machine, err error) {
	for range c.servers.shape.metadataCount {
		c.servers.addServer(config.RoleMetadata)
	}
	for range gatewayCount {
		c.servers.addServer(config.RoleGateway)
	}
	for range c.servers.shape.storageCount {
		c.servers.addServer(config.RoleStorage)
	}
	err = c.applyInventory()
	if err != nil {
		return nil, err
	}
	for _, server := range c.servers.servers {
		created, err := c.createMachine(server)
		if err != nil {
			return nil, err
		}
		err = created.start()
		if err != nil {
			return nil, err
		}
		machines = append(machines, created)
	}
	return machines, c.WaitUntilReady(ctx)
}

// applyInventory writes every configuration file, as `cpstore init` does.
func (c *processCluster) applyInventory() error {
	listed := inventory.Inventory{TLS: &c.servers.shape.isTLS, Settings: c.settings, Servers: c.servers.servers}
	err := listed.Validate()
	if err != nil {
		return err
	}
	deployment, err := inventory.Write(listed, c.Directory, "")
	if err == nil {
		c.ClientConfig = client.Config(deployment.Client)
	}
	return err
}

func (c *processCluster) loadNodeClientConfig(string) (config.Client, error) {
	nodeConfig, err := config.LoadNode(inventory.GetNodePath(c.Directory, c.servers.servers[0].Name))
	if err != nil {
		return config.Client{}, err
	}
	return nodeConfig.GetClientConfig(), nil
}

func (c *processCluster) createMachine(server config.Server) (machine, error) {
	command := []string{c.executable, "node", "--config", inventory.GetNodePath(c.Directory, server.Name)}
	created := &processMachine{
		cluster:   &c.Cluster,
		server:    server,
		node:      &devcluster.Node{Name: server.Name, Role: server.Role, Command: command},
		isStopped: true,
	}
	c.Nodes = append(c.Nodes, created.node)
	return created, createDirectories(created.getFileSystem(), server)
}

func (c *processCluster) addMachine(role string) (machine, error) {
	server := c.servers.addServer(role)
	err := c.applyInventory()
	if err != nil {
		return nil, err
	}
	return c.createMachine(server)
}

func (c *processCluster) removeMachine(name string) error {
	c.servers.removeServer(name)
	return c.applyInventory()
}

func (c *processCluster) stopMachines() {
	c.Nodes = slices.DeleteFunc(c.Nodes, func(listed *devcluster.Node) bool { return listed.Process == nil })
	c.Stop()
}
