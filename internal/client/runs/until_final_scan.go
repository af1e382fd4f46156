package runs

import (
	"context"
	"fmt"
	"io/fs"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// A marker shows that the directory is final only if it was written last. A program that copies a finished run writes
// it at any time. After evidence of that, the directory must also stay unchanged for a period, and have no open writer.
const (
	// copiedMarkerQuietPeriod applies if the marker's change time exceeds its modification time by minCopiedMarkerAge.
	copiedMarkerQuietPeriod = 30 * time.Second
	minCopiedMarkerAge      = 100 * time.Millisecond
	// lateChangeQuietPeriod applies if a file has changed after the marker.
	lateChangeQuietPeriod = 10 * time.Second
)

// scanFinalDirectory sets f.scan to a scan that began after the marker, and after the end of any writer that it knows.
func (f *follower) scanFinalDirectory(ctx context.Context) error {
	isWriterActive := false
	for isFirst := true; ; isFirst = false {
		// The earlier scans need not stay in memory beside the final one.
		f.stager.scan, f.scan, f.manifest, f.isStored = nil, nil, Manifest{}, false
		startTime := time.Now()
		scan, marker, err := f.scanWithMarker(ctx)
		if err != nil {
			return err
		}
		interval := max(minScanInterval, 2*time.Since(startTime))
		f.scan, f.markerID = scan, f.computeMarkerID(marker)
		hasChanges := f.setScan(scan)
		delay := f.computeQuietDelay(marker)
		if delay <= 0 {
			return nil
		}
		// A directory that no longer changes may already be published, and then needs no upload.
		isWriterActive = isWriterActive || (hasChanges && !isFirst)
		if isWriterActive {
			err = f.stageScan(ctx, scan)
		}
		if !hasChanges {
			interval = max(interval, min(delay, maxScanInterval))
		}
		if err == nil {
			err = objectio.ConvertLocalError(ctx, async.Sleep(ctx, interval))
		}
		if err != nil {
			return err
		}
	}
}

// markerTimes are by the clock of the file system.
type markerTimes struct{ modifiedAt, changedAt time.Time }

// scanWithMarker fails unless the run's directory has its marker after the scan, which verifyDirectory confirms.
func (f *follower) scanWithMarker(ctx context.Context) (*directoryScan, markerTimes, error) {
	scan, scanErr := f.local.scanDirectory(ctx)
	markerPath, info, err := f.marker.confirmMarker(ctx)
	if err == nil {
		err = scanErr
	}
	if err == nil {
		// The directory has its marker, so it is not an empty mount point.
		_, err = f.continuity.checkScan(&f.stager.tracker, scan)
	}
	if err == nil {
		err = scan.settleStates(ctx)
	}
	if err != nil {
		return nil, markerTimes{}, err
	}
	return scan, readMarkerTimes(f.local.getFullPath(markerPath), info), nil
}

// readMarkerTimes takes the result of Lstat. Without a readable file, the modification time stands for both.
func readMarkerTimes(fullPath string, info fs.FileInfo) markerTimes {
	if info.Mode().IsRegular() {
		state, err := localfile.ReadState(fullPath)
		if err == nil {
			return markerTimes{modifiedAt: state.ModifiedAt, changedAt: state.GetChangeTime()}
		}
	}
	return markerTimes{modifiedAt: info.ModTime(), changedAt: info.ModTime()}
}

// computeQuietDelay updates f.quietPeriod from f.scan, and returns the least time until a scan can be final.
func (f *follower) computeQuietDelay(marker markerTimes) time.Duration {
	latestChange, hasLocalClock := marker.changedAt, true
	for _, state := range f.scan.states {
		hasLocalClock = hasLocalClock && state.HasLocalClock()
		if !state.IsZero() && state.GetChangeTime().After(latestChange) {
			latestChange = state.GetChangeTime()
		}
	}
	switch {
	case marker.changedAt.Sub(marker.modifiedAt) >= minCopiedMarkerAge:
		f.quietPeriod = copiedMarkerQuietPeriod
	case latestChange.After(marker.changedAt):
		f.quietPeriod = max(f.quietPeriod, lateChangeQuietPeriod)
	case f.quietPeriod == 0:
		return 0
	}
	quietDuration := time.Since(f.changedAt)
	if hasLocalClock {
		quietDuration = max(quietDuration, time.Since(latestChange))
	}
	if quietDuration < f.quietPeriod {
		f.reportWarning(fmt.Errorf("the marker was copied, or was not the last change; "+
			"waiting until the directory is unchanged for %s", f.quietPeriod))
		return f.quietPeriod - quietDuration
	}
	openPath := localfile.FindOpenFile(f.local.directory, func(localPath string) bool {
		return !f.scan.getState(localPath).IsZero()
	})
	if openPath == "" {
		return 0
	}
	// The writer may continue with another file.
	f.changedAt = time.Now()
	f.reportWarning(fmt.Errorf("the marker was not the last change; waiting until %q is closed", openPath))
	return maxScanInterval
}
