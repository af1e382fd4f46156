// Package inventory turns one description of a cluster into credentials and the
// configuration file of each node.
package inventory

import (
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// Inventory describes a cluster.
type Inventory struct {
	// TLS defaults to true unless every address is a loopback address.
	TLS      *bool           `toml:"tls"`
	Settings config.Settings `toml:"settings"`
	Servers  []config.Server `toml:"node"`
}

// Load reads and validates an inventory file.
func Load(path string) (Inventory, error) {
	inventory := Inventory{Settings: config.NewFleetSettings()}
	if err := config.ReadFile(path, &inventory); err != nil {
		return Inventory{}, err
	}
	// Servers on one host share a failure domain unless they are labelled otherwise.
	for index := range inventory.Servers {
		if server := &inventory.Servers[index]; server.Machine == "" && !isLoopback(server.Address) {
			server.Machine = getHost(server.Address)
		}
	}
	if err := inventory.Validate(); err != nil {
		return Inventory{}, fmt.Errorf("%s: %w", path, err)
	}
	return inventory, nil
}

// Validate checks each server, and that together they can hold a stripe and a Raft group.
func (i Inventory) Validate() error {
	if err := i.Settings.ToProto().Validate(); err != nil {
		return err
	}
	owners := map[string]string{}
	for index, server := range i.Servers {
		if err := server.Validate(); err != nil {
			return fmt.Errorf("node %d (%q): %w", index+1, server.Name, err)
		}
		for _, resource := range listExclusiveResources(server) {
			if owner, isTaken := owners[resource]; isTaken {
				return fmt.Errorf("nodes %q and %q both have %s", owner, server.Name, resource)
			}
			owners[resource] = server.Name
		}
	}
	settings := i.Settings
	if count := i.countMachines(config.RoleMetadata, 0); count < settings.ReplicaCount {
		return fmt.Errorf("replica_count is %d, but metadata servers are on %d machines", settings.ReplicaCount, count)
	}
	if count := i.countMachines(config.RoleStorage, settings.MaxFragmentsPerRack); count < settings.DataFragments+settings.ParityFragments {
		return fmt.Errorf("data_fragments + parity_fragments is %d, but a stripe can use only %d storage machines (max_fragments_per_rack is %d)",
			settings.DataFragments+settings.ParityFragments, count, settings.MaxFragmentsPerRack)
	}
	return nil
}

// listExclusiveResources describes what no two nodes may share.
func listExclusiveResources(server config.Server) []string {
	resources := []string{"the name " + server.Name, "the address " + server.Address}
	for _, path := range append([]string{server.DataDirectory}, server.Disks...) {
		resources = append(resources, fmt.Sprintf("the directory %s on %s", filepath.Clean(path), getHost(server.Address)))
	}
	return resources
}

// countMachines counts the machines of a role, at most maxPerRack in each rack if that is positive.
func (i Inventory) countMachines(role string, maxPerRack uint32) uint32 {
	machines, rackSizes := map[string]bool{}, map[string]uint32{}
	for _, server := range i.Servers {
		node := server.ToProto()
		if server.Role == role && !machines[node.Machine] && (maxPerRack == 0 || rackSizes[node.Rack] < maxPerRack) {
			machines[node.Machine] = true
			rackSizes[node.Rack]++
		}
	}
	return uint32(len(machines))
}

func (i Inventory) isTLSEnabled() bool {
	if i.TLS != nil {
		return *i.TLS
	}
	return slices.ContainsFunc(i.Servers, func(server config.Server) bool {
		return slices.ContainsFunc([]string{server.Address, server.ListenAddress, server.HTTPAddress}, func(address string) bool {
			return address != "" && !isLoopback(address)
		})
	})
}

func (i Inventory) listMetadataAddresses() []string {
	var addresses []string
	for _, server := range i.Servers {
		if server.Role == config.RoleMetadata {
			addresses = append(addresses, server.Address)
		}
	}
	return addresses
}

// getHost returns "" for an invalid address, which Validate reports.
func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func isLoopback(address string) bool {
	host := getHost(address)
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}
