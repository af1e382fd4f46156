package rpc

// SendProvisional sends message to the caller's Request.OnProvisional. It may be called once, before the call is
// answered, and only if the request asked for it.
// The message is a hint, and is dropped if the connection has a backlog of replies.
func (c *Call) SendProvisional(message Message) { c.sendProvisional(message, flushAsync) }

// SendPartialReply is SendProvisional for a call that stays open, and may be repeated. The caller receives the
// messages in order and before the answer, unless the call fails. It refuses a large message.
func (c *Call) SendPartialReply(message Message) (isSent bool) {
	return (message.SizeVT() <= smallReplyBytes) && c.sendProvisional(message, flushInline)
}

func (c *Call) sendProvisional(message Message, mode flushMode) (isSent bool) {
	if c.isOneWay || (c.connection.sender.queuedBytes.Load() > maxInlineBytes) {
		return false
	}
	f := new(frame)
	err := f.encode(prefix{kind: kindProvisional, callID: c.id}, message, nil, true)
	if err != nil {
		return false
	}
	c.connection.send(f, mode)
	return true
}

// deliverProvisional ignores a message for a call that has ended.
func (c *clientConnection) deliverProvisional(callID uint64, message []byte) {
	c.mutex.Lock()
	pending := c.calls[callID]
	c.mutex.Unlock()
	if pending != nil && pending.onProvisional != nil {
		pending.onProvisional(message)
	}
}
