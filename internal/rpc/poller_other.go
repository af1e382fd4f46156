//go:build !linux

package rpc

import (
	"errors"
	"syscall"
)

// poller accepts no socket on this system, so each has a goroutine.
type poller struct{ hasRescue bool }

func (*poller) registerReader(syscall.RawConn, *polledReader) (unregister func(), err error) {
	return nil, errors.ErrUnsupported
}
