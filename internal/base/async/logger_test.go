package async

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newTextHandler(destination io.Writer) slog.Handler { return slog.NewTextHandler(destination, nil) }

func TestLoggerCountsTheLinesThatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount = 10_000
		reader, writer := io.Pipe()
		logger, closeLog := NewLogger(writer, newTextHandler)
		for range lineCount {
			logger.Info("line", "padding", strings.Repeat("x", 1000))
		}
		go func() {
			closeLog()
			writer.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Less(t, len(output), 3*maxQueuedLogBytes)
		totalCount := strings.Count(string(output), "msg=line ")
		for _, report := range strings.Split(string(output), "dropped_line_count=")[1:] {
			var droppedCount int
			_, err = fmt.Sscan(report, &droppedCount)
			require.NoError(t, err)
			totalCount += droppedCount
		}
		require.Equal(t, lineCount, totalCount)
	})
}

func TestBlockedDestinationDoesNotPreventClosing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer reader.Close()
		logger, closeLog := NewLogger(writer, newTextHandler)
		startTime := time.Now()
		logger.Info("line")
		closeLog()
		require.Equal(t, logFlushTimeout, time.Since(startTime))
	})
}
