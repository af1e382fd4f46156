package async

// reservedFrameBytes makes the runtime select a stack of 8 KiB, which suffices for a request with TLS.
const reservedFrameBytes = 6 << 10

// GrowStack enlarges the stack of a new goroutine in one step. The runtime would otherwise double it at deep calls, and
// adjust all their frames each time. See journal/server-cpu.md.
func GrowStack() { readFrame(0) }

// readFrame has a parameter and a result so that the compiler keeps its frame.
//
//go:noinline
func readFrame(index int) byte {
	var frame [reservedFrameBytes]byte
	return frame[index]
}
