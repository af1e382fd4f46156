package rpc

// ServerStats is a snapshot of a Server's counters and gauges.
type ServerStats struct {
	// Requests refused for memory, and dropped after the caller's timeout.
	OverloadCount, ExpiryCount int64
	HandshakeFailureCount      int64
	// Memory charged to unanswered requests and to queued replies.
	RequestBytes, ReplyBytes int64
	ConnectionCount          int64
}

// GetStats returns the server's current statistics.
func (s *Server) GetStats() ServerStats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return ServerStats{
		OverloadCount:         s.overloadCount.Load(),
		ExpiryCount:           s.expiryCount.Load(),
		HandshakeFailureCount: s.handshakeFailureCount.Load(),
		RequestBytes:          s.requestBytes.Load() + s.nodeRequestBytes.Load() + s.longPollBytes.Load(),
		ReplyBytes:            s.replyBytes.Load(),
		ConnectionCount:       int64(len(s.connections)),
	}
}
