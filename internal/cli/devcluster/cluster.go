// Package devcluster runs a whole cluster on loopback, each node as its own process.
package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/supervisor"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
)

// DescriptionFileName is the file in a cluster's directory that holds its Description.
const DescriptionFileName = "cluster.json"

// Description tells scripts how to reach, kill and restart the nodes.
type Description struct {
	Nodes       []*Node  `json:"nodes"`
	S3Endpoints []string `json:"s3_endpoints"`
	AccessKey   string   `json:"access_key"`
	SecretKey   string   `json:"secret_key"`
}

// Node is one process of the cluster.
type Node struct {
	Name          string   `json:"name"`
	Role          string   `json:"role"`
	PID           int      `json:"pid"`
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address,omitempty"`
	DataDirectory string   `json:"data_directory"`
	Command       []string `json:"command"`

	Process *supervisor.Process `json:"-"`
}

// Cluster is a running local cluster. Its methods are not safe for concurrent use.
type Cluster struct {
	Description
	Directory    string
	ClientConfig client.Config
	lock         io.Closer
}

// Start creates or reopens the cluster in directory, runs each node as
// `executable node --config FILE`, and returns once the cluster accepts writes.
func Start(ctx context.Context, executable, directory string, options Options) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	nodes, err := options.buildInventory(directory)
	if err != nil {
		return nil, err
	}
	err = os.MkdirAll(directory, 0o700)
	if err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("directory %s is locked by a running cluster: %w", directory, err)
	}
	cluster := &Cluster{Directory: directory, lock: lock}
	err = cluster.start(ctx, executable, options, nodes)
	if err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) start(ctx context.Context, executable string, options Options, nodes inventory.Inventory) error {
	previous := options
	err := config.ReadFile(GetOptionsPath(c.Directory), &previous)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = options.checkChange(previous)
	if err != nil {
		return err
	}
	deployment, err := inventory.Write(nodes, c.Directory, "")
	if err != nil {
		return err
	}
	err = config.WriteFile(GetOptionsPath(c.Directory), options)
	if err != nil {
		return err
	}
	c.ClientConfig = client.Config(deployment.Client)
	c.Description = Description{
		S3Endpoints: []string{}, AccessKey: deployment.Client.AccessKey, SecretKey: deployment.Client.SecretKey,
	}
	for _, server := range nodes.Servers {
		node := &Node{
			Name: server.Name, Role: server.Role, Address: server.Address, HTTPAddress: server.HTTPAddress,
			DataDirectory: server.DataDirectory,
			Command:       []string{executable, "node", "--config", inventory.GetNodePath(c.Directory, server.Name)},
		}
		err := c.StartNode(node)
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, node)
		if node.Role == config.RoleGateway {
			c.S3Endpoints = append(c.S3Endpoints, node.Address)
		}
	}
	description, err := json.MarshalIndent(c.Description, "", "  ")
	if err != nil {
		return err
	}
	err = renameio.WriteFile(filepath.Join(c.Directory, DescriptionFileName), append(description, '\n'), 0o600)
	if err != nil {
		return err
	}
	err = c.WaitUntilReady(ctx)
	if err != nil {
		return err
	}
	if options.Settings != previous.Settings {
		return c.updateSettings(ctx, previous.Settings, options.Settings)
	}
	return nil
}

// StartNode starts a node that is not running.
func (c *Cluster) StartNode(node *Node) error {
	process, err := supervisor.Start(node.Name, node.Command, filepath.Join(c.Directory, "logs"))
	if err != nil {
		return err
	}
	node.Process = process
	node.PID = process.PID()
	return nil
}

// ListNodes returns the nodes of one role.
func (d Description) ListNodes(role string) []*Node {
	var nodes []*Node
	for _, node := range d.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListProcesses returns each node's latest process.
func (c *Cluster) ListProcesses() []*supervisor.Process {
	var processes []*supervisor.Process
	for _, node := range c.Nodes {
		processes = append(processes, node.Process)
	}
	return processes
}

// Stop shuts every node down and unlocks the directory. The data stays.
func (c *Cluster) Stop() {
	supervisor.StopAll(c.ListProcesses())
	if c.lock != nil {
		c.lock.Close()
		c.lock = nil
	}
}
