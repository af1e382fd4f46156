//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/mirror"
)

// mirrorFlags holds the command line of mirror.
type mirrorFlags struct {
	mirror.Options
	targetPath, metricsAddress string
	shouldFollow               bool
	bandwidth                  config.ByteCount
}

func (a *application) newMirrorCommand() *cobra.Command {
	f := mirrorFlags{Options: mirror.Options{CompareInterval: mirror.DefaultCompareInterval}}
	command := &cobra.Command{
		Use:   "mirror BUCKET[/PREFIX] --target-config FILE",
		Short: "Copy a bucket or a directory to another cluster or to an S3 store",
		Long: `Copy the objects below PREFIX/ to the target's bucket of the same name, which is created if it is absent.
A run appears there whole or not at all, and no key goes back to an older version.
Other content at the target is reported, with exit code 4, and kept. Repeat the command to resume it.
FILE is the client configuration of a cluster, or describes an S3 store. See docs/guide/mirror.md.`,
		Example: "  cpstore mirror runs --target-config site-b.toml --follow --metrics-address :9480",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			f.Bucket, f.Prefix, _ = strings.Cut(arguments[0], "/")
			f.BytesPerSecond = int64(min(f.bandwidth, math.MaxInt64))
			switch {
			case f.Bucket == "":
				return newUsageError("invalid path %q, expected BUCKET[/PREFIX]", arguments[0])
			case command.Flags().Changed("delete-after") && (f.DeleteDelay < time.Second):
				return newUsageError("--delete-after is %s, expected at least 1s", f.DeleteDelay)
			case f.CompareInterval < time.Second:
				return newUsageError("--compare-interval is %s, expected at least 1s", f.CompareInterval)
			}
			return a.runMirror(command.Context(), f)
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.targetPath, "target-config", "", "the `FILE` that describes the target")
	flags.BoolVar(&f.shouldFollow, "follow", false, "also copy each later commit, until interrupted")
	flags.Var(&f.bandwidth, "bandwidth", "limit the content to `SIZE` per second, such as 100MiB")
	flags.Var((*longDuration)(&f.DeleteDelay), "delete-after", "delete a copy once the source has lacked it for `D`")
	flags.StringVar(&f.StateDirectory, "state-dir", "",
		"keep the delays of --delete-after in `DIR` (default: in the user's cache directory)")
	flags.Func("share", "copy only the share `I/N` of the keys, with I from 1 to N", f.parseShare)
	flags.BoolVar(&f.ReplacesConflicts, "overwrite", false, "replace mutable objects that have other content")
	flags.BoolVar(&f.AdoptsEqualObjects, "adopt", false,
		"rewrite equal objects of other writers, so that their later changes are mirrored")
	flags.Var((*longDuration)(&f.CompareInterval), "compare-interval", "with --follow, compare all keys every `D`")
	flags.StringVar(&f.metricsAddress, "metrics-address", "", "serve /metrics at `HOST:PORT`")
	_ = command.MarkFlagRequired("target-config") // The flag exists.
	return command
}

func (f *mirrorFlags) parseShare(text string) error {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if (numberErr != nil) || (countErr != nil) || (number < 1) || (number > count) {
		return errors.New("expected I/N with 1 <= I <= N, such as 2/3")
	}
	f.ShareIndex, f.ShareCount = number-1, count
	return nil
}

func (a *application) runMirror(ctx context.Context, f mirrorFlags) error {
	sourceConfig, err := a.loadClientConfig()
	if err != nil {
		return err
	}
	if (f.DeleteDelay > 0) && (f.StateDirectory == "") {
		cacheDirectory, err := os.UserCacheDir()
		if err != nil {
			return newUsageError("--delete-after needs --state-dir: %v", err)
		}
		f.StateDirectory = filepath.Join(cacheDirectory, "cpstore", "mirror")
	}
	limitClientGarbage(0)
	logger, closeLog := a.newLogger(slog.LevelInfo)
	defer closeLog()
	f.Logger = logger
	target, err := mirror.LoadTarget(f.targetPath, a.requestTimeout)
	if err != nil {
		return fmt.Errorf("load the target's configuration: %w", err)
	}
	defer target.Close()
	m, err := mirror.New(sourceConfig, target, f.Options)
	if err != nil {
		return err
	}
	defer m.Close()
	if f.metricsAddress != "" {
		server, err := a.serveMirrorMetrics(m, f.metricsAddress)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	if f.shouldFollow {
		err = m.Follow(ctx)
	} else {
		err = m.CatchUp(ctx)
	}
	if err != nil {
		return err
	}
	status := m.GetStatus()
	return a.printResult(status,
		"caught up: copied %d objects (%s) with %d runs; deleted %d, and %d wait for the delay",
		status.CopiedObjectCount, humanize.IBytes(uint64(status.CopiedBytes)), status.CopiedRunCount,
		status.DeletedObjectCount, status.PendingDeleteCount)
}

func (a *application) serveMirrorMetrics(m *mirror.Mirror, address string) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--metrics-address: %w", err)
	}
	registry := prometheus.NewRegistry()
	m.RegisterMetrics(registry)
	handler := http.NewServeMux()
	handler.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: handler, ReadTimeout: a.requestTimeout, WriteTimeout: a.requestTimeout}
	go func() { _ = server.Serve(listener) }() // It ends at Close.
	return server, nil
}
