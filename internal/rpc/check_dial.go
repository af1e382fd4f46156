package rpc

import "context"

// CheckDial opens and closes a connection to address, without a handshake. An established connection does not show
// that the address accepts new ones. A failure with a cause on this machine matches ErrLocalResource.
func (p *Pool) CheckDial(ctx context.Context, address string) error {
	conn, err := dialWithEviction(ctx, p.options.Network, address)
	if err != nil {
		return err
	}
	return conn.Close()
}
