package async

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes bounds the lines that wait for a blocked destination. Later lines are dropped.
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout keeps a blocked destination from preventing an exit.
	logFlushTimeout = time.Second
)

// NewLogger returns a logger whose calls never wait for destination. If it must drop lines, it logs their number
// once destination accepts writes again. newHandler's result must write each line with one call.
// closeLog writes the queued lines, and must be called once.
func NewLogger(destination io.Writer, newHandler func(io.Writer) slog.Handler) (logger *slog.Logger, closeLog func()) {
	queue := &logQueue{changed: make(chan struct{}, 1)}
	closing := make(chan struct{})
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		directLogger := slog.New(newHandler(destination))
		for isOpen := true; isOpen; {
			select {
			case <-queue.changed:
			case <-closing:
				isOpen = false
			}
			lines, droppedCount := queue.takeLines()
			if len(lines) > 0 {
				_, _ = destination.Write(lines) // There is no other destination for this error.
			}
			if droppedCount > 0 {
				directLogger.Error("the log's destination was blocked", "dropped_line_count", droppedCount)
			}
		}
	}()
	return slog.New(newHandler(queue)), func() {
		close(closing)
		select {
		case <-closed:
		case <-time.After(logFlushTimeout):
		}
	}
}

type logQueue struct {
	changed chan struct{}

	mutex        sync.Mutex
	lines        []byte
	droppedCount int
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	if len(q.lines) < maxQueuedLogBytes {
		q.lines = append(q.lines, line...)
	} else {
		q.droppedCount++
	}
	q.mutex.Unlock()
	Notify(q.changed)
	return len(line), nil
}

func (q *logQueue) takeLines() (lines []byte, droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lines = q.lines
	droppedCount = q.droppedCount
	q.lines = nil
	q.droppedCount = 0
	return lines, droppedCount
}
