package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
)

const (
	instrumentBytes  = 10e9
	thumbnailCount   = 100
	mountPollTimeout = time.Minute
	// firstReadPath is rewritten just before the marker.
	firstReadPath = "Data/Intensities/BaseCalls/L001/C1.1/L001_1.cbcl"
	firstReadSize = 512
)

// instrumentResult describes a run that was published while it was written.
type instrumentResult struct {
	// These begin when the marker has been created.
	firstByteDelay, exitDelay time.Duration
	// writtenBytes is what the instrument wrote, and uploadedBytes what the storage servers wrote, without parity.
	writtenBytes, uploadedBytes int64
	publisher                   clientResult
}

// measureInstrument runs publish --until beside a simulated instrument, and reads the run through a mount.
func measureInstrument(t testing.TB, o options) (result instrumentResult) {
	m := startMeasurement(t, o)
	source := filepath.Join(m.localDirectory, "source")
	sequencer, err := instrument.New(source, instrument.Options{
		Seed: o.seed, SizeBytes: int64(o.scale * instrumentBytes), ThumbnailCount: int(o.scale * thumbnailCount),
		CycleInterval: o.cycleInterval,
	})
	require.NoError(t, err)
	mountPoint := t.TempDir()
	m.startUntilReady(o.clientCores, "mount", bucket, mountPoint)
	initialBytes := m.measureStorageWrites()
	var exitTime time.Time
	var publisher errgroup.Group
	publisher.Go(func() (err error) {
		result.publisher, err = m.runClient("publish", source, getRunPath(0), "--until", instrument.MarkerName)
		exitTime = time.Now()
		return err
	})
	require.NoError(t, sequencer.WriteCycles(t.Context()))
	require.NoError(t, sequencer.Finish())
	markerTime := time.Now()

	mountedPath := filepath.Join(mountPoint, filepath.Base(getRunPath(0)), firstReadPath)
	actual, err := readHeader(mountedPath)
	for os.IsNotExist(err) && (time.Since(markerTime) < mountPollTimeout) {
		time.Sleep(memorySampleInterval)
		actual, err = readHeader(mountedPath)
	}
	result.firstByteDelay = time.Since(markerTime)
	require.NoError(t, publisher.Wait())
	require.NoError(t, err)
	expected, err := readHeader(filepath.Join(source, firstReadPath))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the mount returned other bytes of %s", firstReadPath)
	result.exitDelay = exitTime.Sub(markerTime)
	result.writtenBytes = sequencer.GetWrittenBytes()
	fragmentCount := o.dataFragmentCount + o.parityFragmentCount
	result.uploadedBytes = (m.measureStorageWrites() - initialBytes) * int64(o.dataFragmentCount) / int64(fragmentCount)
	_, err = m.runClient("verify", getRunPath(0), source)
	require.NoError(t, err)
	return result
}

// measureStorageWrites returns the bytes that the storage servers have written to files, with headers and padding.
func (c *cluster) measureStorageWrites() (totalBytes int64) {
	for _, node := range c.Nodes {
		if node.Role != config.RoleStorage {
			continue
		}
		process, err := procfs.NewProc(node.PID)
		require.NoError(c.t, err, "node %s", node.Name)
		counters, err := process.IO()
		require.NoError(c.t, err, "node %s", node.Name)
		totalBytes += int64(counters.WChar)
	}
	return totalBytes
}

func readHeader(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	header := make([]byte, firstReadSize)
	readCount, err := file.Read(header)
	return header[:readCount], err
}

func reportInstrumentResult(b *testing.B, result instrumentResult) {
	b.ReportMetric(0, "ns/op") // 0 omits the metric.
	b.ReportMetric(result.firstByteDelay.Seconds(), "first-byte-s")
	b.ReportMetric(result.exitDelay.Seconds(), "exit-s")
	b.ReportMetric(float64(result.uploadedBytes)/float64(result.writtenBytes), "uploaded/written")
	b.ReportMetric(result.publisher.cpuTime.Seconds(), "client-cpu-s")
	b.ReportMetric(float64(result.publisher.peakBytes)/mebibyte, "client-peak-MiB")
}
