//go:build !linux

package buffer

// AdviseHugeHeap has an effect only on Linux.
func AdviseHugeHeap(int) {}

func adviseHugePages([]byte) {}
