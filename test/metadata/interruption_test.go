package metadata_test

import (
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// movableAddress is a network and its listener, whose address the test can give to another host and take back.
type movableAddress struct {
	rpc.Network
	net.Listener
	address     string
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (a *movableAddress) Listen(address string) (net.Listener, error) {
	a.address = address
	return a, a.acquireAddress()
}

func (a *movableAddress) acquireAddress() error {
	listener, err := a.Network.Listen(a.address)
	if err != nil {
		return err
	}
	a.Listener = listener
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			select {
			case a.connections <- connection:
			case <-a.closed:
				_ = connection.Close()
			}
		}
	}()
	return nil
}

func (a *movableAddress) Accept() (net.Conn, error) {
	select {
	case connection := <-a.connections:
		return connection, nil
	case <-a.closed:
		return nil, net.ErrClosed
	}
}

func (a *movableAddress) Close() error {
	a.closeOnce.Do(func() { close(a.closed) })
	return a.Listener.Close()
}

// A copy of a partitioned server commits with one other server. The third is down, and so witnesses nothing.
func TestOriginalDoesNotVoteAfterItsCopyHasRun(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		holder, copied, lagging := nodes[0], nodes[1], nodes[2]
		copied.Kill()
		disk := copied.GetFileSystem().Clone()
		network := &movableAddress{
			Network: f.Network.Host(otherHost), connections: make(chan net.Conn), closed: make(chan struct{}),
		}
		original, err := node.Start(copied.Config, node.Environment{
			FS: disk, Network: network, WallClock: time.Now, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		defer original.Close()
		time.Sleep(10 * time.Second)
		lagging.PowerOff()
		time.Sleep(5 * time.Second)

		require.NoError(t, network.Listener.Close())
		f.Network.Isolate(otherHost)
		f.Network.ResetConnections(otherHost)
		time.Sleep(5 * time.Second)
		copied.ReplaceDisk(disk.Clone())
		f.startNodes(copied)
		f.putObjects()
		time.Sleep(5 * time.Second)
		holder.Kill()
		copied.Kill()

		require.NoError(t, network.acquireAddress())
		f.Network.Heal()
		f.startNodes(lagging)
		_, err = f.readObject(f.newContext(30*time.Second), "key-0")
		require.Error(t, err)
		require.NotErrorIs(t, err, client.ErrNotFound)
		require.ErrorContains(t, original.Err(), "rolled back")
		f.startNodes(holder)
		f.requireContents()
	})
}

func configureSoleVoter(options *simcluster.Options) {
	options.MetadataCount = 1
	options.Settings.ShardCount = 1
	options.Settings.ReplicaCount = 1
}

// commitOnCopyOfSoleVoter isolates the only metadata server, while a copy of it commits the key "latest" and stops.
func (f *fixture) commitOnCopyOfSoleVoter() (reconnectOriginal func(), original *node.Node) {
	time.Sleep(20 * time.Second)
	copied := f.listMetadataNodes()[0]
	copied.Kill()
	disk := copied.GetFileSystem().Clone()
	network := &movableAddress{
		Network: f.Network.Host(otherHost), connections: make(chan net.Conn), closed: make(chan struct{}),
	}
	original, err := node.Start(copied.Config, node.Environment{
		FS: disk, Network: network, WallClock: time.Now, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f.t, err)
	time.Sleep(10 * time.Second)

	require.NoError(f.t, network.Listener.Close())
	f.Network.Isolate(otherHost)
	f.Network.ResetConnections(otherHost)
	copied.ReplaceDisk(disk.Clone())
	f.startNodes(copied)
	f.putObject("latest", 100)
	copied.Kill()
	return func() {
		require.NoError(f.t, network.acquireAddress())
		f.Network.Heal()
	}, original
}

// The witnesses refuse the original's count, but cannot save its fence, and are then replaced by empty servers.
func TestFencedSoleVoterAcceptsNoEmptiedWitnesses(t *testing.T) {
	runSimulation(t, configureSoleVoter, func(t *testing.T, f *fixture) {
		reconnectOriginal, original := f.commitOnCopyOfSoleVoter()
		defer original.Close()
		members := f.ListNodes(config.RoleStorage)
		for _, member := range members {
			member.GetFileSystem().SetFaultHook(func(_ filesystem.Operation, path string) error {
				if strings.Contains(path, "count") {
					return syscall.EIO
				}
				return nil
			})
		}
		reconnectOriginal()
		time.Sleep(10 * time.Second)
		powerOffNodes(members)
		f.emptyNodes(members...)
		require.ErrorIs(t, f.statLatestKey(), client.ErrUnavailable)
	})
}
