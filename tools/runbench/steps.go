package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/tools/internal/payloadfile"
	"github.com/curlew-genomics/cpstore/tools/internal/runshape"
)

const (
	bucket = "runs"
	// commandConcurrency bounds the simultaneous commands of a shape with several runs.
	commandConcurrency = 8
	// maxGetBytes ends the single gets before options.getCount.
	maxGetBytes = 256 << 20
)

// stepResult is the cost of the commands of one step.
type stepResult struct {
	name                                   string
	wallTime, clientCPUTime, serverCPUTime time.Duration
	// clientPeakBytes is the largest RSS of any one command.
	clientPeakBytes uint64
	// space is set for the step that uploads.
	space *spaceResult
	// timeline is set for a step of one command, with options.timelineInterval.
	timeline *timeline
}

// spaceResult compares the uploaded files with the growth of the servers' directories.
type spaceResult struct {
	fileCount                                 int
	logicalBytes, storageBytes, metadataBytes int64
}

// measurement runs steps on a new cluster.
type measurement struct {
	*cluster
	// localDirectory holds the sources and the downloads.
	localDirectory string
	results        []stepResult
}

func startMeasurement(t testing.TB, o options) *measurement {
	require.Positive(t, o.scale, "--scale")
	localDirectory, err := os.MkdirTemp(o.filesDirectory, "runbench-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(localDirectory)) })
	return &measurement{cluster: startCluster(t, o), localDirectory: localDirectory}
}

func getRunPath(runIndex int) string { return fmt.Sprintf("%s/run-%d", bucket, runIndex) }

// measureRuns publishes, consumes and removes the runs of a shape.
func measureRuns(t testing.TB, o options, s runshape.Shape) []stepResult {
	m := startMeasurement(t, o)
	runs := s.GenerateRuns(o.seed, o.scale)
	sourceDirectory := filepath.Join(m.localDirectory, "source")
	var publishCommands, verifyCommands, removeCommands [][]string
	for index, files := range runs {
		source := filepath.Join(sourceDirectory, fmt.Sprint(index))
		require.NoError(t, runshape.CreateFiles(source, files))
		publishCommands = append(publishCommands, []string{"publish", source, getRunPath(index)})
		verifyCommands = append(verifyCommands, []string{"verify", getRunPath(index)})
		removeCommands = append(removeCommands, []string{"rm", "--recursive", getRunPath(index)})
	}
	m.measureUpload("publish", publishCommands, slices.Concat(runs...))
	m.measureStep("republish", commandConcurrency, publishCommands)
	require.NoError(t, runshape.TruncateFiles(sourceDirectory))
	m.measureStep("verify", commandConcurrency, verifyCommands)
	m.measureDownloads("download", runs, s.ConsumerCount)
	m.measureDownloads("include", runshape.SelectFiles(runs), s.ConsumerCount, "--include", s.IncludeGlob)
	m.measureGets(runs)
	m.measureRemoval(removeCommands)
	return m.results
}

// measureOneObject transfers as many bytes as a shape has, as one object. That bounds the speed of its runs.
func measureOneObject(t testing.TB, o options, s runshape.Shape) []stepResult {
	m := startMeasurement(t, o)
	const name = "object"
	const objectPath = bucket + "/" + name
	sizeBytes := runshape.SumSizes(slices.Concat(s.GenerateRuns(o.seed, o.scale)...))
	files := []runshape.File{{Path: name, Value: payload.NewValue(name, sizeBytes)}}
	localPath := filepath.Join(m.localDirectory, name)
	require.NoError(t, runshape.CreateFiles(m.localDirectory, files))
	m.measureUpload("publish", [][]string{{"put", localPath, objectPath}}, files)
	require.NoError(t, os.Remove(localPath))
	m.measureStep("verify", 1, [][]string{{"get", objectPath, os.DevNull}})
	m.measureStep("download", 1, [][]string{{"get", objectPath, localPath}})
	require.NoError(t, runshape.VerifyDirectory(m.localDirectory, files))
	m.measureRemoval([][]string{{"rm", objectPath}})
	return m.results
}

// measureStep runs commands, up to concurrency at a time, and appends their cost to m.results.
func (m *measurement) measureStep(name string, concurrency int, commands [][]string) {
	require.NoError(m.t, payloadfile.SyncFileSystem(m.localDirectory))
	require.NoError(m.t, payloadfile.SyncFileSystem(m.Directory))
	clientResults := make([]clientResult, len(commands))
	var group errgroup.Group
	group.SetLimit(concurrency)
	initialCPUTime := m.measureServerCPUTime()
	var stopTimeline func() timeline
	if (m.timelineInterval > 0) && (len(commands) == 1) {
		stopTimeline = m.startTimeline()
	}
	startTime := time.Now()
	for index, arguments := range commands {
		group.Go(func() (err error) {
			clientResults[index], err = m.runClient(arguments...)
			return err
		})
	}
	require.NoError(m.t, group.Wait(), "step %s", name)
	result := stepResult{name: name, wallTime: time.Since(startTime)}
	if stopTimeline != nil {
		result.timeline = new(stopTimeline())
	}
	result.serverCPUTime = m.measureServerCPUTime() - initialCPUTime
	for _, client := range clientResults {
		result.clientCPUTime += client.cpuTime
		result.clientPeakBytes = max(result.clientPeakBytes, client.peakBytes)
	}
	m.results = append(m.results, result)
}

func (m *measurement) measureUpload(name string, commands [][]string, files []runshape.File) {
	initialStorageBytes := m.measureDiskBytes(config.RoleStorage)
	initialMetadataBytes := m.measureDiskBytes(config.RoleMetadata)
	m.measureStep(name, commandConcurrency, commands)
	m.results[len(m.results)-1].space = &spaceResult{
		fileCount:     len(files),
		logicalBytes:  runshape.SumSizes(files),
		storageBytes:  m.measureDiskBytes(config.RoleStorage) - initialStorageBytes,
		metadataBytes: m.measureDiskBytes(config.RoleMetadata) - initialMetadataBytes,
	}
}

// measureDownloads downloads each run consumerCount times, and requires exactly its expectedFiles in each destination.
func (m *measurement) measureDownloads(
	name string, expectedFiles [][]runshape.File, consumerCount int, flags ...string,
) {
	parent := filepath.Join(m.localDirectory, name)
	require.NoError(m.t, os.Mkdir(parent, 0o700))
	var commands [][]string
	for index := range len(expectedFiles) * consumerCount {
		arguments := []string{"download", getRunPath(index / consumerCount), filepath.Join(parent, fmt.Sprint(index))}
		commands = append(commands, append(arguments, flags...))
	}
	m.measureStep(name, commandConcurrency, commands)
	for index := range commands {
		destination := filepath.Join(parent, fmt.Sprint(index))
		require.NoError(m.t, runshape.VerifyDirectory(destination, expectedFiles[index/consumerCount]))
	}
	require.NoError(m.t, runshape.TruncateFiles(parent))
}

// measureGets gets random files of the runs, one command after the other.
func (m *measurement) measureGets(runs [][]runshape.File) {
	destination := filepath.Join(m.localDirectory, "get")
	require.NoError(m.t, os.Mkdir(destination, 0o700))
	random := rand.New(rand.NewPCG(m.seed, 1))
	var commands [][]string
	var expectedFiles []runshape.File
	for (len(commands) < m.getCount) && (runshape.SumSizes(expectedFiles) < maxGetBytes) {
		runIndex := random.IntN(len(runs))
		source := runs[runIndex][random.IntN(len(runs[runIndex]))]
		name := fmt.Sprint(len(commands))
		objectPath := getRunPath(runIndex) + "/" + source.Path
		commands = append(commands, []string{"get", objectPath, filepath.Join(destination, name)})
		expectedFiles = append(expectedFiles, runshape.File{Path: name, Value: source.Value})
	}
	m.measureStep("get", 1, commands)
	require.NoError(m.t, runshape.VerifyDirectory(destination, expectedFiles))
}

// measureRemoval requires that commands leave the bucket empty.
func (m *measurement) measureRemoval(commands [][]string) {
	m.measureStep("rm", commandConcurrency, commands)
	listing, err := m.runClient("ls", "--recursive", bucket)
	require.NoError(m.t, err)
	require.Zero(m.t, len(listing.stdout), "objects remain after the removal: %.1000s", listing.stdout)
}
