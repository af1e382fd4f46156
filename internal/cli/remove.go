package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

func (a *application) newRemoveCommand() *cobra.Command {
	var options client.DeleteOptions
	var isRecursive bool
	var versionID client.VersionID
	command := &cobra.Command{
		Use:   "rm BUCKET/KEY | BUCKET/PREFIX --recursive",
		Short: "Delete an object, or a run or other prefix",
		Long: "Delete an object. Deleting an absent key succeeds, unless it is a prefix with objects below it.\n" +
			"With --recursive, delete every object below PREFIX/, the manifests first.",
		Args: cobra.ExactArgs(1),
		PreRunE: func(_ *cobra.Command, arguments []string) error {
			_, prefix, _ := strings.Cut(arguments[0], "/")
			if isRecursive && (prefix == "") {
				return newUsageError("%q has no PREFIX: rm --recursive does not delete a whole bucket", arguments[0])
			}
			return nil
		},
		RunE: a.runOnObject(0, func(ctx context.Context, store *client.Client, bucket, key string, _ []string) error {
			if isRecursive {
				return a.removePrefix(ctx, store, bucket, key)
			}
			if versionID != 0 {
				return a.removeVersion(ctx, store, bucket, key, versionID, options)
			}
			outcome, err := store.Delete(ctx, bucket, key, options)
			if err == nil && outcome.PreviousVersion == 0 {
				err = checkNotPrefix(ctx, store, bucket, key)
			}
			if (err != nil) && outcome.IsDeleteMarker {
				return fmt.Errorf("%w\nA delete marker with version ID %s was added for the absent key %q",
					err, outcome.VersionID, key)
			}
			if err != nil {
				return err
			}
			return a.printOutcome(bucket, key, outcome)
		}),
	}
	addWriteFlags(command, &options.Identity, &options.Condition)
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "delete every object below PREFIX/")
	addVersionIDFlag(command, &versionID, "delete the version or delete marker with this `ID` permanently")
	command.MarkFlagsMutuallyExclusive("recursive", versionIDFlag)
	command.MarkFlagsMutuallyExclusive("recursive", "if-version")
	command.MarkFlagsMutuallyExclusive("recursive", "write-id")
	return command
}

func (a *application) removeVersion(
	ctx context.Context, store *client.Client, bucket, key string, id client.VersionID, options client.DeleteOptions,
) error {
	outcome, err := store.DeleteVersion(ctx, bucket, key, id, client.DeleteVersionOptions{
		Identity: options.Identity, Condition: options.Condition, BypassesRetention: true,
	})
	if err != nil {
		return err
	}
	return a.printOutcome(bucket, key, outcome)
}

func (a *application) removePrefix(ctx context.Context, store *client.Client, bucket, prefix string) error {
	bar := a.newCountProgressBar("rm")
	report := func(progress client.Progress) {
		// The bar would finish whenever the deletes catch up with the listing.
		if progress.DoneFileCount < progress.TotalFileCount {
			bar.set(int64(progress.DoneFileCount), int64(progress.TotalFileCount))
		}
	}
	options := client.DeletePrefixOptions{Progress: a.limitProcessors(report)}
	deleted, err := store.DeletePrefix(ctx, bucket, prefix, options)
	bar.close()
	if err != nil {
		return adviseResuming(ctx, err)
	}
	if deleted.ObjectCount == 0 {
		_, err := store.Stat(ctx, bucket, prefix)
		if err == nil {
			return fmt.Errorf("nothing was deleted: %q is an object, not a prefix; omit --recursive", bucket+"/"+prefix)
		}
	}
	result := map[string]any{"prefix": prefix, "object_count": deleted.ObjectCount, "size": deleted.TotalBytes}
	return a.printResult(result, "deleted %s/%s  %d objects  %s",
		bucket, quoteText(prefix), deleted.ObjectCount, humanize.IBytes(uint64(deleted.TotalBytes)))
}

// checkNotPrefix fails if there are objects below an absent key. Only whole path elements
// count, so that deleting reads.bam twice succeeds while reads.bam.bai exists.
func checkNotPrefix(ctx context.Context, store *client.Client, bucket, key string) error {
	prefix := strings.TrimSuffix(key, "/") + "/"
	page, err := store.ListPage(ctx, bucket, client.ListOptions{Prefix: prefix, StartAfter: key, Limit: 1})
	if len(page.Entries) > 0 {
		return fmt.Errorf("nothing was deleted: %q is not an object, but a prefix of keys such as %q; see --recursive",
			bucket+"/"+key, page.Entries[0].Key)
	}
	// The delete of an ordinary key must need neither a read grant nor the other shards.
	if err != nil && key == prefix {
		return fmt.Errorf("nothing was deleted: %q is not an object, and may be a prefix: %s",
			bucket+"/"+key, err.Error())
	}
	return nil
}
