// Package payloadfile writes and verifies the local files of the benchmarks that run command-line clients.
package payloadfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

// SectionBytes is the size of the range that one call of VerifySection checks.
const SectionBytes = 64 << 20

// Create writes the content of value to path, and creates the parent directories.
func Create(path string, value payload.Value) error {
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, value.NewReader())
	return errors.Join(err, file.Close())
}

// VerifySection checks the size of a file, and its SectionBytes from offset.
func VerifySection(path string, expected payload.Value, offset int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() != expected.Size {
		return fmt.Errorf("%s has %d bytes, expected %d", path, info.Size(), expected.Size)
	}
	_, err = io.Copy(payload.NewVerifier(expected, offset), io.NewSectionReader(file, offset, SectionBytes))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// The check must not fill the memory that the stores share.
	return unix.Fadvise(int(file.Fd()), offset, SectionBytes, unix.FADV_DONTNEED)
}

// SyncFileSystem keeps the dirty pages and the deletions of one step out of the next step's fsyncs.
func SyncFileSystem(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Syncfs(int(file.Fd()))
}
