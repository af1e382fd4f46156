// Package x holds temporary switches for measurements, selected by letters in the environment variable X.
package x

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
)

func has(s string) bool { return strings.Contains(os.Getenv("X"), s) }

// I and J write Raft batches inline, H adds ballast, T uses huge pages, and R leaves the runtime's poller.
var I, J, H, T, R = has("I"), has("J"), has("H"), has("T"), has("R")
var reserve []byte

func init() {
	if H {
		reserve = make([]byte, 64<<20)
	}
	if T {
		go func() {
			for {
				maps, _ := os.ReadFile("/proc/self/maps")
				for _, line := range strings.Split(string(maps), "\n") {
					var a, b uintptr
					fmt.Sscanf(line, "%x-%x", &a, &b)
					if strings.Contains(line, "Go: heap") || (len(strings.Fields(line)) == 5 && b-a >= 2<<20 && a < 0x7e0000000000) {
						syscall.Syscall(syscall.SYS_MADVISE, a, b-a, 14)
					}
				}
				time.Sleep(time.Second)
			}
		}()
	}
}
