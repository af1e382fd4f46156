//go:build linux

package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
)

func (a *application) newBackupCommand() *cobra.Command {
	var shouldFollow, shouldVerify bool
	runBackup := a.runWithRouter(func(ctx context.Context, router *routing.Router, arguments []string) error {
		return a.runBackup(ctx, router, arguments[0], shouldFollow)
	})
	command := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy the metadata of a running cluster to a directory",
		Long: `Copy every shard and the control group to DIR, or bring the backup in DIR up to date.
An interrupted backup resumes. DIR holds the secrets of all access keys, so only its owner can read it.
See docs/operations/backup.md.`,
		Example: "  cpstore backup /backup/cpstore --follow",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if arguments[0] == "" {
				return newUsageError("DIR is empty")
			}
			if shouldVerify {
				return a.verifyBackup(command.Context(), arguments[0])
			}
			return runBackup(command, arguments)
		},
	}
	command.Flags().BoolVar(&shouldFollow, "follow", false, "stay at most a minute behind, until interrupted")
	command.Flags().BoolVar(&shouldVerify, "verify", false, "only check that DIR is complete and intact, offline")
	command.MarkFlagsMutuallyExclusive("follow", "verify")
	return command
}

// runBackup prints its result once every group has been copied, which with shouldFollow is before it returns.
func (a *application) runBackup(ctx context.Context, router *routing.Router, path string, shouldFollow bool) error {
	logger, closeLog := a.newLogger(slog.LevelInfo)
	defer closeLog()
	bar := a.newCountProgressBar("groups")
	defer bar.close()
	printSummary := func() error {
		bar.close()
		reader, err := backup.Open(filesystem.NewOS(), path)
		if err != nil {
			return err
		}
		return a.printBackup("backed up", path, reader.Manifest)
	}
	isComplete := false
	showProgress := func(progress backup.Progress) {
		if isComplete {
			return
		}
		bar.bar.Describe(humanize.IBytes(uint64(progress.ReceivedBytes)) + ", groups")
		bar.set(int64(progress.DoneGroupCount), int64(progress.TotalGroupCount))
		isComplete = progress.DoneGroupCount == progress.TotalGroupCount
		if isComplete && shouldFollow {
			_ = printSummary() // A failure to print must not end the backup.
		}
	}
	err := backup.Run(ctx, backup.Options{
		Router: router, FS: filesystem.NewOS(), Directory: path, ShouldFollow: shouldFollow,
		RequestTimeout: a.requestTimeout, OnProgress: showProgress, Logger: logger,
	})
	if err != nil {
		return err
	}
	return printSummary()
}

func (a *application) verifyBackup(ctx context.Context, path string) error {
	reader, err := backup.Open(filesystem.NewOS(), path)
	if err != nil {
		return err
	}
	bar := a.newProgressBar("verifying")
	bar.set(0, reader.GetSizeBytes())
	err = reader.Verify(ctx, bar.add)
	bar.close()
	if err != nil {
		return err
	}
	return a.printBackup("verified", path, reader.Manifest)
}

func (a *application) printBackup(action, path string, manifest backup.Manifest) error {
	result := map[string]any{
		"directory": path, "shard_count": manifest.ShardCount, "size": manifest.GetSizeBytes(), "time": nil,
	}
	coverage := "saved commits of a server, whose time is unknown"
	backupTime := manifest.GetTime()
	if !backupTime.IsZero() {
		result["time"] = backupTime
		coverage = "every write before " + backupTime.Format(time.RFC3339)
	}
	return a.printResult(result, "%s %d shards and the control group: %s, with %s",
		action, manifest.ShardCount, humanize.IBytes(uint64(manifest.GetSizeBytes())), coverage)
}
