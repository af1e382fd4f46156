package objectio

// StartMapFetch begins to connect and to fetch the cluster map, so that both overlap the caller's local work.
func (c *Client) StartMapFetch() { c.router.View() }

// PreconnectForWrites dials the servers that a write of objectCount objects with totalBytes will probably need first,
// so that those handshakes overlap its first requests. It does not block. The write reports any failure.
func (c *Client) PreconnectForWrites(objectCount int, totalBytes int64) {
	go func() {
		ctx, cancel := c.LimitStep(c.lifetime)
		defer cancel()
		_, err := c.router.WaitForView(ctx, 0)
		if err == nil {
			c.router.PreconnectLeaders(objectCount)
			c.transfer.PreconnectForWrites(objectCount, totalBytes)
		}
	}()
}
