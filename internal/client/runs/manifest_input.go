package runs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// maxManifestElementBytes bounds one entry of a manifest, the text before the entries, and the text after them.
const maxManifestElementBytes = 1 << 20

// manifestInput reads the tokens and values of a JSON text through a buffer of at most two elements.
type manifestInput struct {
	source io.Reader
	// sourceErr is io.EOF once buffer has received the last byte.
	sourceErr error
	// unread is a part of buffer. It begins at offset in the text, and the current element must end by limitOffset.
	buffer, unread      []byte
	offset, limitOffset int64
}

// newManifestInput requires that source has at most sizeBytes.
func newManifestInput(source io.Reader, sizeBytes int64) *manifestInput {
	return &manifestInput{source: source, buffer: make([]byte, min(sizeBytes+1, 2*maxManifestElementBytes))}
}

// startElement permits the next maxManifestElementBytes, and buffers them.
func (in *manifestInput) startElement() {
	in.limitOffset = in.offset + maxManifestElementBytes
	if (len(in.unread) > maxManifestElementBytes) || (in.sourceErr != nil) {
		return
	}
	length := copy(in.buffer, in.unread)
	for (length < len(in.buffer)) && (in.sourceErr == nil) {
		var readCount int
		readCount, in.sourceErr = in.source.Read(in.buffer[length:])
		length += readCount
	}
	in.unread = in.buffer[:length]
}

// getElement returns the unread bytes that the current element may use.
func (in *manifestInput) getElement() []byte {
	return in.unread[:min(int64(len(in.unread)), in.limitOffset-in.offset)]
}

func (in *manifestInput) skipBytes(byteCount int) {
	in.unread = in.unread[byteCount:]
	in.offset += int64(byteCount)
}

// explainEnd returns the reason for which getElement has no further byte.
func (in *manifestInput) explainEnd() error {
	if len(in.getElement()) == len(in.unread) {
		return io.ErrUnexpectedEOF
	}
	return fmt.Errorf("the element at offset %d exceeds the limit of %d bytes",
		in.limitOffset-maxManifestElementBytes, maxManifestElementBytes)
}

// peekCharacter skips white space. It returns io.ErrUnexpectedEOF at the end of the text.
func (in *manifestInput) peekCharacter() (byte, error) {
	for index, character := range in.getElement() {
		if (character != ' ') && (character != '\n') && (character != '\t') && (character != '\r') {
			in.skipBytes(index)
			return character, nil
		}
	}
	return 0, in.explainEnd()
}

// acceptDelimiter consumes the next character if it is delimiter.
func (in *manifestInput) acceptDelimiter(delimiter byte) (isAccepted bool) {
	character, _ := in.peekCharacter()
	if character == delimiter {
		in.skipBytes(1)
	}
	return character == delimiter
}

func (in *manifestInput) consumeDelimiter(expected byte) error {
	character, err := in.peekCharacter()
	if (err == nil) && !in.acceptDelimiter(expected) {
		return fmt.Errorf("invalid character %q at offset %d, expected %q", character, in.offset, expected)
	}
	return err
}

// decodeValue is json.Decoder.Decode.
func (in *manifestInput) decodeValue(value any) error {
	decoder := json.NewDecoder(bytes.NewReader(in.getElement()))
	err := decoder.Decode(value)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return in.explainEnd()
	}
	in.skipBytes(int(decoder.InputOffset()))
	return err
}

// decodeSequence consumes an array or an object. It calls decodeItem before each element or field.
func (in *manifestInput) decodeSequence(opening, closing byte, decodeItem func() error) error {
	err := in.consumeDelimiter(opening)
	if (err != nil) || in.acceptDelimiter(closing) {
		return err
	}
	err = in.decodeItems(decodeItem)
	if err != nil {
		return err
	}
	return in.consumeDelimiter(closing)
}

// decodeItems calls decodeItem once, and again after each comma.
func (in *manifestInput) decodeItems(decodeItem func() error) error {
	for hasItem := true; hasItem; hasItem = in.acceptDelimiter(',') {
		err := decodeItem()
		if err != nil {
			return err
		}
	}
	return nil
}
