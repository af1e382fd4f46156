package localfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// FindOpenFile returns a path below directory that satisfies isSelected, and that a process has open for writing.
// It returns "" if there is none among the processes that this one may inspect.
// It omits the standard output and error of this process, which stay open until it exits.
func FindOpenFile(directory string, isSelected func(relativePath string) bool) string {
	directory, err := filepath.EvalSymlinks(directory)
	if err == nil {
		directory, err = filepath.Abs(directory)
	}
	if err != nil {
		return ""
	}
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
	for _, link := range links {
		target, _ := os.Readlink(link) // The target is empty if the descriptor has been closed.
		relativePath, isBelow := strings.CutPrefix(target, strings.TrimSuffix(directory, "/")+"/")
		if !isBelow || !isSelected(relativePath) {
			continue
		}
		// The permissions of the link are the access mode of its descriptor.
		const ownerWritePermission fs.FileMode = 0o200
		info, err := os.Lstat(link)
		if (err == nil) && (info.Mode()&ownerWritePermission != 0) && !isStandardOutput(link) {
			return relativePath
		}
	}
	return ""
}

// isStandardOutput reports whether path leads to the file of os.Stdout or os.Stderr.
func isStandardOutput(path string) bool {
	info, err := os.Stat(path)
	return (err == nil) && slices.ContainsFunc([]*os.File{os.Stdout, os.Stderr}, func(stream *os.File) bool {
		streamInfo, err := stream.Stat()
		return (err == nil) && os.SameFile(info, streamInfo)
	})
}
