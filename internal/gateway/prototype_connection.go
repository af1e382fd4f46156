package gateway

import (
	"os"
	"time"
)

// isLeanPrototype drops all deadlines and the disconnect check, to bound what cheaper ones could gain within
// http.Server. See journal/gateway-cpu.md.
var isLeanPrototype = os.Getenv("CPSTORE_GATEWAY_PROTOTYPE") == "lean"

func (c *framingConnection) SetReadDeadline(deadline time.Time) error {
	if isLeanPrototype {
		return nil
	}
	return c.halfCloser.SetReadDeadline(deadline)
}

func (c *framingConnection) SetWriteDeadline(deadline time.Time) error {
	if isLeanPrototype {
		return nil
	}
	return c.halfCloser.SetWriteDeadline(deadline)
}
