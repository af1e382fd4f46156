package gateway

import (
	"cmp"
	"io"
	"net/http"
	"slices"
)

// responseBody delays the status until the first verified bytes exist, so that
// an unreadable object gets an error response.
type responseBody struct {
	call   *call
	socket *batchingConnection
	selection
	writtenBytes int64
	// admittedBytes is the offset up to which the scheduler has admitted a large transfer.
	admittedBytes int64
}

// sendBody sends the status and the bytes of selected, which source delivers.
func (c *call) sendBody(source io.WriterTo, selected selection) error {
	body := &responseBody{call: c, socket: getConnection(c.request).socket, selection: selected}
	body.admitNextBlock()
	_, err := source.WriteTo(body)
	return cmp.Or(err, body.flushBatch())
}

// admitNextBlock precedes the source's read of a block, so that the scheduler also paces the reads of fragments.
func (b *responseBody) admitNextBlock() {
	if isLargeTransfer(b.length) && (b.admittedBytes <= b.writtenBytes) && (b.writtenBytes < b.length) {
		byteCount := min(b.length-b.admittedBytes, writeBlockBytes)
		b.call.admitBlock(int(byteCount))
		b.admittedBytes += byteCount
	}
}

func (b *responseBody) Write(data []byte) (int, error) {
	totalCount := 0
	for block := range slices.Chunk(data, writeBlockBytes) {
		err := b.writeBlock(block)
		if err != nil {
			return totalCount, err
		}
		totalCount += len(block)
		b.admitNextBlock()
	}
	return totalCount, nil
}

func (b *responseBody) writeBlock(block []byte) error {
	err := b.call.checkRevocation()
	if err != nil {
		return err
	}
	if b.call.status == 0 {
		b.call.writeHeader(b.status)
	}
	b.writtenBytes += int64(len(block))
	b.socket.startBatch()
	_, err = b.call.response.Write(block)
	// A large body's next block may have to wait for storage servers.
	if (err == nil) && isLargeTransfer(b.length) {
		return b.flushBatch()
	}
	return err
}

func (b *responseBody) flushBatch() error {
	if !b.socket.isBatching.Load() {
		return nil
	}
	err := http.NewResponseController(b.call.response.ResponseWriter).Flush()
	return cmp.Or(err, b.socket.endBatch())
}
