package rpc

import "github.com/curlew-genomics/cpstore/internal/protocol"

// BeginLongPoll moves the charge of a call that is about to wait for an event to a separate budget, so that waiting
// calls cannot make the server refuse others. Without room in that budget it returns OVERLOADED, with which the caller
// must answer. It is idempotent, and must not run concurrently with the answer.
func (c *Call) BeginLongPoll() error {
	connection := c.connection
	server := connection.server
	if c.budget == &server.longPollBytes {
		return nil
	}
	if !server.hasRoom(connection.longPollBytes.Load(), server.longPollBytes.Load(), c.costBytes) {
		server.overloadCount.Add(1)
		return protocol.Errorf(protocol.Code_OVERLOADED,
			"server is overloaded: long polls hold %d bytes, %d of them on this connection",
			server.longPollBytes.Load(), connection.longPollBytes.Load())
	}
	c.addCharge(-c.costBytes)
	c.budget = &server.longPollBytes
	c.addCharge(c.costBytes)
	return nil
}

// addCharge adds to the call's budget, and to its connection's use of that budget.
func (c *Call) addCharge(byteCount int64) {
	c.budget.Add(byteCount)
	if c.budget == &c.connection.server.longPollBytes {
		c.connection.longPollBytes.Add(byteCount)
	} else {
		c.connection.requestBytes.Add(byteCount)
	}
}

// GetChargedBytes returns the memory that the request is charged until its answer.
func (c *Call) GetChargedBytes() int64 { return c.costBytes }
