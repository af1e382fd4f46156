//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cli/supervisor"
	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newNodeCommands returns `node`, which runs any role, and one command for each role.
func (a *application) newNodeCommands() []*cobra.Command {
	return []*cobra.Command{
		a.newNodeCommand("node", "Run the node that --config describes"),
		a.newNodeCommand(config.RoleStorage, "Run a storage server"),
		a.newNodeCommand(config.RoleMetadata, "Run a metadata server"),
		a.newNodeCommand(config.RoleGateway, "Run an S3 gateway"),
	}
}

func (a *application) newNodeCommand(name, short string) *cobra.Command {
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   name + " --config FILE",
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodeConfig, err := a.loadNodeConfig()
			if err != nil {
				return err
			}
			if name != "node" && name != nodeConfig.Role {
				return newUsageError("node %s has role %s, expected %s", nodeConfig.Name, nodeConfig.Role, name)
			}
			configureProcessorCount(nodeConfig)
			configureBuffers(nodeConfig)
			heapReserve := configureGarbageCollector(nodeConfig)
			defer runtime.KeepAlive(heapReserve)
			// Without a handler, a write to a standard error whose reader has exited would end the server.
			signal.Ignore(syscall.SIGPIPE)
			logger, closeLog := a.newLogger(logLevel)
			defer closeLog()
			environment := node.NewEnvironment(logger)
			environment.Reloads = a.watchReloadSignals(command.Context(), environment.Logger)
			return node.Run(command.Context(), nodeConfig, environment)
		},
	}
	command.Flags().TextVar(&logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	return command
}

// watchReloadSignals reads the node's configuration at each SIGHUP, and delivers it if it is valid.
func (a *application) watchReloadSignals(ctx context.Context, logger *slog.Logger) <-chan config.Node {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	reloads := make(chan config.Node)
	go func() {
		for range signals {
			next, err := a.loadNodeConfig()
			if err != nil {
				logger.Error("cannot reload the configuration", "error", err)
				continue
			}
			select {
			case reloads <- next:
			case <-ctx.Done():
				return
			}
		}
	}()
	return reloads
}

func (a *application) loadNodeConfig() (config.Node, error) {
	path, err := a.getConfigPath()
	if err != nil {
		return config.Node{}, err
	}
	nodeConfig, err := config.LoadNode(path)
	if err != nil {
		return config.Node{}, fmt.Errorf("load the node configuration: %w", err)
	}
	return nodeConfig, nil
}

func (a *application) newLogger(level slog.Level) (logger *slog.Logger, closeLog func()) {
	options := &slog.HandlerOptions{Level: level}
	return async.NewLogger(a.stderr, func(destination io.Writer) slog.Handler {
		if a.isJSON {
			return slog.NewJSONHandler(destination, options)
		}
		return slog.NewTextHandler(destination, options)
	})
}

func (a *application) newInitCommand() *cobra.Command {
	var rotationStep string
	command := &cobra.Command{
		Use:   "init INVENTORY DIR",
		Short: "Generate the CA, the credentials and each node's configuration",
		Long: "Write DIR/nodes/NAME.toml for each node of the inventory, DIR/client.toml for the first " +
			"administrator,\n" +
			"and DIR/secrets.toml. Run it again on the same DIR after changing the inventory.",
		Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			nodes, err := inventory.Load(arguments[0])
			if err != nil {
				return fmt.Errorf("load the inventory: %w", err)
			}
			deployment, err := inventory.Write(nodes, arguments[1], rotationStep)
			if err != nil {
				return err
			}
			if deployment.IsGenesisOutdated {
				advice := "'cpstore settings' changes the settings."
				if deployment.FixedSettingsError != nil {
					advice = "revert these in the inventory:\n" + deployment.FixedSettingsError.Error()
				}
				fmt.Fprintf(a.stderr,
					"note: a cluster forms with the settings and metadata addresses of the first init, and the "+
						"inventory now differs.\n"+
						"If the cluster has never formed, run init on a new directory. Otherwise %s\n", advice)
			}
			clusterID := deployment.Client.ClusterID
			isTLS := deployment.Client.CACertificate != ""
			assessment := predictSurvival(nodes)
			return a.printResult(map[string]any{
				"cluster_id": clusterID, "node_count": len(deployment.Nodes), "tls": isTLS, "survival": assessment,
			},
				"wrote %d node configurations of cluster %s to %s (tls=%t)\n%s", len(deployment.Nodes), clusterID,
				arguments[1], isTLS, formatSurvival(assessment))
		},
	}
	command.Flags().StringVar(
		&rotationStep, "rotate", "",
		"one `STEP` of replacing the CA and the node secret: add, then switch, then retire",
	)
	return command
}

// predictSurvival returns what the cluster of a valid inventory survives while it is healthy.
func predictSurvival(nodes inventory.Inventory) survival.Assessment {
	nodesByRole := map[string][]*protocol.Node{}
	for _, server := range nodes.Servers {
		node := server.ToProto()
		node.Revision = protocol.LatestRevision
		nodesByRole[server.Role] = append(nodesByRole[server.Role], node)
	}
	genesis := control.NewGenesis(nodes.Settings.ToProto(), nodesByRole[config.RoleMetadata], new(protocol.AccessKey))
	return survival.ProjectGenesis(genesis, nodesByRole[config.RoleStorage]).Assess()
}

func (a *application) newStartCommand() *cobra.Command {
	var machine, logDirectory string
	command := &cobra.Command{
		Use:   "start DIR --machine NAME",
		Short: "Run every node of one machine, from a directory that init wrote",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			// The nodes inherit this, so SIGHUP ends none that has yet to install its handler.
			signal.Ignore(syscall.SIGHUP)
			processes, err := startMachine(arguments[0], machine, logDirectory)
			defer supervisor.StopAll(processes)
			if err != nil {
				return err
			}
			reloadSignals := make(chan os.Signal, 1)
			signal.Notify(reloadSignals, syscall.SIGHUP)
			go forwardReloadSignals(reloadSignals, processes)
			fmt.Fprintf(a.stderr, "started %d nodes; logs are in %s\n", len(processes), logDirectory)
			return a.watchProcesses(command.Context(), processes)
		},
	}
	command.Flags().StringVar(
		&machine, "machine", "", "the nodes' machine label; in an inventory it defaults to the host of their address",
	)
	command.Flags().StringVar(&logDirectory, "log-dir", "/var/log/cpstore", "directory for NAME.log of each node")
	cobra.CheckErr(command.MarkFlagRequired("machine"))
	return command
}

func forwardReloadSignals(signals <-chan os.Signal, processes []*supervisor.Process) {
	for range signals {
		for _, process := range processes {
			process.Signal(syscall.SIGHUP)
		}
	}
}

// startMachine returns the processes that it started, also on error.
func startMachine(directory, machine, logDirectory string) ([]*supervisor.Process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	nodesDirectory := filepath.Join(directory, inventory.NodesDirectoryName)
	entries, err := os.ReadDir(nodesDirectory)
	if err != nil {
		return nil, err
	}
	var processes []*supervisor.Process
	for _, entry := range entries {
		path := filepath.Join(nodesDirectory, entry.Name())
		if filepath.Ext(path) != ".toml" {
			continue
		}
		nodeConfig, err := config.LoadNode(path)
		if err != nil {
			return processes, err
		}
		if nodeConfig.ToProto().Machine != machine {
			continue
		}
		process, err := supervisor.Start(nodeConfig.Name, []string{executable, "node", "--config", path}, logDirectory)
		if err != nil {
			return processes, err
		}
		processes = append(processes, process)
	}
	if len(processes) == 0 {
		return nil, fmt.Errorf("no node in %s has machine %q", nodesDirectory, machine)
	}
	return processes, nil
}

// errAllNodesExited ends `start`, so that its own supervisor notices.
var errAllNodesExited = errors.New("every node has exited")

// watchProcesses reports each exit until ctx ends or no process is left.
func (a *application) watchProcesses(ctx context.Context, processes []*supervisor.Process) error {
	exits := make(chan *supervisor.Process, len(processes))
	for _, process := range processes {
		go func() {
			<-process.Exited()
			exits <- process
		}()
	}
	for range processes {
		select {
		case <-ctx.Done():
			return nil
		case process := <-exits:
			fmt.Fprintln(a.stderr, process.DescribeExit())
		}
	}
	return errAllNodesExited
}
