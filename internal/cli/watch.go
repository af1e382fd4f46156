package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	// idleSaveInterval keeps the cursor file of an idle watch recent, so that a restart needs no scan of the prefix.
	idleSaveInterval  = 5 * time.Second
	pipeCheckInterval = time.Second
)

func (a *application) newWatchCommand() *cobra.Command {
	var options client.WatchOptions
	var triggerOptions triggerFlags
	command := &cobra.Command{
		Use:   "watch BUCKET[/PREFIX]",
		Short: "Print the objects under a prefix, and then each commit",
		Long: `Print one line for each object under the prefix, and then for each commit, until interrupted.
No version that stays current is missed. Deletes are not printed.

With --cursor-file, the command resumes where it stopped. After a crash, it may repeat its last lines.`,
		Example: "  cpstore watch runs/2027/ --runs --cursor-file runs.cursor --json",
		// A watch that waits through an outage is silent otherwise.
		PreRun: func(*cobra.Command, []string) {
			a.logger = slog.New(slog.NewTextHandler(a.stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
		},
		RunE: a.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			a.useOneProcessor() // Each event would otherwise wake idle threads.
			bucket, prefix, _ := strings.Cut(arguments[0], "/")
			options.Prefix = prefix
			err := a.runWatchWithFlags(ctx, store, bucket, options, triggerOptions)
			if errors.Is(err, client.ErrInvalidCursor) && (options.CursorFile != "") {
				return fmt.Errorf("%w; to start a new watch, remove %q or name another --cursor-file",
					err, options.CursorFile)
			}
			return err
		}),
	}
	flags := command.Flags()
	flags.StringVar(&options.Suffix, "suffix", "", "print only the keys that end with `SUFFIX`")
	flags.BoolVar(&options.RunsOnly, "runs", false, "print only the manifests of published runs")
	flags.StringVar(&options.CursorFile, "cursor-file", "", "save the position in `FILE`, and resume from it")
	flags.BoolVar(&options.SkipExisting, "skip-existing", false, "without a saved position, print only later commits")
	command.MarkFlagsMutuallyExclusive("runs", "suffix")
	a.addTriggerFlags(command, &options, &triggerOptions)
	return command
}

func (a *application) runWatch(
	ctx context.Context, store *client.Client, bucket string, options client.WatchOptions,
) error {
	if options.CursorFile != "" {
		err := a.checkOutputIsOpen("the lines that --cursor-file records as printed")
		if err != nil {
			return err
		}
	}
	// A write to a pipe without a reader then fails with EPIPE instead of terminating the process.
	signal.Ignore(syscall.SIGPIPE)
	pipeCtx, cancel := a.cancelAtBrokenPipe(ctx)
	defer cancel()
	watcher, err := a.startWatcher(pipeCtx, store, bucket, options)
	if (err != nil) && errors.Is(context.Cause(pipeCtx), syscall.EPIPE) {
		return nil
	}
	if err != nil {
		return err
	}
	defer watcher.Close()
	err = endPartialLine(a.stdout)
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		objects, err := readNextObjects(pipeCtx, watcher, options.CursorFile != "")
		if err != nil {
			return err
		}
		printedCount, err := a.printObjects(ctx, objects)
		if errors.Is(err, syscall.EPIPE) {
			// The cursor is not saved, since the reader may have left the earlier lines unread too.
			return nil
		}
		if (err == nil) && (printedCount > 0) && (options.CursorFile != "") {
			err = syncOutput(a.stdout)
		}
		if err != nil {
			return err
		}
		// The cursor is saved after the lines are durable, so a crash may repeat lines but omits none.
		if printedCount < len(objects) {
			return cmp.Or(watcher.SavePartialCursor(printedCount), errInterrupted)
		}
		err = watcher.SaveCursor()
		if err != nil {
			return err
		}
		// Otherwise `watch | head -n 1` would run until a second commit.
		if isBrokenPipe(a.stdout) || errors.Is(context.Cause(pipeCtx), syscall.EPIPE) {
			return nil
		}
	}
	return ctx.Err()
}

// cancelAtBrokenPipe returns a context that ends with the cause EPIPE once the output has no reader.
// The caller may close the output once the returned function has returned.
func (a *application) cancelAtBrokenPipe(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	// waitForOutputError cannot be cancelled, so the returned function waits only for a check in progress.
	var checkMutex sync.Mutex
	go func() {
		for async.Sleep(ctx, pipeCheckInterval) == nil {
			waitForOutputError(a.stdout)
			checkMutex.Lock()
			if (ctx.Err() == nil) && isBrokenPipe(a.stdout) {
				cancel(syscall.EPIPE)
			}
			checkMutex.Unlock()
		}
	}()
	return ctx, func() {
		checkMutex.Lock()
		defer checkMutex.Unlock()
		cancel(nil)
	}
}

// startWatcher waits through an outage, unless another try would move the start of a watch with SkipExisting.
func (a *application) startWatcher(
	ctx context.Context, store *client.Client, bucket string, options client.WatchOptions,
) (*client.Watcher, error) {
	cursorInfo, err := os.Stat(options.CursorFile)
	hasCursor := (err == nil) && (cursorInfo.Size() > 0)
	mayRetry := hasCursor || !options.SkipExisting
	for {
		watcher, err := store.Watch(ctx, bucket, options)
		isTimeout := errors.Is(err, client.ErrUnavailable) && errors.Is(err, context.DeadlineExceeded)
		if !isTimeout || !mayRetry || (ctx.Err() != nil) {
			return watcher, err
		}
		a.logger.Warn("the watch cannot start, and keeps trying", "error", err)
	}
}

// readNextObjects returns nothing, and succeeds, if ctx ends first or, with hasCursorFile, idleSaveInterval passes.
func readNextObjects(ctx context.Context, watcher *client.Watcher, hasCursorFile bool) ([]client.ObjectInfo, error) {
	if hasCursorFile {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, idleSaveInterval)
		defer cancel()
	}
	objects, err := watcher.ReadObjects(ctx)
	if ctx.Err() != nil {
		err = nil
	}
	return objects, err
}
