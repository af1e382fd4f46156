package runs

import (
	"bytes"
	"encoding/hex"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// encoding/json takes microseconds for an entry. These functions write the same bytes for files and directories,
// and parse entries that are written like that. Every other entry is left to the library. See journal/manifests.md.

// isVerbatim holds the bytes that encoding/json copies into a string, whatever their context.
var isVerbatim = func() (table [256]bool) {
	for character := ' '; character <= '~'; character++ {
		table[character] = !strings.ContainsRune(`"\<>&`, character)
	}
	return table
}()

// appendTextField appends prefix and the JSON of text, unless that is empty.
func appendTextField(encoded []byte, prefix, text string) []byte {
	if text == "" {
		return encoded
	}
	return appendText(append(encoded, prefix...), text)
}

func appendText(encoded []byte, text string) []byte {
	for index := range len(text) {
		if !isVerbatim[text[index]] {
			encoded, _ = appendJSON(encoded, text) // A string always encodes.
			return encoded
		}
	}
	return append(append(append(encoded, '"'), text...), '"')
}

func (f *ManifestFile) appendEntry(encoded []byte) ([]byte, error) {
	encoded = appendText(append(encoded, `{"path":`...), f.Path)
	encoded = strconv.AppendUint(append(encoded, `,"version":`...), f.Version, 10)
	encoded = strconv.AppendInt(append(encoded, `,"size":`...), f.Size, 10)
	encoded = hex.AppendEncode(append(encoded, `,"checksum":"`...), f.Checksum[:])
	encoded = appendTextField(append(encoded, '"'), `,"md5":`, f.MD5)
	encoded = appendTextField(encoded, `,"sha256":`, f.SHA256)
	return f.appendAttributes(encoded)
}

func (d *ManifestDirectory) appendEntry(encoded []byte) ([]byte, error) {
	return d.appendAttributes(appendText(append(encoded, `{"path":`...), d.Path))
}

// appendAttributes also ends the entry.
func (a *EntryAttributes) appendAttributes(encoded []byte) ([]byte, error) {
	if a.IsEscaped {
		encoded = append(encoded, `,"is_escaped":true`...)
	}
	encoded = appendTextField(encoded, `,"mode":`, a.Mode)
	if a.ModifiedAt.IsZero() {
		return append(encoded, '}'), nil
	}
	encoded, err := a.ModifiedAt.AppendText(append(encoded, `,"modified_at":"`...))
	return append(encoded, `"}`...), err
}

// maxTextChunkBytes is the size of the allocations that the strings of a large manifest share.
const maxTextChunkBytes = 64 << 10

// entryParser parses the fields of one entry after the other. A step that does not match sets hasFailed.
type entryParser struct {
	unread    []byte
	hasFailed bool
	// chunk holds the latest strings. It is replaced before it would grow.
	chunk strings.Builder
}

func (p *entryParser) acceptLiteral(literal string) (isAccepted bool) {
	isAccepted = (len(p.unread) >= len(literal)) && (string(p.unread[:len(literal)]) == literal)
	if isAccepted {
		p.unread = p.unread[len(literal):]
	}
	return isAccepted
}

func (p *entryParser) requireLiteral(literal string) {
	p.hasFailed = !p.acceptLiteral(literal) || p.hasFailed
}

// cutQuoted returns the bytes before the next quotation mark, and consumes that too.
func (p *entryParser) cutQuoted() []byte {
	length := bytes.IndexByte(p.unread, '"')
	if length < 0 {
		p.hasFailed = true
		return nil
	}
	text := p.unread[:length]
	p.unread = p.unread[length+1:]
	return text
}

// parseText follows the opening quotation mark of a string without escape sequences.
func (p *entryParser) parseText() string {
	text := p.cutQuoted()
	isPlain := true
	for _, character := range text {
		isPlain = isPlain && (character >= ' ') && (character != '\\')
	}
	if p.hasFailed || !isPlain || !utf8.Valid(text) {
		p.hasFailed = true
		return ""
	}
	if len(text) > p.chunk.Cap()-p.chunk.Len() {
		chunkBytes := max(min(2*p.chunk.Cap(), maxTextChunkBytes), len(text))
		p.chunk = strings.Builder{}
		p.chunk.Grow(chunkBytes)
	}
	p.chunk.Write(text)
	return p.chunk.String()[p.chunk.Len()-len(text):]
}

// parseNumber accepts up to 18 digits, which cannot overflow.
func (p *entryParser) parseNumber() (number int64) {
	const maxDigitCount = 18
	digitCount := 0
	for (digitCount < len(p.unread)) && (p.unread[digitCount]-'0' <= 9) {
		number = 10*number + int64(p.unread[digitCount]-'0')
		digitCount++
	}
	if (digitCount == 0) || (digitCount > maxDigitCount) || ((digitCount > 1) && (p.unread[0] == '0')) {
		p.hasFailed = true
	}
	p.unread = p.unread[digitCount:]
	return number
}

func (p *entryParser) parseChecksum(checksum *objectio.Checksum) {
	digits := p.cutQuoted()
	if len(digits) != hex.EncodedLen(len(checksum)) {
		p.hasFailed = true
		return
	}
	_, err := hex.Decode(checksum[:], digits)
	p.hasFailed = p.hasFailed || (err != nil)
}

func (p *entryParser) parseMode() string {
	digits := p.cutQuoted()
	permissions := 0
	for _, digit := range digits {
		p.hasFailed = p.hasFailed || (digit-'0' > 7)
		permissions = 8*permissions + int(digit-'0')
	}
	if p.hasFailed || (len(digits) != len("644")) {
		p.hasFailed = true
		return ""
	}
	return formattedModes()[permissions]
}

// parseAttributes also consumes the end of the entry.
func (p *entryParser) parseAttributes(attributes *EntryAttributes) {
	attributes.IsEscaped = p.acceptLiteral(`,"is_escaped":true`)
	if p.acceptLiteral(`,"mode":"`) {
		attributes.Mode = p.parseMode()
	}
	if p.acceptLiteral(`,"modified_at":"`) {
		err := attributes.ModifiedAt.UnmarshalText(p.cutQuoted())
		p.hasFailed = p.hasFailed || (err != nil)
	}
	p.requireLiteral("}")
}

// parseEntry fills a zero entry from the start of encoded, and returns the bytes that it has consumed.
// If that is 0, the entry is zero, and may still be valid JSON.
func (p *entryParser) parseEntry(encoded []byte, entry any) (byteCount int) {
	p.unread = encoded
	p.hasFailed = false
	p.requireLiteral(`{"path":"`)
	switch entry := entry.(type) {
	case *ManifestFile:
		p.parseFile(entry)
	case *ManifestDirectory:
		entry.Path = p.parseText()
		p.parseAttributes(&entry.EntryAttributes)
		if p.hasFailed {
			*entry = ManifestDirectory{}
		}
	default:
		return 0
	}
	if p.hasFailed {
		return 0
	}
	return len(encoded) - len(p.unread)
}

func (p *entryParser) parseFile(file *ManifestFile) {
	file.Path = p.parseText()
	p.requireLiteral(`,"version":`)
	file.Version = uint64(p.parseNumber())
	p.requireLiteral(`,"size":`)
	file.Size = p.parseNumber()
	p.requireLiteral(`,"checksum":"`)
	p.parseChecksum(&file.Checksum)
	if p.acceptLiteral(`,"md5":"`) {
		file.MD5 = p.parseText()
	}
	if p.acceptLiteral(`,"sha256":"`) {
		file.SHA256 = p.parseText()
	}
	p.parseAttributes(&file.EntryAttributes)
	if p.hasFailed {
		*file = ManifestFile{}
	}
}
