package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/devcluster"
	"github.com/curlew-genomics/cpstore/internal/filesystem"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// errCrashed marks an exit that no disk fault excuses.
var errCrashed = errors.New("crashed")

// processMachine is a process that runs RunNode.
type processMachine struct {
	cluster   *devcluster.Cluster
	node      *devcluster.Node
	control   control
	isStopped bool
}

// startProcessCluster runs each node as a child of this executable, which must pass `node --config FILE` to RunNode.
func startProcessCluster(ctx context.Context, options LocalOptions, shape topology) (started cluster, stop func(), err error) {
	executable, err := os.Executable()
	if err != nil {
		return cluster{}, nil, err
	}
	devOptions := devcluster.NewOptions()
	devOptions.BasePort, devOptions.TLS = options.BasePort, shape.isTLS
	devOptions.MetadataNodeCount, devOptions.StorageNodeCount, devOptions.GatewayCount = shape.metadataCount, shape.storageCount, gatewayCount
	settings := &devOptions.Settings
	shape.applyTo(settings)
	settings.ShardCount = 6
	settings.ReadLease.Duration, settings.StageTimeout.Duration, settings.RepairDelay.Duration = options.Lease, options.Lease, 2*options.Lease
	// Two seeds in five run long enough to cross the ID horizon.
	if options.Seed%5 >= 3 {
		settings.WriteIDRetention.Duration = 24 * options.Lease
	}
	local, err := devcluster.Start(ctx, executable, options.Directory, devOptions)
	if err != nil {
		return cluster{}, nil, err
	}
	started = cluster{
		newClientConfig: func(string) client.Config { return local.ClientConfig },
		getNetwork:      func(string) rpc.Network { return rpc.TCP{} },
		settings:        *settings,
	}
	for _, listed := range local.Nodes {
		started.machines = append(started.machines, &processMachine{cluster: local, node: listed})
	}
	return started, local.Stop, nil
}

func (m *processMachine) getConfig() config.Server {
	return config.Server{Name: m.node.Name, Role: m.node.Role, Address: m.node.Address, DataDirectory: m.node.DataDirectory}
}

func (*processMachine) getFileSystem() filesystem.FS { return filesystem.NewOS() }

func (m *processMachine) writeControl() error {
	encoded, err := json.Marshal(m.control)
	if err != nil {
		return err
	}
	return renameio.WriteFile(getControlPath(m.node.DataDirectory), encoded, 0o600)
}

func (m *processMachine) setRules(next rules) error {
	m.control.Rules = next
	return m.writeControl()
}

func (m *processMachine) start() error {
	if !m.isStopped {
		return nil
	}
	m.isStopped = false
	return m.cluster.StartNode(m.node)
}

func (m *processMachine) kill() {
	m.isStopped = true
	m.node.Process.Kill()
}

func (m *processMachine) shutDown() {
	m.isStopped = true
	m.node.Process.Stop()
}

func (m *processMachine) powerOff(survivalProbability float64) error {
	const timeout = time.Minute
	m.control.IsPowerCut, m.control.SurvivalProbability = true, survivalProbability
	err := m.writeControl()
	m.setPaused(false)
	select {
	case <-m.node.Process.Exited():
	case <-time.After(timeout):
		err = fmt.Errorf("node %s still runs %s after a power cut", m.node.Name, timeout)
	}
	m.kill()
	m.control.IsPowerCut = false
	return errors.Join(err, m.writeControl())
}

func (m *processMachine) setPaused(isPaused bool) {
	if isPaused {
		m.node.Process.Signal(syscall.SIGSTOP)
	} else {
		m.node.Process.Signal(syscall.SIGCONT)
	}
}

func (m *processMachine) getExit() error {
	if m.isStopped || !m.node.Process.HasExited() {
		return nil
	}
	description := m.node.Process.DescribeExit()
	if !strings.Contains(description, "(exit status 1)") {
		return fmt.Errorf("%w: %s", errCrashed, description)
	}
	return errors.New(description)
}

func (m *processMachine) getSavedPath() string { return m.node.DataDirectory + ".saved" }

func (m *processMachine) saveDisk() error {
	if err := os.RemoveAll(m.getSavedPath()); err != nil {
		return err
	}
	if output, err := exec.Command("cp", "--archive", "--sparse=auto", m.node.DataDirectory, m.getSavedPath()).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", m.node.DataDirectory, err, output)
	}
	return nil
}

func (m *processMachine) restoreDisk() error {
	if err := os.RemoveAll(m.node.DataDirectory); err != nil {
		return err
	}
	return os.Rename(m.getSavedPath(), m.node.DataDirectory)
}

func (m *processMachine) emptyDisk() error {
	return errors.Join(os.RemoveAll(m.node.DataDirectory), os.Mkdir(m.node.DataDirectory, 0o700))
}

func (m *processMachine) measureBytes() (totalBytes int64, err error) {
	const statBlockBytes = 512
	err = filepath.Walk(m.node.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			totalBytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return err
	})
	return totalBytes, err
}
