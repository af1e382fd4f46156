package rpc

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// admitDerivedKey follows the verification of the client's secret. It closes the connection when the key expires,
// which also ends its long polls.
func (c *serverConnection) admitDerivedKey() error {
	if !protocol.IsDerivedKeyID(c.keyID) {
		return nil
	}
	admit := c.server.options.AdmitDerivedKey
	if admit == nil {
		return newRefusal("this server accepts no derived keys")
	}
	remainingLifetime, err := admit(c.keyID)
	if err != nil {
		return err
	}
	timer := time.AfterFunc(remainingLifetime, c.close)
	context.AfterFunc(c.ctx, func() { timer.Stop() })
	return nil
}
