package rpc

import "github.com/curlew-genomics/cpstore/internal/protocol"

// SendProvisional sends message to the caller's Request.OnProvisional. It may be called once, before the call is
// answered, and only if the request asked for it.
// The message is a hint, and is dropped if the connection has a backlog of replies.
func (c *Call) SendProvisional(message Message) {
	if !c.hasReplyBacklog() {
		c.sendProvisional(0, message, flushAsync)
	}
}

// SendPartialReply is SendProvisional for a call that stays open, and may be repeated. The caller receives the
// messages in order and before the answer, unless the call fails. It refuses a large message.
func (c *Call) SendPartialReply(message Message) (isSent bool) {
	return (message.SizeVT() <= smallReplyBytes) && !c.hasReplyBacklog() && c.sendProvisional(0, message, flushInline)
}

func (c *Call) hasReplyBacklog() bool { return c.connection.sender.queuedBytes.Load() > maxInlineBytes }

func (c *Call) sendProvisional(method protocol.Method, message Message, mode flushMode) (isSent bool) {
	if c.isOneWay {
		return false
	}
	f := new(frame)
	err := f.encode(prefix{kind: kindProvisional, method: method, callID: c.id}, message, nil, true)
	if err != nil {
		return false
	}
	c.connection.send(f, mode)
	return true
}

// deliverProvisional ignores a message for a call that has ended.
func (c *clientConnection) deliverProvisional(p prefix, message []byte) {
	c.mutex.Lock()
	pending := c.calls[p.callID]
	if pending != nil {
		pending.linkWait.restart()
	}
	c.mutex.Unlock()
	switch {
	case pending == nil:
	case p.method == protocol.Method_REPORT_PROGRESS:
		if pending.onProgress != nil {
			pending.onProgress()
		}
	case pending.onProvisional != nil:
		pending.onProvisional(message)
	}
}
