package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

const (
	rangeGuardFlag  = "range-guard"
	rangeGuardUsage = "refuse an S3 range request if the key was overwritten since its reader opened it; " +
		"--range-guard=false serves it"
)

func (a *application) newBucketCommand() *cobra.Command {
	var options client.BucketOptions
	var hasRangeGuard bool
	create := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a bucket",
		Args:  cobra.ExactArgs(1),
		RunE: a.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			options.IsRangeGuardDisabled = !hasRangeGuard
			if err := store.CreateBucket(ctx, arguments[0], options); err != nil {
				return err
			}
			result := map[string]any{
				"name": arguments[0], "write_once": options.IsWriteOnce, "range_guard": hasRangeGuard,
			}
			return a.printResult(result, "created bucket %s", arguments[0])
		}),
	}
	create.Flags().BoolVar(&options.IsWriteOnce, "write-once", false, "never let a key hold a second content, even after a delete")
	create.Flags().BoolVar(&hasRangeGuard, rangeGuardFlag, true, rangeGuardUsage)
	list := &cobra.Command{
		Use:   "list",
		Short: "List the buckets",
		Args:  cobra.NoArgs,
		RunE:  a.runWithClient(a.listBuckets),
	}
	remove := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete an empty bucket",
		Args:  cobra.ExactArgs(1),
		RunE: a.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			if err := store.DeleteBucket(ctx, arguments[0]); err != nil {
				return err
			}
			return a.printResult(map[string]any{"name": arguments[0]}, "deleted bucket %s", arguments[0])
		}),
	}
	update := a.newBucketUpdateCommand()
	return newParentCommand("bucket", "Create, list, update and delete buckets", create, list, update, remove)
}

func (a *application) newBucketUpdateCommand() *cobra.Command {
	var hasRangeGuard bool
	command := &cobra.Command{
		Use:   "update NAME --range-guard=true|false",
		Short: "Change a bucket's settings",
		Args:  cobra.ExactArgs(1),
		RunE: a.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			err := store.UpdateBucket(ctx, arguments[0], client.BucketUpdate{IsRangeGuardDisabled: new(!hasRangeGuard)})
			if err != nil {
				return err
			}
			result := map[string]any{"name": arguments[0], "range_guard": hasRangeGuard}
			return a.printResult(result, "updated bucket %s", arguments[0])
		}),
	}
	command.Flags().BoolVar(&hasRangeGuard, rangeGuardFlag, false, rangeGuardUsage)
	_ = command.MarkFlagRequired(rangeGuardFlag) // It fails only for an undefined flag.
	return command
}

func (a *application) listBuckets(ctx context.Context, store *client.Client, _ []string) error {
	buckets, err := store.ListBuckets(ctx)
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		suffix := ""
		if bucket.IsWriteOnce {
			suffix = "  (write-once)"
		}
		if bucket.IsRangeGuardDisabled {
			suffix += "  (no range guard)"
		}
		result := map[string]any{
			"name": bucket.Name, "created_at": bucket.CreatedAt.UTC(),
			"write_once": bucket.IsWriteOnce, "range_guard": !bucket.IsRangeGuardDisabled,
		}
		if err := a.printResult(result, "%s  %s%s", formatTime(bucket.CreatedAt), bucket.Name, suffix); err != nil {
			return err
		}
	}
	return nil
}
