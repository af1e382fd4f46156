package faults

import (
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
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/config"
)

// errCrashed marks an exit that no disk fault excuses.
var errCrashed = errors.New("crashed")

// processMachine is a process that runs RunNode.
type processMachine struct {
	cluster *devcluster.Cluster
	server  config.Server
	// node.Process is nil before the first start.
	node      *devcluster.Node
	control   control
	isStopped bool
}

func (m *processMachine) getConfig() config.Server { return m.server }

func (*processMachine) getFileSystem() filesystem.FS { return filesystem.NewOS() }

func (*processMachine) getMaxSyncDuration() time.Duration { return 3 * time.Second }

func (m *processMachine) writeControl() error {
	encoded, err := json.Marshal(m.control)
	if err != nil {
		return err
	}
	return renameio.WriteFile(getControlPath(m.server), encoded, 0o600)
}

func (m *processMachine) setRules(next rules) error {
	m.control.Rules = next
	return m.writeControl()
}

func (m *processMachine) start() error {
	if !m.isStopped {
		return nil
	}
	err := m.cluster.StartNode(m.node)
	m.isStopped = err != nil
	return err
}

func (m *processMachine) kill() {
	if !m.isStopped {
		m.node.Process.Kill()
	}
	m.isStopped = true
}

func (m *processMachine) shutDown() {
	if !m.isStopped {
		m.node.Process.Stop()
	}
	m.isStopped = true
}

func (m *processMachine) powerOff(survivalProbability float64) error {
	if m.isStopped {
		return nil
	}
	const timeout = time.Minute
	m.control.IsPowerCut = true
	m.control.SurvivalProbability = survivalProbability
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
	switch {
	case m.isStopped || m.node.Process.HasExited():
	case isPaused:
		m.node.Process.Signal(syscall.SIGSTOP)
		m.waitUntilPaused()
	default:
		m.node.Process.Signal(syscall.SIGCONT)
	}
}

// waitUntilPaused returns once every thread of the process has stopped, or the process has exited.
func (m *processMachine) waitUntilPaused() {
	var info unix.Siginfo
	for {
		err := unix.Waitid(unix.P_PID, m.node.Process.PID(), &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return // ECHILD follows an exit.
		}
	}
}

func (m *processMachine) listSteps() []string {
	lines, _ := os.ReadFile(getStepLogPath(m.server)) // The file is missing before the first start.
	return strings.Fields(string(lines))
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

func (m *processMachine) getSavedPath() string { return getRootDirectory(m.server) + ".saved" }

func (m *processMachine) saveDisk() error {
	err := os.RemoveAll(m.getSavedPath())
	if err != nil {
		return err
	}
	command := exec.Command("cp", "--archive", "--sparse=auto", getRootDirectory(m.server), m.getSavedPath())
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("copy %s: %w: %s", getRootDirectory(m.server), err, output)
	}
	return nil
}

func (m *processMachine) restoreDisk() error {
	err := os.RemoveAll(getRootDirectory(m.server))
	if err != nil {
		return err
	}
	return os.Rename(m.getSavedPath(), getRootDirectory(m.server))
}

func (m *processMachine) measureBytes() (totalBytes int64, err error) {
	const statBlockBytes = 512
	err = filepath.Walk(getRootDirectory(m.server), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			totalBytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return err
	})
	return totalBytes, err
}
