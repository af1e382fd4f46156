package runs

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

const (
	// indexMetadataName is the key of a segmentIndex in the system metadata, which S3 neither shows nor copies.
	indexMetadataName = "cpstore-manifest-index"
	// Below minIndexedManifestBytes, further round trips would cost more than the whole manifest.
	minIndexedManifestBytes = 512 << 10
	maxSegmentCount         = 256
	// maxEncodedIndexBytes is carried by every lookup of the manifest.
	maxEncodedIndexBytes = 6 << 10
	maxDecodedIndexBytes = 2 << 20
)

// segmentIndex locates the entries of a manifest's object. It is a hint: without it, a reader decodes the whole object.
type segmentIndex struct {
	// Checksum is that of the object, since a program may copy its metadata to other content.
	Checksum      objectio.Checksum `json:"checksum"`
	FormatVersion int               `json:"format_version"`
	// Segments holds every entry, in the order of the object.
	Segments []manifestSegment `json:"segments"`
}

// manifestSegment is a range of the object with consecutive entries of one list, and the commas between them.
type manifestSegment struct {
	Type entryType `json:"type"`
	// FirstPath and FirstIndex are the Path of the first entry, and its index in its list.
	FirstPath  string `json:"path"`
	FirstIndex int    `json:"index"`
	Offset     int64  `json:"offset"`
	Length     int64  `json:"length"`
}

// joinSegments appends each segment to its predecessor in the same list, while that is shorter than minLength.
func joinSegments(segments []manifestSegment, minLength int64) (joined []manifestSegment) {
	for _, segment := range segments {
		if len(joined) > 0 {
			last := &joined[len(joined)-1]
			isAdjacent := (last.Type == segment.Type) && (last.Offset+last.Length+1 == segment.Offset)
			if isAdjacent && (last.Length < minLength) {
				last.Length += 1 + segment.Length
				continue
			}
		}
		joined = append(joined, segment)
	}
	return joined
}

// encodeIndex joins the segments until the index fits. It returns "" if even one for each list is too much.
func (x segmentIndex) encodeIndex(sizeBytes int64) string {
	for segmentCount := int64(maxSegmentCount); segmentCount > 0; segmentCount /= 2 {
		x.Segments = joinSegments(x.Segments, sizeBytes/segmentCount)
		// None of these steps can fail.
		var compressed bytes.Buffer
		compressor, _ := flate.NewWriter(&compressed, flate.DefaultCompression)
		_ = json.NewEncoder(compressor).Encode(x)
		_ = compressor.Close()
		encoded := base64.StdEncoding.EncodeToString(compressed.Bytes())
		if len(encoded) <= maxEncodedIndexBytes {
			return encoded
		}
	}
	return ""
}

// decodeIndex returns nil unless a lookup has an index that belongs to the object's content.
func decodeIndex(manifest objectio.ObjectInfo) *segmentIndex {
	encoded := manifest.SystemMetadata[indexMetadataName]
	if encoded == "" {
		return nil
	}
	decompressor := flate.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(encoded)))
	x := &segmentIndex{}
	err := json.NewDecoder(io.LimitReader(decompressor, maxDecodedIndexBytes)).Decode(x)
	isInvalid := func(segment manifestSegment) bool {
		isInObject := (segment.Offset >= 0) && (segment.Length > 0) && (segment.Length <= manifest.Size-segment.Offset)
		return !isInObject || (listNames[segment.Type] == "")
	}
	if (err != nil) || (x.Checksum != manifest.Checksum) || slices.ContainsFunc(x.Segments, isInvalid) {
		return nil
	}
	return x
}

// precedesSuccessor reports whether path is below the first one of the next segment in the same list.
func (x *segmentIndex) precedesSuccessor(position int, path string) bool {
	if (position+1 == len(x.Segments)) || (x.Segments[position+1].Type != x.Segments[position].Type) {
		return true
	}
	return path < x.Segments[position+1].FirstPath
}

func (x *segmentIndex) mayHoldPath(position int, path string) bool {
	return (x.Segments[position].FirstPath <= path) && x.precedesSuccessor(position, path)
}

// mayHoldPrefix reports whether a segment may have a Path that begins with prefix, or the directory of such a Path.
func (x *segmentIndex) mayHoldPrefix(position int, prefix string) bool {
	segment := x.Segments[position]
	if strings.HasPrefix(segment.FirstPath, prefix) || x.mayHoldPath(position, prefix) {
		return true
	}
	mayHoldParent := func(parent string) bool { return x.mayHoldPath(position, parent) }
	return (segment.Type == typeDirectory) && slices.ContainsFunc(listParents(prefix), mayHoldParent)
}

// selectSegments returns the segments with the entries that include may cover, and with their parents.
func (x *segmentIndex) selectSegments(include globSet) (selected []manifestSegment) {
	prefixes := include.listFixedPrefixes()
	for index, segment := range x.Segments {
		mayHoldPrefix := func(prefix string) bool { return x.mayHoldPrefix(index, getUnescapedPrefix(prefix)) }
		if slices.ContainsFunc(prefixes, mayHoldPrefix) {
			selected = append(selected, segment)
		}
	}
	return selected
}

// decodeSegments returns their entries, each validated by itself. The errors are those of decodeManifest.
// openSegment returns the bytes of a segment, and ends the previous source.
func (x *segmentIndex) decodeSegments(
	segments []manifestSegment, openSegment func(manifestSegment) (io.Reader, error),
) (Manifest, error) {
	d := newManifestDecoder(nil, 0, nil)
	d.manifest = Manifest{FormatVersion: x.FormatVersion, Files: []ManifestFile{}}
	for _, segment := range segments {
		d.sizeBytes += segment.Length
	}
	err := d.checkFormatVersion()
	segments = joinSegments(segments, maxManifestBytes)
	for index := 0; (err == nil) && (index < len(segments)); index++ {
		source, openErr := openSegment(segments[index])
		if openErr != nil {
			return Manifest{}, openErr
		}
		err = d.decodeSegment(source, segments[index])
	}
	return d.finishManifest(err)
}

func (d *manifestDecoder) decodeSegment(source io.Reader, segment manifestSegment) error {
	// The offset counts the bytes of all segments, for reserveFiles.
	offset := d.offset
	d.manifestInput = newManifestInput(source, segment.Length)
	d.offset = offset
	d.startElement()
	err := d.decodeItems(d.newEntryDecoder(segment.Type))
	if (err == nil) && (d.offset-offset != segment.Length) {
		return fmt.Errorf("the segment at offset %d does not end with an entry", segment.Offset)
	}
	return err
}

// readSegments is decodeSegments for the manifest that reader has opened.
func (x *segmentIndex) readSegments(reader *objectio.Reader, segments []manifestSegment) (Manifest, error) {
	return x.decodeSegments(segments, func(segment manifestSegment) (io.Reader, error) {
		return reader, reader.SetRange(objectio.Range{Offset: segment.Offset, Length: segment.Length})
	})
}

// manifestBytesPerShard is the size of the entries of a typical group of numbered siblings, which share a shard.
const manifestBytesPerShard = 8 << 10

// readManifestSelection is readManifestVersion followed by selectEntries, for a caller that then looks the files up.
// If each glob of include has a fixed prefix, it reads only the segments of those prefixes.
func (c *Client) readManifestSelection(
	ctx context.Context, bucket, key string, options objectio.GetOptions, include, exclude globSet,
) (RunInfo, error) {
	reader, err := c.objects.Get(ctx, bucket, key, options)
	if err != nil {
		return RunInfo{}, err
	}
	defer reader.Close()
	if len(include) == 0 {
		c.objects.PreconnectForLookups(int(reader.Info().Size / manifestBytesPerShard))
	}
	selected, err := selectFromReader(reader, include, exclude)
	return newRunInfo(selected, reader.Info()), objectio.WrapError("read", bucket, key, err)
}

func selectFromReader(reader *objectio.Reader, include, exclude globSet) (Manifest, error) {
	var index *segmentIndex
	if (len(include) > 0) && !slices.Contains(include.listFixedPrefixes(), "") {
		index = decodeIndex(reader.Info())
	}
	if index != nil {
		manifest, err := index.readSegments(reader, index.selectSegments(include))
		selected := manifest.selectEntries(include, exclude)
		if (err == nil) && (selected.validateStructure() == nil) {
			return selected, nil
		}
		if (err != nil) && !errors.Is(err, objectio.ErrInvalidManifest) {
			return Manifest{}, err
		}
		// The index may be at fault.
		err = reader.SetRange(objectio.Range{Length: reader.Info().Size})
		if err != nil {
			return Manifest{}, err
		}
	}
	manifest, err := decodeManifest(reader, reader.Info().Size, nil)
	return manifest.selectEntries(include, exclude), err
}
