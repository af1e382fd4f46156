package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

type objectResult struct {
	Bucket       string            `json:"bucket"`
	Key          string            `json:"key"`
	Version      uint64            `json:"version"`
	VersionID    client.VersionID  `json:"version_id,omitzero"`
	Size         int64             `json:"size"`
	IsPrefix     bool              `json:"is_prefix,omitzero"`
	Checksum     client.Checksum   `json:"checksum,omitzero"`
	ModifiedAt   time.Time         `json:"modified_at,omitzero"`
	WriteID      client.WriteID    `json:"write_id,omitzero"`
	UserMetadata map[string]string `json:"user_metadata,omitempty"`
	Stages       []stageResult     `json:"stages,omitempty"`
}

type outcomeResult struct {
	Key     string         `json:"key"`
	Outcome string         `json:"outcome"`
	Version uint64         `json:"version,omitzero"`
	WriteID client.WriteID `json:"write_id"`
}

func newObjectResult(info client.ObjectInfo) objectResult {
	return objectResult{
		Bucket: info.Bucket, Key: info.Key, Version: info.Version, Size: info.Size, Checksum: info.Checksum,
		ModifiedAt: info.ModifiedAt.UTC(), WriteID: info.WriteID, UserMetadata: info.UserMetadata,
		VersionID: omitNullVersionID(info.VersionID),
	}
}

func (a *application) printObject(info client.ObjectInfo) error { return a.writeObject(a.stdout, info) }

func (a *application) writeObject(output io.Writer, info client.ObjectInfo) error {
	metadata := ""
	if len(info.UserMetadata) > 0 {
		metadata = fmt.Sprintf("  metadata=%q", info.UserMetadata)
	}
	result := newObjectResult(info)
	result.Stages = newStageResults(a.tracing.trace)
	return a.writeResult(output, result, "%s/%s  version=%d  size=%d  modified=%s  write_id=%s%s",
		info.Bucket, quoteText(info.Key), info.Version, info.Size, formatTime(info.ModifiedAt), info.WriteID, metadata)
}

func (a *application) printOutcome(bucket, key string, outcome client.Outcome) error {
	version := ""
	if outcome.Kind == client.OutcomeCommitted {
		version = fmt.Sprintf("  version=%d", outcome.Version)
	}
	return a.printResult(outcomeResult{
		Key: key, Outcome: outcome.Kind.String(), Version: outcome.Version, WriteID: outcome.WriteID,
	},
		"%s/%s  %s%s  write_id=%s", bucket, quoteText(key), outcome.Kind, version, outcome.WriteID)
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }

func (a *application) newStatCommand() *cobra.Command {
	var options client.StatOptions
	command := &cobra.Command{
		Use:   "stat BUCKET/KEY",
		Short: "Show an object's version, size and metadata",
		Args:  cobra.ExactArgs(1),
		RunE: a.runOnObject(0, func(ctx context.Context, store *client.Client, bucket, key string, _ []string) error {
			info, err := store.StatWithOptions(ctx, bucket, key, options)
			if err != nil {
				return err
			}
			return a.printObject(info)
		}),
	}
	addVersionIDFlag(command, &options.VersionID, "show the current or retained version with this `ID`")
	return command
}

func (a *application) newListCommand() *cobra.Command {
	var isRecursive, listsVersions bool
	command := &cobra.Command{
		Use:   "ls BUCKET[/PREFIX]",
		Short: "List keys in byte order",
		Args:  cobra.ExactArgs(1),
		RunE: a.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			bucket, prefix, _ := strings.Cut(arguments[0], "/")
			options := client.ListOptions{Prefix: prefix, Delimiter: "/"}
			if isRecursive {
				options.Delimiter = ""
			}
			output := bufio.NewWriter(interruptibleWriter{ctx, a.stdout})
			a.stdout = output
			var err error
			if listsVersions {
				entries := store.ListVersions(ctx, bucket, client.ListVersionsOptions{ListOptions: options})
				err = printEntries(entries, a.printVersionEntry)
			} else {
				err = printEntries(store.List(ctx, bucket, options), a.printListEntry)
			}
			return cmp.Or(err, output.Flush())
		}),
	}
	command.Flags().BoolVar(&listsVersions, "versions", false,
		"list retained versions and delete markers too, newest first, with their version IDs")
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "list every key instead of grouping at the next /")
	return command
}

func (a *application) printListEntry(entry client.ListEntry) error {
	if entry.IsPrefix {
		return a.printResult(
			objectResult{Bucket: entry.Bucket, Key: entry.Key, IsPrefix: true}, "%46s  %s", "PREFIX",
			quoteText(entry.Key),
		)
	}
	return a.printResult(
		newObjectResult(entry.ObjectInfo), "%s %10d %14d  %s", formatTime(entry.ModifiedAt), entry.Version, entry.Size,
		quoteText(entry.Key),
	)
}

func (a *application) newWaitCommand() *cobra.Command {
	var afterVersion uint64
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "wait BUCKET/KEY",
		Short: "Block until a key exists, or has a newer version",
		Args:  cobra.ExactArgs(1),
		RunE: a.runOnObject(0, func(ctx context.Context, store *client.Client, bucket, key string, _ []string) error {
			if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			info, err := store.Wait(ctx, bucket, key, afterVersion)
			// An unavailable cluster ends in the timeout of one request, while ctx is still live.
			if errors.Is(err, context.DeadlineExceeded) && (ctx.Err() != nil) {
				// Not ErrNotFound: an unreachable shard also ends in a timeout.
				return fmt.Errorf(
					"wait %s/%s: no version above %d was seen within %s", bucket, quoteText(key), afterVersion, timeout,
				)
			}
			if err != nil {
				return err
			}
			return a.printObject(info)
		}),
	}
	command.Flags().Func("after-version", "wait for a version above `N`", func(text string) (err error) {
		// Uint64Var would read a number with a leading zero as octal.
		afterVersion, err = strconv.ParseUint(text, 10, 64)
		return err
	})
	command.Flags().Var((*longDuration)(&timeout), "timeout", "fail after this long (default: never)")
	return command
}

func (a *application) newResolveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "resolve BUCKET/KEY WRITE_ID",
		Short: "Resolve a write whose outcome is unknown",
		Long:  "Print the write's outcome. If it has none yet, abort it, so that it can never commit.",
		Args:  cobra.ExactArgs(2),
		RunE: a.runOnObject(0,
			func(ctx context.Context, store *client.Client, bucket, key string, arguments []string) error {
				writeID, err := client.ParseWriteID(arguments[1])
				if err != nil {
					return usageError{err}
				}
				outcome, err := store.Resolve(ctx, bucket, key, writeID)
				if err != nil {
					return err
				}
				return a.printOutcome(bucket, key, outcome)
			}),
	}
}
