package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

// fileSet is a directory that a command-line client uploads and downloads.
type fileSet struct {
	fileCount int
	fileBytes int64
}

// copyFiles times `cpstore publish` and `cpstore download`, or s5cmd on an S3 store, and verifies the downloaded files.
func (c *cluster) copyFiles(ctx context.Context, files fileSet) (*bench.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go c.guardResources(ctx, cancel)
	source, destination := filepath.Join(c.directory, "source"), filepath.Join(c.directory, "destination")
	if err := errors.Join(files.create(source), syncFileSystem(source)); err != nil {
		return nil, err
	}
	bucket, err := c.prepareBucket(ctx)
	if err != nil {
		return nil, err
	}
	program := []string{c.cpstorePath, "--config", c.configPath}
	commands := [][]string{{"bucket", "create", bucket}, {"publish", source, bucket + "/run"}, {"download", bucket + "/run", destination}}
	if c.storeName != storeNative {
		program = []string{filepath.Join(c.peerDirectory, "s5cmd"), "--log", "error", "--endpoint-url", "http://" + c.s3Endpoints[0]}
		commands = [][]string{{"mb", "s3://" + bucket}, {"cp", source + "/", "s3://" + bucket + "/run/"}, {"cp", "s3://" + bucket + "/run/*", destination + "/"}}
	}
	result := &bench.Result{Workload: "files", Operations: map[string]bench.OperationResult{}}
	for index, kind := range []string{"create_bucket", "put", "get"} {
		command := exec.CommandContext(ctx, program[0], slices.Concat(program[1:], commands[index])...)
		command.Env = c.getClientEnvironment()
		// The download's sync must not pay for dirty pages of earlier steps.
		err := syncFileSystem(source)
		if err != nil {
			return nil, err
		}
		start := time.Now()
		if output, err := command.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%s: %w: %.500s", command, errors.Join(err, context.Cause(ctx)), bytes.TrimSpace(output))
		}
		// cpstore syncs the downloaded files and s5cmd does not, so the time of both includes a sync.
		if kind == "get" {
			err := syncFileSystem(destination)
			if err != nil {
				return nil, err
			}
		}
		result.Operations[kind] = bench.OperationResult{Count: 1, MaxMs: 1000 * time.Since(start).Seconds()}
	}
	result.OpsPerSecond = 2000 * float64(files.fileCount) / (result.Operations["put"].MaxMs + result.Operations["get"].MaxMs)
	for index := range files.fileCount {
		if verifyFile(destination, getFileName(index)) != nil {
			result.ViolationCount++
		}
	}
	return result, nil
}

func getFileName(index int) string { return fmt.Sprintf("lane-%d/file-%d", index%16, index) }

func (f fileSet) create(directory string) error {
	for index := range f.fileCount {
		path := filepath.Join(directory, getFileName(index))
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, payload.NewValue(getFileName(index), f.fileBytes).NewReader())
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func verifyFile(directory, name string) error {
	file, err := os.Open(filepath.Join(directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	var check payload.Verifier
	if _, err := io.Copy(&check, file); err != nil {
		return err
	}
	return check.CheckComplete(name)
}
