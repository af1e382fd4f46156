package gateway

import (
	"cmp"
	"io"
	"net/http"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// responseBody delays the status until the first verified bytes exist, so that
// an unreadable object gets an error response.
type responseBody struct {
	response *responseWriter
	ticket   *admissionTicket
	grants   keyGrants
	socket   *batchingConnection
	selection
	writtenBytes int64
	// admittedBytes is the offset up to which the scheduler has admitted a large transfer.
	admittedBytes int64
}

// contentRange names the bytes of a small response. Each request has looked its version up itself, so sharing them
// changes no answer. It includes the access key, so that no request waits in the queue of another key.
type contentRange struct {
	keyID, bucket, key string
	version            uint64
	// A bucket that is created again, or a recovered shard, may repeat a version.
	writeID        objectio.WriteID
	checksum       objectio.Checksum
	offset, length int64
}

// sendBody sends the status and the selected bytes of info's version, which source delivers.
func (c *call) sendBody(source io.WriterTo, info *objectio.ObjectInfo, selected selection) error {
	body := &responseBody{
		response: c.response, ticket: &c.ticket, grants: c.grants,
		socket: getConnection(c.request).socket, selection: selected,
	}
	if isLargeTransfer(selected.length) {
		body.admitNextBlock()
		_, err := source.WriteTo(body)
		return cmp.Or(err, body.flushBatch())
	}
	name := contentRange{
		keyID: c.authorization.AccessKey, bucket: c.bucket, key: c.key,
		offset: selected.offset, length: selected.length,
		version: info.Version, writeID: info.WriteID, checksum: info.Checksum,
	}
	err := c.smallReads.CopyBytes(c.ctx, name, int(selected.length), body, source)
	return cmp.Or(err, body.flushBatch())
}

// admitNextBlock precedes the source's read of a block, so that the scheduler also paces the reads of fragments.
func (b *responseBody) admitNextBlock() {
	if isLargeTransfer(b.length) && (b.admittedBytes <= b.writtenBytes) && (b.writtenBytes < b.length) {
		byteCount := min(b.length-b.admittedBytes, writeBlockBytes)
		b.ticket.admitBlock(int(byteCount))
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
	err := b.grants.checkRevocation()
	if err != nil {
		return err
	}
	if b.response.status == 0 {
		b.response.writeStatus(b.status)
	}
	b.writtenBytes += int64(len(block))
	b.socket.startBatch()
	_, err = b.response.Write(block)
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
	err := http.NewResponseController(b.response.ResponseWriter).Flush()
	return cmp.Or(err, b.socket.endBatch())
}
