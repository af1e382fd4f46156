//go:build !linux

package localfile

import (
	"context"
	"os"
)

func openFIFOReader(ctx context.Context, path string) (*os.File, error) {
	return openFIFO(ctx, path, os.O_RDONLY)
}
