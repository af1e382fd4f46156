package metadata_test

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// operatorHost runs the recoveries.
const operatorHost = "operator"

// newRecoveryOptions returns the options of `cpstore recover`. source may be nil.
func (f *fixture) newRecoveryOptions(source *backup.Reader) recovery.Options {
	addresses := slices.Clone(f.listMetadataNodes()[0].Config.MetadataAddresses)
	return recovery.Options{
		Router: f.NewNodeRouter(operatorHost), Addresses: addresses, Backup: source, CheckRuns: f.checkRecoveredRuns,
		IgnoresBackup: source == nil,
	}
}

func (f *fixture) recoverGroups(source *backup.Reader) error {
	return f.recoverGroupsWithin(10*time.Minute, source)
}

// recoverGroupsWithin interrupts the recovery after timeout.
func (f *fixture) recoverGroupsWithin(timeout time.Duration, source *backup.Reader) error {
	options := f.newRecoveryOptions(source)
	defer options.Router.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	return recovery.RecoverGroups(ctx, options)
}

func (f *fixture) planRecovery(source *backup.Reader) *recovery.Plan {
	f.t.Helper()
	plan, err := recovery.PlanRecovery(f.t.Context(), f.newRecoveryOptions(source))
	require.NoError(f.t, err)
	return plan
}

// updateBackup runs `cpstore backup` on a directory in fileSystem.
func (f *fixture) updateBackup(fileSystem *filesystem.Memory) *backup.Reader {
	require.NoError(
		f.t, backup.Run(f.t.Context(), backup.Options{Router: f.router, FS: fileSystem, Directory: "/backup"}),
	)
	reader, err := backup.Open(fileSystem, "/backup")
	require.NoError(f.t, err)
	return reader
}

func (f *fixture) copyMetadata() *backup.Reader { return f.updateBackup(filesystem.NewMemory()) }

// readCopiedHorizon returns the ID horizon of a shard's copy in source.
func (f *fixture) readCopiedHorizon(source *backup.Reader, shardID protocol.ShardID) (unixMs int64) {
	db, err := pebble.Open("", &pebble.Options{FS: filesystem.NewMemory()})
	require.NoError(f.t, err)
	defer db.Close()
	machine := shard.New(shardID, shard.Options{KeyPrefix: multiraft.KeyPrefix(shardID)})
	_, err = source.MaterializeGroup(f.t.Context(), shardID, db, machine)
	require.NoError(f.t, err)
	return machine.GetStats().HorizonUnixMs
}

// emptyNodes restarts nodes with empty disks.
func (f *fixture) emptyNodes(nodes ...*simcluster.Node) {
	for _, lost := range nodes {
		lost.ReplaceDisk(filesystem.NewMemory())
	}
	f.startNodes(nodes...)
}

// restoreMetadata empties every metadata server, lets them form a new cluster, and restores source.
func (f *fixture) restoreMetadata(source *backup.Reader) {
	f.t.Helper()
	f.emptyNodes(f.listMetadataNodes()...)
	time.Sleep(time.Second)
	require.NoError(f.t, f.recoverGroups(source))
}

func powerOffNodes(nodes []*simcluster.Node) {
	for _, stopped := range nodes {
		stopped.PowerOff()
	}
}

// listReplicaNodes returns the servers of a group's replicas.
func (f *fixture) listReplicaNodes(groupID protocol.GroupID) (nodes []*simcluster.Node) {
	view := f.router.View()
	for _, replica := range view.Group(groupID).Replicas {
		nodes = append(nodes, f.GetNode(view.Node(replica.NodeID()).Name))
	}
	return nodes
}

// makeKeyInShard returns a key of the shard that begins with prefix.
func (f *fixture) makeKeyInShard(prefix string, shardID protocol.ShardID) string {
	for index := 0; ; index++ {
		key := fmt.Sprint(prefix, index)
		if f.computeShardID(key) == shardID {
			return key
		}
	}
}

// separateHosts drops all packets between each of first and each of second.
func (f *fixture) separateHosts(first, second []string) {
	for _, a := range first {
		for _, b := range second {
			f.Network.Block(a, b)
			f.Network.Block(b, a)
		}
	}
}

func listHostNames(nodes ...*simcluster.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Config.Name)
	}
	return names
}
