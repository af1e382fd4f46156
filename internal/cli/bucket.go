package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/xhit/go-str2duration/v2"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
)

var versioningNames = []string{
	client.VersioningDisabled: "disabled", client.VersioningEnabled: "enabled", client.VersioningSuspended: "suspended",
}

const (
	retainFlag      = "retain"
	versioningFlag  = "versioning"
	auditReadsFlag  = "audit-reads"
	auditReadsUsage = "record the bucket's reads, creates and refusals in the audit log"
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
			err := store.CreateBucket(ctx, arguments[0], options)
			if err != nil {
				return err
			}
			result := map[string]any{
				"name": arguments[0], "write_once": options.IsWriteOnce, "range_guard": hasRangeGuard,
				"retain_seconds": options.Retention.Seconds(), "audit_reads": options.AuditsReads,
			}
			return a.printResult(result, "created bucket %s", arguments[0])
		}),
	}
	create.Flags().BoolVar(
		&options.IsWriteOnce, "write-once", false, "never let a key hold a second content, even after a delete",
	)
	create.Flags().BoolVar(&hasRangeGuard, rangeGuardFlag, true, rangeGuardUsage)
	create.Flags().BoolVar(&options.AuditsReads, auditReadsFlag, false, auditReadsUsage)
	addRetainFlag(create, func(retention time.Duration) { options.Retention = retention })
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
			err := store.DeleteBucket(ctx, arguments[0])
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"name": arguments[0]}, "deleted bucket %s", arguments[0])
		}),
	}
	update := a.newBucketUpdateCommand()
	return newParentCommand("bucket", "Create, list, update and delete buckets", create, list, update, remove)
}

func addRetainFlag(command *cobra.Command, set func(time.Duration)) {
	usage := "keep replaced and deleted versions for `DURATION`, such as 30d or 12h; 0 ends the retention"
	command.Flags().Func(retainFlag, usage, func(text string) error {
		retention, err := str2duration.ParseDuration(text)
		if (err != nil) || (retention < 0) {
			return errors.New("expected a duration such as 30d, 12h or 0")
		}
		set(retention)
		return nil
	})
}

func formatRetention(retention time.Duration) string {
	const day = 24 * time.Hour
	if retention%day == 0 {
		return fmt.Sprintf("%dd", retention/day)
	}
	return retention.String()
}

func (a *application) newBucketUpdateCommand() *cobra.Command {
	var hasRangeGuard, auditsReads, isForced bool
	update := client.BucketUpdate{MayShortenRetention: true}
	command := &cobra.Command{
		Use:   "update NAME",
		Short: "Change a bucket's settings",
		Long: "Change a bucket's settings. A new --retain also applies to the versions that are already retained,\n" +
			"so a shorter one deletes the older of them. That needs --force and an administrator key.",
		Args: cobra.ExactArgs(1),
	}
	command.RunE = a.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		if command.Flags().Changed(rangeGuardFlag) {
			update.IsRangeGuardDisabled = new(!hasRangeGuard)
		}
		if command.Flags().Changed(auditReadsFlag) {
			update.AuditsReads = &auditsReads
		}
		update.ProtectsRetainedVersions = !isForced
		err := store.UpdateBucket(ctx, arguments[0], update)
		if errors.Is(err, client.ErrVersionsRetained) {
			return fmt.Errorf("%w; to accept that, pass --force", err)
		}
		if (err == nil) && auditsReads {
			err = a.runAdminRequest(waitForReadAudit)(command, arguments)
		}
		if err != nil {
			return err
		}
		bucket, err := store.GetBucket(ctx, arguments[0])
		if err != nil {
			// An exit code other than 0 would deny the update.
			fmt.Fprintf(a.stderr, "cpstore: warning: the updated settings cannot be shown: %v\n", err)
			return a.printResult(map[string]any{"name": arguments[0]}, "updated bucket %s", arguments[0])
		}
		return a.printBucket("updated bucket ", bucket)
	})
	command.Flags().BoolVar(&hasRangeGuard, rangeGuardFlag, false, rangeGuardUsage)
	command.Flags().BoolVar(&auditsReads, auditReadsFlag, false, auditReadsUsage+"; --audit-reads=false ends that")
	command.Flags().BoolVar(&isForced, "force", false, "accept that versions which are already retained expire earlier")
	addRetainFlag(command, func(retention time.Duration) { update.Retention = &retention })
	usage := "without --retain, keep versions until they are deleted: `STATE` is enabled, suspended or disabled"
	command.Flags().Func(versioningFlag, usage, func(text string) error {
		index := slices.Index(versioningNames, text)
		if index < 0 {
			return errors.New("expected enabled, suspended or disabled")
		}
		update.Versioning = new(client.Versioning(index))
		return nil
	})
	addRecodingFlags(command, &update)
	command.MarkFlagsOneRequired(rangeGuardFlag, retainFlag, versioningFlag, codingFlag, recodeAfterFlag,
		auditReadsFlag)
	return command
}

func waitForReadAudit(ctx context.Context, router *routing.Router, arguments []string) error {
	return admin.WaitForReadAudit(ctx, router, arguments[0])
}

func (a *application) listBuckets(ctx context.Context, store *client.Client, _ []string) error {
	buckets, err := store.ListBuckets(ctx)
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		err := a.printBucket(formatTime(bucket.CreatedAt)+"  ", bucket)
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *application) printBucket(linePrefix string, bucket client.BucketInfo) error {
	suffix := ""
	if bucket.IsWriteOnce {
		suffix = "  (write-once)"
	}
	if bucket.IsRangeGuardDisabled {
		suffix += "  (no range guard)"
	}
	if bucket.AuditsReads {
		suffix += "  (audits reads)"
	}
	if bucket.Retention > 0 {
		suffix += "  (retains versions for " + formatRetention(bucket.Retention) + ")"
	} else if bucket.Versioning != client.VersioningDisabled {
		suffix += "  (versioning " + versioningNames[bucket.Versioning] + ")"
	}
	result := map[string]any{
		"name": bucket.Name, "created_at": bucket.CreatedAt.UTC(),
		"write_once": bucket.IsWriteOnce, "range_guard": !bucket.IsRangeGuardDisabled,
		"retain_seconds": bucket.Retention.Seconds(), "versioning": versioningNames[bucket.Versioning],
		"audit_reads": bucket.AuditsReads,
	}
	suffix += describeRecoding(bucket.Recoding, result)
	return a.printResult(result, "%s%s%s", linePrefix, bucket.Name, suffix)
}
