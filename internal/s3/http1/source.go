package http1

import (
	"bytes"
	"io"
	"net"
	"time"
)

// limitedSource sets the deadline only when a read reaches the stream, so a request that arrives in one piece costs one.
type limitedSource struct {
	stream net.Conn
	// timeout applies to each read, and deadline to all. Without either, the stream keeps its own deadline.
	timeout        time.Duration
	deadline       time.Time
	remainingBytes int
	// remainingLines is 0 while lines are not limited.
	remainingLines int
	// err is the stream's last result.
	err error
}

func (s *limitedSource) setLimits(timeout time.Duration, deadline time.Time, byteCount int) {
	*s = limitedSource{stream: s.stream, timeout: timeout, deadline: deadline, remainingBytes: byteCount}
}

// limitLines refuses further reads after lineCount lines, of which the first are in received.
func (s *limitedSource) limitLines(lineCount int, received []byte) {
	if s.remainingLines = lineCount - bytes.Count(received, []byte("\n")); s.remainingLines <= 0 {
		s.remainingBytes = 0
	}
}

func (s *limitedSource) Read(destination []byte) (count int, err error) {
	if s.remainingBytes == 0 {
		return 0, io.ErrUnexpectedEOF
	}
	if s.timeout > 0 {
		s.deadline = time.Now().Add(s.timeout)
	}
	if !s.deadline.IsZero() {
		_ = s.stream.SetReadDeadline(s.deadline) // It fails only if the read does.
	}
	count, s.err = s.stream.Read(destination[:min(len(destination), s.remainingBytes)])
	if s.remainingBytes -= count; s.remainingLines > 0 {
		s.limitLines(s.remainingLines, destination[:count])
	}
	return count, s.err
}
