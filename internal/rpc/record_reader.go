package rpc

import "encoding/binary"

const recordHeaderBytes = 5

// recordReader ends each Read at the end of a TLS record's header or body. crypto/tls never shrinks its
// input buffer, and grows it to two records whenever it has read ahead; this keeps it at one.
type recordReader struct {
	*socket
	header          [recordHeaderBytes]byte
	headerReadCount int
	remainingBytes  int
}

func (r *recordReader) Read(target []byte) (int, error) {
	if r.remainingBytes > 0 {
		readCount, err := r.socket.Read(target[:min(len(target), r.remainingBytes)])
		r.remainingBytes -= readCount
		return readCount, err
	}
	readCount, err := r.socket.Read(target[:min(len(target), recordHeaderBytes-r.headerReadCount)])
	r.headerReadCount += copy(r.header[r.headerReadCount:], target[:readCount])
	if r.headerReadCount == recordHeaderBytes {
		r.headerReadCount, r.remainingBytes = 0, int(binary.BigEndian.Uint16(r.header[3:]))
	}
	return readCount, err
}
