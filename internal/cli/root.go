// Package cli implements the cpstore command line.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/buildinfo"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
)

const configEnvironmentVariable = "CPSTORE_CONFIG"

// application holds the global flags and the standard streams.
type application struct {
	configPath     string
	isJSON         bool
	requestTimeout time.Duration
	stdin          io.Reader
	stdout, stderr io.Writer
	signals        signalState
	tracing        traceState
	// logger, unless nil, receives the warnings of the client.
	logger     *slog.Logger
	loadConfig func(path string) (client.Config, error)
	// hasStarted separates cobra's usage errors from the errors of a running command.
	hasStarted bool
}

// Run executes a command line and returns its exit code. The signal handler stays installed, so that a signal
// before the process exits cannot replace the exit code of a command that has finished.
func Run(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	ctx, signals := startSignalHandler()
	app := &application{stdin: stdin, stdout: stdout, stderr: stderr, signals: signals, loadConfig: client.LoadConfig}
	return app.runCommandLine(ctx, arguments)
}

func (a *application) runCommandLine(ctx context.Context, arguments []string) int {
	root := a.newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !a.hasStarted {
		err = usageError{err}
	}
	// The client reports a cancelled request as unavailable, which a script would retry.
	if ctx.Err() != nil &&
		(getExitCode(err) == exitUnavailable || (getExitCode(err) == exitFailure && errors.Is(err, context.Canceled))) {
		err = errInterrupted
	}
	return a.reportError(command, err)
}

func (a *application) newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "cpstore",
		Short:         "An erasure-coded object store in which a write is fully visible or not at all",
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			// Cobra checks these after this hook.
			err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
			err = errors.Join(err, validateDurations(command))
			a.requestTimeout = cmp.Or(a.requestTimeout, client.DefaultTimeout)
			a.hasStarted = err == nil
			return err
		},
	}
	flags := root.PersistentFlags()
	flags.StringVar(&a.configPath, "config", "", "configuration file (default $"+configEnvironmentVariable+")")
	flags.BoolVar(&a.isJSON, "json", false, "print one JSON object per line")
	flags.DurationVar(&a.requestTimeout, "request-timeout", client.DefaultTimeout, "how long each request is retried")

	addGroup := func(title string, commands ...*cobra.Command) {
		if !root.ContainsGroup(title) {
			root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		}
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Objects", a.newPutCommand(), a.newGetCommand(), a.newStatCommand(), a.newListCommand(),
		a.newRemoveCommand(),
		a.newWaitCommand(), a.newWatchCommand(), a.newResolveCommand(), a.newWriteIDCommand(), a.newBucketCommand(),
		a.newUndeleteCommand(), a.newUsageCommand(), a.newPresignCommand())
	addGroup("Runs", a.newPublishCommand(), a.newDownloadCommand(), a.newVerifyCommand(), a.newUploadsCommand())
	addGroup("Administration", a.newStatusCommand(), a.newFsckCommand(), a.newLocateCommand(), a.newKeyCommand(),
		a.newDrainCommand(), a.newMaintenanceCommand(), a.newRebalanceCommand(), a.newSettingsCommand())
	a.addLinuxCommands(addGroup)
	root.AddCommand(a.newVersionCommand())
	return root
}

// newParentCommand returns a command that only holds subcommands, and refuses an unknown one.
func newParentCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(*cobra.Command, []string) error {
		return newUsageError("%s needs a subcommand", use)
	}}
	command.AddCommand(subcommands...)
	return command
}

func (a *application) getConfigPath() (string, error) {
	path := cmp.Or(a.configPath, os.Getenv(configEnvironmentVariable))
	if path == "" {
		return "", newUsageError("no configuration: pass --config FILE or set %s", configEnvironmentVariable)
	}
	return path, nil
}

func (a *application) loadClientConfig() (client.Config, error) {
	path, err := a.getConfigPath()
	if err != nil {
		return client.Config{}, err
	}
	clientConfig, err := a.loadConfig(path)
	if err != nil {
		return client.Config{}, fmt.Errorf("load the client configuration: %w", err)
	}
	clientConfig.Timeout = a.requestTimeout
	return clientConfig, nil
}

type runFunction func(command *cobra.Command, arguments []string) error

// runWithClient adapts a command body that needs a client.
func (a *application) runWithClient(
	run func(ctx context.Context, store *client.Client, arguments []string) error,
) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		clientConfig, err := a.loadClientConfig()
		if err != nil {
			return err
		}
		limitClientGarbage(commandGarbageBytes)
		options := append(a.tracing.getClientOptions(), client.WithLogger(a.logger))
		cacheDirectory, err := os.UserCacheDir()
		if err == nil {
			options = append(options, client.WithMapCache(filepath.Join(cacheDirectory, "cpstore", "maps")))
		}
		store, err := client.New(clientConfig, options...)
		if err != nil {
			return err
		}
		defer store.Close()
		return run(client.TrackAbandonedWrites(command.Context()), store, arguments)
	}
}

// runWithRouter adapts an administrative command body.
func (a *application) runWithRouter(
	run func(ctx context.Context, router *routing.Router, arguments []string) error,
) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		clientConfig, err := a.loadClientConfig()
		if err != nil {
			return err
		}
		router, err := config.Client(clientConfig).NewRouter(slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		defer router.Close()
		return classifyAdminError(run(command.Context(), router, arguments))
	}
}

// runAdminRequest is runWithRouter for a body that must finish within the request timeout.
func (a *application) runAdminRequest(
	run func(ctx context.Context, router *routing.Router, arguments []string) error,
) runFunction {
	return a.runWithRouter(func(ctx context.Context, router *routing.Router, arguments []string) error {
		ctx, cancel := context.WithTimeout(ctx, a.requestTimeout)
		defer cancel()
		return run(ctx, router, arguments)
	})
}
