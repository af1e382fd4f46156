// Package inventory turns one description of a cluster into credentials and the
// configuration file of each node.
package inventory

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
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
	err := config.ReadFile(path, &inventory)
	if err != nil {
		return Inventory{}, err
	}
	// Servers on one host share a failure domain unless they are labelled otherwise.
	for index := range inventory.Servers {
		server := &inventory.Servers[index]
		if server.Machine == "" && !isLoopback(server.Address) {
			server.Machine = getHost(server.Address)
		}
	}
	err = inventory.Validate()
	if err != nil {
		return Inventory{}, fmt.Errorf("%s: %w", path, err)
	}
	return inventory, nil
}

// Validate checks each server, and that together they can hold a stripe and a Raft group.
func (i Inventory) Validate() error {
	err := i.Settings.ToProto().Validate()
	if err != nil {
		return err
	}
	for index, server := range i.Servers {
		err := server.Validate()
		if err != nil {
			return fmt.Errorf("node %d (%q): %w", index+1, server.Name, err)
		}
	}
	return errors.Join(i.checkConflicts(), i.checkMachineCounts())
}

func (i Inventory) checkMachineCounts() error {
	settings := i.Settings
	count := i.countMachines(config.RoleMetadata, 0)
	if count < settings.ReplicaCount {
		return fmt.Errorf("replica_count is %d, but metadata servers are on %d machines", settings.ReplicaCount, count)
	}
	count = i.countMachines(config.RoleStorage, settings.MaxFragmentsPerRack)
	if count < settings.DataFragments+settings.ParityFragments {
		return fmt.Errorf("data_fragments + parity_fragments is %d, but a stripe can use only %d storage "+
			"machines (max_fragments_per_rack is %d)",
			settings.DataFragments+settings.ParityFragments, count, settings.MaxFragmentsPerRack)
	}
	return nil
}

// countMachines counts the machines of a role, at most maxPerRack in each rack if that is positive.
func (i Inventory) countMachines(role string, maxPerRack uint32) uint32 {
	machines := map[string]bool{}
	rackSizes := map[string]uint32{}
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
		return slices.ContainsFunc([]string{server.Address, server.ListenAddress, server.HTTPAddress},
			func(address string) bool {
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
	return host == "localhost" || (err == nil && ip.IsLoopback())
}
