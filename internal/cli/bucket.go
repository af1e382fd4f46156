package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

func (a *application) newBucketCommand() *cobra.Command {
	var options client.BucketOptions
	create := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a bucket",
		Args:  cobra.ExactArgs(1),
		RunE: a.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			if err := store.CreateBucket(ctx, arguments[0], options); err != nil {
				return err
			}
			return a.printResult(map[string]any{"name": arguments[0], "write_once": options.IsWriteOnce}, "created bucket %s", arguments[0])
		}),
	}
	create.Flags().BoolVar(&options.IsWriteOnce, "write-once", false, "never let a key hold a second content, even after a delete")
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
	return newParentCommand("bucket", "Create, list and delete buckets", create, list, remove)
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
		result := map[string]any{"name": bucket.Name, "write_once": bucket.IsWriteOnce, "created_at": bucket.CreatedAt.UTC()}
		if err := a.printResult(result, "%s  %s%s", formatTime(bucket.CreatedAt), bucket.Name, suffix); err != nil {
			return err
		}
	}
	return nil
}
