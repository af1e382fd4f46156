package cli

import (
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
	for _, object := range objects {
		waitUntilWritable(ctx, a.stdout)
		if a.isOutputInterrupted(ctx) {
			break
		}
		// Each line is one write, so that a killed command leaves no partial line in a pipe.
		err := a.printObject(object)
		if errors.Is(err, syscall.EPIPE) && a.isOutputInterrupted(ctx) {
			break
		}
		if err != nil {
			return printedCount, err
		}
		printedCount++
	}
	return printedCount, nil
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
