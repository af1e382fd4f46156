package cli

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

func (a *application) newGetCommand() *cobra.Command {
	var options client.GetOptions
	command := &cobra.Command{
		Use:   "get BUCKET/KEY FILE|-",
		Short: "Write one version of an object to a file or standard output",
		Args:  cobra.ExactArgs(2),
		RunE: a.runOnObject(0,
			func(ctx context.Context, store *client.Client, bucket, key string, arguments []string) error {
				buffer.EnableHugePages()
				path := arguments[1]
				err := localfile.CheckInherited(path)
				if err != nil {
					return err
				}
				if a.isStandardOutput(path) {
					path = standardStreamPath
				}
				info, err := a.getObject(ctx, store, bucket, key, path, options)
				// A result line on the standard output would become part of the content.
				hasResultLine := (err == nil) && (path != standardStreamPath)
				a.printTrace(hasResultLine)
				if !hasResultLine {
					return err
				}
				return a.printObject(info)
			}),
	}
	command.Flags().Func("range", "read bytes `FIRST-LAST` (inclusive), FIRST- or -LENGTH",
		func(text string) (err error) {
			options.Range, err = parseRange(text)
			return err
		})
	addVersionIDFlag(command, &options.VersionID, "read the current or retained version with this `ID`")
	a.tracing.addFlag(command)
	return command
}

func (a *application) getObject(
	ctx context.Context, store *client.Client, bucket, key, path string, options client.GetOptions,
) (client.ObjectInfo, error) {
	bar := a.newProgressBar("get")
	defer bar.close()
	if path != standardStreamPath {
		options.Progress = bar.add
		return store.GetFile(ctx, bucket, key, path, options)
	}
	showsProgress := !isTerminal(a.stdout)
	if showsProgress {
		options.Progress = bar.add
	}
	options.OnStart = func(length int64) {
		a.signals.terminateOnSignal()
		localfile.EnlargePipe(a.stdout)
		if showsProgress {
			bar.set(0, length)
		}
	}
	return store.GetTo(ctx, bucket, key, a.stdout, options)
}

// isStandardOutput reports whether path names the standard output, as /dev/stdout does.
func (a *application) isStandardOutput(path string) bool {
	output, isFile := a.stdout.(*os.File)
	if !isFile {
		return false
	}
	outputInfo, outputErr := output.Stat()
	pathInfo, pathErr := os.Stat(path)
	return outputErr == nil && pathErr == nil && os.SameFile(outputInfo, pathInfo)
}
