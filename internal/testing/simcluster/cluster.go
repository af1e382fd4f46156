// Package simcluster runs a whole cluster inside testing/synctest, on a simulated
// network and simulated disks, so that tests can use the default timers.
package simcluster

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const (
	// DataDirectory is each node's data directory on its own file system.
	DataDirectory    = "/data"
	readinessTimeout = 5 * time.Minute
)

var showsLogs = flag.Bool("node-logs", false, "print the logs of simulated nodes")

// Options describes a simulated cluster. Nodes are named ROLE-NUMBER, from 1.
type Options struct {
	MetadataCount, StorageCount, GatewayCount int
	Settings                                  config.Settings
	TLS                                       bool
	// RefusesTunnels keeps metadata servers from forwarding, unlike real ones.
	RefusesTunnels bool
	// ConfigureServer, if set, may change each server, for example its rack or its disks.
	ConfigureServer func(*config.Server)
	// ConfigureSecrets, if set, may change the cluster's identity.
	ConfigureSecrets func(*inventory.Secrets)
	// FileSystems holds the initial file systems by node name. Other nodes start with an empty one.
	FileSystems map[string]*filesystem.Memory
	// ConfigureEnvironment, if set, may wrap a node's network, file system and clock at each start.
	ConfigureEnvironment func(name string, environment *node.Environment)
}

// RefuseTunnels is for a test whose race or outage needs a fault on one link, which a tunnel would bypass.
func RefuseTunnels(options *Options) { options.RefusesTunnels = true }

// Cluster is a simulated cluster. Its methods are safe for concurrent use.
type Cluster struct {
	Network *simnet.Network

	t       testing.TB
	options Options
	secrets *inventory.Secrets

	mutex       sync.Mutex
	inventory   inventory.Inventory
	nodes       []*Node        // in the order of inventory.Servers
	addedCounts map[string]int // by role, removed servers included
	adminConfig config.Client
	adminRouter *routing.Router
}

// Start returns a ready cluster of 3 metadata servers, 8 storage servers and 4 shards, with
// 4+2 coding and the default timers. configure, if not nil, may change that. The cluster closes when t ends.
func Start(t testing.TB, configure func(*Options)) *Cluster {
	options := Options{MetadataCount: 3, StorageCount: 8, Settings: config.NewDevSettings()}
	options.Settings.ShardCount = 4
	if configure != nil {
		configure(&options)
	}
	c := &Cluster{
		Network: simnet.New(), t: t, options: options,
		inventory: inventory.Inventory{TLS: &options.TLS, Settings: options.Settings},
	}
	c.addedCounts = map[string]int{}
	for _, role := range slices.Concat(
		slices.Repeat([]string{config.RoleMetadata}, options.MetadataCount),
		slices.Repeat([]string{config.RoleStorage}, options.StorageCount),
		slices.Repeat([]string{config.RoleGateway}, options.GatewayCount),
	) {
		c.addServer(role)
	}
	var err error
	c.secrets, err = inventory.NewSecrets(c.inventory)
	require.NoError(t, err)
	if options.ConfigureSecrets != nil {
		options.ConfigureSecrets(c.secrets)
	}
	t.Cleanup(func() {
		for _, simulated := range c.ListNodes("") {
			simulated.Kill()
		}
	})
	c.applyInventory()
	for _, simulated := range c.nodes {
		require.NoError(t, simulated.Start())
	}
	c.adminRouter = c.NewRouter("admin")
	c.WaitUntilReady()
	return c
}

// AddNode adds a server to the inventory and starts it, without waiting for it to join.
func (c *Cluster) AddNode(role string) *Node {
	added := c.AddStoppedNode(role)
	require.NoError(c.t, added.Start())
	return added
}

// AddStoppedNode adds a server to the inventory without starting it.
func (c *Cluster) AddStoppedNode(role string) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addServer(role)
	c.applyInventory()
	return c.nodes[len(c.nodes)-1]
}

// RemoveNode kills a server and removes it from the inventory, as an operator does after its drain.
func (c *Cluster) RemoveNode(name string) {
	removed := c.GetNode(name)
	removed.Kill()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.Index(c.nodes, removed)
	c.nodes = slices.Delete(c.nodes, index, index+1)
	c.inventory.Servers = slices.Delete(c.inventory.Servers, index, index+1)
	c.applyInventory()
}

func (c *Cluster) addServer(role string) {
	c.addedCounts[role]++
	name := fmt.Sprintf("%s-%d", role, c.addedCounts[role])
	server := config.Server{
		Name: name, Role: role, Address: name + ":7400", DataDirectory: DataDirectory, CacheSize: 8 << 20,
	}
	if c.options.ConfigureServer != nil {
		c.options.ConfigureServer(&server)
	}
	c.inventory.Servers = append(c.inventory.Servers, server)
}

// applyInventory creates a stopped node for each new server, and gives the
// others the present metadata addresses. It must not overlap a Node.Start.
func (c *Cluster) applyInventory() {
	require.NoError(c.t, c.inventory.Validate())
	deployment, err := inventory.Generate(c.inventory, c.secrets)
	require.NoError(c.t, err)
	c.adminConfig = deployment.Client
	for _, simulated := range c.nodes {
		simulated.Config.MetadataAddresses = deployment.Client.MetadataAddresses
	}
	for _, nodeConfig := range deployment.Nodes[len(c.nodes):] {
		simulated := &Node{
			Config: nodeConfig, cluster: c,
			fileSystem: cmp.Or(c.options.FileSystems[nodeConfig.Name], filesystem.NewMemory()),
		}
		c.nodes = append(c.nodes, simulated)
	}
}

// ListNodes returns the nodes of a role, or all of them for "".
func (c *Cluster) ListNodes(role string) []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(simulated *Node) bool {
		return role != "" && simulated.Config.Role != role
	})
}

// GetNode returns the node with a name.
func (c *Cluster) GetNode(name string) *Node {
	nodes := c.ListNodes("")
	index := slices.IndexFunc(nodes, func(simulated *Node) bool { return simulated.Config.Name == name })
	require.GreaterOrEqual(c.t, index, 0, "unknown node %q", name)
	return nodes[index]
}

// NewClientConfig returns an administrator's configuration that dials from the named host.
func (c *Cluster) NewClientConfig(host string) client.Config {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clientConfig := client.Config(c.adminConfig)
	clientConfig.Dial = c.Network.Host(host).Dial
	return clientConfig
}

// NewClient returns an administrator's client on the named host. It closes when the test ends.
func (c *Cluster) NewClient(host string) *client.Client {
	store, err := client.New(c.NewClientConfig(host))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { store.Close() })
	return store
}

// NewObjectClient is NewClient for the servers that use package objectio.
func (c *Cluster) NewObjectClient(host string) *objectio.Client {
	store, err := objectio.New(c.NewClientConfig(host))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { store.Close() })
	return store
}

// NewRouter returns an administrator's router on the named host. It closes when the test ends.
func (c *Cluster) NewRouter(host string) *routing.Router {
	router, err := config.Client(c.NewClientConfig(host)).NewRouter(c.newLogger())
	require.NoError(c.t, err)
	c.t.Cleanup(router.Close)
	return router
}

// NewNodeRouter returns a router with the node credential, as `cpstore recover` uses.
func (c *Cluster) NewNodeRouter(host string) *routing.Router {
	clientConfig := c.ListNodes(config.RoleMetadata)[0].Config.GetClientConfig()
	clientConfig.Dial = c.Network.Host(host).Dial
	router, err := clientConfig.NewRouter(nil)
	require.NoError(c.t, err)
	c.t.Cleanup(router.Close)
	return router
}

// GetStatus returns the cluster's status, as seen from the host "admin".
func (c *Cluster) GetStatus() (*admin.Status, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return admin.GetStatus(ctx, c.adminRouter)
}

// GetLeader returns the node that last reported leading a shard or the control group.
func (c *Cluster) GetLeader(groupID protocol.GroupID) *Node {
	var name string
	c.WaitUntil(readinessTimeout, func() error {
		status, err := c.GetStatus()
		if err != nil {
			return err
		}
		for _, group := range status.Details.Groups {
			for _, listed := range status.Nodes {
				if group.GroupId == groupID && listed.ID == group.LeaderNodeId {
					name = listed.Name
					return nil
				}
			}
		}
		return fmt.Errorf("group %d has no leader", groupID)
	})
	return c.GetNode(name)
}

// WaitUntilReady waits until every running node is ready and no group is under-replicated.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	c.WaitUntil(readinessTimeout, func() error {
		err := c.checkNodesAreReady()
		if err != nil {
			return err
		}
		status, err := c.GetStatus()
		if err == nil && status.UnderReplicatedShardCount > 0 {
			err = fmt.Errorf("%d groups are under-replicated", status.UnderReplicatedShardCount)
		}
		if (err == nil) && status.Details.IsWitnessGroupChanging {
			err = errors.New("the witness group is changing")
		}
		// The first witness group makes the metadata servers verify their stores.
		return cmp.Or(err, c.checkNodesAreReady())
	})
}

func (c *Cluster) checkNodesAreReady() error {
	for _, simulated := range c.ListNodes("") {
		running := simulated.GetRunning()
		if running != nil && !running.IsReady() {
			return fmt.Errorf("node %s is not ready", simulated.Config.Name)
		}
	}
	return nil
}

// WaitUntil calls check at growing intervals until it returns nil, and fails the test after timeout.
func (c *Cluster) WaitUntil(timeout time.Duration, check func() error) {
	c.t.Helper()
	start := time.Now()
	for err := check(); err != nil; err = check() {
		elapsed := time.Since(start)
		if elapsed >= timeout {
			require.NoError(c.t, err, "after %s", elapsed)
		}
		time.Sleep(min(100*time.Millisecond+elapsed/20, timeout-elapsed))
	}
}

// MeasureStorageBytes returns the space that the storage servers occupy, as du does.
func (c *Cluster) MeasureStorageBytes() (total int64) {
	for _, simulated := range c.ListNodes(config.RoleStorage) {
		total += simulated.GetFileSystem().GetAllocatedBytes("/")
	}
	return total
}

func (c *Cluster) newLogger() *slog.Logger {
	if *showsLogs {
		return slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	return slog.New(slog.DiscardHandler)
}
