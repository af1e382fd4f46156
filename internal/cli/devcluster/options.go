package devcluster

import (
	"fmt"
	"path/filepath"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
)

const maxPortCount = 100

// Options describes a local cluster.
type Options struct {
	StorageNodeCount  int `toml:"storage_nodes"`
	MetadataNodeCount int `toml:"metadata_nodes"`
	GatewayCount      int `toml:"gateways"`
	// ZoneCount, unless it is 0, deals the nodes of each role into that many zones.
	ZoneCount int             `toml:"zones,omitempty"`
	BasePort  int             `toml:"base_port"`
	TLS       bool            `toml:"tls"`
	Settings  config.Settings `toml:"settings"`
	// ConfigureServer, if set, may change each server, for example its disks.
	ConfigureServer func(*config.Server) `toml:"-"`
}

// NewOptions returns the defaults.
func NewOptions() Options {
	return Options{
		StorageNodeCount: 8, MetadataNodeCount: 3, GatewayCount: 1, BasePort: 7400, Settings: config.NewDevSettings(),
	}
}

// GetOptionsPath returns the file in which Start records a cluster's options.
func GetOptionsPath(directory string) string { return filepath.Join(directory, "dev.toml") }

// checkChange refuses what cannot differ from the previous start of a cluster.
func (o Options) checkChange(previous Options) error {
	fixedValues := []struct {
		flag              string
		current, previous any
	}{
		{"base-port", o.BasePort, previous.BasePort},
		{"metadata-nodes", o.MetadataNodeCount, previous.MetadataNodeCount},
		{"read-lease", o.Settings.ReadLease, previous.Settings.ReadLease},
		{"shards", o.Settings.ShardCount, previous.Settings.ShardCount},
	}
	for _, value := range fixedValues {
		if value.current != value.previous {
			return fmt.Errorf(
				"--%s is %v, but the cluster was created with %v and it cannot change", value.flag, value.current,
				value.previous,
			)
		}
	}
	if o.StorageNodeCount < previous.StorageNodeCount {
		return fmt.Errorf(
			"--storage-nodes is %d, but the cluster has %d; a storage node must be drained, not omitted",
			o.StorageNodeCount, previous.StorageNodeCount,
		)
	}
	return nil
}

// buildInventory gives the nodes consecutive ports from BasePort, and their HTTP
// listeners the ports from the end of the range, for as long as those last.
func (o Options) buildInventory(directory string) (inventory.Inventory, error) {
	nodeCount := o.MetadataNodeCount + o.GatewayCount + o.StorageNodeCount
	if min(o.MetadataNodeCount, o.StorageNodeCount) < 1 || o.GatewayCount < 0 || nodeCount > maxPortCount {
		return inventory.Inventory{}, fmt.Errorf("a local cluster has at least one metadata and one storage "+
			"node, and at most %d nodes; the options have %d metadata, %d storage and %d gateways",
			maxPortCount, o.MetadataNodeCount, o.StorageNodeCount, o.GatewayCount)
	}
	if o.ZoneCount < 0 {
		return inventory.Inventory{}, fmt.Errorf("--zones is %d, expected at least 0", o.ZoneCount)
	}
	result := inventory.Inventory{TLS: &o.TLS, Settings: o.Settings}
	if o.MetadataNodeCount < int(o.Settings.ReplicaCount) {
		result.Settings.ReplicaCount = 1
	}
	addServers := func(role string, count int) {
		for number := 1; number <= count; number++ {
			name := fmt.Sprintf("%s-%d", role, number)
			index := len(result.Servers)
			server := config.Server{
				Name: name, Role: role, Address: o.getAddress(index),
				DataDirectory: filepath.Join(directory, "data", name),
			}
			if o.ZoneCount > 0 {
				server.Zone = fmt.Sprintf("zone-%d", (number-1)%o.ZoneCount+1)
			}
			httpIndex := maxPortCount - 1 - index
			if httpIndex >= nodeCount {
				server.HTTPAddress = o.getAddress(httpIndex)
			}
			if o.ConfigureServer != nil {
				o.ConfigureServer(&server)
			}
			result.Servers = append(result.Servers, server)
		}
	}
	addServers(config.RoleMetadata, o.MetadataNodeCount)
	addServers(config.RoleGateway, o.GatewayCount)
	addServers(config.RoleStorage, o.StorageNodeCount)
	return result, result.Validate()
}

func (o Options) getAddress(portIndex int) string {
	return fmt.Sprintf("127.0.0.1:%d", o.BasePort+portIndex)
}
