package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// printResult prints value as a JSON line with --json, and otherwise the formatted text line.
func (a *application) printResult(value any, format string, arguments ...any) error {
	if a.isJSON {
		return json.NewEncoder(a.stdout).Encode(value)
	}
	_, err := fmt.Fprintf(a.stdout, format+"\n", arguments...)
	return err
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
