package cli

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// isBrokenPipe reports whether output is a pipe without a reader.
func isBrokenPipe(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	descriptors := []unix.PollFd{{Fd: int32(file.Fd())}}
	_, err := unix.Poll(descriptors, 0)
	return (err == nil) && (descriptors[0].Revents&unix.POLLERR != 0)
}
