// Command harddisks runs `cpstore bench` on a local cluster whose servers have modelled hard disks and flash.
// It needs root, FUSE and loop devices. docs/reference/performance.md describes the model.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/tools/internal/modeldisk"
)

// experiment holds the flags and the volumes of one run.
type experiment struct {
	executable, parentDirectory            string
	cluster                                devcluster.Options
	hardDiskCount                          int
	hardDiskSize, flashSize, flashUsedSize config.ByteCount
	evictionInterval                       time.Duration
	hasNoFlashClass, runsFio               bool

	hardDisks, flashDisks []*modeldisk.Volume
	// volumesByServer is indexed by server name. A server's flash comes first.
	volumesByServer map[string][]*modeldisk.Volume
}

func main() {
	e := &experiment{cluster: devcluster.NewOptions(), hardDiskSize: 16 << 30, flashSize: 4 << 30}
	e.cluster.GatewayCount = 0
	settings := &e.cluster.Settings
	pflag.StringVar(&e.executable, "cpstore", "bin/cpstore", "the binary to run")
	pflag.StringVar(&e.parentDirectory, "dir", "/dev/shm", "parent directory of the disk images and the metadata")
	pflag.IntVar(&e.cluster.BasePort, "base-port", 7400, "first of 100 ports")
	pflag.IntVar(&e.cluster.StorageNodeCount, "servers", 5, "storage servers")
	pflag.Uint32Var(&settings.DataFragments, "data-fragments", 2, "k")
	pflag.Uint32Var(&settings.ParityFragments, "parity-fragments", 3, "m")
	pflag.DurationVar(&settings.ReadLease.Duration, "read-lease", 3*time.Second, "read_lease")
	pflag.DurationVar(&settings.StageTimeout.Duration, "stage-timeout", 15*time.Second, "stage_timeout")
	pflag.IntVar(&e.hardDiskCount, "hard-disks", 12, "hard disks per server")
	pflag.Var(&e.hardDiskSize, "hard-disk-size", "size of a hard disk")
	pflag.Var(&e.flashSize, "flash-size", "size of a server's flash, or 0")
	pflag.Var(&e.flashUsedSize, "flash-used", "space that an empty file occupies on each flash disk")
	pflag.BoolVar(&e.hasNoFlashClass, "no-flash-class", false, "declare the flash to be a hard disk")
	pflag.DurationVar(&e.evictionInterval, "evict", 2*time.Second, "interval of page cache evictions, or 0")
	pflag.BoolVar(&e.runsFio, "fio", false, "pass the arguments to fio, which runs on one hard disk")
	pflag.Usage = func() {
		fmt.Fprintf(os.Stderr, "Usage: harddisks [FLAG...] -- BENCH_FLAG...\n%s", pflag.CommandLine.FlagUsages())
	}
	pflag.Parse()
	if pflag.NArg() == 0 || e.hardDiskCount < 1 {
		pflag.Usage()
		os.Exit(2)
	}
	if e.runsFio {
		e.cluster.StorageNodeCount = 1
		e.hardDiskCount = 1
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGPIPE)
	err := e.runExperiment(ctx, pflag.Args())
	cancel()
	if err != nil {
		fmt.Fprintln(os.Stderr, "harddisks:", err)
		os.Exit(1)
	}
}

func (e *experiment) runExperiment(ctx context.Context, arguments []string) error {
	directory, err := os.MkdirTemp(e.parentDirectory, "harddisks")
	if err != nil {
		return err
	}
	e.planVolumes(directory)
	err = e.forEachVolume((*modeldisk.Volume).MountFileSystem)
	if err == nil && e.runsFio {
		err = runInForeground(ctx, "fio", append([]string{"--directory", e.hardDisks[0].GetMountPoint()}, arguments...))
	} else if err == nil {
		err = e.runBenchmark(ctx, filepath.Join(directory, "cluster"), arguments)
	}
	releaseErr := e.forEachVolume((*modeldisk.Volume).ReleaseResources)
	if releaseErr != nil {
		return errors.Join(err, releaseErr)
	}
	return errors.Join(err, os.RemoveAll(directory))
}

func (e *experiment) planVolumes(directory string) {
	e.volumesByServer = map[string][]*modeldisk.Volume{}
	for serverIndex := range e.cluster.StorageNodeCount {
		name := fmt.Sprintf("%s-%d", config.RoleStorage, serverIndex+1)
		addVolume := func(diskName string, size config.ByteCount, model *modeldisk.Model) *modeldisk.Volume {
			added := &modeldisk.Volume{
				Directory: filepath.Join(directory, name, diskName), SizeBytes: int64(size), Model: model,
			}
			e.volumesByServer[name] = append(e.volumesByServer[name], added)
			return added
		}
		if e.flashSize > 0 {
			e.flashDisks = append(e.flashDisks, addVolume("flash", e.flashSize, nil))
		}
		for diskIndex := range e.hardDiskCount {
			e.hardDisks = append(
				e.hardDisks, addVolume(fmt.Sprint("hdd-", diskIndex+1), e.hardDiskSize, modeldisk.NewHardDisk()),
			)
		}
	}
}

func (e *experiment) forEachVolume(action func(*modeldisk.Volume) error) error {
	var group errgroup.Group
	for _, v := range slices.Concat(e.flashDisks, e.hardDisks) {
		group.Go(func() error { return action(v) })
	}
	return group.Wait()
}

func (e *experiment) configureServer(server *config.Server) {
	for _, v := range e.volumesByServer[server.Name] {
		server.Disks = append(server.Disks, v.GetMountPoint())
	}
	if e.hasNoFlashClass && len(server.Disks) > 0 {
		server.DiskClasses = map[string]string{server.Disks[0]: "hdd"}
	}
}

func (e *experiment) allocateUsedSpace(v *modeldisk.Volume) error {
	if (v.Model != nil) || (e.flashUsedSize == 0) {
		return nil
	}
	file, err := os.Create(filepath.Join(v.GetMountPoint(), "occupied"))
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("fallocate", syscall.Fallocate(int(file.Fd()), 0, 0, int64(e.flashUsedSize)))
}

func (e *experiment) runBenchmark(ctx context.Context, directory string, arguments []string) error {
	err := e.forEachVolume(e.allocateUsedSpace)
	if err != nil {
		return err
	}
	e.cluster.ConfigureServer = e.configureServer
	cluster, err := devcluster.Start(ctx, e.executable, directory, e.cluster)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	ctx, cancel := context.WithCancel(ctx)
	var monitors errgroup.Group
	monitors.Go(func() error { return reportUsage(ctx, "hdd", e.hardDisks) })
	monitors.Go(func() error { return reportUsage(ctx, "flash", e.flashDisks) })
	monitors.Go(func() error {
		return e.forEachVolume(func(v *modeldisk.Volume) error {
			for e.evictionInterval > 0 && async.Sleep(ctx, async.AddJitter(e.evictionInterval, 50, 150)) == nil {
				v.EvictSegments()
			}
			return nil
		})
	})
	benchArguments := []string{"bench", "--keep", "--config", filepath.Join(directory, inventory.ClientFileName)}
	err = runInForeground(ctx, e.executable, append(benchArguments, arguments...))
	cancel()
	return errors.Join(err, monitors.Wait())
}

func runInForeground(ctx context.Context, name string, arguments []string) error {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	return command.Run()
}
