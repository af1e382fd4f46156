package runs

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// minEstimatedFileCount is the number of files from which their total is extrapolated.
const minEstimatedFileCount = 256

// fileVisitor receives each file of a manifest, in order. It must not keep the pointer.
type fileVisitor func(*ManifestFile) (continues bool)

// manifestDecoder validates each entry before it reads the next, so its memory
// is that of the valid entries, and it stops at the first invalid one.
type manifestDecoder struct {
	*manifestInput
	sizeBytes int64
	manifest  Manifest
	// visitFile, if set, receives the files instead of manifest.
	visitFile fileVisitor
	// previousPaths has an element for each list that has begun.
	previousPaths              map[entryType]*string
	fileCount, otherEntryCount int
	// file is the entry that is being decoded.
	file   ManifestFile
	parser entryParser
}

var errVisitEnded = errors.New("the visitor needs no further file")

// errLaterFormat accompanies the ErrInvalidManifest of a format version that a later release may have written.
var errLaterFormat = errors.New("a later release may be able to read it")

func newManifestDecoder(source io.Reader, sizeBytes int64, visitFile fileVisitor) *manifestDecoder {
	return &manifestDecoder{
		manifestInput: newManifestInput(source, sizeBytes), sizeBytes: sizeBytes, visitFile: visitFile,
		previousPaths: map[entryType]*string{},
	}
}

// decodeManifest reads source, which has sizeBytes, to its end. It returns the error of source, or ErrInvalidManifest.
// With visitFile, it keeps no entry, and so omits validateStructure. It succeeds at once if that does not continue.
func decodeManifest(source io.Reader, sizeBytes int64, visitFile fileVisitor) (Manifest, error) {
	d := newManifestDecoder(source, sizeBytes, visitFile)
	err := d.decodeDocument()
	if err == nil {
		err = d.manifest.validateStructure()
	}
	return d.finishManifest(err)
}

// finishManifest classifies the result of the decoding.
func (d *manifestDecoder) finishManifest(err error) (Manifest, error) {
	switch {
	case (d.sourceErr != nil) && !errors.Is(d.sourceErr, io.EOF):
		return Manifest{}, d.sourceErr
	case (err == nil) || errors.Is(err, errVisitEnded):
		return d.manifest, nil
	case d.manifest.FormatVersion > largeFormatVersion:
		return Manifest{}, fmt.Errorf("%w: %w; %w", objectio.ErrInvalidManifest, err, errLaterFormat)
	}
	return Manifest{}, fmt.Errorf("%w: %.1000s", objectio.ErrInvalidManifest, err.Error())
}

func (d *manifestDecoder) decodeDocument() error {
	d.startElement()
	err := d.decodeSequence('{', '}', d.decodeField)
	if err != nil {
		return err
	}
	_, err = d.peekCharacter()
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		return cmp.Or(err, errors.New("another JSON value follows the manifest"))
	}
	err = d.checkFormatVersion()
	if (err == nil) && (d.previousPaths[typeFile] == nil) {
		return errors.New(`the field "files" is missing`)
	}
	return err
}

func (d *manifestDecoder) decodeField() error {
	var name *string
	err := d.decodeValue(&name)
	if (err == nil) && (name == nil) {
		err = fmt.Errorf("found null before offset %d, expected the name of a field", d.offset)
	}
	if err == nil {
		err = d.consumeDelimiter(':')
	}
	if err != nil {
		return err
	}
	if *name == "format_version" {
		err := d.decodeValue(&d.manifest.FormatVersion)
		if err != nil {
			return fmt.Errorf("format_version: %w", err)
		}
		// It is checked at once, because the entries of another version may not decode.
		return d.checkFormatVersion()
	}
	for _, listType := range listTypes {
		if *name == listNames[listType] {
			return d.decodeList(listType)
		}
	}
	return d.decodeValue(new(json.RawMessage))
}

func (d *manifestDecoder) checkFormatVersion() error {
	version := d.manifest.FormatVersion
	if (version < baseFormatVersion) || (version > largeFormatVersion) {
		return fmt.Errorf("format_version is %d, expected %d to %d", version, baseFormatVersion, largeFormatVersion)
	}
	return nil
}

// checkLimits applies those of a small manifest unless largeFormatVersion has preceded the lists.
func (d *manifestDecoder) checkLimits() error {
	isLarge := d.manifest.FormatVersion == largeFormatVersion
	limitBytes := int64(maxSmallManifestBytes)
	if isLarge {
		limitBytes = maxManifestBytes
	}
	switch {
	case d.sizeBytes > limitBytes:
		return fmt.Errorf("it has %d bytes, the limit is %d", d.sizeBytes, limitBytes)
	case !isLarge && (d.fileCount+d.otherEntryCount > maxSmallEntryCount):
		return fmt.Errorf("it exceeds the limit of %d entries", maxSmallEntryCount)
	}
	return checkEntryCounts(d.fileCount, d.otherEntryCount)
}

func (d *manifestDecoder) decodeList(listType entryType) error {
	if d.previousPaths[listType] != nil {
		return fmt.Errorf("the %s list is repeated", listType)
	}
	if listType == typeFile {
		d.manifest.Files = []ManifestFile{}
	}
	err := d.checkLimits()
	if err != nil {
		return err
	}
	d.startElement()
	return d.decodeSequence('[', ']', d.newEntryDecoder(listType))
}

// newEntryDecoder returns a function that adds the next entry of the input to a list.
func (d *manifestDecoder) newEntryDecoder(listType entryType) func() error {
	if d.previousPaths[listType] == nil {
		d.previousPaths[listType] = new("")
	}
	previousPath := d.previousPaths[listType]
	switch listType {
	case typeFile:
		return func() error { return d.decodeFile(previousPath) }
	case typeDirectory:
		return func() error { return decodeOtherEntry(d, previousPath, &d.manifest.Directories) }
	}
	return func() error { return decodeOtherEntry(d, previousPath, &d.manifest.Links) }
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

// decodeEntry requires a pointer to a zero entry.
func (d *manifestDecoder) decodeEntry(entry any) error {
	byteCount := d.parser.parseEntry(d.getElement(), entry)
	if byteCount == 0 {
		return d.decodeValue(entry)
	}
	d.skipBytes(byteCount)
	return nil
}

func (d *manifestDecoder) decodeFile(previousPath *string) error {
	d.file = ManifestFile{}
	err := d.decodeEntry(&d.file)
	if err != nil {
		return err
	}
	d.fileCount++
	err = d.finishEntry(previousPath, d.file.Path, d.file.validateEntry())
	switch {
	case err != nil:
		return err
	case d.visitFile == nil:
		d.reserveFiles()
		d.manifest.Files = append(d.manifest.Files, d.file)
	case !d.visitFile(&d.file):
		return errVisitEnded
	}
	return nil
}

// reserveFiles extrapolates the number of files, since the growth of append would need twice their memory.
func (d *manifestDecoder) reserveFiles() {
	files := d.manifest.Files
	if (len(files) == cap(files)) && (len(files) >= minEstimatedFileCount) {
		// The unused capacity does not become resident.
		const margin = 1.25
		estimatedCount := int(margin * float64(len(files)) * float64(d.sizeBytes) / float64(d.offset))
		d.manifest.Files = append(make([]ManifestFile, 0, min(estimatedCount, maxManifestEntryCount)), files...)
	}
}

func decodeOtherEntry[Entry manifestEntry](d *manifestDecoder, previousPath *string, entries *[]Entry) error {
	var entry Entry
	err := d.decodeEntry(&entry)
	if err != nil {
		return err
	}
	d.otherEntryCount++
	if d.visitFile == nil {
		*entries = append(*entries, entry)
	}
	return d.finishEntry(previousPath, entry.getEncodedPath(), entry.validateEntry())
}

// checkListedEntry takes the result of the entry's validateEntry.
func checkListedEntry(previousPath, encodedPath string, validationErr error) error {
	if validationErr != nil {
		return fmt.Errorf("path %.200q: %w", encodedPath, validationErr)
	}
	if encodedPath <= previousPath {
		return newOrderError(encodedPath)
	}
	return nil
}

func (d *manifestDecoder) finishEntry(previousPath *string, encodedPath string, validationErr error) error {
	err := checkListedEntry(*previousPath, encodedPath, validationErr)
	if err != nil {
		return err
	}
	*previousPath = encodedPath
	d.startElement()
	return d.checkLimits()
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
