package rpc

// GetQueueKeyID returns the access key under which the call waits in a fair queue: the caller's, unless a gateway
// has named the clientKeyID that it serves. Only nodes are trusted with that.
func (c *Call) GetQueueKeyID(clientKeyID string) string {
	if (clientKeyID != "") && c.connection.isNode() {
		return clientKeyID
	}
	return c.KeyID()
}
