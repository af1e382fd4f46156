// Package node assembles and runs one server of any role.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/agent"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/storage"
)

// handOverTimeout bounds the graceful part of a shutdown.
const handOverTimeout = 10 * time.Second

const lockFileName = "LOCK"

// ErrRestartRequired is the error of a node that must be closed and started again, as Run does.
var ErrRestartRequired = errors.New("the node must restart")

// Environment is everything outside the process that a node uses, so that tests can replace it.
type Environment struct {
	FS        filesystem.FS
	Network   rpc.Network
	WallClock func() time.Time
	Logger    *slog.Logger
	// DescriptorLimit is the number of file descriptors that the node may open; 0 means no limit.
	DescriptorLimit int
	// ReadProcessorTimes is nil if the machine's steal time is unknown.
	ReadProcessorTimes func() metadata.ProcessorTimes
	// Revision, unless 0, replaces protocol.LatestRevision as the one that the node announces. Tests set it to keep a
	// cluster in the state of a rolling upgrade.
	Revision uint32
	// LeaseClock, unless nil, replaces the monotonic clock of the generation lease, so that a test can pause it.
	LeaseClock func() time.Time
	// RefusesTunnels keeps a metadata server from forwarding, so that a test can cut a client off from one leader.
	RefusesTunnels bool
	// DelayScan, unless nil, precedes the reads of each listing, batched lookup and member list, on their slot, so
	// that a test can give them a duration in simulated time. It returns the error of yield.
	DelayScan func(yield func() error) error
	// Reloads, which may be nil, delivers the configurations that Run passes to Node.Reload.
	Reloads <-chan config.Node
}

// NewEnvironment returns the operating system's environment.
func NewEnvironment(logger *slog.Logger) Environment {
	return Environment{
		FS: filesystem.NewOS(), Network: rpc.TCP{}, WallClock: time.Now, Logger: logger,
		DescriptorLimit: rpc.GetDescriptorLimit(), ReadProcessorTimes: metadata.ReadProcessorTimes,
	}
}

// Node is a running server.
type Node struct {
	config      config.Node
	environment Environment
	tlsConfig   *tls.Config
	registry    *prometheus.Registry
	router      *routing.Router
	server      *rpc.Server
	agent       *agent.Agent
	// agentFS writes only while the data directory is locked.
	agentFS *deferredLockFS
	// isDataReadOnly means that the data directory was not writable at the start.
	isDataReadOnly bool
	// clock replaces environment.WallClock for every role.
	clock *agent.Clock

	// started is closed once Start has succeeded.
	started chan struct{}

	// The role sets these two.
	isRoleReady func() bool
	handOver    func(context.Context)
	isStopping  atomic.Bool
	// storageServer is nil for the other roles.
	storageServer *storage.Server

	// ctx ends on Close, or with the cause of a failure.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// closers run in reverse order.
	closers    []func() error
	goroutines sync.WaitGroup
	closeOnce  sync.Once
}

// Run starts a node and shuts it down gracefully when ctx ends. It returns early if the node fails.
func Run(ctx context.Context, nodeConfig config.Node, environment Environment) error {
	for {
		err := runOnce(ctx, nodeConfig, environment)
		if !errors.Is(err, ErrRestartRequired) {
			return err
		}
	}
}

func runOnce(ctx context.Context, nodeConfig config.Node, environment Environment) error {
	node, err := Start(nodeConfig, environment)
	if err != nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return node.Shutdown()
		case <-node.Done():
			return errors.Join(node.Err(), node.Close())
		case next := <-environment.Reloads:
			err = node.Reload(next)
			if err != nil {
				environment.Logger.Error("cannot reload the configuration", "error", err)
			} else {
				environment.Logger.Info("reloaded the configuration")
			}
		}
	}
}

// Start recovers a node's local state and starts serving. The node joins the cluster in the background.
func Start(nodeConfig config.Node, environment Environment) (*Node, error) {
	environment.Logger = environment.Logger.With("node", nodeConfig.Name)
	n := &Node{
		config: nodeConfig, environment: environment, registry: prometheus.NewRegistry(),
		handOver: func(context.Context) {}, started: make(chan struct{}),
	}
	n.clock = agent.NewClock(environment.WallClock)
	if environment.LeaseClock != nil {
		n.clock.ReadLeaseTime = environment.LeaseClock
	}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	startRole := map[string]func() error{
		config.RoleStorage: n.startStorage, config.RoleMetadata: n.startMetadata, config.RoleGateway: n.startGateway,
	}[nodeConfig.Role]
	for _, step := range []func() error{nodeConfig.Validate, n.openDataDirectory, n.connect, startRole, n.serveHTTP} {
		err := step()
		if err != nil {
			return nil, errors.Join(fmt.Errorf("start node %s: %w", nodeConfig.Name, err), n.Close())
		}
	}
	close(n.started)
	environment.Logger.Info(
		"started", "role", nodeConfig.Role, "address", nodeConfig.Address, "tls", n.tlsConfig != nil,
	)
	return n, nil
}

// IsReady reports whether the node has joined the cluster and is serving.
func (n *Node) IsReady() bool {
	return !n.isStopping.Load() && (n.ctx.Err() == nil) && n.isRoleReady() && !n.router.HasGenesisMismatch()
}

// Done is closed once the node has failed or been closed.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns why Done is closed, or nil.
func (n *Node) Err() error { return context.Cause(n.ctx) }

// Metrics returns the node's registry.
func (n *Node) Metrics() prometheus.Gatherer { return n.registry }

// Shutdown hands over leadership or finishes the S3 requests in progress, then closes the node.
func (n *Node) Shutdown() error {
	n.environment.Logger.Info("shutting down")
	n.isStopping.Store(true)
	ctx, cancel := context.WithTimeout(n.ctx, handOverTimeout)
	defer cancel()
	n.handOver(ctx)
	return n.Close()
}

// Close stops the node without a handover. Only the first call has an effect.
func (n *Node) Close() (err error) {
	n.closeOnce.Do(func() {
		n.cancel(nil)
		if n.agent != nil {
			// Its heartbeats call into the role.
			n.agent.Close()
		}
		for _, closeResource := range slices.Backward(n.closers) {
			err = errors.Join(err, closeResource())
		}
		n.goroutines.Wait()
	})
	return err
}

func (n *Node) onClose(closeResource func()) {
	n.closers = append(n.closers, func() error {
		closeResource()
		return nil
	})
}

// runInBackground makes the node fail if task returns an error before Close.
func (n *Node) runInBackground(task func() error) {
	n.goroutines.Go(func() {
		err := task()
		if err != nil {
			n.cancel(err)
		}
	})
}

func (n *Node) openDataDirectory() error {
	fileSystem := n.environment.FS
	n.agentFS = &deferredLockFS{FS: fileSystem, lockPath: fileSystem.PathJoin(n.config.DataDirectory, lockFileName)}
	n.closers = append(n.closers, n.agentFS.Close)
	if n.config.Role == config.RoleStorage {
		// Close does not wait for this goroutine, because the device may hang.
		go n.agentFS.followReplacements(n.ctx)
	}
	err := filesystem.CreateDirectory(fileSystem, n.config.DataDirectory)
	if err == nil {
		err = n.lockDataDirectory()
	}
	// A disk on another file system would accept fragments while the node saves no sync count of their commits.
	hasMountedDisk := len(n.config.ListMountedPaths()) > 0
	if !errors.Is(err, syscall.EROFS) || (n.config.Role != config.RoleStorage) || hasMountedDisk {
		return err
	}
	// Each disk has its own lock, and a read-only one still serves reads.
	n.environment.Logger.Error("data_directory is read-only, so the node cannot save its control state", "error", err)
	n.isDataReadOnly = true
	return nil
}

func (n *Node) lockDataDirectory() error {
	err := n.agentFS.renewLock()
	if err != nil {
		return fmt.Errorf("data directory %s is missing, or locked by another process: %w", n.config.DataDirectory, err)
	}
	return nil
}

// newDirectoryPreparer returns agent.Options.PrepareNewDirectory. It refuses while the mount is missing, because the
// returning disk would hide the saves that were acknowledged meanwhile.
func (n *Node) newDirectoryPreparer() func() error {
	if n.config.Role != config.RoleStorage {
		return nil
	}
	directory := n.config.DataDirectory
	initialMountPoint, initialErr := n.environment.FS.FindMountPoint(directory)
	return func() error {
		mountPoint, err := n.environment.FS.FindMountPoint(directory)
		err = cmp.Or(initialErr, err)
		if err != nil {
			return fmt.Errorf("find the mount point of data_directory %s: %w", directory, err)
		}
		if clustermap.IsMountMissing(initialMountPoint, mountPoint) {
			return fmt.Errorf("data_directory %s lacks its mount at %s; mount a disk there, or restart the node",
				directory, initialMountPoint)
		}
		return n.lockDataDirectory()
	}
}

func (n *Node) getClientConfig() config.Client {
	clientConfig := n.config.GetClientConfig()
	clientConfig.Dial = n.environment.Network.Dial
	clientConfig.WallClock = n.clock.ReadTime
	return clientConfig
}

// connect builds what every role needs: the router, the RPC server and the agent.
func (n *Node) connect() (err error) {
	logger := n.environment.Logger
	n.tlsConfig, err = n.config.NewTLSConfig()
	if err != nil {
		return err
	}
	n.router, err = n.getClientConfig().NewRouter(logger)
	if err != nil {
		return err
	}
	n.onClose(n.router.Close)
	n.router.SetOwnAddress(n.config.Address)
	shares := n.getDescriptorShares()
	n.server = rpc.NewServer(rpc.ServerOptions{
		MaxConnections: shares.clientCount, MaxHandshakes: shares.handshakeCount,
		ClusterID: n.config.ClusterID, TLS: n.tlsConfig, GetSecrets: n.getSecrets, IsAdmin: n.router.IsAdmin,
		Logger: logger, TicketSecrets: n.config.NodeSecrets, GetGenesisID: n.router.GetGenesisID,
	})
	registerRPCMetrics(n.registry, n.server)
	n.onClose(n.server.Close)
	sysctlAdvisor, _ := n.environment.Network.(rpc.SysctlAdvisor)
	n.agent, err = agent.Open(agent.Options{
		FS: n.agentFS, Directory: n.environment.FS.PathJoin(n.config.DataDirectory, "agent"),
		ClusterID: n.config.ClusterID, NodeName: n.config.Name, Router: n.router, Server: n.server, Logger: logger,
		Clock: n.clock, SysctlAdvisor: sysctlAdvisor, RestartNode: func() { n.cancel(ErrRestartRequired) },
		Started: n.started, IsReadOnly: n.isDataReadOnly, PrepareNewDirectory: n.newDirectoryPreparer(),
		Revision:        n.environment.Revision,
		IsStorageServer: n.config.Role == config.RoleStorage,

		AcceptsEmptiedWitnesses: n.config.AcceptEmptiedWitnesses,
	})
	return err
}

func (n *Node) getSecrets(ctx context.Context, keyID string) ([]string, error) {
	if keyID == protocol.NodeKeyID {
		return n.config.NodeSecrets, nil
	}
	return n.router.GetSecrets(ctx, keyID)
}

// serveRPC starts the native listener. The role must have registered its handlers.
func (n *Node) serveRPC() error {
	listener, err := n.environment.Network.Listen(cmp.Or(n.config.ListenAddress, n.config.Address))
	if err != nil {
		return err
	}
	// Closing the connections first keeps new requests from reaching a closed role.
	n.onClose(n.server.Close)
	n.runInBackground(func() error { return n.server.Serve(listener) })
	return nil
}
