package cli

import (
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/mount"
	"github.com/curlew-genomics/cpstore/internal/mount/chunkcache"
)

const defaultMountCacheBytes = 10 << 30

func (a *application) newMountCommand() *cobra.Command {
	var options mount.Options
	cacheSize := config.ByteCount(defaultMountCacheBytes)
	command := &cobra.Command{
		Use:   "mount BUCKET[/PREFIX] DIR",
		Short: "Show runs and objects as a read-only file system",
		Long: `Mount the objects below a prefix at an empty directory, until SIGINT or SIGTERM.
A run appears whole at its commit, with its links, modes and times. An open file keeps its version.

Jobs share the kernel's page cache. With --cache-dir or --cache-size, they also share a cache on disk.
During an outage, a system call waits for --request-timeout, and then fails with EIO.`,
		Example: "  cpstore mount runs /mnt/runs --cache-dir /scratch/cpstore --cache-size 200GiB",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.Bucket, options.Prefix, _ = strings.Cut(arguments[0], "/")
			options.Directory = arguments[1]
			if (cacheSize < chunkcache.MinSizeBytes) || (cacheSize > math.MaxInt64) {
				return newUsageError("--cache-size is %d bytes, expected 1 MiB to 8 EiB", cacheSize)
			}
			options.CacheSizeBytes = int64(cacheSize)
			if command.Flags().Changed("cache-size") && (options.CacheDirectory == "") {
				userDirectory, err := os.UserCacheDir()
				if err != nil {
					return newUsageError("--cache-size needs --cache-dir: %v", err)
				}
				options.CacheDirectory = filepath.Join(userDirectory, "cpstore")
			}
			return a.runMount(command, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.CacheDirectory, "cache-dir", "", "keep what was read in `DIR`, across mounts")
	flags.Var(&cacheSize, "cache-size", "the bound of that cache, such as 200GiB")
	flags.Lookup("cache-size").DefValue = "10GiB"
	flags.BoolVar(&options.AllowsOtherUsers, "allow-other", false, "let other users read what the modes allow")
	return command
}

func (a *application) runMount(command *cobra.Command, options mount.Options) error {
	clientConfig, err := a.loadClientConfig()
	if err != nil {
		return err
	}
	// Neither a full nor a closed log may stop the jobs that read the mount.
	signal.Ignore(syscall.SIGPIPE)
	logger, closeLog := async.NewLogger(a.stderr, func(output io.Writer) slog.Handler {
		return slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelWarn})
	})
	defer closeLog()
	objects, err := objectio.New(clientConfig, objectio.WithLogger(logger))
	if err != nil {
		return err
	}
	defer objects.Close()
	options.OnReady = func() error {
		_, err := fmt.Fprintf(a.stdout, "ready: mounted at %s\n", quoteText(options.Directory))
		return err
	}
	return mount.Serve(command.Context(), objects, options)
}
