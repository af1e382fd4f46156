package digest

import (
	"hash"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

const (
	// inlineBytes are hashed on the writer's goroutine, so a small body starts no goroutine.
	inlineBytes = 256 << 10
	blockBytes  = 256 << 10
	// queueLength bounds the blocks that wait for the first hash, which should be the slowest.
	queueLength = 8
)

// Pipeline feeds one stream to several hashes. Past inlineBytes, each hash runs
// on its own goroutine, concurrently with the others and with the writer.
type Pipeline struct {
	// Slots is a semaphore that pipelines share. One that gets no slot stays on the writer's goroutine.
	Slots chan struct{}

	hashes       []hash.Hash
	writtenBytes int64
	block        *buffer.Buffer // partly filled
	queue        chan *buffer.Buffer
	workers      sync.WaitGroup
}

// Add registers and returns a hash. It must precede the first Write.
func (p *Pipeline) Add(added hash.Hash) hash.Hash {
	p.hashes = append(p.hashes, added)
	return added
}

// Write feeds data to every hash. It does not retain data.
func (p *Pipeline) Write(data []byte) {
	p.writtenBytes += int64(len(data))
	if p.writtenBytes > inlineBytes && p.queue == nil {
		select {
		case p.Slots <- struct{}{}:
			p.startWorkers()
		default:
		}
	}
	if p.queue == nil {
		for _, each := range p.hashes {
			each.Write(data)
		}
		return
	}
	for len(data) > 0 {
		if p.block == nil {
			p.block = buffer.Get(blockBytes)
			p.block.Bytes = p.block.Bytes[:0]
		}
		count := min(len(data), blockBytes-len(p.block.Bytes))
		p.block.Bytes = append(p.block.Bytes, data[:count]...)
		data = data[count:]
		if len(p.block.Bytes) == blockBytes {
			p.queue <- p.block
			p.block = nil
		}
	}
}

// startWorkers chains one goroutine per hash, and a last one that releases the blocks.
func (p *Pipeline) startWorkers() {
	p.queue = make(chan *buffer.Buffer, queueLength)
	tail := p.queue
	for _, each := range p.hashes {
		input := tail
		output := make(chan *buffer.Buffer, 1)
		p.workers.Go(func() {
			defer close(output)
			for block := range input {
				each.Write(block.Bytes)
				output <- block
			}
		})
		tail = output
	}
	p.workers.Go(func() {
		for block := range tail {
			block.Release()
		}
	})
}

// Close waits until the hashes hold every written byte. It may be repeated, but no Write may follow.
func (p *Pipeline) Close() {
	if p.queue == nil {
		return
	}
	if p.block != nil {
		p.queue <- p.block
	}
	close(p.queue)
	p.workers.Wait()
	p.block = nil
	p.queue = nil
	<-p.Slots
}
