package http1

import (
	"errors"
	"io"
	"math"
	"os"
	"sync"
	"time"
)

const (
	// maxDrainedBytes of a body that the handler did not read are discarded to keep the connection.
	maxDrainedBytes = 256 << 10
	// watchDelay is the time after the end of a request at which its connection begins to be watched.
	watchDelay = 100 * time.Millisecond
)

// requestBody sends 100 Continue at the first read, and starts the disconnectWatcher after the last.
type requestBody struct {
	connection    *connection
	source        io.Reader
	isContinueDue bool
	// err ends the body: source is not read once it is set.
	err error
}

func (b *requestBody) Read(destination []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	b.sendContinue()
	count, err := b.source.Read(destination)
	if err != nil {
		b.setEnd(err)
	}
	return count, err
}

func (b *requestBody) Close() error { return nil }

func (b *requestBody) sendContinue() {
	if b.isContinueDue {
		b.isContinueDue = false
		_ = b.connection.writePieces([]byte("HTTP/1.1 100 Continue\r\n\r\n"), nil) // The next read or write fails too.
	}
}

func (b *requestBody) setEnd(err error) {
	if b.err = err; b.isComplete() {
		b.connection.watcher.start()
	} else if failure := b.connection.source.err; failure != nil && !errors.Is(failure, os.ErrDeadlineExceeded) {
		b.connection.cancel()
	}
}

func (b *requestBody) isComplete() bool { return b.err == io.EOF } //nolint:errorlint // A wrapped io.EOF is a failure.

// discardRemainder ends the body, and reports whether the stream is at the next request.
func (b *requestBody) discardRemainder(declaredBytes int64) bool {
	if c := b.connection; b.err == nil && !b.isContinueDue && declaredBytes <= maxDrainedBytes {
		c.source.setLimits(0, time.Now().Add(c.server.limits.ReadTimeout), maxDrainedBytes)
		_, _ = io.Copy(io.Discard, b)
	}
	if b.err == nil {
		b.err = errors.New("the request body was read after the response began")
	}
	return b.isComplete()
}

// disconnectWatcher cancels the connection's context if the client leaves while a handler runs.
// Between start and stop it owns the connection's reader.
type disconnectWatcher struct {
	connection *connection
	timer      *time.Timer
	isStarted  bool
	// done receives one value from each run of watch.
	done chan struct{}

	// mutex orders the deadline that watch clears and the one that stop sets.
	mutex      sync.Mutex
	isStopping bool
}

func (w *disconnectWatcher) start() {
	w.isStarted = true
	w.connection.source.setLimits(0, time.Time{}, math.MaxInt)
	if w.timer == nil {
		w.done = make(chan struct{}, 1)
		w.timer = time.AfterFunc(watchDelay, w.watch)
	} else {
		w.timer.Reset(watchDelay)
	}
}

func (w *disconnectWatcher) watch() {
	c := w.connection
	w.mutex.Lock()
	if !w.isStopping {
		_ = c.socket.SetReadDeadline(time.Time{})
	}
	w.mutex.Unlock()
	if _, err := c.reader.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.cancel()
	}
	w.done <- struct{}{}
}

func (w *disconnectWatcher) stop() {
	isWatching := w.isStarted && !w.timer.Stop()
	if w.isStarted = false; !isWatching {
		return
	}
	w.mutex.Lock()
	w.isStopping = true
	_ = w.connection.socket.SetReadDeadline(time.Unix(1, 0))
	w.mutex.Unlock()
	<-w.done
	w.isStopping = false
}
