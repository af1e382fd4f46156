package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// checkConflicts finds the mistakes that would make servers share a resource, or hide that they fail together.
// Each server must be valid by itself.
func (i Inventory) checkConflicts() error {
	return errors.Join(
		i.checkLabels(), i.checkRacks(), i.checkZones(), i.checkNamesAndAddresses(), i.checkDirectories(),
	)
}

func (i Inventory) checkLabels() error {
	type spelling struct{ label, nodeName string }
	spellings := map[[2]string]spelling{}
	for _, server := range i.Servers {
		node := server.ToProto()
		for _, field := range [][2]string{
			{"name", node.Name}, {"machine", node.Machine}, {"rack", node.Rack}, {"zone", node.Zone},
		} {
			kind := field[0]
			label := field[1]
			key := [2]string{kind, removeSeparators(protocol.FoldLabel(label))}
			first, isKnown := spellings[key]
			if isKnown && first.label != label {
				return fmt.Errorf("node %q has %s %q and node %q has %s %q, which differ only in case, spacing "+
					"or separators",
					first.nodeName, kind, first.label, node.Name, kind, label)
			}
			spellings[key] = spelling{label, node.Name}
		}
	}
	return nil
}

// removeSeparators keeps only those separators of a folded label that stand between two digits.
func removeSeparators(label string) string {
	joined := ""
	for word := range strings.SplitSeq(label, "-") {
		last, _ := utf8.DecodeLastRuneInString(joined)
		first, _ := utf8.DecodeRuneInString(word)
		if unicode.IsDigit(last) && unicode.IsDigit(first) {
			joined += "-"
		}
		joined += word
	}
	return joined
}

func (i Inventory) checkRacks() error {
	nodesByMachine := map[string]*protocol.Node{}
	var withRack, withoutRack string
	for _, server := range i.Servers {
		if server.Role == config.RoleStorage && server.Rack == "" {
			withoutRack = server.Name
		} else if server.Role == config.RoleStorage {
			withRack = server.Name
		}
		node := server.ToProto()
		other, isKnown := nodesByMachine[node.Machine]
		if isKnown && (other.Rack != node.Rack) {
			return fmt.Errorf("nodes %q and %q are both on machine %q, but in racks %q and %q; give both the same rack",
				other.Name, node.Name, node.Machine, other.Rack, node.Rack)
		}
		nodesByMachine[node.Machine] = node
	}
	if i.Settings.MaxFragmentsPerRack > 0 && withRack != "" && withoutRack != "" {
		return fmt.Errorf("storage server %q has a rack but %q has none, so it would count as a rack of its own",
			withRack, withoutRack)
	}
	return nil
}

// checkZones requires a zone for all storage and metadata servers or for none, and one zone for each rack.
func (i Inventory) checkZones() error {
	nodesByRack := map[string]*protocol.Node{}
	var withZone, withoutZone string
	for _, server := range i.Servers {
		if (server.Role == config.RoleGateway) && (server.Zone == "") {
			continue
		}
		if server.Zone == "" {
			withoutZone = server.Name
		} else {
			withZone = server.Name
		}
		if (withZone != "") && (withoutZone != "") {
			return fmt.Errorf("node %q has a zone but %q has none; give every storage and metadata server one",
				withZone, withoutZone)
		}
		node := server.ToProto()
		other, isKnown := nodesByRack[node.Rack]
		if isKnown && (other.Zone != node.Zone) {
			return fmt.Errorf("nodes %q and %q are both in rack %q, but in zones %q and %q; "+
				"racks in different zones need different names",
				other.Name, node.Name, node.Rack, other.Zone, node.Zone)
		}
		nodesByRack[node.Rack] = node
	}
	return nil
}

func (i Inventory) checkNamesAndAddresses() error {
	owners := map[string]string{}
	for _, server := range i.Servers {
		host := normalizeHost(server.Address)
		address := normalizeAddress(server.Address, host)
		listenAddress := normalizeAddress(cmp.Or(server.ListenAddress, server.Address), host)
		resources := slices.Compact([]string{"name " + server.Name, "address " + address, "address " + listenAddress})
		if server.HTTPAddress != "" {
			resources = append(resources, "address "+normalizeAddress(server.HTTPAddress, host))
		}
		for _, resource := range resources {
			owner, isTaken := owners[resource]
			if isTaken {
				return fmt.Errorf("nodes %q and %q both have the %s", owner, server.Name, resource)
			}
			owners[resource] = server.Name
		}
	}
	return nil
}

// normalizeHost returns one spelling of an address's host. It resolves no name.
func normalizeHost(address string) string {
	host := strings.TrimSuffix(strings.ToLower(getHost(address)), ".")
	if host == "localhost" {
		return "127.0.0.1"
	}
	ip, err := netip.ParseAddr(host)
	if err == nil {
		return ip.Unmap().String()
	}
	return host
}

// normalizeAddress replaces a wildcard host, or a loopback one on a remote server, by serverHost.
func normalizeAddress(address, serverHost string) string {
	host := normalizeHost(address)
	_, port, _ := net.SplitHostPort(address)
	isWildcard := slices.Contains([]string{"", "0.0.0.0", "::"}, host)
	isRemoteLoopback := isLoopback(address) && !isLoopback(net.JoinHostPort(serverHost, port))
	if isWildcard || isRemoteLoopback {
		host = serverHost
	}
	return net.JoinHostPort(host, strings.TrimLeft(port, "0"))
}

// checkDirectories refuses a directory that equals or contains another one on its host,
// except for a data_directory that contains disks of its own node.
func (i Inventory) checkDirectories() error {
	type location struct{ host, path string }
	type directory struct {
		location
		nodeName string
		isDisk   bool
	}
	var directories []directory
	owners := map[location]directory{}
	for _, server := range i.Servers {
		for index, path := range append([]string{server.DataDirectory}, server.Disks...) {
			listed := directory{location{normalizeHost(server.Address), filepath.Clean(path)}, server.Name, index > 0}
			owner, isTaken := owners[listed.location]
			if isTaken {
				return fmt.Errorf("nodes %q and %q both have the directory %s on %s",
					owner.nodeName, server.Name, listed.path, listed.host)
			}
			owners[listed.location] = listed
			directories = append(directories, listed)
		}
	}
	for _, inner := range directories {
		for path := inner.path; path != filepath.Dir(path); {
			path = filepath.Dir(path)
			outer, isTaken := owners[location{inner.host, path}]
			if isTaken && (outer.isDisk || outer.nodeName != inner.nodeName) {
				return fmt.Errorf("directory %s of node %q is inside directory %s of node %q",
					inner.path, inner.nodeName, outer.path, outer.nodeName)
			}
		}
	}
	return nil
}
