package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/tools/internal/payloadfile"
)

const checkConcurrency = 16

// fileSet is a directory that a command-line client uploads and downloads.
type fileSet struct {
	fileCount int
	fileBytes int64
	// savesSpace keeps one file's bytes on the local disk: the sources are hard links to one file,
	// and each file is downloaded by a command of its own.
	savesSpace bool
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
	job := &copyJob{cluster: c, fileSet: files, parent: parent, bucket: bucket}
	for _, step := range job.listSteps() {
		// A step must not pay for the dirty pages of earlier ones.
		err := payloadfile.SyncFileSystem(parent)
		if err != nil {
			return nil, err
		}
		startTime := time.Now()
		err = step.run(ctx)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", step.name, errors.Join(err, context.Cause(ctx)))
		}
		seconds := time.Since(startTime).Seconds()
		fmt.Fprintf(os.Stderr, "  %s %s: %.2f s\n", c.storeName, step.name, seconds)
		totalMs := result.Operations[step.name].MaxMs + 1000*seconds
		result.Operations[step.name] = bench.OperationResult{Count: 1, MaxMs: totalMs}
	}
	transferMs := result.Operations["put"].MaxMs + result.Operations["get"].MaxMs
	result.OpsPerSecond = 2000 * float64(files.fileCount) / transferMs
	result.ViolationCount = job.violationCount.Load()
	return result, nil
}

// copyJob is the state of one copyFiles call.
type copyJob struct {
	fileSet
	cluster        *cluster
	parent, bucket string
	// values holds the content of each source file, by index.
	values         []payload.Value
	violationCount atomic.Int64
}

// fileStep is timed. The times of steps with one name are added.
type fileStep struct {
	name string
	run  func(context.Context) error
}

func (j *copyJob) getSourcePath() string      { return filepath.Join(j.parent, "source") }
func (j *copyJob) getDestinationPath() string { return filepath.Join(j.parent, "destination") }

func getFileName(index int) string { return fmt.Sprintf("lane-%d/file-%d", index%16, index) }

func (j *copyJob) listSteps() []fileStep {
	steps := []fileStep{
		{"create_bucket", j.createBucket},
		{"local_write", j.createSource},
		{"put", j.uploadFiles},
		{"remove_source", func(context.Context) error { return os.RemoveAll(j.getSourcePath()) }},
	}
	filesPerDownload := j.fileCount
	if j.savesSpace {
		filesPerDownload = 1
	}
	for first := 0; first < j.fileCount; first += filesPerDownload {
		steps = append(steps,
			fileStep{"get", func(ctx context.Context) error { return j.downloadFiles(ctx, first) }},
			fileStep{"check", func(context.Context) error { return j.checkAndRemoveFiles(first, filesPerDownload) }})
	}
	steps = append(steps, fileStep{"list", j.listObjects})
	if j.cluster.storeName == storeNative {
		steps = append(steps, fileStep{"watch", j.watchObjects}, fileStep{"verify", j.verifyRun})
	}
	return append(steps, fileStep{"delete", j.deleteObjects})
}

func (j *copyJob) createSource(context.Context) error {
	for index := range j.fileCount {
		err := j.createFile(index)
		if err != nil {
			return err
		}
	}
	return payloadfile.SyncFileSystem(j.parent)
}

func (j *copyJob) createFile(index int) error {
	path := filepath.Join(j.getSourcePath(), getFileName(index))
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err != nil {
		return err
	}
	if j.savesSpace && (index > 0) {
		j.values = append(j.values, j.values[0])
		return os.Link(filepath.Join(j.getSourcePath(), getFileName(0)), path)
	}
	j.values = append(j.values, payload.NewValue(getFileName(index), j.fileBytes))
	return payloadfile.Create(path, j.values[index])
}

// checkAndRemoveFiles counts each wrong section of a downloaded file as a violation, and removes the destination.
func (j *copyJob) checkAndRemoveFiles(firstIndex, fileCount int) error {
	var group errgroup.Group
	group.SetLimit(checkConcurrency)
	for index := firstIndex; index < firstIndex+fileCount; index++ {
		path := filepath.Join(j.getDestinationPath(), getFileName(index))
		for offset := int64(0); offset < j.fileBytes; offset += payloadfile.SectionBytes {
			group.Go(func() error {
				if payloadfile.VerifySection(path, j.values[index], offset) != nil {
					j.violationCount.Add(1)
				}
				return nil
			})
		}
	}
	return errors.Join(group.Wait(), os.RemoveAll(j.getDestinationPath()))
}
