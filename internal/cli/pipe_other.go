//go:build !linux

package cli

import "io"

// isBrokenPipe leaves the detection to the next write.
func isBrokenPipe(io.Writer) bool { return false }
