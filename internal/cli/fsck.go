package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (a *application) newFsckCommand() *cobra.Command {
	var options admin.CheckOptions
	var listsUnreadable bool
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check that every object has its fragments, and count orphans",
		Long: "Check every object against the storage servers. The exit code is 1 if an object is unreadable,\n" +
			"and otherwise 6 if a disk in service has not answered.",
		Args: cobra.NoArgs,
		RunE: a.runWithRouter(func(ctx context.Context, router *routing.Router, _ []string) error {
			bar := a.newCountProgressBar("shards and disks")
			options.Progress = func(doneCount, totalCount int) { bar.set(int64(doneCount), int64(totalCount)) }
			var outputError error
			unreadableKeys := map[string][]string{}
			if listsUnreadable {
				options.OnUnreadable = func(version *protocol.UnreadableVersion) {
					outputError = cmp.Or(outputError, a.printUnreadable(version))
					if (version.RetainedVersionId == 0) && isAwaitingConfirmation(router) {
						unreadableKeys[version.Bucket] = append(unreadableKeys[version.Bucket], version.Key)
					}
				}
			}
			result, err := admin.CheckCluster(ctx, router, options)
			bar.close()
			err = cmp.Or(err, outputError)
			if err != nil {
				return err
			}
			manifestError := a.printIncompleteRuns(ctx, router, unreadableKeys)
			var details strings.Builder
			if !listsUnreadable {
				for _, name := range result.UnreadableObjects {
					fmt.Fprintf(&details, "unreadable: %s\n", quoteText(name))
				}
			}
			for _, disk := range result.UnreachableDisks {
				fmt.Fprintf(&details, "unreachable: disk %d of %s (%s)\n", disk.ID, quoteText(disk.Node), disk.State)
			}
			if result.UncheckedStripeCount > 0 {
				fmt.Fprintf(&details, "not checked: %d stripes\n", result.UncheckedStripeCount)
			}
			if result.IndexMismatchCount > 0 {
				fmt.Fprintf(&details, "inconsistent: %d entries of the index by disk\n", result.IndexMismatchCount)
			}
			if result.RetainedObjectCount > 0 {
				fmt.Fprintf(&details, "retained: %d versions, checked like the objects\n", result.RetainedObjectCount)
			}
			err = a.printResult(result, "%s%d objects, %d degraded stripes, %d unreadable objects, %d orphan fragments",
				&details, result.ObjectCount, result.DegradedStripeCount, result.UnreadableObjectCount,
				result.OrphanFragmentCount)
			if err == nil && result.UnreadableObjectCount > 0 {
				err = fmt.Errorf("%d objects are unreadable", result.UnreadableObjectCount)
			}
			if (err == nil) && (result.UncheckedStripeCount > 0) {
				err = protocol.Errorf(protocol.Code_UNAVAILABLE,
					"%d stripes were not checked, because disks in service did not answer their shard's leader",
					result.UncheckedStripeCount)
			}
			return errors.Join(err, manifestError)
		}),
	}
	command.Flags().BoolVar(&options.VerifyData, "verify-data", false, "also read and verify every fragment")
	command.Flags().BoolVar(&listsUnreadable, "list-unreadable", false,
		"print a line for every unreadable version, instead of naming 100")
	return command
}

func (a *application) printUnreadable(version *protocol.UnreadableVersion) error {
	result := map[string]any{"bucket": version.Bucket, "key": version.Key, "version": version.Version}
	if version.RetainedVersionId != 0 {
		result["retained_version_id"] = protocol.FormatVersionID(version.RetainedVersionId)
	}
	return a.printResult(result, "unreadable: %s", quoteText(version.FormatName()))
}

// isAwaitingConfirmation reports whether a recovery has checked the runs and is not confirmed.
func isAwaitingConfirmation(router *routing.Router) bool {
	view := router.View()
	return slices.ContainsFunc(view.Groups(), (*protocol.Group).HasUnconfirmedRecovery) && !view.HasUncheckedRuns()
}

// printIncompleteRuns names the manifests that list one of unreadableKeys, which is indexed by bucket.
func (a *application) printIncompleteRuns(
	ctx context.Context, router *routing.Router, unreadableKeys map[string][]string,
) error {
	if len(unreadableKeys) == 0 {
		return nil
	}
	store, err := objectio.New(objectio.Config{}, objectio.WithRouter(router))
	if err != nil {
		return err
	}
	defer store.Close()
	var failures []error
	for _, bucket := range slices.Sorted(maps.Keys(unreadableKeys)) {
		manifestKeys, err := runs.New(store).FindEnclosingManifests(ctx, bucket, unreadableKeys[bucket])
		failures = append(failures, err)
		for _, key := range manifestKeys {
			result := map[string]any{"bucket": bucket, "key": key, "lists_unreadable_file": true}
			err := a.printResult(result, "incomplete: %s lists an unreadable file", quoteText(bucket+"/"+key))
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}
