package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

// printResult prints value as a JSON line with --json, and otherwise the formatted text line.
func (a *application) printResult(value any, format string, arguments ...any) error {
	return a.writeResult(a.stdout, value, format, arguments...)
}

func (a *application) writeResult(output io.Writer, value any, format string, arguments ...any) error {
	if a.isJSON {
		return json.NewEncoder(output).Encode(value)
	}
	_, err := fmt.Fprintf(output, format+"\n", arguments...)
	return err
}

// checkOutputIsOpen precedes a command that cannot repeat its output. loss describes that output.
func (a *application) checkOutputIsOpen(loss string) error {
	file, isFile := a.stdout.(*os.File)
	if isFile && localfile.MayBeClosedStream(file.Name()) {
		return newUsageError("the standard output is closed, or is %[1]s opened for reading and writing, so %[2]s "+
			"would be lost: to discard the output, open %[1]s for writing only, as >%[1]s does", os.DevNull, loss)
	}
	return nil
}

// quoteText keeps a user's text from injecting lines or terminal escape sequences.
func quoteText(text string) string {
	isUnprintable := func(character rune) bool { return !strconv.IsPrint(character) }
	if !utf8.ValidString(text) || strings.ContainsFunc(text, isUnprintable) {
		return strconv.Quote(text)
	}
	return text
}

// atomicPipeWriteBytes is PIPE_BUF on Linux.
const atomicPipeWriteBytes = 4096

// interruptibleWriter fails with errInterrupted instead of blocking on a full output once ctx has ended.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w interruptibleWriter) Write(data []byte) (writtenBytes int, _ error) {
	for chunk := range slices.Chunk(data, atomicPipeWriteBytes) {
		waitUntilWritable(w.ctx, w.output)
		if (w.ctx.Err() != nil) && isOutputFull(w.output) {
			return writtenBytes, errInterrupted
		}
		length, err := w.output.Write(chunk)
		writtenBytes += length
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
