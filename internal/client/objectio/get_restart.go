package objectio

import (
	"context"
	"errors"
	"io"
)

// maxGetRestarts bounds the restarts of one get. Each follows a whole read lease without progress.
const maxGetRestarts = 2

// GetTo writes one version of an object, or a range of it, to writer, and returns writer's errors unchanged.
// If the read lease expires before the first byte, it restarts on the current version, unless IfVersion is set.
func (c *Client) GetTo(
	ctx context.Context, bucket, key string, writer io.Writer, options GetOptions,
) (ObjectInfo, error) {
	get, err := c.startGet(ctx, bucket, key, options)
	if err != nil {
		return ObjectInfo{}, err
	}
	defer get.closeReader()
	_, err = get.WriteTo(progressWriter{writer, options.Progress})
	if err != nil {
		return ObjectInfo{}, err
	}
	return get.reader.Info(), nil
}

// restartableGet is one get operation, which may use several Readers in turn.
//
// A restart is safe only while the application has observed nothing of the old version: the result is then that of
// a get that was called later. So WriteTo must not be used once the application has received reader or its Info.
type restartableGet struct {
	client      *Client
	ctx         context.Context
	bucket, key string
	options     GetOptions
	traced      *tracedOperation
	reader      *Reader
}

func (c *Client) startGet(ctx context.Context, bucket, key string, options GetOptions) (restartableGet, error) {
	ctx, traced := c.startOperation(ctx, "get", bucket, key)
	get := restartableGet{client: c, ctx: ctx, bucket: bucket, key: key, options: options, traced: traced}
	err := get.openCurrentVersion()
	return get, err
}

// openCurrentVersion replaces reader. A failure ends the traced operation.
func (g *restartableGet) openCurrentVersion() error {
	c := g.client
	err := c.RunWithKey(g.ctx, "get", g.bucket, g.key, func(t Target) error {
		c.transfer.PreconnectServers()
		fetch := &provisionalFetch{client: c, ctx: g.ctx}
		reader, err := c.openReader(g.ctx, t, g.options, fetch, g.traced)
		if err != nil || reader.isInline {
			fetch.stop()
		}
		if err == nil {
			g.reader = reader
		}
		return err
	})
	if err != nil {
		c.endOperation(g.traced, err)
	}
	return err
}

// WriteTo implements io.WriterTo.
func (g *restartableGet) WriteTo(writer io.Writer) (int64, error) {
	for restartCount := 0; ; restartCount++ {
		output := writer
		if g.options.OnStart != nil {
			_, length := g.reader.Range()
			output = &startNotifier{writer: writer, onStart: g.options.OnStart, length: length}
		}
		writtenCount, err := g.reader.WriteTo(output)
		// err may be writer's own error, so the test is on the stream's.
		hasExpired := errors.Is(g.reader.stream.err, ErrReadLeaseExpired)
		isPinned := (writtenCount > 0) || (g.options.IfVersion != 0)
		if !hasExpired || isPinned || (restartCount == maxGetRestarts) {
			return writtenCount, err
		}
		wasOpen := g.reader.closeForRestart()
		if !wasOpen {
			return 0, err
		}
		err = g.openCurrentVersion()
		if err != nil {
			return 0, err
		}
	}
}

func (g *restartableGet) closeReader() { _ = g.reader.Close() }

// startNotifier calls onStart with length before the first write.
type startNotifier struct {
	writer  io.Writer
	onStart func(length int64)
	length  int64
}

func (n *startNotifier) Write(data []byte) (int, error) {
	if n.onStart != nil {
		n.onStart(n.length)
		n.onStart = nil
	}
	return n.writer.Write(data)
}
