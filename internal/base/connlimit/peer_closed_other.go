//go:build !linux

package connlimit

import "context"

// HasPeerClosed returns false, since only Linux has POLLRDHUP.
func HasPeerClosed(context.Context) bool { return false }
