package rpc

// announcementCallID marks a reply that belongs to no call.
const announcementCallID = 0

// Announce sends message to PoolOptions.OnAnnouncement of every connected client. The message is a hint,
// and is dropped for a connection that has a backlog of replies.
func (s *Server) Announce(message Message) {
	for c := range s.listConnections() {
		if c.hasMadeCall.Load() && (c.sender.queuedBytes.Load() <= maxInlineBytes) {
			c.send(newControlFrame(kindReply, message), flushInline)
		}
	}
}

func (c *clientConnection) deliverAnnouncement(message []byte) {
	onAnnouncement := c.peer.pool.options.OnAnnouncement
	if onAnnouncement != nil {
		onAnnouncement(c.peer.address, message)
	}
}
