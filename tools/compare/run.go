package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/bench"
)

// minFreeBytes ends a run before it fills the file system.
const minFreeBytes = 2 << 30

// record is one line of the results file.
type record struct {
	Row     string `json:"row"`
	Store   string `json:"store"`
	Round   int    `json:"round"`
	Machine string `json:"machine"`
	Flags   string `json:"flags,omitempty"`
	// OfferedRate is 0 for a closed loop.
	OfferedRate float64 `json:"offered_rate,omitempty"`
	// Exactly one of Result and Failure is set.
	Result  *bench.Result `json:"result,omitempty"`
	Failure string        `json:"failure,omitempty"`
}

// runRounds replaces the results file. The stores alternate innermost, so that
// a change in the machine's speed affects them all.
func (o *options) runRounds(ctx context.Context) error {
	isTmpfs, _, err := inspectFileSystem(o.dataDirectory)
	if err != nil {
		return err
	}
	machine := fmt.Sprintf(
		"%d cores, data on %s", runtime.NumCPU(), map[bool]string{true: "tmpfs", false: "disk"}[isTmpfs],
	)
	err = os.MkdirAll(o.outputDirectory, 0o755)
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(o.outputDirectory, resultsFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	for round := 1; round <= o.roundCount; round++ {
		for _, selected := range rows {
			if !slices.Contains(o.rowNames, selected.name) ||
				(selected.name == sweepRowName && round > o.sweepRoundCount) {
				continue
			}
			err := o.runRow(ctx, selected, func(next record) error {
				next.Round = round
				next.Machine = machine
				fmt.Fprintf(
					os.Stderr, "%s round %d, %s, %s: %s\n", time.Now().Format(time.TimeOnly), round, next.Row,
					next.Store, next.describe(),
				)
				return json.NewEncoder(file).Encode(next)
			})
			if err != nil {
				return err
			}
		}
	}
	return file.Close()
}

func (r record) describe() string {
	if r.Result == nil {
		return r.Failure
	}
	return fmt.Sprintf("%.0f ops/s, %d refusals, %d errors, %d violations",
		r.Result.OpsPerSecond, r.Result.RefusalCount, r.Result.ErrorCount, r.Result.ViolationCount)
}

// countFailures requires that r has a result.
func (r record) countFailures() int64 { return r.Result.ErrorCount + r.Result.RefusalCount }

// runRow measures a row on a new cluster of each store, so that no run inherits another's data or background work.
func (o *options) runRow(ctx context.Context, selected row, saveRecord func(record) error) (err error) {
	var clusters []*cluster
	defer func() {
		for _, next := range clusters {
			err = errors.Join(err, next.remove())
		}
	}()
	for _, storeName := range o.storeNames {
		clusters = append(clusters, &cluster{options: o, storeName: storeName})
		// A new SeaweedFS master creates no volume for about 15 s, so it spends them idle while the others run.
		if storeName == storeSeaweed {
			err := clusters[len(clusters)-1].start(ctx)
			if err != nil {
				return fmt.Errorf("start %s: %w", storeName, err)
			}
		}
	}
	for _, running := range clusters {
		err := running.waitUntilReady(ctx)
		if err != nil {
			return fmt.Errorf("start %s: %w", running.storeName, err)
		}
		for _, next := range running.measureRow(ctx, selected) {
			next.Row = selected.name
			next.Store = running.storeName
			err := ctx.Err()
			if err != nil {
				return err
			}
			err = saveRecord(next)
			if err != nil {
				return err
			}
		}
		err = running.remove()
		if err != nil {
			return err
		}
	}
	return nil
}

// measureRow returns the closed-loop run, followed for the sweep by its open-loop points.
func (c *cluster) measureRow(ctx context.Context, selected row) []record {
	if selected.getFlags == nil {
		result, err := c.copyFiles(ctx, fileSets[selected.name])
		if err != nil {
			return []record{{Failure: err.Error()}}
		}
		return []record{{Result: result}}
	}
	flags := fmt.Sprintf("--keep --duration %s --warmup %s %s", c.duration, c.warmup, selected.getFlags(c.options))
	closedLoop := c.runBench(ctx, flags)
	records := []record{closedLoop}
	if selected.name == sweepRowName && closedLoop.Result != nil {
		for _, fraction := range c.sweepFractions {
			rate := fraction * closedLoop.Result.OpsPerSecond
			point := c.runBench(ctx, fmt.Sprintf("%s --rate %.0f", flags, rate))
			point.OfferedRate = rate
			records = append(records, point)
		}
	}
	return records
}

// runBench runs `cpstore bench`. A run that found violations still has a result.
func (c *cluster) runBench(ctx context.Context, flags string) record {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go c.guardResources(ctx, cancel)
	bucket, err := c.prepareBucket(ctx)
	if err != nil {
		return record{Flags: flags, Failure: err.Error()}
	}
	arguments := []string{"bench", "--json", "--bucket", bucket, "--s3-endpoints=" + strings.Join(c.s3Endpoints, ",")}
	command := exec.CommandContext(ctx, c.cpstorePath, append(arguments, strings.Fields(flags)...)...)
	command.Env = c.getClientEnvironment()
	// The group includes the generators of --processes.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	result := new(bench.Result)
	if json.NewDecoder(bytes.NewReader(output)).Decode(result) != nil || result.Workload == "" {
		return record{
			Flags: flags,
			Failure: fmt.Sprintf(
				"%v: %s", cmp.Or(context.Cause(ctx), err),
				strings.Join(strings.Fields(stderr.String()+string(output)), " "),
			),
		}
	}
	return record{Flags: flags, Result: result}
}

// guardResources cancels a run that takes too long, fills the file system or loses a server.
func (c *cluster) guardResources(ctx context.Context, cancel context.CancelCauseFunc) {
	timeout := c.setupTimeout + c.warmup + max(c.duration, c.sweepDuration)
	expired := time.After(timeout)
	for {
		select {
		case <-ctx.Done():
			return
		case <-expired:
			cancel(fmt.Errorf("no result within %s", timeout))
		case <-time.After(250 * time.Millisecond):
			_, freeBytes, err := inspectFileSystem(c.directory)
			if err == nil && freeBytes < minFreeBytes {
				cancel(fmt.Errorf("only %d bytes are free in %s", freeBytes, c.dataDirectory))
			}
			err = c.checkProcesses()
			if err != nil {
				cancel(err)
			}
		}
	}
}

func inspectFileSystem(directory string) (isTmpfs bool, freeBytes uint64, err error) {
	var statistics unix.Statfs_t
	err = unix.Statfs(directory, &statistics)
	if err != nil {
		return false, 0, fmt.Errorf("statfs %s: %w", directory, err)
	}
	return statistics.Type == unix.TMPFS_MAGIC, statistics.Bavail * uint64(statistics.Bsize), nil
}
