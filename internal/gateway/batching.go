package gateway

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

const (
	// batchBytes holds a response of 128 KiB with its header and the overhead of TLS.
	batchBytes = 160 << 10
	// maxBatchedWriteBytes is the size above which a copy costs more than the system call that it saves.
	maxBatchedWriteBytes = 64 << 10
)

// batchingConnection joins writes below TLS. net/http sends the first 4 KiB of a response, each later write and
// each TLS record with its own system call, and each of those wakes the client.
type batchingConnection struct {
	halfCloser
	// isBatching is true from startBatch until endBatch returns.
	isBatching atomic.Bool

	// mutex orders the writes. TLS may also write during a read, to answer a key update.
	mutex sync.Mutex
	// batch is nil unless it holds unsent bytes.
	batch *buffer.Buffer
}

func (c *batchingConnection) NetConn() net.Conn { return c.halfCloser }

// startBatch lets Write keep data until endBatch. It is idempotent.
func (c *batchingConnection) startBatch() { c.isBatching.Store(true) }

// endBatch sends the data that Write has kept. It is idempotent.
func (c *batchingConnection) endBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.isBatching.Store(false)
	return c.sendBatchLocked()
}

func (c *batchingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isDirect := !c.isBatching.Load() || (len(data) > maxBatchedWriteBytes)
	if isDirect || (len(c.batch.GetBytes())+len(data) > batchBytes) {
		err := c.sendBatchLocked()
		if err != nil {
			return 0, err
		}
	}
	if isDirect {
		return c.halfCloser.Write(data)
	}
	if c.batch == nil {
		c.batch = buffer.Get(batchBytes)
		c.batch.Bytes = c.batch.Bytes[:0]
	}
	c.batch.Bytes = append(c.batch.Bytes, data...)
	return len(data), nil
}

// sendBatchLocked closes the connection after a failure, because net/http counts the lost bytes as sent.
func (c *batchingConnection) sendBatchLocked() error {
	if c.batch == nil {
		return nil
	}
	_, err := c.halfCloser.Write(c.batch.Bytes)
	c.batch.Release()
	c.batch = nil
	if err != nil {
		_ = c.Close()
	}
	return err
}
