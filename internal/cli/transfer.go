package cli

import (
	"context"
	"io"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

func (a *application) newPutCommand() *cobra.Command {
	var options client.PutOptions
	command := &cobra.Command{
		Use:   "put FILE|- BUCKET/KEY",
		Short: "Store a file or standard input as an object",
		Args:  cobra.ExactArgs(2),
		RunE: a.runOnObject(1, func(ctx context.Context, store *client.Client, bucket, key string, arguments []string) error {
			info, err := a.putObject(ctx, store, bucket, key, arguments[0], options)
			if err != nil {
				return err
			}
			return a.printObject(info)
		}),
	}
	addWriteFlags(command, &options.Identity, &options.Condition)
	command.Flags().BoolVar(&options.IfAbsent, "if-absent", false, "succeed only if the key does not exist")
	command.Flags().StringToStringVar(&options.UserMetadata, "metadata", nil, "user metadata as `NAME=VALUE`; repeatable")
	command.MarkFlagsMutuallyExclusive("if-absent", "if-version")
	return command
}

func (a *application) putObject(ctx context.Context, store *client.Client, bucket, key, path string, options client.PutOptions) (client.ObjectInfo, error) {
	bar := a.newProgressBar("put")
	defer bar.close()
	options.Progress = bar.add
	if path == standardStreamPath {
		terminateOnSignal()
		enlargePipe(a.stdin)
		return store.Put(ctx, bucket, key, a.stdin, options)
	}
	if file, err := os.Stat(path); err == nil {
		bar.set(0, file.Size())
	}
	return store.PutFile(ctx, bucket, key, path, options)
}

func (a *application) newGetCommand() *cobra.Command {
	var options client.GetOptions
	command := &cobra.Command{
		Use:   "get BUCKET/KEY FILE|-",
		Short: "Write one version of an object to a file or standard output",
		Args:  cobra.ExactArgs(2),
		RunE: a.runOnObject(0, func(ctx context.Context, store *client.Client, bucket, key string, arguments []string) error {
			info, err := a.getObject(ctx, store, bucket, key, arguments[1], options)
			if err != nil || arguments[1] == standardStreamPath {
				return err
			}
			return a.printObject(info)
		}),
	}
	command.Flags().Func("range", "read bytes `FIRST-LAST` (inclusive), FIRST- or -LENGTH", func(text string) (err error) {
		options.Range, err = parseRange(text)
		return err
	})
	return command
}

func (a *application) getObject(ctx context.Context, store *client.Client, bucket, key, path string, options client.GetOptions) (client.ObjectInfo, error) {
	bar := a.newProgressBar("get")
	defer bar.close()
	if path != standardStreamPath {
		options.Progress = bar.add
		return store.GetFile(ctx, bucket, key, path, options)
	}
	reader, err := store.Get(ctx, bucket, key, options)
	if err != nil {
		return client.ObjectInfo{}, err
	}
	defer reader.Close()
	terminateOnSignal()
	enlargePipe(a.stdout)
	output := a.stdout
	if !isTerminal(output) {
		_, length := reader.Range()
		bar.set(0, length)
		output = io.MultiWriter(output, bar)
	}
	_, err = reader.WriteTo(output)
	return reader.Info(), err
}

// terminateOnSignal restores the default action of the signals. A context cannot interrupt a blocked standard
// stream, and a put must not outlive a producer that the same Ctrl-C ended, or it would commit truncated input.
func terminateOnSignal() { signal.Reset(stopSignals...) }
