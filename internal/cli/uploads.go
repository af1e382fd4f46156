package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

func (a *application) newUploadsCommand() *cobra.Command {
	list := &cobra.Command{
		Use:   "list [BUCKET[/PREFIX]]",
		Short: "List the unfinished publishes of a bucket, or of all buckets",
		Args:  cobra.MaximumNArgs(1),
		RunE:  a.runWithClient(a.listRunUploads),
	}
	abort := &cobra.Command{
		Use:   "abort BUCKET/PREFIX",
		Short: "Discard the invisible files of the unfinished publishes to exactly this prefix",
		Long: "Discard the invisible files of the unfinished publishes to exactly this prefix.\n" +
			"Stop the publisher first, or it uploads them again. The cluster does the same after multipart_timeout.",
		Args: cobra.ExactArgs(1),
		RunE: a.runOnObject(0, a.abortRunUploads),
	}
	return newParentCommand("uploads", "List or abort unfinished publishes, such as publish --until", list, abort)
}

func (a *application) listRunUploads(ctx context.Context, store *client.Client, arguments []string) error {
	listsAllBuckets := len(arguments) == 0
	if listsAllBuckets {
		buckets, err := store.ListBuckets(ctx)
		if err != nil {
			return err
		}
		for _, bucket := range buckets {
			arguments = append(arguments, bucket.Name)
		}
	}
	for _, argument := range arguments {
		bucket, prefix, _ := strings.Cut(argument, "/")
		infos, err := store.ListRunUploads(ctx, bucket, prefix)
		isSkipped := errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrBucketNotFound)
		if listsAllBuckets && isSkipped {
			continue
		}
		for index := 0; (err == nil) && (index < len(infos)); index++ {
			err = a.printRunUpload("", infos[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *application) abortRunUploads(
	ctx context.Context, store *client.Client, bucket, prefix string, _ []string,
) error {
	prefix = strings.TrimRight(prefix, "/") + "/"
	infos, err := store.ListRunUploads(ctx, bucket, prefix)
	if err != nil {
		return err
	}
	isFound := false
	// The refusal of another key's run upload must not keep the caller's own.
	var refusal error
	for _, info := range infos {
		if info.Prefix != prefix {
			continue
		}
		isFound = true
		err = store.AbortRunUpload(ctx, info)
		if errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrPreconditionFailed) {
			refusal = fmt.Errorf("the run upload of access key %s remains: %w", info.Owner, err)
			continue
		}
		if err == nil {
			err = a.printRunUpload("aborted ", info)
		}
		if err != nil {
			return err
		}
	}
	if !isFound {
		return fmt.Errorf("%w: %q has no unfinished publish", client.ErrNotFound, bucket+"/"+prefix)
	}
	return refusal
}

func (a *application) printRunUpload(action string, info client.RunUploadInfo) error {
	result := map[string]any{
		"bucket": info.Bucket, "prefix": info.Prefix, "owner": info.Owner, "file_count": info.FileCount,
		"size": info.Size, "created_at": info.CreatedAt, "active_at": info.ActiveAt,
	}
	return a.printResult(result, "%s%s/%s  %d files  %s  owner=%s  created=%s  active=%s",
		action, info.Bucket, quoteText(info.Prefix), info.FileCount, humanize.IBytes(uint64(info.Size)), info.Owner,
		info.CreatedAt.UTC().Format(time.RFC3339), info.ActiveAt.UTC().Format(time.RFC3339))
}
