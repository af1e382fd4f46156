package mirror

import (
	"context"
	"io"
)

const bandwidthBurstBytes = 256 << 10

// waitForBandwidth returns once the limit allows byteCount further bytes.
func (m *Mirror) waitForBandwidth(ctx context.Context, byteCount int64) (err error) {
	for ; (m.options.BytesPerSecond > 0) && (byteCount > 0) && (err == nil); byteCount -= bandwidthBurstBytes {
		err = m.bandwidth.WaitN(ctx, int(min(byteCount, bandwidthBurstBytes)))
	}
	return err
}

type limitedReader struct {
	ctx    context.Context
	mirror *Mirror
	source io.Reader
}

func (m *Mirror) limitReader(ctx context.Context, source io.Reader) io.Reader {
	if m.options.BytesPerSecond <= 0 {
		return source
	}
	return limitedReader{ctx, m, source}
}

func (r limitedReader) Read(destination []byte) (int, error) {
	readCount, err := r.source.Read(destination[:min(len(destination), bandwidthBurstBytes)])
	waitErr := r.mirror.waitForBandwidth(r.ctx, int64(readCount))
	if waitErr != nil {
		return readCount, waitErr
	}
	return readCount, err
}
