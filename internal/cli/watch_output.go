package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/curlew-genomics/cpstore/client"
)

// printObjects stops between two lines after a signal, and returns the number of lines that it has written.
func (a *application) printObjects(ctx context.Context, objects []client.ObjectInfo) (printedCount int, _ error) {
	var buffer bytes.Buffer
	for printedCount < len(objects) {
		lineCount, err := a.formatLines(&buffer, objects[printedCount:])
		if err != nil {
			return printedCount, err
		}
		isWritten, err := a.writeLines(ctx, buffer.Bytes())
		if !isWritten {
			return printedCount, err
		}
		printedCount += lineCount
	}
	return printedCount, nil
}

// formatLines fills buffer with the line of the first object, and with as many further ones as fit in an atomic write.
// So a killed command leaves no partial line in a pipe.
func (a *application) formatLines(buffer *bytes.Buffer, objects []client.ObjectInfo) (lineCount int, _ error) {
	buffer.Reset()
	for index, object := range objects {
		previousBytes := buffer.Len()
		err := a.writeObject(buffer, object)
		if err != nil {
			return 0, err
		}
		if (index > 0) && (buffer.Len() > atomicPipeWriteBytes) {
			buffer.Truncate(previousBytes)
			return index, nil
		}
	}
	return len(objects), nil
}

// writeLines returns false without an error if a signal precedes the write.
func (a *application) writeLines(ctx context.Context, lines []byte) (isWritten bool, _ error) {
	writtenBytes := 0
	if ctx.Err() == nil {
		writtenBytes = writeWithoutBlocking(a.stdout, lines)
	}
	if writtenBytes == len(lines) {
		return true, nil
	}
	if writtenBytes == 0 {
		waitUntilWritable(ctx, a.stdout)
		if a.isOutputInterrupted(ctx) {
			return false, nil
		}
	}
	_, err := a.stdout.Write(lines[writtenBytes:])
	if errors.Is(err, syscall.EPIPE) && a.isOutputInterrupted(ctx) {
		return false, nil
	}
	return err == nil, err
}

// isOutputInterrupted also detects a signal that is not yet delivered, if the output's reader has gone. Ctrl-C ends
// that reader too, and a write would then end the watch before it saves its cursor.
func (a *application) isOutputInterrupted(ctx context.Context) bool {
	return (ctx.Err() != nil) || (isBrokenPipe(a.stdout) && (a.signals.checkInterrupted() != nil))
}

// endPartialLine appends a newline to a regular file that a crash or a full disk has left without one. The repeated
// line would otherwise be part of a malformed one. It does nothing for an output that it cannot read.
func endPartialLine(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if (err != nil) || !info.Mode().IsRegular() || (info.Size() == 0) {
		return err
	}
	lastByte := []byte{'\n'}
	reader, openErr := os.Open(file.Name())
	if openErr == nil {
		_, _ = reader.ReadAt(lastByte, info.Size()-1)
		_ = reader.Close()
	}
	if lastByte[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
}

// syncableFile is the part of *os.File that syncOutput uses.
type syncableFile interface {
	Stat() (fs.FileInfo, error)
	Sync() error
}

// syncOutput makes the written lines durable, if output is a regular file.
func syncOutput(output io.Writer) error {
	file, isFile := output.(syncableFile)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if (err != nil) || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}
