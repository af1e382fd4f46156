package simcluster

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
)

// Node is a simulated machine with one server. Its host on the network has the
// node's name. Calls that start or stop one node must not overlap.
type Node struct {
	// Config takes effect at the next Start.
	Config config.Node

	cluster     *Cluster
	clockOffset atomic.Int64

	mutex      sync.Mutex
	fileSystem *filesystem.Memory
	running    *node.Node
	// closeRunning closes running, or waits until it has been closed after a failure.
	closeRunning func()
}

// Start starts the server on its present file system, unless it is running.
func (n *Node) Start() error {
	if n.GetRunning() != nil {
		return nil
	}
	return n.startProcess()
}

func (n *Node) startProcess() error {
	environment := node.Environment{
		FS:             n.GetFileSystem(),
		Network:        n.cluster.Network.Host(n.Config.Name),
		WallClock:      func() time.Time { return time.Now().Add(time.Duration(n.clockOffset.Load())) },
		Logger:         n.cluster.newLogger(),
		RefusesTunnels: n.cluster.options.RefusesTunnels,
	}
	configure := n.cluster.options.ConfigureEnvironment
	if configure != nil {
		configure(n.Config.Name, &environment)
	}
	running, err := node.Start(n.Config, environment)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err == nil {
		n.running, n.closeRunning = running, n.closeOnFailure(running)
	}
	return err
}

// closeOnFailure acts like the exit of a failed process. A failed Pebble retries its
// compactions without a pause until it is closed, which would stop simulated time.
func (n *Node) closeOnFailure(running *node.Node) (closeNow func()) {
	requested := make(chan struct{})
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		select {
		case <-requested:
		case <-running.Done():
			if errors.Is(running.Err(), context.Canceled) {
				<-requested // Shutdown is closing it.
			}
		}
		_ = running.Close() // Injected faults make Close fail.
		if errors.Is(running.Err(), node.ErrRestartRequired) && (n.GetRunning() == running) {
			_ = n.startProcess() // After a failure, GetRunning returns the stopped server.
		}
	}()
	return func() {
		close(requested)
		<-closed
	}
}

// GetRunning returns the server, or nil if it is stopped. A server that has failed by itself is returned until Kill.
func (n *Node) GetRunning() *node.Node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.running
}

// GetFileSystem returns the present file system. Kill and PowerOff replace it with a copy.
func (n *Node) GetFileSystem() *filesystem.Memory {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.fileSystem
}

// Kill acts like SIGKILL: connections are reset, and unsynced writes survive.
func (n *Node) Kill() {
	n.cluster.Network.Crash(n.Config.Name)
	n.stop((*filesystem.Memory).Clone)
}

// PowerOff silences the machine and drops its unsynced writes.
func (n *Node) PowerOff() { n.PowerOffWith((*filesystem.Memory).CrashClone) }

// PowerOffWith silences the machine and replaces its file system with what survive returns.
func (n *Node) PowerOffWith(survive func(*filesystem.Memory) *filesystem.Memory) {
	n.cluster.Network.PowerOff(n.Config.Name)
	n.stop(survive)
}

// ReplaceDisk kills the server and gives it another file system: an empty one, or an old Clone.
func (n *Node) ReplaceDisk(fileSystem *filesystem.Memory) {
	n.cluster.Network.Crash(n.Config.Name)
	n.stop(func(*filesystem.Memory) *filesystem.Memory { return fileSystem })
}

// Shutdown stops the server gracefully.
func (n *Node) Shutdown() (err error) {
	running := n.GetRunning()
	if running != nil {
		err = running.Shutdown()
	}
	n.Kill()
	return err
}

// SetClockOffset skews the machine's wall clock. Its monotonic clock is unaffected.
func (n *Node) SetClockOffset(offset time.Duration) { n.clockOffset.Store(int64(offset)) }

// stop requires that the host is already cut off, so that nothing which the
// server does after the copy of its file system is visible to anyone.
func (n *Node) stop(survive func(*filesystem.Memory) *filesystem.Memory) {
	n.mutex.Lock()
	closeRunning := n.closeRunning
	n.running, n.closeRunning, n.fileSystem = nil, nil, survive(n.fileSystem)
	n.mutex.Unlock()
	if closeRunning != nil {
		closeRunning()
	}
}
