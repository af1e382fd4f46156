package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

// addInPlaceMode adds --in-place to the publish command, whose flags set options and isDryRun.
func (a *application) addInPlaceMode(command *cobra.Command, options *client.PublishOptions, isDryRun *bool) {
	isInPlace := command.Flags().Bool("in-place", false, "take no DIR, and publish the objects below the prefix")
	command.MarkFlagsMutuallyExclusive("in-place", "follow-links")
	command.MarkFlagsMutuallyExclusive("in-place", "until")
	command.Long += "\n\nWith --in-place, make a run of the objects that are below the prefix, without a copy."
	command.Example += "\n  cpstore publish --in-place runs/43"

	validateDirectoryArguments := command.Args
	command.Args = func(command *cobra.Command, arguments []string) error {
		switch {
		case !*isInPlace:
			return validateDirectoryArguments(command, arguments)
		case len(arguments) != 1:
			return newUsageError("--in-place has %d arguments, expected only BUCKET/PREFIX", len(arguments))
		}
		return nil
	}
	command.ValidArgsFunction = func(
		_ *cobra.Command, earlier []string, _ string,
	) ([]string, cobra.ShellCompDirective) {
		if *isInPlace || (len(earlier) > 0) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return nil, cobra.ShellCompDirectiveFilterDirs
	}

	publishObjects := func(ctx context.Context, store *client.Client, bucket, prefix string, _ []string) error {
		bar := a.newProgressBar("publish")
		run, err := store.PublishInPlace(ctx, bucket, prefix, client.PublishInPlaceOptions{
			Exclude: options.Exclude, Digests: options.Digests, Concurrency: options.Concurrency, IsDryRun: *isDryRun,
			Progress: bar.setRunProgress, OnWait: a.reportPublishWait,
		})
		bar.close()
		switch {
		case err != nil:
			return adviseResuming(ctx, err)
		case *isDryRun:
			return a.printDryRun(run)
		}
		return a.printRun("published", run)
	}
	publishDirectory := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isInPlace {
			return a.runOnObject(0, publishObjects)(command, arguments)
		}
		return publishDirectory(command, arguments)
	}
}
