package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/curlew-genomics/cpstore/tools/internal/payloadfile"
)

func (j *copyJob) getRunPath() string { return j.bucket + "/run" }
func (j *copyJob) getRunURL() string  { return "s3://" + j.getRunPath() + "/" }

// newCommand returns cpstore with nativeArguments for the native store, and s5cmd with s3Arguments for the others.
func (j *copyJob) newCommand(ctx context.Context, nativeArguments, s3Arguments []string) *exec.Cmd {
	c := j.cluster
	command := exec.CommandContext(ctx, c.cpstorePath, nativeArguments...)
	if c.storeName != storeNative {
		flags := []string{"--log", "error", "--endpoint-url", "http://" + c.s3Endpoints[0]}
		program := filepath.Join(c.peerDirectory, "s5cmd")
		command = exec.CommandContext(ctx, program, slices.Concat(flags, s3Arguments)...)
	}
	command.Env = c.getClientEnvironment()
	return command
}

func (j *copyJob) runCommand(ctx context.Context, nativeArguments, s3Arguments []string) error {
	command := j.newCommand(ctx, nativeArguments, s3Arguments)
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %.500s", command, err, bytes.TrimSpace(output))
	}
	return nil
}

// readObjectLines runs a command until it has printed one line for each object of the run, and then kills it.
func (j *copyJob) readObjectLines(ctx context.Context, nativeArguments, s3Arguments []string) error {
	expectedCount := j.fileCount
	if j.cluster.storeName == storeNative {
		expectedCount++ // The manifest.
	}
	command := j.newCommand(ctx, nativeArguments, s3Arguments)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	err = command.Start()
	if err != nil {
		return err
	}
	scanner := bufio.NewScanner(stdout)
	lineCount := 0
	for (lineCount < expectedCount) && scanner.Scan() {
		lineCount++
	}
	_ = command.Process.Kill() // The command may have exited.
	err = command.Wait()
	if lineCount < expectedCount {
		return errors.Join(err, fmt.Errorf("%s printed %d lines, expected %d: %.500s",
			command, lineCount, expectedCount, stderr.Bytes()))
	}
	return nil
}

func (j *copyJob) createBucket(ctx context.Context) error {
	return j.runCommand(ctx, []string{"bucket", "create", j.bucket}, []string{"mb", "s3://" + j.bucket})
}

func (j *copyJob) uploadFiles(ctx context.Context) error {
	source := j.getSourcePath()
	return j.runCommand(ctx, []string{"publish", source, j.getRunPath()}, []string{"cp", source + "/", j.getRunURL()})
}

// downloadFiles gets the file with firstIndex if savesSpace is set, and otherwise all files.
func (j *copyJob) downloadFiles(ctx context.Context, firstIndex int) error {
	destination := j.getDestinationPath()
	nativeArguments := []string{"download", j.getRunPath(), destination}
	s3Arguments := []string{"cp", j.getRunURL() + "*", destination + "/"}
	if j.savesSpace {
		name := getFileName(firstIndex)
		nativeArguments = append(nativeArguments, "--include", name)
		s3Arguments = []string{"cp", j.getRunURL() + name, filepath.Join(destination, name)}
	}
	err := j.runCommand(ctx, nativeArguments, s3Arguments)
	if err != nil {
		return err
	}
	// cpstore syncs the downloaded files and s5cmd does not, so the time of both includes a sync.
	return payloadfile.SyncFileSystem(j.parent)
}

func (j *copyJob) listObjects(ctx context.Context) error {
	// s5cmd prints a listing at the log level info.
	s3Arguments := []string{"--log", "info", "ls", j.getRunURL() + "*"}
	return j.readObjectLines(ctx, []string{"ls", "--recursive", j.getRunPath() + "/"}, s3Arguments)
}

func (j *copyJob) watchObjects(ctx context.Context) error {
	cursorPath := filepath.Join(j.parent, "cursor")
	return j.readObjectLines(ctx, []string{"watch", j.getRunPath() + "/", "--json", "--cursor-file", cursorPath}, nil)
}

func (j *copyJob) verifyRun(ctx context.Context) error {
	return j.runCommand(ctx, []string{"verify", j.getRunPath()}, nil)
}

func (j *copyJob) deleteObjects(ctx context.Context) error {
	return j.runCommand(ctx, []string{"rm", j.getRunPath(), "--recursive"}, []string{"rm", j.getRunURL() + "*"})
}
