package main

import (
	"bytes"
	"cmp"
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

// copyFiles times the run commands of cpstore, or s5cmd on an S3 store, and verifies the downloaded files.
// It also times the creation of the source, as a reference for the local disk.
func (c *cluster) copyFiles(ctx context.Context, files fileSet) (*bench.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go c.guardResources(ctx, cancel)
	files.fileCount = cmp.Or(c.fileCount, files.fileCount)
	parent, err := os.MkdirTemp(cmp.Or(c.fileDirectory, c.directory), "files-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(parent)
	bucket, err := c.prepareBucket(ctx)
	if err != nil {
		return nil, err
	}
	result := &bench.Result{Workload: "files", Operations: map[string]bench.OperationResult{}}
	for _, step := range c.listFileSteps(ctx, files, parent, bucket) {
		// A step must not pay for the dirty pages of earlier ones.
		if err := syncFileSystem(parent); err != nil {
			return nil, err
		}
		startTime := time.Now()
		if err := step.run(); err != nil {
			return nil, err
		}
		result.Operations[step.name] = bench.OperationResult{Count: 1, MaxMs: 1000 * time.Since(startTime).Seconds()}
	}
	transferMs := result.Operations["put"].MaxMs + result.Operations["get"].MaxMs
	result.OpsPerSecond = 2000 * float64(files.fileCount) / transferMs
	for index := range files.fileCount {
		if verifyFile(filepath.Join(parent, "destination"), getFileName(index)) != nil {
			result.ViolationCount++
		}
	}
	return result, nil
}

type fileStep struct {
	name string
	run  func() error
}

func (c *cluster) listFileSteps(ctx context.Context, files fileSet, parent, bucket string) []fileStep {
	source := filepath.Join(parent, "source")
	destination := filepath.Join(parent, "destination")
	run := bucket + "/run"
	program := []string{c.cpstorePath, "--config", c.configPath}
	arguments := map[string][]string{
		"create_bucket": {"bucket", "create", bucket},
		"put":           {"publish", source, run},
		"get":           {"download", run, destination},
		"verify":        {"verify", run},
		"delete":        {"rm", run, "--recursive"},
	}
	if c.storeName != storeNative {
		endpoint := "http://" + c.s3Endpoints[0]
		program = []string{filepath.Join(c.peerDirectory, "s5cmd"), "--log", "error", "--endpoint-url", endpoint}
		arguments = map[string][]string{
			"create_bucket": {"mb", "s3://" + bucket},
			"put":           {"cp", source + "/", "s3://" + run + "/"},
			"get":           {"cp", "s3://" + run + "/*", destination + "/"},
			"delete":        {"rm", "s3://" + run + "/*"},
		}
	}
	newStep := func(name string) fileStep {
		return fileStep{name, func() error {
			command := exec.CommandContext(ctx, program[0], slices.Concat(program[1:], arguments[name])...)
			command.Env = c.getClientEnvironment()
			output, err := command.CombinedOutput()
			if err != nil {
				err = errors.Join(err, context.Cause(ctx))
				return fmt.Errorf("%s: %w: %.500s", command, err, bytes.TrimSpace(output))
			}
			return nil
		}}
	}
	steps := []fileStep{
		newStep("create_bucket"),
		{"local_write", func() error { return errors.Join(files.create(source), syncFileSystem(parent)) }},
		newStep("put"),
		{"remove_source", func() error { return os.RemoveAll(source) }},
		// cpstore syncs the downloaded files and s5cmd does not, so the time of both includes a sync.
		{"get", func() error { return errors.Join(newStep("get").run(), syncFileSystem(parent)) }},
	}
	if arguments["verify"] != nil {
		steps = append(steps, newStep("verify"))
	}
	return append(steps, newStep("delete"))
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
