package main

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/tools/internal/group"
	"github.com/curlew-genomics/cpstore/tools/internal/payloadfile"
	"github.com/curlew-genomics/cpstore/tools/internal/runshape"
)

const roleGenerator = "generator"

var defaultStepNames = []string{"publish", "verify", "shared", "download", "rm"}

// job is one machine's part of a measurement.
type job struct {
	machines                               group.Group[*record]
	generatorCount                         int
	host, role                             string
	binaryPath, configPath, metricsCommand string
	bucket, shapeName                      string
	scale                                  float64
	stepNames                              []string
	recordPath                             string

	interfaceName string
	// directory holds the sources and the downloads of runs. A server has neither.
	directory string
	runs      [][]runshape.File
}

// record describes one machine during one step. Times are seconds since the step's start.
type record struct {
	Step, Host, Role string
	// EndSeconds is when the generator's last command ended.
	EndSeconds float64
	// FileCount and LogicalBytes describe the generator's runs.
	FileCount    int
	LogicalBytes int64
	Failure      string
	Samples      []sample
	// Stages holds the growth of the server's latency histograms, by name.
	Stages map[string]stage
}

// measureSteps performs every step. The first machine prints a report of each, and fails if any command has failed.
func (j *job) measureSteps(ctx context.Context, output io.Writer) error {
	var setupErr error
	j.interfaceName, setupErr = findInterfaceName(ctx, j.host)
	setupErr = errors.Join(setupErr, j.createSources(ctx))
	defer os.RemoveAll(j.directory)
	var allRecords []*record
	var failures error
	for _, name := range j.stepNames {
		records, err := j.measureStep(ctx, name, setupErr)
		if err != nil {
			return fmt.Errorf("step %s: %w", name, err)
		}
		if records != nil {
			writeReport(output, j.shapeName+" "+name, records)
			failures = errors.Join(failures, findFailures(records))
			allRecords = append(allRecords, records...)
		}
	}
	if (j.recordPath == "") || (allRecords == nil) {
		return failures
	}
	return errors.Join(failures, saveRecords(j.recordPath, allRecords))
}

func (j *job) createSources(ctx context.Context) error {
	shape, err := runshape.FindShape(j.shapeName)
	for _, name := range j.stepNames {
		if j.getArguments(name, 0) == nil {
			err = errors.Join(err, fmt.Errorf("--steps has %q, expected one of %v", name, defaultStepNames))
		}
	}
	if (err != nil) || (j.role != roleGenerator) {
		return err
	}
	j.directory, err = os.MkdirTemp("", "fleetruns-")
	if err != nil {
		return err
	}
	if j.machines.Index == 0 {
		err = j.runCommand(ctx, "bucket", "create", j.bucket)
	}
	// One seed gives every generator the same sizes, so that the spread of their times is not that of their work.
	j.runs = shape.GenerateRuns(1, j.scale)
	for index, files := range j.runs {
		err = errors.Join(err, runshape.CreateFiles(j.getLocalPath("source", index), files))
	}
	return errors.Join(err, payloadfile.SyncFileSystem(j.directory))
}

func (j *job) getLocalPath(kind string, runIndex int) string {
	return filepath.Join(j.directory, kind, fmt.Sprint(runIndex))
}

// getArguments returns the command of a step for one of this generator's runs, or nil for an unknown step.
func (j *job) getArguments(stepName string, runIndex int) []string {
	getRunPath := func(generatorIndex int) string {
		return fmt.Sprintf("%s/instrument-%d/run-%d", j.bucket, generatorIndex%j.generatorCount, runIndex)
	}
	ownPath := getRunPath(j.machines.Index)
	return map[string][]string{
		"publish":  {"publish", j.getLocalPath("source", runIndex), ownPath},
		"verify":   {"verify", getRunPath(j.machines.Index + 1)},
		"shared":   {"verify", getRunPath(0)},
		"download": {"download", ownPath, j.getLocalPath("download", runIndex)},
		"rm":       {"rm", "--recursive", ownPath},
	}[stepName]
}

// measureStep samples this machine from the common start until every generator has ended.
// The first machine returns the records of all, and the others nil.
func (j *job) measureStep(ctx context.Context, name string, setupErr error) ([]*record, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	initialStages, err := j.readStages(ctx)
	connectionsCtx, closeConnections := context.WithCancel(ctx)
	defer closeConnections()
	startTime, err := j.machines.NegotiateStartTime(connectionsCtx, errors.Join(setupErr, err))
	if err == nil {
		err = async.Sleep(ctx, time.Until(startTime))
	}
	if err != nil {
		return nil, err
	}
	own := &record{Step: name, Host: j.host, Role: j.role}
	stopSampling := startSampling(ctx, startTime, j.interfaceName)
	commandErr := j.runCommands(ctx, name)
	own.EndSeconds = time.Since(startTime).Seconds()
	_, err = j.machines.CollectResults(own) // A barrier, which ends when the first machine closes its connections.
	closeConnections()
	samples, sampleErr := stopSampling()
	if err == nil {
		_, err = j.machines.NegotiateStartTime(ctx, nil)
	}
	if err != nil {
		return nil, err
	}
	own.Samples = samples
	finalStages, stageErr := j.readStages(ctx)
	own.Stages = subtractStages(finalStages, initialStages)
	for index, files := range j.runs {
		own.FileCount += len(files)
		own.LogicalBytes += runshape.SumSizes(files)
		if (name == "download") && (commandErr == nil) {
			commandErr = runshape.VerifyDirectory(j.getLocalPath("download", index), files)
		}
	}
	if err = errors.Join(commandErr, sampleErr, stageErr); err != nil {
		own.Failure = err.Error()
	}
	return j.machines.CollectResults(own)
}

// runCommands runs the step's command for all of this generator's runs at once.
func (j *job) runCommands(ctx context.Context, stepName string) error {
	errs := make([]error, len(j.runs))
	var commands sync.WaitGroup
	for index := range j.runs {
		commands.Go(func() { errs[index] = j.runCommand(ctx, j.getArguments(stepName, index)...) })
	}
	commands.Wait()
	return errors.Join(errs...)
}

func (j *job) runCommand(ctx context.Context, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, j.machines.Timeout/2)
	defer cancel()
	command := exec.CommandContext(ctx, j.binaryPath, append([]string{"--config", j.configPath}, arguments...)...)
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%v: %w: %.400s", arguments, err, output)
	}
	return nil
}

func findFailures(records []*record) error {
	var failures []string
	for _, r := range records {
		if r.Failure != "" {
			failures = append(failures, r.Host+": "+r.Failure)
		}
	}
	if failures == nil {
		return nil
	}
	return fmt.Errorf("%s failed on %d machines; first on %.600s", records[0].Step, len(failures), failures[0])
}

func saveRecords(path string, records []*record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	encoder := json.NewEncoder(compressor)
	for _, r := range records {
		err = errors.Join(err, encoder.Encode(r))
	}
	return errors.Join(err, compressor.Close(), file.Close())
}
