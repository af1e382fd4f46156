package rpc

// FileRange is a payload that goes from the page cache to the socket: on plain TCP without a copy, and under TLS
// one segment at a time, which stays in the processor's cache.
// Reading it must not wait for a device, since that would stall the connection.
type FileRange struct {
	Descriptor     int
	Offset, Length int64
	// Release is called once, when the range has been sent or dropped.
	Release func()
}

// CanSendFile reports whether the connection is plain TCP or has detached payloads, which ReplyFile requires.
func (c *Call) CanSendFile() bool {
	s := c.connection.sender
	return s.isDirect() || ((s.socket.rawConn != nil) && (s.payloadCipher != nil))
}

// ReplyFile is ReplyPayload for a non-empty range of a file, whose ownership passes
// to the server. If the file cannot be read, the connection closes.
func (c *Call) ReplyFile(message Message, payload *FileRange) {
	c.reply.file = payload
	c.answer(kindReply, message, nil)
}
