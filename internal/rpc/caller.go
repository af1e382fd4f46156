package rpc

import (
	"net"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// GetCaller returns the origin of the call, which must not be modified: the connection's peer, unless that is a node
// and has named the client that it serves. named may be nil.
func (c *Call) GetCaller(named *protocol.Caller) *protocol.Caller {
	if (named != nil) && c.connection.isNode() {
		return named
	}
	return c.connection.caller
}

func newCaller(keyID string, address net.Addr) *protocol.Caller {
	host, _, err := net.SplitHostPort(address.String())
	if err != nil {
		host = address.String()
	}
	return &protocol.Caller{KeyId: keyID, Address: host}
}
