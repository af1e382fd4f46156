//go:build !linux

package cli

import (
	"context"
	"io"
)

// isBrokenPipe leaves the detection to the next write.
func isBrokenPipe(io.Writer) bool { return false }

// waitForOutputError returns at once.
func waitForOutputError(io.Writer) {}

// isOutputFull lets the next write block.
func isOutputFull(io.Writer) bool { return false }

// waitUntilWritable leaves the wait to the next write.
func waitUntilWritable(context.Context, io.Writer) {}

// writeWithoutBlocking leaves all of data to an ordinary write.
func writeWithoutBlocking(io.Writer, []byte) (writtenBytes int) { return 0 }
