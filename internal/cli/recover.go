//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
)

const recoveryWarning = "Acknowledged changes that reached neither a running server nor the backup are LOST for good."

type recoverFlags struct {
	backupDirectory          string
	nodeAddresses            []string
	isDryRun, isLossAccepted bool
	ignoresBackup            bool
	allowsEmptyShards        bool
	discardsDamagedReplicas  bool
	acceptsUnverifiedWrites  bool
	acceptsAbandonedBackup   bool
	skipsRunCheck            bool
	areLostServersStopped    bool
}

func (a *application) newRecoverCommand() *cobra.Command {
	var flags recoverFlags
	command := &cobra.Command{
		Use:   "recover --config NODE_FILE --backup DIR|--ignore-backup --dry-run|--accept-data-loss",
		Short: "Recover the metadata groups that have lost their majority, while the others serve",
		Long: "Recover each group that lacks a majority among the running metadata servers, from its latest replica\n" +
			"or from the backup. Any node's configuration file will do. The command is safe to interrupt and " +
			"repeat.\n\n" +
			recoveryWarning + "\nIf the missing disks can come back, restart them instead.\n" +
			"See docs/operations/recovery.md.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return a.runRecover(command.Context(), flags) },
	}
	command.Flags().StringVar(&flags.backupDirectory, "backup", "", "`DIR` that 'cpstore backup' has written")
	command.Flags().BoolVar(&flags.ignoresBackup, "ignore-backup", false,
		"confirm that there is no backup, or give up the writes that only it has")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "print the plan and change nothing")
	command.Flags().BoolVar(&flags.isLossAccepted, "accept-data-loss", false,
		"confirm that the newest acknowledged writes may be lost")
	command.Flags().BoolVar(&flags.allowsEmptyShards, "allow-empty-shards", false,
		"give up all objects of each shard that has neither a replica nor a backup")
	command.Flags().BoolVar(&flags.discardsDamagedReplicas, "discard-damaged-replicas", false,
		"give up the log entries that only damaged, diverged or quarantined replicas have")
	command.Flags().BoolVar(&flags.acceptsUnverifiedWrites, "accept-unverified-writes", false,
		"commit a survivor's last writes even if a later leader may have aborted them")
	command.Flags().BoolVar(&flags.acceptsAbandonedBackup, "accept-abandoned-backup", false,
		"restore a backup with changes that a confirmed recovery has omitted, although their fragments are deleted")
	command.Flags().BoolVar(&flags.areLostServersStopped, "lost-servers-are-stopped", false,
		"confirm that the lost metadata servers do not run; needed only if one of them ran v0.4.0")
	command.Flags().BoolVar(&flags.skipsRunCheck, "skip-run-check", false,
		"keep the manifests of runs that lack files, instead of renaming them")
	command.Flags().StringArrayVar(&flags.nodeAddresses, "node", nil,
		"`HOST:PORT` of a server that neither the configuration nor the backup lists; repeatable")
	return command
}

func (a *application) runRecover(ctx context.Context, flags recoverFlags) error {
	if !flags.isDryRun && !flags.isLossAccepted {
		return newUsageError("recover needs --dry-run or --accept-data-loss. %s", recoveryWarning)
	}
	if flags.ignoresBackup && (flags.backupDirectory != "") {
		return newUsageError("--ignore-backup cannot be combined with --backup")
	}
	for _, address := range flags.nodeAddresses {
		err := config.ValidateAddress(address)
		if err != nil {
			return newUsageError("--node: %v", err)
		}
	}
	nodeConfig, err := a.loadNodeConfig()
	if err != nil {
		return fmt.Errorf("recover needs --config with a node's file, not a client's: %w", err)
	}
	options := recovery.Options{
		Addresses:         slices.Concat(nodeConfig.MetadataAddresses, flags.nodeAddresses),
		AllowsEmptyShards: flags.allowsEmptyShards, DiscardsDamagedReplicas: flags.discardsDamagedReplicas,
		AreLostServersStopped: flags.areLostServersStopped, AcceptsUnverifiedWrites: flags.acceptsUnverifiedWrites,
		IgnoresBackup: flags.ignoresBackup, AcceptsAbandonedBackup: flags.acceptsAbandonedBackup,
	}
	if !flags.skipsRunCheck {
		options.CheckRuns = a.checkRecoveredRuns
	}
	if flags.backupDirectory != "" {
		options.Backup, err = backup.Open(vfs.Default, flags.backupDirectory)
		if err != nil {
			return err
		}
		if options.Backup.ClusterID != nodeConfig.ClusterID {
			return fmt.Errorf(
				"the backup has cluster_id %q, expected %q", options.Backup.ClusterID, nodeConfig.ClusterID,
			)
		}
	}
	options.Router, err = nodeConfig.GetClientConfig().NewRouter(nil)
	if err != nil {
		return err
	}
	defer options.Router.Close()
	if flags.isDryRun {
		return a.printRecoveryPlan(ctx, options)
	}
	return a.recoverGroups(ctx, options)
}

func (a *application) printRecoveryPlan(ctx context.Context, options recovery.Options) error {
	plan, err := recovery.PlanRecovery(ctx, options)
	if err != nil {
		return err
	}
	for _, group := range plan.Groups {
		err = errors.Join(err, a.printGroupPlan(group))
	}
	var notes strings.Builder
	if len(plan.SilentServers) > 0 {
		fmt.Fprintf(&notes, "not answering: %s\n", quoteText(strings.Join(plan.SilentServers, " ")))
	}
	if len(plan.ResetNodes) > 0 {
		fmt.Fprintf(&notes, "to leave a new, empty cluster: %s\n", quoteText(strings.Join(plan.ResetNodes, " ")))
	}
	result := map[string]any{
		"lost_group_count": len(plan.Groups),
		"silent_servers":   append([]string{}, plan.SilentServers...),
		"reset_nodes":      append([]string{}, plan.ResetNodes...),
	}
	return errors.Join(err,
		a.printResult(result, "%s%d groups lack a majority; nothing was changed", &notes, len(plan.Groups)))
}

func (a *application) printGroupPlan(group recovery.GroupPlan) error {
	var source string
	switch group.Source {
	case recovery.SourceReplica:
		source = fmt.Sprint("its replica, at log index ", group.LastIndex)
	case recovery.SourceBackup:
		source = "the backup of " + group.BackupTime.UTC().Format(time.RFC3339)
		if group.BackupTime.IsZero() {
			source = fmt.Sprint("its saved commits, at log index ", group.LastIndex)
		}
	case recovery.SourceCachedMap:
		source = "the nodes' cached maps"
	case recovery.SourceEmpty:
		source = "nothing: all its objects are LOST"
	}
	if group.HasLostCommits {
		source += "; the other replicas' commits since their rollback are LOST"
	}
	if group.IsBackupDamaged {
		source += "; the later copy in the backup is DAMAGED"
	}
	return a.printResult(group, "%s: on %s, from %s", group.FormatName(), quoteText(group.Server), source)
}

func (a *application) recoverGroups(ctx context.Context, options recovery.Options) error {
	groupCount := 0
	var outputError error
	options.OnGroupRecovered = func(group recovery.GroupPlan) {
		groupCount++
		outputError = errors.Join(outputError, a.printGroupPlan(group))
	}
	err := recovery.RecoverGroups(ctx, options)
	err = errors.Join(err, outputError)
	if err != nil {
		return err
	}
	result := map[string]any{"recovered_group_count": groupCount}
	if groupCount == 0 {
		return a.printResult(result, "every group has a majority")
	}
	return a.printResult(result, "recovered %d groups. %s\n"+
		"Their fragments are kept until you run 'cpstore confirm-recovery'. See docs/operations/recovery.md.",
		groupCount, recoveryWarning)
}

func (a *application) checkRecoveredRuns(ctx context.Context, router *routing.Router) error {
	store, err := objectio.New(objectio.Config{}, objectio.WithRouter(router))
	if err != nil {
		return err
	}
	defer store.Close()
	var outputMutex sync.Mutex
	var outputError error
	err = runs.New(store).CheckRecoveredRuns(ctx, func(run runs.RecoveredRun) {
		action := "kept"
		if run.IsUnreadable {
			action = "not checked"
		} else if run.NewKey != "" {
			action = "renamed to " + quoteText(run.NewKey)
		}
		outputMutex.Lock()
		defer outputMutex.Unlock()
		outputError = errors.Join(outputError,
			a.printResult(run, "%s: %s: %s", quoteText(run.Bucket+"/"+run.ManifestKey), action, quoteText(run.Problem)))
	})
	return errors.Join(err, outputError)
}

func (a *application) newConfirmRecoveryCommand() *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "confirm-recovery",
		Short: "Accept the recovered metadata, and resume reclamation",
		Long: "After 'cpstore recover', no fragment is deleted, so the recovery can be repeated from a better copy.\n" +
			"This command irreversibly lets the cluster delete the fragments that its metadata does not reference.",
		Args: cobra.NoArgs,
		RunE: a.runWithRouter(func(ctx context.Context, router *routing.Router, _ []string) error {
			if !isForced {
				err := a.checkRunsAreComplete(ctx, router)
				if err != nil {
					return err
				}
			}
			ctx, cancel := context.WithTimeout(ctx, a.requestTimeout)
			defer cancel()
			shardCount, err := admin.ConfirmRecovery(ctx, router, isForced)
			if err != nil {
				return err
			}
			result := map[string]any{"confirmed_shard_count": shardCount}
			return a.printResult(result, "confirmed the recovery of %d shards", shardCount)
		}),
	}
	command.Flags().BoolVar(&isForced, "force", false,
		"confirm although stripes lack fragments that may yet be found, or manifests lack files")
	return command
}

// checkRunsAreComplete fails if a manifest has lost a file since the check of an unconfirmed recovery, as when an
// operator has removed only the unreadable files of its run.
func (a *application) checkRunsAreComplete(ctx context.Context, router *routing.Router) error {
	requestContext, cancel := context.WithTimeout(ctx, a.requestTimeout)
	defer cancel()
	status, err := admin.CheckRecoveredStripes(requestContext, router)
	if (err != nil) || (status.UnconfirmedRecoveryShardCount == 0) {
		return err
	}
	view, err := router.Refresh(requestContext)
	// Before the check by recover, no manifest is served, and the control group refuses the confirmation.
	if (err != nil) || view.HasUncheckedRuns() {
		return err
	}
	store, err := objectio.New(objectio.Config{Timeout: a.requestTimeout}, objectio.WithRouter(router))
	if err != nil {
		return err
	}
	defer store.Close()
	names, err := runs.New(store).ListIncompleteRuns(ctx)
	if (err != nil) || (len(names) == 0) {
		return err
	}
	return fmt.Errorf("the manifests %q lack files; publish each run again or remove it with 'rm --recursive', "+
		"or keep them with --force", names)
}
