package runs

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// maxManifestElementBytes bounds one entry of a manifest, the text before the entries, and the text after them.
const maxManifestElementBytes = 1 << 20

// boundedReader fails at limitOffset, and remembers the failure of its source.
type boundedReader struct {
	source              io.Reader
	offset, limitOffset int64
	sourceErr           error
}

func (r *boundedReader) Read(destination []byte) (int, error) {
	if r.offset >= r.limitOffset {
		return 0, fmt.Errorf("the element at offset %d exceeds the limit of %d bytes",
			r.limitOffset-maxManifestElementBytes, maxManifestElementBytes)
	}
	length := min(int64(len(destination)), r.limitOffset-r.offset)
	readCount, err := r.source.Read(destination[:length])
	r.offset += int64(readCount)
	if err != nil && err != io.EOF {
		r.sourceErr = err
	}
	return readCount, err
}

// manifestDecoder validates each entry before it reads the next, so its memory
// is that of the valid entries, and it stops at the first invalid one.
type manifestDecoder struct {
	input    *boundedReader
	decoder  *json.Decoder
	manifest Manifest
	// entryTypes holds the entries of all lists, by local path.
	entryTypes map[string]entryType
	// sampleCount, if positive, is the number of files after which the decoding ends with errSampleComplete.
	sampleCount int
}

var errSampleComplete = errors.New("the sample is complete")

// errLaterFormat accompanies the ErrInvalidManifest of a format version that a later release may have written.
var errLaterFormat = errors.New("a later release may be able to read it")

// decodeManifest reads source to its end. It returns the error of source, or ErrInvalidManifest.
func decodeManifest(source io.Reader) (Manifest, error) { return decodeManifestStart(source, 0) }

// decodeManifestStart is decodeManifest that stops after sampleCount files, if that is positive.
func decodeManifestStart(source io.Reader, sampleCount int) (Manifest, error) {
	input := &boundedReader{source: source}
	d := &manifestDecoder{
		input: input, decoder: json.NewDecoder(input), entryTypes: map[string]entryType{}, sampleCount: sampleCount,
	}
	err := d.decodeDocument()
	if errors.Is(err, errSampleComplete) {
		return d.manifest, nil
	}
	if input.sourceErr != nil {
		return Manifest{}, input.sourceErr
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if d.manifest.FormatVersion > extendedFormatVersion {
		return Manifest{}, fmt.Errorf("%w: %w; %w", objectio.ErrInvalidManifest, err, errLaterFormat)
	}
	if err != nil {
		return Manifest{}, fmt.Errorf("%w: %.1000s", objectio.ErrInvalidManifest, err.Error())
	}
	return d.manifest, nil
}

// startElement permits the next maxManifestElementBytes of the input.
func (d *manifestDecoder) startElement() {
	d.input.limitOffset = d.decoder.InputOffset() + maxManifestElementBytes
}

func (d *manifestDecoder) consumeDelimiter(expected json.Delim) error {
	token, err := d.decoder.Token()
	if err == nil && token != expected {
		return fmt.Errorf("found %.80q before offset %d, expected %q",
			fmt.Sprint(token), d.decoder.InputOffset(), expected)
	}
	return err
}

func (d *manifestDecoder) decodeDocument() error {
	d.startElement()
	err := d.consumeDelimiter('{')
	if err != nil {
		return err
	}
	for d.decoder.More() {
		err := d.decodeField()
		if err != nil {
			return err
		}
	}
	err = d.consumeDelimiter('}')
	if err != nil {
		return err
	}
	_, err = d.decoder.Token()
	if !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("another JSON value follows the manifest"))
	}
	err = d.checkFormatVersion()
	if err != nil {
		return err
	}
	if d.manifest.Files == nil {
		return errors.New(`the field "files" is missing`)
	}
	return d.checkParents()
}

func (d *manifestDecoder) decodeField() error {
	name, err := d.decoder.Token()
	if err != nil {
		return err
	}
	switch name {
	case "format_version":
		err := d.decoder.Decode(&d.manifest.FormatVersion)
		if err != nil {
			return fmt.Errorf("format_version: %w", err)
		}
		// It is checked at once, because the entries of another version may not decode.
		return d.checkFormatVersion()
	case "files":
		return decodeEntries(d, typeFile, &d.manifest.Files)
	case "directories":
		return decodeEntries(d, typeDirectory, &d.manifest.Directories)
	case "links":
		return decodeEntries(d, typeLink, &d.manifest.Links)
	default:
		return d.decoder.Decode(new(json.RawMessage))
	}
}

func (d *manifestDecoder) checkFormatVersion() error {
	version := d.manifest.FormatVersion
	if version != baseFormatVersion && version != extendedFormatVersion {
		return fmt.Errorf("format_version is %d, expected %d or %d", version, baseFormatVersion, extendedFormatVersion)
	}
	return nil
}

// manifestEntry is an element of one of a manifest's lists.
type manifestEntry interface {
	GetLocalPath() string
	getEncodedPath() string
	validateEntry() error
}

func (f ManifestFile) getEncodedPath() string      { return f.Path }
func (d ManifestDirectory) getEncodedPath() string { return d.Path }
func (l ManifestLink) getEncodedPath() string      { return l.Path }

func decodeEntries[Entry manifestEntry](d *manifestDecoder, listType entryType, entries *[]Entry) error {
	if *entries != nil {
		return fmt.Errorf("the %s list is repeated", listType)
	}
	*entries = []Entry{}
	err := d.consumeDelimiter('[')
	if err != nil {
		return err
	}
	previousPath := ""
	d.startElement()
	for d.decoder.More() {
		if len(d.entryTypes) == maxManifestEntryCount {
			return fmt.Errorf("it exceeds the limit of %d entries", maxManifestEntryCount)
		}
		var entry Entry
		err := d.decoder.Decode(&entry)
		if err != nil {
			return err
		}
		encodedPath := entry.getEncodedPath()
		err = entry.validateEntry()
		if err != nil {
			return fmt.Errorf("path %.200q: %w", encodedPath, err)
		}
		if encodedPath <= previousPath || d.entryTypes[entry.GetLocalPath()] != "" {
			return fmt.Errorf("path %.200q is repeated or out of order", encodedPath)
		}
		d.entryTypes[entry.GetLocalPath()] = listType
		*entries = append(*entries, entry)
		if (listType == typeFile) && (len(*entries) == d.sampleCount) {
			return errSampleComplete
		}
		previousPath = encodedPath
		d.startElement()
	}
	return d.consumeDelimiter(']')
}

func validateEntryPath(encodedPath, localPath string) error {
	if len(encodedPath) > objectio.MaxKeyBytes {
		return fmt.Errorf("it has %d bytes, the limit is %d", len(encodedPath), objectio.MaxKeyBytes)
	}
	isClean := fs.ValidPath(strings.ToValidUTF8(localPath, "_"))
	if !isClean || localPath == "." || strings.ContainsRune(localPath, 0) {
		return errors.New("it is not a clean relative path inside the run")
	}
	return nil
}

func (f ManifestFile) validateEntry() error {
	_, attributesErr := f.convertAttributes()
	err := cmp.Or(validateEntryPath(f.Path, f.GetLocalPath()), attributesErr)
	if err == nil && (f.Version == 0 || f.Size < 0 || f.Size > objectio.MaxObjectBytes) {
		return fmt.Errorf("it has version %d and size %d", f.Version, f.Size)
	}
	return err
}

func (d ManifestDirectory) validateEntry() error {
	_, attributesErr := d.convertAttributes()
	return cmp.Or(validateEntryPath(d.Path, d.GetLocalPath()), attributesErr)
}

func (l ManifestLink) validateEntry() error {
	target := l.GetLocalTarget()
	if target == "" || len(target) > maxLinkTargetBytes || strings.ContainsRune(target, 0) {
		return fmt.Errorf("its target is %.200q, expected 1 to %d bytes without NUL", l.Target, maxLinkTargetBytes)
	}
	return validateEntryPath(l.Path, l.GetLocalPath())
}

// checkParents fails if an entry is below a file or a link. Only a file, which needs an object, may
// have unlisted parents, so the entry limit bounds the directories that a manifest alone can create.
func (d *manifestDecoder) checkParents() error {
	for localPath, shape := range d.manifest.listEntries() {
		parent, _ := path.Split(localPath)
		for parent != "" {
			parent = strings.TrimSuffix(parent, "/")
			parentType := d.entryTypes[parent]
			switch {
			case parentType == typeDirectory:
				parent = ""
			case parentType != "":
				return fmt.Errorf("path %.200q is both a %s and a directory", parent, parentType)
			case shape.entryType != typeFile:
				return fmt.Errorf("the parent of path %.200q is not listed", localPath)
			default:
				parent, _ = path.Split(parent)
			}
		}
	}
	return nil
}
