// Package instrument simulates a sequencer that writes a run directory, for tests and benchmarks of publish --until.
//
// Each cycle adds base-call files and thumbnails, appends to metrics and a log, rewrites a status file, renames a
// temporary file and deletes a scratch file. Some rewrites keep both the size and the modification time.
// The same Options give the same bytes.
package instrument

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

// MarkerName is the top-level file that Finish creates last.
const MarkerName = "CopyComplete.txt"

const (
	defaultCycleCount = 300
	defaultLaneCount  = 2
	// One byte in metricsShare of Options.SizeBytes belongs to the file that every cycle appends to.
	metricsShare = 50
	// maxThumbnailBytes is twice the mean size of a thumbnail.
	maxThumbnailBytes = 16 << 10
	headerBytes       = 512
	// correctionInterval is the number of cycles between two rewrites of an earlier cycle's files.
	correctionInterval = 50
	metricsPath        = "InterOp/TileMetricsOut.bin"
)

// Options describe a run.
type Options struct {
	// Seed selects the content.
	Seed uint64
	// CycleCount defaults to 300, and LaneCount, the base-call files of each cycle, to 2.
	CycleCount, LaneCount int
	// SizeBytes is the final size of the base calls and the metrics.
	SizeBytes int64
	// ThumbnailCount is the number of files of about 8 KiB in each cycle.
	ThumbnailCount int
	// CycleInterval is the minimum duration of a cycle in WriteCycles.
	CycleInterval time.Duration
}

// Instrument writes one run. It is not safe for concurrent use.
type Instrument struct {
	directory string
	options   Options
	content   *rand.ChaCha8
	// cycle is the number of completed cycles.
	cycle        int
	writtenBytes int64
	// err is the first failure, after which nothing is written.
	err error
}

// New creates directory if it is absent, and writes the files that precede the first cycle.
func New(directory string, options Options) (*Instrument, error) {
	options.CycleCount = cmp.Or(options.CycleCount, defaultCycleCount)
	options.LaneCount = cmp.Or(options.LaneCount, defaultLaneCount)
	if (min(options.CycleCount, options.LaneCount, options.ThumbnailCount) < 0) || (options.SizeBytes < 0) {
		return nil, fmt.Errorf("options %+v have a negative count or size", options)
	}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], options.Seed)
	i := &Instrument{directory: directory, options: options, content: rand.NewChaCha8(seed)}
	i.writeFile("RunInfo.xml", os.O_TRUNC, 3000)
	i.writeFile("SampleSheet.csv", os.O_TRUNC, 200)
	i.writeFile(metricsPath, os.O_TRUNC, headerBytes)
	i.recordError(os.MkdirAll(i.getFullPath("Recipe/Empty"), 0o755))
	if runtime.GOOS != "windows" {
		i.recordError(os.Symlink("SampleSheet.csv", i.getFullPath("Samples.csv")))
	}
	return i, i.err
}

// GetWrittenBytes returns the sum of all writes, including the bytes that were replaced or deleted since.
func (i *Instrument) GetWrittenBytes() int64 { return i.writtenBytes }

// WriteCycles writes the remaining cycles.
func (i *Instrument) WriteCycles(ctx context.Context) error {
	for i.cycle < i.options.CycleCount {
		endTime := time.Now().Add(i.options.CycleInterval)
		err := cmp.Or(i.WriteCycle(), async.Sleep(ctx, time.Until(endTime)))
		if err != nil {
			return err
		}
	}
	return nil
}

// WriteCycle writes the next cycle.
func (i *Instrument) WriteCycle() error {
	i.recordError(WaitForClockTick(i.directory))
	i.cycle++
	cycleBytes := i.options.SizeBytes / int64(i.options.CycleCount)
	metricsBytes := cycleBytes / metricsShare
	for lane := range i.options.LaneCount {
		i.writeFile(formatBaseCallPath(lane, i.cycle), os.O_TRUNC, (cycleBytes-metricsBytes)/int64(i.options.LaneCount))
	}
	for tile := range i.options.ThumbnailCount {
		size := 1 + int64(i.content.Uint64()%maxThumbnailBytes)
		i.writeFile(formatThumbnailPath(tile, i.cycle), os.O_TRUNC, size)
	}
	i.writeFile(metricsPath, os.O_APPEND, metricsBytes)
	i.writeFile("Logs/run.log", os.O_APPEND, 100)
	i.rewriteHeader("RunInfo.xml")
	summaryPath := fmt.Sprintf("InterOp/C%d.1/Summary.bin", i.cycle)
	i.writeFile(summaryPath+".tmp", os.O_TRUNC, 2000)
	i.renameEntry(summaryPath+".tmp", summaryPath)
	i.writeFile("RunStatus.tmp", os.O_TRUNC, 400)
	i.renameEntry("RunStatus.tmp", "RunStatus.xml")
	i.recordError(os.RemoveAll(i.getFullPath(fmt.Sprintf("Scratch/C%d", i.cycle-1))))
	i.writeFile(fmt.Sprintf("Scratch/C%d/intensities.bin", i.cycle), os.O_TRUNC, 5000)
	if i.cycle%correctionInterval == 0 {
		i.correctCycle(i.cycle / 2)
	}
	return i.err
}

// Finish makes a change of each kind, and then creates the marker.
func (i *Instrument) Finish() error {
	i.recordError(WaitForClockTick(i.directory))
	if i.cycle > 0 {
		i.correctCycle(1)
		i.renameEntry("Logs", "CompletedLogs")
	}
	i.rewriteHeader(metricsPath)
	i.recordError(os.RemoveAll(i.getFullPath("Scratch")))
	i.recordError(os.Chmod(i.getFullPath("SampleSheet.csv"), 0o444))
	i.writeFile("RunCompletionStatus.xml", os.O_TRUNC, 700)
	i.writeFile(MarkerName, os.O_TRUNC, 0)
	return i.err
}

// WaitForClockTick returns once the file system of directory gives a write a later change time than any before.
// In simulated time, a reader's own wait for that takes no real time. It has no effect except on Linux.
func WaitForClockTick(directory string) error {
	var first localfile.State
	for runtime.GOOS == "linux" {
		err := os.Chown(directory, -1, -1)
		if err != nil {
			return err
		}
		state, err := localfile.ReadState(directory)
		if (err != nil) || (!first.IsZero() && state.IsInodeChangedSince(first)) {
			return err
		}
		first = state
	}
	return nil
}

func formatBaseCallPath(lane, cycle int) string {
	return fmt.Sprintf("Data/Intensities/BaseCalls/L%03d/C%d.1/L%03d_1.cbcl", lane+1, cycle, lane+1)
}

func formatThumbnailPath(tile, cycle int) string {
	return fmt.Sprintf("Thumbnail_Images/C%d.1/s_1_%d.jpg", cycle, 1101+tile)
}

func (i *Instrument) correctCycle(cycle int) {
	i.rewriteHeader(formatBaseCallPath(0, cycle))
	if i.options.ThumbnailCount > 0 {
		i.rewriteHeader(formatThumbnailPath(0, cycle))
	}
}

func (i *Instrument) getFullPath(localPath string) string {
	return filepath.Join(i.directory, filepath.FromSlash(localPath))
}

func (i *Instrument) recordError(err error) { i.err = cmp.Or(i.err, err) }

func (i *Instrument) renameEntry(oldPath, newPath string) {
	i.recordError(os.Rename(i.getFullPath(oldPath), i.getFullPath(newPath)))
}

// writeFile opens a file with flag, which is os.O_TRUNC, os.O_APPEND or 0, and writes size new bytes.
func (i *Instrument) writeFile(localPath string, flag int, size int64) {
	fullPath := i.getFullPath(localPath)
	i.recordError(os.MkdirAll(filepath.Dir(fullPath), 0o755))
	if i.err != nil {
		return
	}
	file, err := os.OpenFile(fullPath, os.O_WRONLY|os.O_CREATE|flag, 0o644)
	if err != nil {
		i.recordError(err)
		return
	}
	_, err = io.CopyN(file, i.content, size)
	i.writtenBytes += size
	i.recordError(errors.Join(err, file.Close()))
}

// rewriteHeader replaces the first bytes of a file in place, and restores its modification time.
func (i *Instrument) rewriteHeader(localPath string) {
	info, err := os.Stat(i.getFullPath(localPath))
	if err != nil {
		i.recordError(err)
		return
	}
	i.writeFile(localPath, 0, min(headerBytes, info.Size()))
	i.recordError(os.Chtimes(i.getFullPath(localPath), time.Time{}, info.ModTime()))
}
