package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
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
}

// decodeManifest reads source to its end. It returns the error of source, or ErrInvalidManifest.
func decodeManifest(source io.Reader) (Manifest, error) {
	input := &boundedReader{source: source}
	d := &manifestDecoder{input: input, decoder: json.NewDecoder(input)}
	err := d.decodeDocument()
	if input.sourceErr != nil {
		return Manifest{}, input.sourceErr
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return Manifest{}, fmt.Errorf("%w: %.1000s", ErrInvalidManifest, err.Error())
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
	if err := d.consumeDelimiter('{'); err != nil {
		return err
	}
	for d.decoder.More() {
		if err := d.decodeField(); err != nil {
			return err
		}
	}
	if err := d.consumeDelimiter('}'); err != nil {
		return err
	}
	_, err := d.decoder.Token()
	if !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("another JSON value follows the manifest"))
	}
	if err := d.checkFormatVersion(); err != nil {
		return err
	}
	if d.manifest.Files == nil {
		return errors.New(`the field "files" is missing`)
	}
	return checkPathConflicts(d.manifest.Files)
}

func (d *manifestDecoder) decodeField() error {
	name, err := d.decoder.Token()
	if err != nil {
		return err
	}
	switch name {
	case "format_version":
		if err := d.decoder.Decode(&d.manifest.FormatVersion); err != nil {
			return fmt.Errorf("format_version: %w", err)
		}
		// It is checked at once, because the entries of another version may not decode.
		return d.checkFormatVersion()
	case "files":
		return d.decodeFiles()
	default:
		return d.decoder.Decode(new(json.RawMessage))
	}
}

func (d *manifestDecoder) checkFormatVersion() error {
	if d.manifest.FormatVersion != manifestFormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", d.manifest.FormatVersion, manifestFormatVersion)
	}
	return nil
}

func (d *manifestDecoder) decodeFiles() error {
	if d.manifest.Files != nil {
		return errors.New(`the field "files" is repeated`)
	}
	d.manifest.Files = []ManifestFile{}
	if err := d.consumeDelimiter('['); err != nil {
		return err
	}
	previousPath := ""
	d.startElement()
	for d.decoder.More() {
		if len(d.manifest.Files) == maxManifestFileCount {
			return fmt.Errorf("it exceeds the limit of %d files", maxManifestFileCount)
		}
		var file ManifestFile
		if err := d.decoder.Decode(&file); err != nil {
			return err
		}
		if err := validateManifestFile(file, previousPath); err != nil {
			return err
		}
		d.manifest.Files = append(d.manifest.Files, file)
		previousPath = file.Path
		d.startElement()
	}
	return d.consumeDelimiter(']')
}

func validateManifestFile(file ManifestFile, previousPath string) error {
	path := file.Path
	switch {
	case len(path) > MaxKeyBytes:
		return fmt.Errorf("path %.200q has %d bytes, the limit is %d", path, len(path), MaxKeyBytes)
	case !fs.ValidPath(path) || path == "." || !filepath.IsLocal(path) || strings.ContainsRune(path, 0):
		return fmt.Errorf("path %.200q is not a clean relative path inside the run", path)
	case path <= previousPath:
		return fmt.Errorf("path %.200q is repeated or out of order", path)
	case file.Version == 0 || file.Size < 0 || file.Size > MaxObjectBytes:
		return fmt.Errorf("path %.200q has version %d and size %d", path, file.Version, file.Size)
	}
	return nil
}

// checkPathConflicts fails if one of the sorted files is the directory of another.
func checkPathConflicts(files []ManifestFile) error {
	comparePath := func(file ManifestFile, path string) int { return cmp.Compare(file.Path, path) }
	for index, file := range files {
		following := files[index+1:]
		if len(following) == 0 || !strings.HasPrefix(following[0].Path, file.Path) {
			continue
		}
		directory := file.Path + "/"
		childIndex, _ := slices.BinarySearchFunc(following, directory, comparePath)
		if childIndex < len(following) && strings.HasPrefix(following[childIndex].Path, directory) {
			return fmt.Errorf("path %.200q is both a file and a directory", file.Path)
		}
	}
	return nil
}
