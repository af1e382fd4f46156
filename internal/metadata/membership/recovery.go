package membership

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// recoveryDirectoryName holds the new store until it is complete.
	recoveryDirectoryName = "recovery"
	// originalDirectoryName keeps the store that a recovery replaced.
	originalDirectoryName = "before-recovery"
)

// RecoveryOptions configures Recover.
type RecoveryOptions struct {
	// Node is the metadata server that will host every group, and Directory its data directory.
	Node      *protocol.Node
	Directory string
	// SourceDirectories holds the data directories of all survivors, which may include Directory.
	SourceDirectories []string
	FS                vfs.FS
	ClusterID         string
	Logger            *slog.Logger
	// Time must be later than that of any earlier recovery which the sources do not include.
	Time time.Time
	// RetiredNames are the servers of the surviving map that no longer exist.
	RetiredNames []string
}

// recovery is the state of one Recover call.
type recovery struct {
	RecoveryOptions
	sources      []recoverySource
	survivingMap *protocol.ClusterMap
	// shards holds the state of the shards that have been imported.
	shards []*shard.Shard
}

// recoverySource is a surviving store, and the last map that its replicas followed.
type recoverySource struct {
	store *multiraft.OfflineStore
	view  *clustermap.View
	// genesis is the map at which the control group's log starts. It may be nil.
	genesis *protocol.ClusterMap
}

// Recover builds a new store from the newest surviving replica of each shard and the newest surviving map, and
// makes it the only voter of every group. Entries that no source holds are lost. No server may be using
// the directories. A failed call can be repeated; journal/majority-loss.md has the reasoning.
func Recover(ctx context.Context, options RecoveryOptions) error {
	r := &recovery{RecoveryOptions: options}
	originalPath := r.FS.PathJoin(r.Directory, originalDirectoryName)
	if _, err := r.FS.Stat(originalPath); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s is left from an earlier recovery: move it away, or rename it to %s if that is missing", originalPath, storeDirectoryName), err)
	}
	err := r.openSources()
	if err == nil {
		err = r.buildStore(ctx)
	}
	for _, source := range r.sources {
		err = errors.Join(err, source.store.Close())
	}
	if err != nil {
		return err
	}
	storePath := r.FS.PathJoin(r.Directory, storeDirectoryName)
	if err := r.FS.Rename(storePath, originalPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := r.FS.Rename(r.FS.PathJoin(r.Directory, recoveryDirectoryName), storePath); err != nil {
		return err
	}
	return filesystem.SyncDirectory(r.FS, r.Directory)
}

func (r *recovery) openSources() error {
	for _, directory := range r.SourceDirectories {
		record, err := readRecord(r.FS, r.FS.PathJoin(directory, storeDirectoryName))
		if err != nil {
			return fmt.Errorf("%s: %w", directory, err)
		}
		if record.GetMap() == nil {
			r.Logger.Warn("skipping a directory without replicas", "directory", directory)
			continue
		}
		options := r.makeHostOptions(r.FS.PathJoin(directory, storeDirectoryName), nil, r.observeMap)
		store, err := multiraft.OpenOffline(options)
		if err != nil {
			return err
		}
		source := recoverySource{store: store, view: clustermap.New(record.Map), genesis: record.Genesis}
		r.sources = append(r.sources, source)
		r.observeMap(record.Map)
	}
	if r.survivingMap == nil {
		return fmt.Errorf("none of %q holds a metadata store", r.SourceDirectories)
	}
	source, err := r.findControlSource()
	if source.store == nil {
		return err
	}
	// The lost replicas may have committed the entries that the survivor has not applied.
	machine := control.NewStateMachine(source.genesis, func(*protocol.ClusterMap) {})
	err = source.store.PreviewLog(protocol.ControlGroupID, machine)
	if err != nil {
		return fmt.Errorf("replay the control group's log: %w", err)
	}
	if machine.View() != nil {
		r.observeMap(machine.View().Delta(0))
	}
	return nil
}

// observeMap keeps the newest complete map.
func (r *recovery) observeMap(clusterMap *protocol.ClusterMap) {
	if clusterMap.Epoch > r.survivingMap.GetEpoch() {
		r.survivingMap = clusterMap
	}
}

// makeHostOptions passes genesis and onChange to control.NewStateMachine.
func (r *recovery) makeHostOptions(
	storePath string, genesis *protocol.ClusterMap, onChange func(*protocol.ClusterMap),
) multiraft.Options {
	return multiraft.Options{
		FS: r.FS, Directory: r.FS.PathJoin(storePath, raftDirectoryName), ClusterID: r.ClusterID, Logger: r.Logger,
		NewStateMachine: func(groupID protocol.GroupID) multiraft.StateMachine {
			if groupID == protocol.ControlGroupID {
				return control.NewStateMachine(genesis, onChange)
			}
			return newShard(groupID)
		},
	}
}

func newShard(groupID protocol.ShardID) *shard.Shard {
	return shard.New(groupID, shard.Options{KeyPrefix: multiraft.KeyPrefix(groupID)})
}

// chooseSources returns the source of each shard, by shard ID.
func (r *recovery) chooseSources() (sources []*multiraft.OfflineStore, err error) {
	var missingShardIDs []protocol.ShardID
	for shardID := range protocol.ShardID(r.survivingMap.Settings.ShardCount) {
		source, err := r.findNewestStore(shardID)
		if err != nil {
			return nil, err
		}
		if sources = append(sources, source); source == nil {
			missingShardIDs = append(missingShardIDs, shardID)
		}
	}
	if len(missingShardIDs) > 0 {
		return nil, fmt.Errorf("shards %v have no replica in %q: add the data directories of the other survivors", missingShardIDs, r.SourceDirectories)
	}
	return sources, nil
}

// findNewestStore returns the store with the newest replica of a group, or nil. Raft terms restart
// at a recovery, so only the replicas that descend from the latest one are compared.
func (r *recovery) findNewestStore(groupID protocol.GroupID) (*multiraft.OfflineStore, error) {
	storesByEpoch := map[uint64][]*multiraft.OfflineStore{}
	for _, source := range r.sources {
		epoch := getRecoveryEpoch(source.view, groupID)
		storesByEpoch[epoch] = append(storesByEpoch[epoch], source.store)
	}
	for _, epoch := range slices.Backward(slices.Sorted(maps.Keys(storesByEpoch))) {
		store, err := multiraft.FindNewestStore(storesByEpoch[epoch], groupID)
		if store != nil || err != nil {
			return store, err
		}
	}
	return nil, nil
}

// findControlSource returns the source with the newest control replica, or the zero value. It ignores the replicas
// from before the surviving map's last recovery, since that may have given their bucket IDs to other names.
func (r *recovery) findControlSource() (recoverySource, error) {
	store, err := r.findNewestStore(protocol.ControlGroupID)
	expectedEpoch := getRecoveryEpoch(clustermap.New(r.survivingMap), protocol.ControlGroupID)
	for _, source := range r.sources {
		if (source.store == store) && (getRecoveryEpoch(source.view, protocol.ControlGroupID) == expectedEpoch) {
			return source, nil
		}
	}
	return recoverySource{}, err
}

func getRecoveryEpoch(view *clustermap.View, groupID protocol.GroupID) uint64 {
	return view.Group(groupID).GetRecovery().GetEpoch()
}

// getHorizonLowerBound returns a lower bound of a shard's later ID horizons. An upgrade may lower one of Revision0.
func getHorizonLowerBound(stats *shard.Stats) (unixMs int64) {
	if stats.Revision == protocol.Revision0 {
		return 0
	}
	return stats.HorizonUnixMs
}

// buildStore fills the recovery directory. The control group restarts with the recovered map as its genesis.
func (r *recovery) buildStore(ctx context.Context) (err error) {
	sources, err := r.chooseSources()
	if err != nil {
		return err
	}
	storePath := r.FS.PathJoin(r.Directory, recoveryDirectoryName)
	if err := r.FS.RemoveAll(storePath); err != nil {
		return err
	}
	controlSource, err := r.findControlSource()
	if err != nil {
		return err
	}
	host, err := multiraft.Open(r.makeHostOptions(storePath, controlSource.genesis, func(*protocol.ClusterMap) {}))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, host.Close()) }()
	survivor := r.Node.CloneVT()
	survivor.StoreId = host.StoreID()
	unixSeconds := uint64(max(r.Time.Unix(), 0))
	recoveredMap, err := control.NewRecoveredMap(r.survivingMap, survivor, unixSeconds)
	if err != nil {
		return err
	}
	if err := control.MarkRetiredNodes(recoveredMap, r.RetiredNames); err != nil {
		return err
	}
	replicaID := recoveredMap.Groups[0].Replicas[0].Id
	for index, source := range sources {
		shardID := protocol.ShardID(index)
		machine := newShard(shardID)
		err := errors.Join(ctx.Err(), host.ImportGroup(source, shardID, replicaID, unixSeconds), machine.Load(host.DB()))
		if err == nil {
			err = host.RewriteImportedRows(func(db *pebble.DB) error {
				return machine.PurgeDeletedObjects(db, recoveredMap.Buckets)
			})
		}
		if err != nil {
			return fmt.Errorf("recover shard %d: %w", shardID, err)
		}
		stats := machine.GetStats()
		control.AddRecoveredShard(recoveredMap, shardID, getHorizonLowerBound(stats), stats.FencedDisks)
		r.shards = append(r.shards, machine)
		control.AddRecoveredBuckets(recoveredMap, machine.GetHighestBucketID())
		r.Logger.Info("recovered a shard", "shard_id", shardID, "object_count", stats.ObjectCount)
	}
	control.RetireUnsealedBuckets(recoveredMap, r.hasSeal)
	err = r.createControlReplica(host, controlSource.store, recoveredMap, unixSeconds)
	if err != nil {
		return fmt.Errorf("recover the control group: %w", err)
	}
	return writeRecord(r.FS, storePath, &protocol.MembershipRecord{StoreId: host.StoreID(), Genesis: recoveredMap, Map: recoveredMap})
}

// hasSeal implements control.SealChecker.
func (r *recovery) hasSeal(bucketID protocol.BucketID, generation uint64) bool {
	lacksSeal := func(machine *shard.Shard) bool { return !machine.HasSeal(bucketID, generation) }
	return !slices.ContainsFunc(r.shards, lacksSeal)
}

// createControlReplica keeps only the archived bucket tombstones of source, which may be nil.
func (r *recovery) createControlReplica(
	host *multiraft.Host, source *multiraft.OfflineStore, recoveredMap *protocol.ClusterMap, unixSeconds uint64,
) error {
	replicaID := recoveredMap.Groups[0].Replicas[0].Id
	if source == nil {
		if recoveredMap.PrunedEpoch > 0 {
			r.Logger.Warn("no source has a replica of the control group, so the pruned bucket tombstones are lost")
		}
		return host.BootstrapGroup(protocol.ControlGroupID, replicaID, []uint64{replicaID})
	}
	err := host.ImportGroup(source, protocol.ControlGroupID, replicaID, unixSeconds)
	if err != nil {
		return err
	}
	return host.RewriteImportedRows(func(db *pebble.DB) error {
		return control.RecoverArchive(db, recoveredMap, r.hasSeal)
	})
}
