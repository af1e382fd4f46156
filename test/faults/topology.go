package faults

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/test/faults/diskfault"
)

const (
	gatewayCount     = 2
	clientCount      = 4
	directClientName = "direct-client"
)

// topology is the initial shape of a cluster.
type topology struct {
	metadataCount, storageCount    int
	shardCount, replicaCount       uint32
	dataFragments, parityFragments uint32
	// A positive rackCount limits a stripe to parityFragments in each rack.
	rackCount int
	// zoneCount is 0 in a topology with racks.
	zoneCount int
	// mountedDiskCount is 0 for storage servers whose only disk is in their data directory.
	mountedDiskCount int
	// hasFlash makes the first mounted disk flash that is always due for demotion, and the others hard disks.
	hasFlash bool
	isTLS    bool
	// objectLayout decides whether the numbered files of a run share a shard.
	objectLayout uint32
	// grown, if set, is the redundancy to which the cluster changes under the faults, and from which it returns.
	grown *redundancy
}

var growingTopology = topology{
	metadataCount: 5, storageCount: 14, shardCount: 6, replicaCount: 3, dataFragments: 4, parityFragments: 2,
	grown: &redundancy{dataFragments: 8, parityFragments: 3, replicaCount: 5, recodesAllBuckets: true},
}

var topologies = []topology{
	{metadataCount: 3, storageCount: 8, shardCount: 6, replicaCount: 3, dataFragments: 4, parityFragments: 2},
	// Each rack has more than m servers, so its loss is survived only if every stripe obeys the rack limit.
	{
		metadataCount: 4, storageCount: 8, shardCount: 8, replicaCount: 3, dataFragments: 2, parityFragments: 1,
		rackCount: 4, mountedDiskCount: 2,
	},
	{metadataCount: 4, storageCount: 8, shardCount: 16, replicaCount: 3, dataFragments: 4, parityFragments: 2},
	{
		metadataCount: 3, storageCount: 8, shardCount: 2, replicaCount: 3, dataFragments: 4, parityFragments: 2,
		rackCount: 4, isTLS: true,
	},
	{metadataCount: 5, storageCount: 7, shardCount: 6, replicaCount: 5, dataFragments: 2, parityFragments: 3},
	{metadataCount: 3, storageCount: 5, shardCount: 2, replicaCount: 3, dataFragments: 2, parityFragments: 1},
	{
		metadataCount: 3, storageCount: 6, shardCount: 8, replicaCount: 3, dataFragments: 2, parityFragments: 2,
		mountedDiskCount: 3,
	},
	// The shard count of a large fleet, on so few disks that each gets much of a hot key's load.
	{metadataCount: 3, storageCount: 5, shardCount: 256, replicaCount: 3, dataFragments: 2, parityFragments: 1},
	// One leader's clock and one log meet the whole workload.
	{metadataCount: 3, storageCount: 6, shardCount: 1, replicaCount: 3, dataFragments: 2, parityFragments: 2},
}

// getTopology gives consecutive seeds different shapes.
func (o Options) getTopology() topology {
	shape := topologies[o.Seed%uint64(len(topologies))]
	if o.shape != nil {
		shape = *o.shape
	}
	if o.Grows {
		shape = growingTopology
	}
	if slices.ContainsFunc(o.FaultKinds, isZoneKind) {
		shape = zonedTopology
	}
	shape.shardCount = cmp.Or(o.ShardCount, shape.shardCount)
	isOddRepetition := (o.Seed/uint64(len(topologies)))%2 == 1
	shape.hasFlash = isOddRepetition && shape.mountedDiskCount > 1
	// The modulus is coprime to those of the other choices.
	shape.objectLayout = protocol.ObjectLayout3 - uint32((o.Seed%11)%2)
	return shape
}

// hasDirectClient adds a client with a second access key, which makes the servers isolate the keys.
// Its connections are not wrapped, so on real processes the shared poller reads them.
func (o Options) hasDirectClient() bool { return o.Seed%4 == 3 }

// auditsReads omits the odd seeds, since an audited bucket gets no provisional replies.
func (o Options) auditsReads() bool { return o.Seed%2 == 0 }

func (t topology) applyTo(settings *config.Settings) {
	settings.ObjectLayout = t.objectLayout
	settings.ShardCount = t.shardCount
	settings.ReplicaCount = t.replicaCount
	settings.DataFragments = t.dataFragments
	settings.ParityFragments = t.parityFragments
	if t.rackCount > 0 {
		settings.MaxFragmentsPerRack = t.parityFragments
	}
}

// shortenTimers scales the timers of settings to a read lease and stage timeout of lease.
func shortenTimers(settings *config.Settings, lease time.Duration, includesRetention bool) {
	settings.ReadLease.Duration = lease
	settings.StageTimeout.Duration = lease
	settings.RepairDelay.Duration = 2 * lease
	if includesRetention {
		settings.WriteIDRetention.Duration = 24 * lease
	}
}

func (t topology) String() string {
	return fmt.Sprintf("%d metadata servers, %d shards, %d replicas, %d storage servers with %d disks, %d racks, "+
		"%d zones, %d+%d, TLS %t, flash %t, object layout %d", t.metadataCount, t.shardCount, t.replicaCount,
		t.storageCount, max(t.mountedDiskCount, 1), t.rackCount, t.zoneCount, t.dataFragments, t.parityFragments,
		t.isTLS, t.hasFlash, t.objectLayout)
}

// serverList is the operator's inventory. It gives each new server its name, address, rack and directories.
type serverList struct {
	shape topology
	// directory holds one root directory for each server.
	directory  string
	getAddress func(addressIndex int) string
	// cacheSize is that of each metadata server. Zero selects the default.
	cacheSize config.ByteCount

	servers []config.Server
	// addedRoles has one element for each server that was ever added, since names cannot be reused.
	addedRoles []string
}

func countMatches[Element any](elements []Element, isMatch func(Element) bool) (matchCount int) {
	for _, element := range elements {
		if isMatch(element) {
			matchCount++
		}
	}
	return matchCount
}

// addServer takes the first free address, so a new server often has that of a removed one.
func (l *serverList) addServer(role string) config.Server {
	l.addedRoles = append(l.addedRoles, role)
	number := countMatches(l.addedRoles, func(added string) bool { return added == role })
	server := config.Server{Name: fmt.Sprintf("%s-%d", role, number), Role: role}
	server.Rack = l.chooseDomain(role, "rack", l.shape.rackCount)
	server.Zone = l.chooseDomain(role, "zone", l.shape.zoneCount)
	for addressIndex := 0; server.Address == ""; addressIndex++ {
		address := l.getAddress(addressIndex)
		if !slices.ContainsFunc(l.servers, func(listed config.Server) bool { return listed.Address == address }) {
			server.Address = address
		}
	}
	rootDirectory := filepath.Join(l.directory, server.Name)
	server.DataDirectory = filepath.Join(rootDirectory, "node")
	if role == config.RoleMetadata {
		server.CacheSize = l.cacheSize
	}
	if role == config.RoleStorage {
		for diskIndex := range l.shape.mountedDiskCount {
			server.Disks = append(server.Disks, filepath.Join(rootDirectory, fmt.Sprintf("disk-%d", diskIndex+1)))
		}
		if l.shape.hasFlash {
			server.Disks[0] += diskfault.MostlyUsedSuffix
			server.DiskClasses = map[string]string{server.Disks[0]: "flash"}
			for _, path := range server.Disks[1:] {
				server.DiskClasses[path] = "hdd"
			}
		}
	}
	l.servers = append(l.servers, server)
	return server
}

// chooseDomain returns the rack or zone, as kind says, with the fewest servers of role, or "" if domainCount is 0.
func (l *serverList) chooseDomain(role, kind string, domainCount int) (chosenDomain string) {
	minServerCount := len(l.servers) + 1
	for domainIndex := range domainCount {
		domain := fmt.Sprintf("%s-%d", kind, domainIndex+1)
		serverCount := countMatches(l.servers, func(listed config.Server) bool {
			return (listed.Role == role) && ((listed.Rack == domain) || (listed.Zone == domain))
		})
		if serverCount < minServerCount {
			chosenDomain = domain
			minServerCount = serverCount
		}
	}
	return chosenDomain
}

func (l *serverList) removeServer(name string) {
	l.servers = slices.DeleteFunc(l.servers, func(listed config.Server) bool { return listed.Name == name })
}

// getRootDirectory returns the directory that holds a server's data directory and its mounted disks.
func getRootDirectory(server config.Server) string { return filepath.Dir(server.DataDirectory) }

// createDirectories creates the directories that a server needs for its first start.
func createDirectories(fileSystem filesystem.FS, server config.Server) error {
	for _, path := range append([]string{server.DataDirectory}, server.Disks...) {
		err := filesystem.CreateDirectory(fileSystem, path)
		if err != nil {
			return err
		}
	}
	return nil
}
