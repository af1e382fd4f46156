package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

func (a *application) newUndeleteCommand() *cobra.Command {
	var options client.UndeleteOptions
	var isRecursive, isDryRun bool
	command := &cobra.Command{
		Use:   "undelete BUCKET/KEY | BUCKET[/PREFIX] --recursive",
		Short: "Restore a deleted object, or a run or other prefix",
		Long: "Give a deleted key its newest retained version. --version-id undoes an overwrite too.\n" +
			"With --recursive, restore every deleted key below PREFIX/, the manifests last. The files of a run\n" +
			"get the content that its manifest describes. The bucket must retain versions; see 'bucket create " +
			"--retain'.",
		Example: "  cpstore undelete runs/42 --recursive && cpstore verify runs/42",
		Args:    cobra.ExactArgs(1),
		RunE: a.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			if isRecursive {
				bucket, prefix, hasSlash := strings.Cut(arguments[0], "/")
				// An unset shell variable must not select every key.
				if hasSlash && (strings.Trim(prefix, "/") == "") {
					return newUsageError("PREFIX is empty; to restore the whole bucket, omit the slash")
				}
				selection := client.UndeletePrefixOptions{IsDryRun: isDryRun, ManifestVersionID: options.VersionID}
				return a.undeletePrefix(ctx, store, bucket, prefix, selection)
			}
			bucket, key, err := parseObjectPath(arguments[0])
			if err != nil {
				return err
			}
			if isDryRun {
				return newUsageError("--dry-run needs --recursive")
			}
			outcome, err := store.UndeleteWithRunCheck(ctx, bucket, key, options)
			if errors.Is(err, client.ErrRunIncomplete) {
				return fmt.Errorf("%w\nTo restore the run, run: %s", err, a.formatRunUndelete(bucket, key, options))
			}
			if err != nil {
				return explainUndeleteError(ctx, store, bucket, options, err)
			}
			return a.printOutcome(bucket, key, outcome)
		}),
	}
	addWriteFlags(command, &options.Identity, &options.Condition)
	addVersionIDFlag(command, &options.VersionID,
		"restore the version with this `ID`, even if the key exists; with --recursive, that of the run's manifest")
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "restore every deleted key below PREFIX/")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "with --recursive, only list what would be restored")
	command.MarkFlagsMutuallyExclusive("recursive", "if-version")
	command.MarkFlagsMutuallyExclusive("recursive", "write-id")
	return command
}

// formatRunUndelete returns the command that restores the run of a manifest.
func (a *application) formatRunUndelete(bucket, manifestKey string, options client.UndeleteOptions) string {
	runPath := strings.TrimSuffix(bucket+"/"+manifestKey, "/"+client.ManifestName)
	arguments := []string{"undelete", runPath, "--recursive"}
	if options.VersionID != 0 {
		arguments = append(arguments, "--"+versionIDFlag, options.VersionID.String())
	}
	return a.formatCommandLine(arguments...)
}

// explainUndeleteError adds the likely cause to err.
func explainUndeleteError(
	ctx context.Context, store *client.Client, bucket string, options client.UndeleteOptions, err error,
) error {
	switch {
	case options.VersionID != 0:
		return err
	case errors.Is(err, client.ErrPreconditionFailed):
		return fmt.Errorf("%w; to undo an overwrite, pass a --version-id from 'ls --versions'", err)
	case errors.Is(err, client.ErrNotFound):
		return fmt.Errorf(
			"%w; %s", err, cmp.Or(describeMissingRetention(ctx, store, bucket), "a prefix needs --recursive"),
		)
	}
	return err
}

// describeMissingRetention returns "" unless the bucket is known to retain nothing.
func describeMissingRetention(ctx context.Context, store *client.Client, bucket string) string {
	info, err := store.GetBucket(ctx, bucket)
	if (err != nil) || (info.Versioning != client.VersioningDisabled) {
		return ""
	}
	return "the bucket retains no versions (see 'bucket update --retain')"
}

func (a *application) undeletePrefix(
	ctx context.Context, store *client.Client, bucket, prefix string, options client.UndeletePrefixOptions,
) error {
	bar := a.newCountProgressBar("undelete")
	action := "restored"
	options.OnRestored = func(client.ObjectInfo) { bar.add(1) }
	var printErr error
	if options.IsDryRun {
		action = "would restore"
		options.OnRestored = func(info client.ObjectInfo) {
			printErr = cmp.Or(printErr, a.printListEntry(client.ListEntry{ObjectInfo: info}))
		}
	}
	restored, err := store.UndeletePrefix(ctx, bucket, prefix, options)
	bar.close()
	if (err != nil) || (printErr != nil) {
		return adviseResuming(ctx, cmp.Or(err, printErr))
	}
	if restored == (client.RestoredObjects{}) {
		cause := cmp.Or(describeMissingRetention(ctx, store, bucket), "for one key, omit --recursive")
		return fmt.Errorf(
			"%w: nothing is current or retained below %q; %s", client.ErrNotFound, bucket+"/"+prefix, cause,
		)
	}
	result := map[string]any{
		"prefix": prefix, "object_count": restored.ObjectCount, "size": restored.TotalBytes,
		"unchanged_object_count": restored.UnchangedCount,
	}
	return a.printResult(result, "%s %s/%s  %d objects  %s  (%d unchanged)", action, bucket, quoteText(prefix),
		restored.ObjectCount, humanize.IBytes(uint64(restored.TotalBytes)), restored.UnchangedCount)
}
