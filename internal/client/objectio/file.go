package objectio

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
)

// PutFile is Put from a file. It fails with ErrFileChanged, and commits nothing, if a
// regular file changes while it is read. The end of ctx interrupts a FIFO that blocks.
func (c *Client) PutFile(ctx context.Context, bucket, key, path string, options PutOptions) (ObjectInfo, error) {
	ctx, cancel := c.cancelOnClose(ctx)
	defer cancel()
	var info ObjectInfo
	err := localfile.UseFile(ctx, path, os.O_RDONLY, func(file *os.File) error {
		source, err := newFileSource(file)
		if err != nil {
			return err
		}
		if source == nil {
			localfile.EnlargePipe(file)
			info, err = c.Put(ctx, bucket, key, file, options)
			return err
		}
		if options.Size <= 0 && !options.HasSize {
			options.Size = source.initial.Size
		}
		info, err = c.Put(ctx, bucket, key, source, options)
		return err
	})
	return info, WrapError("put", bucket, key, ConvertLocalError(ctx, err))
}

// GetFile writes an object, or a range of it, to a temporary file, and durably renames that to path, so a
// failure leaves no partial file. A replaced file keeps its permissions and, on Linux, its group and ACL.
// A device, a FIFO or a file descriptor such as /dev/stdout is written directly. It restarts as GetTo does.
func (c *Client) GetFile(ctx context.Context, bucket, key, path string, options GetOptions) (ObjectInfo, error) {
	ctx, cancel := c.cancelOnClose(ctx)
	defer cancel()
	get, err := c.startGet(ctx, bucket, key, options)
	if err != nil {
		return ObjectInfo{}, err
	}
	defer get.closeReader()
	// WriteFile syncs and renames the file after its callback.
	var syncSpan tracing.Span
	err = localfile.WriteFile(ctx, path, func(file *os.File, isTemporary bool) error {
		if isTemporary {
			err := copyToFile(file, &get, options.Progress)
			syncSpan = tracing.StartSpan(get.ctx, "sync_destination")
			return err
		}
		localfile.EnlargePipe(file)
		_, err := get.WriteTo(progressWriter{file, options.Progress})
		return err
	})
	syncSpan.End()
	if err != nil {
		get.reader.recordFailure(err)
		return ObjectInfo{}, WrapError("get", bucket, key, ConvertLocalError(ctx, err))
	}
	return get.reader.Info(), nil
}

// ConvertLocalError gives an error of package localfile its sentinel.
func ConvertLocalError(ctx context.Context, err error) error {
	if errors.Is(err, localfile.ErrNotEmpty) {
		return ConvertInvalid(err)
	}
	if IsDescriptorExhaustion(err) {
		err = fmt.Errorf("no file descriptor is free (ulimit -n, fs.file-max): %w", err)
		return ConvertError(ctx, err, ErrUnavailable)
	}
	if err == ctx.Err() { //nolint:errorlint // A wrapped context error has its sentinel already.
		return ConvertError(ctx, err, ErrUnavailable)
	}
	return err
}

// IsDescriptorExhaustion reports whether err is caused by a limit on open files.
func IsDescriptorExhaustion(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func copyToFile(file *os.File, content io.WriterTo, progress func(int64)) error {
	return localfile.WriteWithWriteback(file, func(writer io.Writer) error {
		_, err := content.WriteTo(progressWriter{writer, progress})
		return err
	})
}

// NewProgressWriter passes the length of each write to progress, which may be nil.
func NewProgressWriter(writer io.Writer, progress func(byteCount int64)) io.Writer {
	return progressWriter{writer, progress}
}

type progressWriter struct {
	writer   io.Writer
	progress func(byteCount int64)
}

func (w progressWriter) Write(data []byte) (int, error) {
	writtenCount, err := w.writer.Write(data)
	reportProgress(w.progress, writtenCount)
	return writtenCount, err
}
