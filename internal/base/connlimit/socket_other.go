//go:build !linux

package connlimit

import "context"

// LimitUnsentBytes does nothing.
func LimitUnsentBytes(context.Context, int) {}

// HasPeerClosed returns false, since only Linux has POLLRDHUP.
func HasPeerClosed(context.Context) bool { return false }
