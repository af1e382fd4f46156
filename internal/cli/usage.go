package cli

import (
	"context"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

func (a *application) newUsageCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "du BUCKET[/PREFIX]",
		Short: "Show the number and size of current and retained versions",
		Long: "Show the usage of a bucket, or of the keys that begin with PREFIX, without parity.\n" +
			"A bucket's usage comes from counters. A prefix is listed.",
		Args: cobra.ExactArgs(1),
		RunE: a.runWithClient(a.printUsage),
	}
}

func (a *application) printUsage(ctx context.Context, store *client.Client, arguments []string) error {
	bucket, prefix, _ := strings.Cut(arguments[0], "/")
	usage, err := store.GetUsage(ctx, bucket, prefix)
	if err != nil {
		return err
	}
	result := map[string]any{
		"bucket": bucket, "prefix": prefix, "object_count": usage.ObjectCount, "size": usage.ObjectBytes,
		"retained_object_count": usage.RetainedCount, "retained_size": usage.RetainedBytes,
		"delete_marker_count": usage.DeleteMarkerCount,
	}
	return a.printResult(result, "%s  %d objects  %s  (retained: %d versions  %s)", quoteText(arguments[0]),
		usage.ObjectCount, humanize.IBytes(uint64(usage.ObjectBytes)),
		usage.RetainedCount, humanize.IBytes(uint64(usage.RetainedBytes)))
}
