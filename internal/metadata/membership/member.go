// Package membership decides which Raft replicas a metadata server's store may
// host. It forms the cluster once, admits new and emptied stores, quarantines
// rolled-back and corrupt ones, and then follows the cluster map.
package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/cluster/agent"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// errUnusableStore marks a store whose replicas must never vote or answer again.
var errUnusableStore = errors.New("the metadata store is unusable")

// Options configures a Member.
type Options struct {
	// Node has the server's name, role, address and failure domains.
	Node *protocol.Node
	// Directory holds the store and the quarantined stores.
	Directory string
	FS        vfs.FS
	// InitialAddresses lists the metadata servers at cluster creation, identically on each.
	InitialAddresses []string
	// Settings and AdminKey are used only to form the genesis.
	Settings *protocol.Settings
	AdminKey *protocol.AccessKey
	// OpenHost opens the Raft host in a directory. It is called again after a quarantine.
	OpenHost func(directory string, getGenesis func() *protocol.ClusterMap) (*multiraft.Host, error)
	Router   *routing.Router
	Server   *rpc.Server
	Agent    *agent.Agent
	Logger   *slog.Logger
	// OnAuditedChanges receives a recovery of the control group on this server, which no log entry describes.
	OnAuditedChanges func(index uint64, changes []*protocol.AuditedChange, view *clustermap.View)
}

// Member owns a metadata server's store. Join, Run and Close must be called in this order, without overlap.
type Member struct {
	options Options
	// isStoreNew is set if this process created the store, so nobody has witnessed it.
	isStoreNew bool
	// hasQuarantine is set if a quarantined store exists, which proves that the cluster does.
	hasQuarantine bool
	// self is this server's node in the map, with this store's ID. Join sets it.
	self *protocol.Node
	// successorStartID is the Node.start_id of the store that had replaced this one when Join admitted it, or 0.
	successorStartID             uint64
	refusalLog, missingServerLog rate.Sometimes
	// unformedError is set while initial servers are missing and no other knows of a cluster.
	unformedError atomic.Pointer[protocol.Error]
	// appliedEpoch is that of the map which the replicas follow, or 0 before Run.
	appliedEpoch atomic.Uint64
	gate         batchGate
	// savedReplicaIDs holds the passive replicas that saveOmittedCommits has reported to Run.
	savedReplicaIDs map[protocol.GroupID]uint64

	// mutex guards the fields below against RPC handlers. Their only writer reads them without it.
	mutex sync.Mutex
	// host is nil while the store is being replaced, and after Close.
	host *multiraft.Host
	// record is nil until the store knows that the cluster exists.
	record *protocol.MembershipRecord
	// unformedReportCount counts the answers that told the coordinator of no cluster.
	unformedReportCount uint64
	// isAdopting is set once a genesis is about to be saved.
	isAdopting bool
}

// Open recovers the store, replacing it if it is corrupt, and starts to answer
// GET_GENESIS and GET_WITNESS. The Raft host stays inert until Join returns.
func Open(options Options) (*Member, error) {
	m := &Member{options: options, refusalLog: rate.Sometimes{Interval: waitLogInterval}}
	m.missingServerLog.Interval = waitLogInterval
	m.gate.interrupted = make(chan struct{}, 1)
	err := m.openReadableStore()
	if m.isSalvageable(err) {
		err = m.salvageStore(err)
	}
	if isUnusable(err) {
		err = m.replaceStore(err)
	}
	if err != nil {
		return nil, errors.Join(err, m.closeHost())
	}
	options.Agent.AddWitnessSource(m.getWitnessedCount)
	rpc.Handle(options.Server, protocol.Method_GET_GENESIS, rpc.AccessNode, m.handleGetGenesis)
	rpc.HandleAsync(options.Server, protocol.Method_WATCH_MAP, rpc.AccessKey, m.refuseWatchMap)
	rpc.Handle(options.Server, protocol.Method_REGISTER_NODE, rpc.AccessNode, m.refuseRegistration)
	m.registerRecoveryHandlers()
	return m, nil
}

// Join blocks until the store is known to be fit to vote, and returns its host,
// not yet started, and the server's node ID.
func (m *Member) Join(ctx context.Context) (*multiraft.Host, protocol.NodeID, error) {
	stopDiscovery := m.startAddressDiscovery(ctx)
	defer stopDiscovery()
	err := m.admitStore(ctx)
	if errors.Is(err, errReleasedStore) {
		err = m.classifyReleasedStore(err)
	}
	if isUnusable(err) && !m.isSalvageable(err) {
		err = m.replaceStore(err)
		if err == nil {
			err = m.admitStore(ctx)
		}
	}
	if err != nil {
		return nil, 0, err
	}
	m.gate.recordAdmission()
	return m.host, m.self.Id, nil
}

// Close closes the host. If cause, the error that stopped the server, or the host's own error shows
// that the store is unusable, Close quarantines it, so the next start rejoins with an empty one.
// After a damaged table, the next start salvages the store instead.
func (m *Member) Close(cause error) error {
	if m.host != nil {
		cause = errors.Join(cause, m.host.Err())
	}
	if m.isSalvageable(cause) {
		return m.scheduleSalvage(cause)
	}
	if isUnusable(cause) {
		return m.quarantineStore(cause)
	}
	return m.closeHost()
}

func isUnusable(err error) bool {
	return errors.Is(err, errUnusableStore) || errors.Is(err, multiraft.ErrCorrupt) ||
		errors.Is(err, multiraft.ErrRolledBack)
}

// admitStore gives the store a node ID, checks it for a rollback, and applies the latest known map.
func (m *Member) admitStore(ctx context.Context) error {
	if m.record == nil {
		err := m.discoverCluster(ctx)
		if err != nil {
			return err
		}
	}
	isEnrolled := m.record.Map != nil
	clusterMap := m.record.Map
	isGenesisMember := !isEnrolled && m.findOwnNode(m.record.Genesis) != nil
	if isGenesisMember {
		clusterMap = m.record.Genesis
	} else if !isEnrolled {
		var err error
		clusterMap, err = m.registerStore(ctx)
		if err != nil {
			return err
		}
	}
	m.self = m.findOwnNode(clusterMap)
	if m.self == nil {
		return fmt.Errorf("the map at epoch %d does not list store %016x: is another server running as %q?",
			clusterMap.Epoch, m.host.StoreID(), m.options.Node.Name)
	}
	m.options.Router.Install(clusterMap)
	err := m.checkGenesis(clusterMap)
	if err != nil {
		return err
	}

	// The check precedes every write to the Raft log, because a write would raise the sync count.
	if !m.isStoreNew {
		err := m.verifyExistingStore(ctx)
		if err != nil {
			return err
		}
	}
	if isGenesisMember {
		err := m.bootstrapGroups(clusterMap)
		if err != nil {
			return err
		}
	}
	if !isEnrolled {
		err := m.saveRecord(m.record.Genesis, clusterMap)
		if err != nil {
			return err
		}
	}
	err = m.removeObsoleteReplicasBeforeStart(ctx)
	if err != nil {
		return err
	}
	// A replica that a recovery has replaced must not start.
	return m.applyMap(m.options.Router.View())
}

// verifyExistingStore waits until a store from an earlier start may run its replicas.
func (m *Member) verifyExistingStore(ctx context.Context) error {
	err := m.waitWhileDuplicate(ctx)
	if err != nil {
		return err
	}
	err = m.checkForRollback(ctx)
	if err != nil {
		return err
	}
	return m.admitReturnedStore(ctx)
}

// findOwnNode returns the node for which clusterMap lists this store, with the store's ID, or nil. clusterMap may be
// nil.
//
// This is the empty-disk rule. An emptied server keeps its name and address but has lost its votes and
// its log, so only the store ID entitles it to the replicas of a node.
func (m *Member) findOwnNode(clusterMap *protocol.ClusterMap) *protocol.Node {
	for _, node := range clusterMap.GetNodes() {
		if node.StoreId == m.host.StoreID() {
			return node
		}
	}
	for _, group := range clusterMap.GetGroups() {
		for _, replica := range group.Replicas {
			if replica.StoreId == m.host.StoreID() {
				replaced := clustermap.New(clusterMap).Node(replica.NodeID()).CloneVT()
				replaced.StoreId = replica.StoreId
				return replaced
			}
		}
	}
	return nil
}

// describeNode returns the configured node with a store ID.
func (m *Member) describeNode(storeID uint64) *protocol.Node {
	node := m.options.Node.CloneVT()
	node.Role = protocol.Role_ROLE_METADATA
	node.StoreId = storeID
	node.Revision = m.options.Agent.GetRevision()
	return node
}

// registerStore announces a store that the genesis does not list, and returns a map that does.
func (m *Member) registerStore(ctx context.Context) (*protocol.ClusterMap, error) {
	m.options.Logger.Info("registering an empty metadata store with the control group")
	// A control group that is recovered on this store cannot register it.
	registrationCtx, cancel := context.WithCancel(ctx)
	recoveredMaps := make(chan *protocol.ClusterMap)
	go func() {
		recoveredMap := m.waitForRecoveredMap(registrationCtx)
		cancel()
		recoveredMaps <- recoveredMap
	}()
	response, err := m.claimName(registrationCtx, m.host.StoreID())
	cancel()
	recoveredMap := <-recoveredMaps
	if recoveredMap != nil {
		return recoveredMap, nil
	}
	if err != nil {
		return nil, fmt.Errorf("register metadata store: %w", err)
	}
	view, err := m.options.Router.WaitForView(ctx, response.Epoch)
	if err != nil {
		return nil, err
	}
	return view.Delta(0), nil
}

// claimName registers the store once the latest map and waitForName allow that.
func (m *Member) claimName(ctx context.Context, storeID uint64) (*protocol.RegisterNodeResponse, error) {
	_, err := m.options.Router.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	_, err = m.waitForName(ctx, storeID)
	if err != nil {
		return nil, err
	}
	return m.options.Agent.Register(ctx, m.describeNode(storeID), nil)
}

func (m *Member) getWitnessedCount(storeID uint64) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.host == nil {
		return 0
	}
	return m.host.GetWitnessedCount(storeID)
}
