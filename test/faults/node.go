package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/test/faults/diskfault"
)

const controlPollInterval = 20 * time.Millisecond

// control is the file through which the harness injects faults into a node's process.
type control struct {
	Rules               rules
	IsPowerCut          bool
	SurvivalProbability float64
}

func getControlPath(server config.Server) string { return getRootDirectory(server) + ".faults" }

// getStepLogPath returns the file to which a node appends one line for each step of a configuration change.
func getStepLogPath(server config.Server) string { return getRootDirectory(server) + ".steps" }

// controlledNode applies a control file to this process.
type controlledNode struct {
	*injector
	journal  *diskfault.Journal
	path     string
	contents []byte
}

// blockingLog writes to standard error, but waits like a full pipe while the rules block the log.
type blockingLog struct{ *injector }

func (l blockingLog) Write(data []byte) (int, error) {
	for l.isLogBlocked.Load() {
		time.Sleep(controlPollInterval)
	}
	return os.Stderr.Write(data)
}

// RunNode runs the server of a configuration file as `cpstore node` does, on a
// network, a disk and a clock that obey the control file next to its root directory.
func RunNode(configPath string) error {
	nodeConfig, err := config.LoadNode(configPath)
	if err != nil {
		return err
	}
	stepLog, err := os.OpenFile(getStepLogPath(nodeConfig.Server), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer stepLog.Close()
	controlled := &controlledNode{
		injector: newInjector(func(name string) { fmt.Fprintln(stepLog, name) }),
		journal:  diskfault.NewJournal(),
		path:     getControlPath(nodeConfig.Server),
	}
	logger, closeLog := async.NewLogger(blockingLog{controlled.injector}, func(destination io.Writer) slog.Handler {
		return slog.NewTextHandler(destination, nil)
	})
	defer closeLog()
	err = controlled.applyControlFile()
	if err != nil {
		return err
	}
	nodeConfig.Machine = controlled.getMachineLabel()
	go func() {
		for range time.Tick(controlPollInterval) {
			err := controlled.applyControlFile()
			if err != nil {
				panic(err)
			}
		}
	}()
	environment := node.NewEnvironment(logger)
	controlled.wrapEnvironment(&environment, controlled.journal)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return node.Run(ctx, nodeConfig, environment)
}

func (n *controlledNode) applyControlFile() error {
	contents, err := os.ReadFile(n.path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && bytes.Equal(contents, n.contents)) {
		return nil
	}
	var next control
	err = errors.Join(err, json.Unmarshal(contents, &next))
	if err != nil {
		return err
	}
	n.contents = contents
	if !next.IsPowerCut {
		return n.setRules(next.Rules)
	}
	writeCount, err := n.journal.CutPower(next.SurvivalProbability)
	slog.New(slog.NewTextHandler(os.Stderr, nil)).Info("power cut", "unsynced_write_count", writeCount, "error", err)
	return syscall.Kill(os.Getpid(), syscall.SIGKILL)
}
