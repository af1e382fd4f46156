//go:build !linux

package localfile

import (
	"context"
	"os"
)

// openFIFO cannot cancel its open(2), which may outlive the call and pair with the next peer.
func openFIFO(ctx context.Context, path string, flag int) (*os.File, error) {
	type openResult struct {
		file *os.File
		err  error
	}
	results := make(chan openResult)
	go func() {
		file, err := os.OpenFile(path, flag, 0)
		select {
		case results <- openResult{file, err}:
		case <-ctx.Done():
			_ = file.Close()
		}
	}()
	select {
	case result := <-results:
		return result.file, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
