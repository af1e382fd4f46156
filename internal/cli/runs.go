package cli

import (
	"context"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

func (a *application) newPublishCommand() *cobra.Command {
	var options client.PublishOptions
	command := &cobra.Command{
		Use:   "publish DIR BUCKET/PREFIX",
		Short: "Upload a directory, then commit PREFIX/" + client.ManifestName,
		Long: "Upload a directory in parallel and commit its manifest last, only if absent.\n" +
			"It fails if DIR has no files, or changes meanwhile. Running it again resumes, and restores deleted objects.",
		Args: cobra.ExactArgs(2),
		RunE: a.runOnObject(1, func(ctx context.Context, store *client.Client, bucket, prefix string, arguments []string) error {
			return a.transferRun("publish", func(report func(client.Progress)) (client.RunInfo, error) {
				options.Progress = report
				return store.Publish(ctx, arguments[0], bucket, prefix, options)
			})
		}),
	}
	command.Flags().IntVar(&options.Concurrency, "concurrency", 0, "files in flight (default: automatic)")
	return command
}

func (a *application) newDownloadCommand() *cobra.Command {
	var options client.DownloadOptions
	command := &cobra.Command{
		Use:   "download BUCKET/PREFIX DIR",
		Short: "Download exactly the content that a run's manifest describes",
		Long: "Download a published run. DIR must be absent or empty.\n" +
			"It receives no file until all of them are complete.",
		Args: cobra.ExactArgs(2),
		RunE: a.runOnObject(0, func(ctx context.Context, store *client.Client, bucket, prefix string, arguments []string) error {
			return a.transferRun("download", func(report func(client.Progress)) (client.RunInfo, error) {
				options.Progress = report
				return store.Download(ctx, bucket, prefix, arguments[1], options)
			})
		}),
	}
	command.Flags().BoolVar(&options.Wait, "wait", false, "wait until the manifest exists")
	command.Flags().IntVar(&options.Concurrency, "concurrency", 0, "files in flight (default: automatic)")
	return command
}

func (a *application) transferRun(verb string, transfer func(report func(client.Progress)) (client.RunInfo, error)) error {
	bar := a.newProgressBar(verb)
	run, err := transfer(func(progress client.Progress) { bar.set(progress.DoneBytes, progress.TotalBytes) })
	bar.close()
	if err != nil {
		return err
	}
	manifest, fileCount := run.ManifestInfo, len(run.Manifest.Files)
	result := map[string]any{
		"key": manifest.Key, "version": manifest.Version, "file_count": fileCount, "total_bytes": run.TotalBytes, "transferred_file_count": run.TransferredCount,
	}
	return a.printResult(result, "%sed %s/%s  version=%d  %d files (%d transferred)  %s",
		verb, manifest.Bucket, quoteText(manifest.Key), manifest.Version, fileCount, run.TransferredCount, humanize.IBytes(uint64(run.TotalBytes)))
}
