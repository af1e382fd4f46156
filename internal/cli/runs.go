package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

const (
	concurrencyUsage     = "transfers in flight, and small files in each (default: automatic)"
	readConcurrencyUsage = "transfers in flight, each of one file or of up to 64 small ones (default: automatic)"
	excludeUsage         = "omit what matches `GLOB`; one without \"/\" matches a name at any depth; repeatable"
	includeUsage         = "take only what matches `GLOB`; one without \"/\" matches a name at any depth; repeatable"
	followLinksUsage     = "treat a symbolic link to a regular file, or to a directory outside the run, as its target"
)

func (a *application) newPublishCommand() *cobra.Command {
	var options client.PublishOptions
	var isDryRun bool
	publishRun := func(ctx context.Context, store *client.Client, bucket, prefix string, arguments []string) error {
		buffer.EnableHugePages()
		bar := a.newProgressBar("publish")
		options.Progress = a.limitProcessors(withHugeHeap(bar.setRunProgress))
		options.OnWait = a.reportPublishWait
		options.OnWarning = func(err error) { fmt.Fprintln(a.stderr, "cpstore: warning:", err) }
		run, err := store.Publish(ctx, arguments[0], bucket, prefix, options)
		bar.close()
		if err != nil {
			return adviseResuming(ctx, err)
		}
		a.warnOfExternalLinks(arguments[0], run.Manifest)
		return a.printRun("published", run)
	}
	command := &cobra.Command{
		Use:   "publish DIR BUCKET/PREFIX",
		Short: "Upload a directory, then commit PREFIX/" + client.ManifestName,
		Long: "Upload a directory in parallel and commit its manifest last, only if absent.\n" +
			"Modes, modification times, empty directories and symbolic links are kept.\n" +
			"It fails if DIR has no files, or changes meanwhile.\n" +
			"With --until, it uploads while DIR is being written, and publishes its final state.\n" +
			"Running it again resumes, and restores deleted objects.",
		Example: "  cpstore publish /data/run-42 runs/42 --exclude Thumbnail_Images --exclude '*.tmp' --md5\n" +
			"  cpstore publish /data/run-43 runs/43 --until /CopyComplete.txt",
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			// An unset shell variable must not publish an unfinished directory.
			if command.Flags().Changed("until") && (options.Until == "") {
				return newUsageError("--until is the empty string")
			}
			if isDryRun {
				return a.planPublish(command.Context(), arguments[0], arguments[1], options)
			}
			return allowRunGarbage(a.runOnObject(1, publishRun))(command, arguments)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.Exclude, "exclude", nil, excludeUsage)
	flags.StringVar(&options.Until, "until", "", "upload meanwhile, and commit once a file that matches `GLOB` exists")
	flags.BoolVar(&options.TrustsModificationTimes, "trust-mtime", false,
		"with --until on SMB, FAT or FUSE: no writer restores a modification time, so do not read all files again")
	flags.BoolVar(&isDryRun, "dry-run", false, "check DIR and list its entries, but upload nothing")
	flags.BoolVar(&options.FollowsLinks, "follow-links", false, followLinksUsage)
	flags.BoolVar(&options.Digests.MD5, "md5", false, "record each file's MD5 in the manifest and the object")
	flags.BoolVar(&options.Digests.SHA256, "sha256", false, "record each file's SHA-256 likewise")
	flags.IntVar(&options.Concurrency, "concurrency", 0, concurrencyUsage)
	a.addInPlaceMode(command, &options, &isDryRun)
	return command
}

func (a *application) reportPublishWait() {
	fmt.Fprintln(a.stderr, "cpstore: waiting until a publish of other files to the same or an overlapping "+
		"prefix ends; the claim of an interrupted one times out")
}

// planPublish runs publish --dry-run, which reads no configuration.
func (a *application) planPublish(ctx context.Context, directory, runPath string, options client.PublishOptions) error {
	bucket, prefix, err := parseObjectPath(runPath)
	if err != nil {
		return err
	}
	run, err := client.PlanPublish(ctx, directory, bucket, prefix, options)
	if err != nil {
		return err
	}
	a.warnOfExternalLinks(directory, run.Manifest)
	return a.printDryRun(run)
}

// warnOfExternalLinks precedes the result, after which the user may delete targets that were not stored.
func (a *application) warnOfExternalLinks(directory string, manifest client.Manifest) {
	// targetPaths corresponds to the links, and has "" for a dangling one.
	targetPaths := make([]string, len(manifest.Links))
	isOmitted := map[string]bool{}
	for index, link := range manifest.Links {
		targetPath, err := resolveLink(directory, link)
		if (err == nil) && (targetPath != ".") {
			targetPaths[index] = targetPath
			isOmitted[targetPath] = true
		}
	}
	for _, file := range manifest.Files {
		delete(isOmitted, file.GetLocalPath())
	}
	for _, subdirectory := range manifest.Directories {
		delete(isOmitted, subdirectory.GetLocalPath())
	}
	var external []client.ManifestLink
	for index, link := range manifest.Links {
		isAbsolute := path.IsAbs(link.Target) || filepath.IsAbs(link.Target)
		isOutside := !filepath.IsLocal(path.Join(path.Dir(link.Path), link.Target))
		if isOmitted[targetPaths[index]] || isAbsolute || isOutside || isRedirectedLink(directory, link) {
			external = append(external, link)
		}
	}
	if len(external) > 0 {
		fmt.Fprintf(a.stderr, "cpstore: warning: %d of the symbolic links point outside the run, such as %q -> %q; "+
			"the run holds the links, not their targets (see --follow-links)\n",
			len(external), external[0].GetLocalPath(), external[0].GetLocalTarget())
	}
}

// isRedirectedLink reports whether the leading ".." of link's target leave a followed directory, so that they lead to
// another path in the run than on the disk.
func isRedirectedLink(directory string, link client.ManifestLink) bool {
	target := link.GetLocalTarget()
	if !strings.HasPrefix(target+"/", "../") || (path.Clean(target) != strings.TrimSuffix(target, "/")) {
		return false
	}
	localTarget, err := os.Stat(filepath.Join(directory, link.GetLocalPath()))
	if err != nil {
		return false
	}
	storedTarget, err := os.Stat(filepath.Join(directory, path.Dir(link.GetLocalPath()), target))
	return (err != nil) || !os.SameFile(localTarget, storedTarget)
}

// resolveLink returns the final target of link, relative to directory and with slashes. It fails for a dangling link.
func resolveLink(directory string, link client.ManifestLink) (string, error) {
	root, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return "", err
	}
	target, err := filepath.EvalSymlinks(filepath.Join(root, link.GetLocalPath()))
	if err != nil {
		return "", err
	}
	relativePath, err := filepath.Rel(root, target)
	return filepath.ToSlash(relativePath), err
}

// printDryRun prints one line for each entry, and then the totals.
func (a *application) printDryRun(run client.RunInfo) error {
	var err error
	printEntry := func(result map[string]any, localPath, detail string) {
		if err == nil {
			err = a.printResult(result, "%-9s  %s%s", result["type"], quoteText(localPath), detail)
		}
	}
	for _, directory := range run.Manifest.Directories {
		printEntry(map[string]any{"type": "directory", "path": directory.Path}, directory.GetLocalPath(), "")
	}
	for _, file := range run.Manifest.Files {
		result := map[string]any{"type": "file", "path": file.Path, "size": file.Size}
		printEntry(result, file.GetLocalPath(), "  "+humanize.IBytes(uint64(file.Size)))
	}
	for _, link := range run.Manifest.Links {
		result := map[string]any{"type": "link", "path": link.Path, "target": link.Target}
		printEntry(result, link.GetLocalPath(), " -> "+quoteText(link.GetLocalTarget()))
	}
	if err != nil {
		return err
	}
	return a.printRun("would publish", run)
}

func (a *application) newDownloadCommand() *cobra.Command {
	var options client.DownloadOptions
	downloadRun := func(ctx context.Context, store *client.Client, bucket, prefix string, arguments []string) error {
		buffer.EnableHugePages()
		bar := a.newProgressBar("download")
		options.Progress = a.limitProcessors(withHugeHeap(bar.setRunProgress))
		options.OnMissingFile = func(key string) {
			fmt.Fprintf(a.stderr, "cpstore: the manifest is a copy; waiting for its files, such as %q\n", key)
		}
		run, err := store.Download(ctx, bucket, prefix, arguments[1], options)
		bar.close()
		if err != nil {
			return adviseResuming(ctx, err)
		}
		return a.printRun("downloaded", run)
	}
	command := &cobra.Command{
		Use:   "download BUCKET/PREFIX DIR",
		Short: "Download exactly the content that a run's manifest describes",
		Long: "Download a published run. DIR must be absent or empty.\n" +
			"It receives no file until all of them are complete. After an interruption, running it again resumes.",
		Example: "  cpstore download runs/42 input --include '*.fastq.gz' --include SampleSheet.csv --timeout 12h",
		Args:    cobra.ExactArgs(2),
		RunE:    allowRunGarbage(a.runOnObject(0, downloadRun)),
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.Include, "include", nil, includeUsage)
	addVersionIDFlag(command, &options.ManifestVersionID, "use the retained version of the manifest with this `ID`")
	flags.BoolVar(&options.Wait, "wait", false, "wait for the manifest, and for the files of a copied run")
	flags.Var((*longDuration)(&options.WaitTimeout), "timeout", "as --wait, but at most this long")
	flags.IntVar(&options.Concurrency, "concurrency", 0, readConcurrencyUsage)
	return command
}

func (a *application) newVerifyCommand() *cobra.Command {
	var options client.VerifyOptions
	verifyRun := func(ctx context.Context, store *client.Client, bucket, prefix string, arguments []string) error {
		buffer.EnableHugePages()
		if len(arguments) == 2 {
			options.Directory = arguments[1]
			// An unset shell variable must not turn the comparison off.
			if options.Directory == "" {
				return newUsageError("DIR is the empty string")
			}
		}
		bar := a.newProgressBar("verify")
		options.Progress = withHugeHeap(bar.setRunProgress)
		run, err := store.Verify(ctx, bucket, prefix, options)
		bar.close()
		if err != nil {
			return err
		}
		return a.printRun("verified", run)
	}
	command := &cobra.Command{
		Use:   "verify BUCKET/PREFIX [DIR]",
		Short: "Check a stored run against its manifest, and against a directory",
		Long: "Read every object of a run and compare it with the manifest. With DIR, compare that directory too.\n" +
			"It lists all differences, and then exits with 1.",
		Example: "  cpstore verify runs/42 /data/run-42 && rm -r /data/run-42",
		Args:    cobra.RangeArgs(1, 2),
		RunE:    allowRunGarbage(a.runOnObject(0, verifyRun)),
	}
	flags := command.Flags()
	flags.BoolVar(&options.IsQuick, "quick", false, "compare the objects' stored checksums instead of reading them")
	flags.StringArrayVar(&options.Include, "include", nil, includeUsage)
	flags.StringArrayVar(&options.Exclude, "exclude", nil, excludeUsage)
	flags.BoolVar(&options.FollowsLinks, "follow-links", false, followLinksUsage)
	flags.IntVar(&options.Concurrency, "concurrency", 0, readConcurrencyUsage)
	return command
}

// adviseResuming replaces the error of an interrupted command that continues when it is repeated.
// It first resolves the writes that were in flight. If that fails, the result is an ErrOutcomeUnknown.
func adviseResuming(ctx context.Context, err error) error {
	unknownErr := client.ResolveAbandonedWrites(ctx)
	if ctx.Err() != nil {
		err = fmt.Errorf("%w; run the same command again to resume", errInterrupted)
	}
	if (unknownErr == nil) || errors.Is(err, unknownErr) {
		return err
	}
	return errors.Join(unknownErr, err)
}

// printRunProblems prints every problem of a client.RunError as a JSON line, if --json is set.
func (a *application) printRunProblems(err error) {
	runError, isRunError := errors.AsType[*client.RunError](err)
	if !isRunError || !a.isJSON {
		return
	}
	for _, problem := range runError.Problems {
		// The command has already failed.
		_ = a.printResult(map[string]string{"path": problem.Path, "problem": problem.Err.Error()}, "")
	}
}

func (a *application) printRun(action string, run client.RunInfo) error {
	manifest := run.ManifestInfo
	fileCount := len(run.Manifest.Files)
	result := map[string]any{
		"key": manifest.Key, "version": manifest.Version, "file_count": fileCount, "total_bytes": run.TotalBytes,
		"transferred_file_count": run.TransferredCount,
	}
	summary := fmt.Sprintf("%d files", fileCount)
	if manifest.Version != 0 {
		summary = fmt.Sprintf("version=%d  %s", manifest.Version, summary)
	}
	if action == "published" || action == "downloaded" {
		summary += fmt.Sprintf(" (%d transferred)", run.TransferredCount)
	}
	return a.printResult(result, "%s %s/%s  %s  %s",
		action, manifest.Bucket, quoteText(manifest.Key), summary, humanize.IBytes(uint64(run.TotalBytes)))
}
