package rpc

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"
)

// FileRange is a payload that goes from the page cache to the socket without a copy.
// Reading it must not wait for a device, since that would stall the connection.
type FileRange struct {
	Descriptor     int
	Offset, Length int64
	// Release is called once, when the range has been sent or dropped.
	Release func()
}

// CanSendFile reports whether the connection is plain TCP, which ReplyFile requires.
func (c *Call) CanSendFile() bool { return c.connection.sender.isDirect() }

// ReplyFile is ReplyPayload for a non-empty range of a file, whose ownership passes
// to the server. If the file cannot be read, the connection closes.
func (c *Call) ReplyFile(message Message, payload *FileRange) {
	c.reply.file = payload
	c.answer(kindReply, message, nil)
}

// sendFileNow sends as much of payload as the kernel accepts without blocking, and advances it.
func (s *socket) sendFileNow(payload *FileRange) (err error) {
	writeErr := s.rawConn.Write(func(fd uintptr) bool {
		var count int
		count, err = unix.Sendfile(int(fd), payload.Descriptor, &payload.Offset, int(payload.Length))
		switch {
		case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
			err = nil
		case err == nil && count == 0:
			err = io.ErrUnexpectedEOF
		case err == nil:
			payload.Length -= int64(count)
		}
		return true
	})
	if writeErr != nil {
		return writeErr
	}
	return err
}
