package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

func (a *application) newRemoveCommand() *cobra.Command {
	var options client.DeleteOptions
	command := &cobra.Command{
		Use:   "rm BUCKET/KEY",
		Short: "Delete an object",
		Long:  "Delete an object. Deleting an absent key succeeds, unless it is a prefix with objects below it.",
		Args:  cobra.ExactArgs(1),
		RunE: a.runOnObject(0, func(ctx context.Context, store *client.Client, bucket, key string, _ []string) error {
			outcome, err := store.Delete(ctx, bucket, key, options)
			if err == nil && outcome.PreviousVersion == 0 {
				err = checkNotPrefix(ctx, store, bucket, key)
			}
			if err != nil {
				return err
			}
			return a.printOutcome(bucket, key, outcome)
		}),
	}
	addWriteFlags(command, &options.Identity, &options.Condition)
	return command
}

// checkNotPrefix fails if there are objects below an absent key. Only whole path elements
// count, so that deleting reads.bam twice succeeds while reads.bam.bai exists.
func checkNotPrefix(ctx context.Context, store *client.Client, bucket, key string) error {
	prefix := strings.TrimSuffix(key, "/") + "/"
	page, err := store.ListPage(ctx, bucket, client.ListOptions{Prefix: prefix, StartAfter: key, Limit: 1})
	if len(page.Entries) > 0 {
		return fmt.Errorf("nothing was deleted: %q is not an object, but a prefix of keys such as %q",
			bucket+"/"+key, page.Entries[0].Key)
	}
	// The delete of an ordinary key must need neither a read grant nor the other shards.
	if err != nil && key == prefix {
		return fmt.Errorf("nothing was deleted: %q is not an object, and may be a prefix: %s",
			bucket+"/"+key, err.Error())
	}
	return nil
}
