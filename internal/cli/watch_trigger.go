package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/trigger"
	runwatcher "github.com/curlew-genomics/cpstore/internal/client/watcher"
)

const (
	defaultWebhookTimeout = 30 * time.Second
	// manifestLookupTimeout bounds the time for which an outage of the cluster delays the check of a run's files.
	manifestLookupTimeout = 5 * time.Second
)

var errReaderEnded = errors.New("the reader of the output has ended")

// triggerFlags are the flags of a watch that delivers runs instead of printing them.
type triggerFlags struct {
	runsCommand            bool
	webhookURL, headerPath string
	tryTimeout             time.Duration
	maxTryCount            uint
	// receiver is set by parseTriggerFlags, unless the watch only prints.
	receiver trigger.Receiver
}

// addTriggerFlags extends the watch command, whose other flags set options.
func (a *application) addTriggerFlags(command *cobra.Command, options *client.WatchOptions, t *triggerFlags) {
	command.Use += " [--webhook URL | --exec -- COMMAND...]"
	command.Long += `

With --exec or --webhook, deliver each run at least once, one at a time. A delivery is repeated until COMMAND exits
with 0 or URL answers with 2xx, and only then does the cursor advance. COMMAND runs without a shell, and gets
CPSTORE_BUCKET, CPSTORE_KEY, CPSTORE_VERSION, CPSTORE_PREFIX and CPSTORE_IDEMPOTENCY_KEY.`
	command.Example += "\n  cpstore watch runs --runs --cursor-file pipeline.cursor --exec -- ./start-pipeline"
	flags := command.Flags()
	flags.BoolVar(&t.runsCommand, "exec", false, "run the COMMAND that follows -- for each run")
	flags.StringVar(&t.webhookURL, "webhook", "", "post each run to `URL`, as JSON")
	flags.StringVar(&t.headerPath, "webhook-header-file", "", "add the lines \"Name: value\" of `FILE` to each post")
	flags.Var((*longDuration)(&t.tryTimeout), "try-timeout",
		"stop and repeat a delivery after this long; 0 is unlimited (default: 30s for --webhook, 0 for --exec)")
	flags.UintVar(&t.maxTryCount, "max-tries", 0, "exit with 1 after `N` failed tries of one run (default: unlimited)")
	command.MarkFlagsMutuallyExclusive("exec", "webhook")
	for _, name := range []string{"webhook", "try-timeout", "max-tries"} {
		_ = command.RegisterFlagCompletionFunc(name, cobra.NoFileCompletions) // The flags exist.
	}
	command.ValidArgsFunction = func(
		_ *cobra.Command, earlier []string, _ string,
	) ([]string, cobra.ShellCompDirective) {
		if t.runsCommand && (len(earlier) > 0) {
			return nil, cobra.ShellCompDirectiveDefault
		}
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	command.Args = func(command *cobra.Command, arguments []string) error {
		return a.parseTriggerFlags(command, arguments, *options, t)
	}
}

// parseTriggerFlags sets t.receiver. It precedes the first access to the cluster and to the cursor file.
func (a *application) parseTriggerFlags(
	command *cobra.Command, arguments []string, options client.WatchOptions, t *triggerFlags,
) (err error) {
	flags := command.Flags()
	// An empty URL, as from an unset shell variable, must not select a watch that advances without deliveries.
	hasWebhook := flags.Changed("webhook")
	hasReceiver := hasWebhook || t.runsCommand
	switch {
	case t.runsCommand && ((command.ArgsLenAtDash() != 1) || (len(arguments) < 2)):
		return newUsageError("--exec needs the arguments BUCKET[/PREFIX] -- COMMAND...")
	case !t.runsCommand && (len(arguments) != 1):
		return newUsageError("there are %d arguments, expected only BUCKET[/PREFIX] without --exec", len(arguments))
	case !hasWebhook && flags.Changed("webhook-header-file"):
		return newUsageError("--webhook-header-file needs --webhook")
	case !hasReceiver && (flags.Changed("try-timeout") || flags.Changed("max-tries")):
		return newUsageError("--try-timeout and --max-tries need --exec or --webhook")
	case !hasReceiver:
		return nil
	case !options.RunsOnly || (options.CursorFile == ""):
		return newUsageError("--exec and --webhook need --runs and --cursor-file")
	}
	cursorInfo, err := os.Stat(options.CursorFile)
	if (err == nil) && !cursorInfo.Mode().IsRegular() {
		return newUsageError("--cursor-file %q is not a regular file", options.CursorFile)
	}
	if t.runsCommand {
		t.receiver, err = a.newCommandReceiver(arguments[1:])
		return err
	}
	if !flags.Changed("try-timeout") {
		t.tryTimeout = defaultWebhookTimeout
	}
	t.receiver, err = trigger.NewWebhook(t.webhookURL, t.headerPath)
	return err
}

// commandReceiver is a trigger.Command whose success does not count after a stop signal. A service manager may signal
// the command too, which can exit with 0 before this process has handled its own signal.
type commandReceiver struct {
	trigger.Command
	signals signalState
}

func (r *commandReceiver) SendEvent(ctx context.Context, event trigger.Event) error {
	err := r.Command.SendEvent(ctx, event)
	return cmp.Or(err, r.signals.checkInterrupted())
}

func (a *application) newCommandReceiver(arguments []string) (trigger.Receiver, error) {
	command := trigger.Command{Arguments: arguments, Stdout: a.stdout, Stderr: a.stderr}
	if a.isJSON {
		command.Stdout = a.stderr
	}
	if a.configPath != "" {
		configPath, err := filepath.Abs(a.configPath)
		if err != nil {
			return nil, err
		}
		command.Environment = []string{configEnvironmentVariable + "=" + configPath}
	}
	err := command.CheckProgram()
	if err != nil {
		return nil, fmt.Errorf("the command cannot be started: %w", err)
	}
	return &commandReceiver{command, a.signals}, nil
}

// runWatchWithFlags locks the cursor file, and then prints or delivers.
func (a *application) runWatchWithFlags(
	ctx context.Context, store *client.Client, bucket string, options client.WatchOptions, t triggerFlags,
) error {
	if options.CursorFile != "" {
		// A watch that only prints would move the cursor past undelivered runs, so it takes the lock too.
		unlock, err := trigger.LockCursorFile(options.CursorFile)
		if err != nil {
			return err
		}
		defer unlock()
	}
	if t.receiver == nil {
		return a.runWatch(ctx, store, bucket, options)
	}
	err := a.runTrigger(ctx, store, bucket, options, t)
	if errors.Is(err, errReaderEnded) {
		return nil
	}
	return err
}

// runTrigger fails with errReaderEnded once nothing reads its JSON lines. It first finishes a delivery in progress.
func (a *application) runTrigger(
	ctx context.Context, store *client.Client, bucket string, options client.WatchOptions, t triggerFlags,
) error {
	pipeCtx := ctx
	if a.isJSON {
		// Unlike signal.Ignore, this leaves the default action to the command.
		pipeSignals := make(chan os.Signal, 1)
		signal.Notify(pipeSignals, syscall.SIGPIPE)
		defer signal.Stop(pipeSignals)
		var cancel context.CancelFunc
		pipeCtx, cancel = a.cancelAtBrokenPipe(ctx)
		defer cancel()
	}
	watcher, err := a.startWatcher(pipeCtx, store, bucket, options)
	if err != nil {
		return cmp.Or(a.checkReaderOfEvents(), err)
	}
	defer watcher.Close()
	dispatcher := &trigger.Dispatcher{
		Receiver: t.receiver, TryTimeout: t.tryTimeout, MaxTryCount: t.maxTryCount,
		IsObsolete: func(ctx context.Context, event trigger.Event) bool {
			return isManifestObsolete(ctx, store, event)
		},
		DeferIncomplete: func(ctx context.Context, event trigger.Event) error {
			manifest := client.ObjectInfo{Bucket: event.Bucket, Key: event.Key, Version: event.Version}
			return runwatcher.DeferIncompleteRun(ctx, watcher, manifest)
		},
		Logger: slog.New(slog.NewTextHandler(a.stderr, nil)),
	}
	dispatcher.Logger.Info("watching for runs", "bucket", bucket, "prefix", options.Prefix)
	for err == nil {
		err = cmp.Or(a.deliverNextRuns(ctx, pipeCtx, watcher, dispatcher), ctx.Err(), a.checkReaderOfEvents())
	}
	return err
}

func (a *application) checkReaderOfEvents() error {
	if a.isJSON && isBrokenPipe(a.stdout) {
		return errReaderEnded
	}
	return nil
}

// deliverNextRuns saves the cursor after each run, or after idleSaveInterval without one. pipeCtx ends only that wait.
func (a *application) deliverNextRuns(
	ctx, pipeCtx context.Context, watcher *client.Watcher, dispatcher *trigger.Dispatcher,
) error {
	readCtx, cancel := context.WithTimeout(pipeCtx, idleSaveInterval)
	defer cancel()
	manifests, err := watcher.ReadObjects(readCtx)
	if (err != nil) && (readCtx.Err() != nil) {
		return watcher.SaveCursor()
	}
	for index, manifest := range manifests {
		event := trigger.NewEvent(manifest)
		isDelivered, err := dispatcher.DeliverEvent(ctx, event)
		if err != nil {
			return err
		}
		if isDelivered && a.isJSON {
			err = a.printResult(event, "")
		}
		if errors.Is(err, syscall.EPIPE) {
			err = errReaderEnded
		}
		// The cursor records the delivery, whether or not its line is printed.
		err = cmp.Or(watcher.SavePartialCursor(index+1), err, a.checkReaderOfEvents())
		if err != nil {
			return err
		}
	}
	return err
}

// isManifestObsolete is false if the lookup fails. The watch itself reports a later version of the manifest.
func isManifestObsolete(ctx context.Context, store *client.Client, event trigger.Event) bool {
	ctx, cancel := context.WithTimeout(ctx, manifestLookupTimeout)
	defer cancel()
	current, err := store.Stat(ctx, event.Bucket, event.Key)
	isDeleted := errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrBucketNotFound)
	return isDeleted || ((err == nil) && (current.Version != event.Version))
}
