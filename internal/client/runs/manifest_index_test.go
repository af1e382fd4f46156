package runs

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

func cloneManifest(m Manifest) Manifest {
	return Manifest{m.FormatVersion, slices.Clone(m.Files), slices.Clone(m.Directories), slices.Clone(m.Links)}
}

// drawTree returns a valid manifest whose names sort around the separator, or need escaping.
func drawTree(t *rapid.T) Manifest {
	names := []string{"a", "a.b", "a0", "b", "5\xb5", "5%B5", "é", ManifestName}
	types := map[string]entryType{}
	var addEntries func(prefix string, depth int)
	addEntries = func(prefix string, depth int) {
		for _, name := range rapid.SliceOfNDistinct(rapid.SampledFrom(names), 1, 5, rapid.ID).Draw(t, "names") {
			types[prefix+name] = rapid.SampledFrom(listTypes[:]).Draw(t, "type")
			if (types[prefix+name] == typeDirectory) && (depth < 2) {
				addEntries(prefix+name+"/", depth+1)
			}
		}
	}
	addEntries("", 0)
	manifest := Manifest{FormatVersion: extendedFormatVersion, Files: []ManifestFile{}}
	for localPath, entryType := range types {
		path, isEscaped := encodePath(localPath, func(other string) bool { return types[other] != "" })
		attributes := EntryAttributes{IsEscaped: isEscaped}
		switch entryType {
		case typeFile:
			manifest.Files = append(manifest.Files, ManifestFile{Path: path, Version: 1, EntryAttributes: attributes})
		case typeDirectory:
			manifest.Directories = append(manifest.Directories, ManifestDirectory{path, attributes})
		default:
			manifest.Links = append(manifest.Links, ManifestLink{Path: path, Target: "x", IsEscaped: isEscaped})
		}
	}
	manifest.sortEntries()
	return manifest
}

// indexEachEntry returns an index with one segment for each entry, and the text that it locates.
func indexEachEntry(manifest Manifest) (x *segmentIndex, encoded []byte) {
	x = &segmentIndex{FormatVersion: manifest.FormatVersion}
	for _, listType := range listTypes {
		for index := range manifest.countList(listType) {
			segment := manifestSegment{Type: listType, FirstIndex: index, Offset: int64(len(encoded))}
			segment.FirstPath, _ = manifest.getPath(listType, index)
			encoded, _ = manifest.appendEntry(encoded, listType, index)
			segment.Length = int64(len(encoded)) - segment.Offset
			encoded = append(encoded, ',')
			x.Segments = append(x.Segments, segment)
		}
	}
	return x, encoded
}

func decodeSelection(
	t require.TestingT, x *segmentIndex, encoded []byte, include globSet,
) (_ Manifest, readBytes int64) {
	manifest, err := x.decodeSegments(x.selectSegments(include), func(segment manifestSegment) (io.Reader, error) {
		readBytes += segment.Length
		return bytes.NewReader(encoded[segment.Offset : segment.Offset+segment.Length]), nil
	})
	require.NoError(t, err)
	return manifest.selectEntries(include, nil), readBytes
}

func TestIndexSelectsWhatTheWholeManifestDoes(t *testing.T) {
	elements := []string{"a", "a.b", "a*", "?", "**", "{a,b}", `\a`, "5\xb5", "5%B5", "é", ManifestName, "manifest.*"}
	rapid.Check(t, func(t *rapid.T) {
		manifest := drawTree(t)
		x, encoded := indexEachEntry(manifest)
		x.Segments = joinSegments(x.Segments, rapid.Int64Range(0, 300).Draw(t, "minLength"))
		for range 50 {
			glob := "/" + strings.Join(rapid.SliceOfN(rapid.SampledFrom(elements), 1, 3).Draw(t, "glob"), "/")
			include, err := parseGlobs([]string{glob})
			require.NoError(t, err)
			selected, _ := decodeSelection(t, x, encoded, include)
			expected := cloneManifest(manifest).selectEntries(include, nil)
			require.Empty(t, compareShapes(selected, expected, false), glob)
		}
	})
}

func TestIndexFitsTheAttributesAndBelongsToOneContent(t *testing.T) {
	manifest := generateManifest(60_000)
	encoded := encodeManifest(t, manifest)
	sizeBytes, computed, err := manifest.computeIndex()
	require.NoError(t, err)
	info := objectio.ObjectInfo{
		Size: sizeBytes, Checksum: computed.Checksum,
		SystemMetadata: map[string]string{indexMetadataName: computed.encodeIndex(sizeBytes)},
	}
	x := decodeIndex(info)
	require.NotNil(t, x)
	include, err := parseGlobs([]string{"/BaseCalls_L001_C0001[79]"})
	require.NoError(t, err)
	selected, readBytes := decodeSelection(t, x, encoded, include)
	require.Equal(t, slices.Concat(manifest.Files[17_000:18_000], manifest.Files[19_000:20_000]), selected.Files)
	require.Len(t, selected.Directories, 2)
	require.Less(t, readBytes, sizeBytes/5)

	info.Checksum[0]++
	require.Nil(t, decodeIndex(info))

	for index := range computed.Segments {
		computed.Segments[index].FirstPath += strings.Repeat(manifest.Files[index].Checksum.String(), 2)
	}
	info.Checksum[0]--
	info.SystemMetadata[indexMetadataName] = computed.encodeIndex(sizeBytes)
	require.LessOrEqual(t, len(info.SystemMetadata[indexMetadataName]), maxEncodedIndexBytes)
	require.Less(t, len(decodeIndex(info).Segments), len(x.Segments))
}

func TestEntriesAreEncodedAndParsedAsByTheStandardLibrary(t *testing.T) {
	text := rapid.OneOf(rapid.StringMatching(`[ -~]{0,6}`), rapid.String(), rapid.SampledFrom([]string{"644", "\xb5"}))
	rapid.Check(t, func(t *rapid.T) {
		file := ManifestFile{
			Path: text.Draw(t, "path"), Version: rapid.Uint64().Draw(t, "version"), Size: rapid.Int64().Draw(t, "size"),
			Checksum: objectio.Checksum(rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "checksum")),
			Digests:  objectio.Digests{MD5: text.Draw(t, "md5"), SHA256: text.Draw(t, "sha256")},
		}
		file.EntryAttributes = EntryAttributes{IsEscaped: rapid.Bool().Draw(t, "escaped"), Mode: text.Draw(t, "mode")}
		if rapid.Bool().Draw(t, "hasTime") {
			file.ModifiedAt = time.Unix(0, rapid.Int64().Draw(t, "time")).In(time.FixedZone("", 3600))
		}
		directories := []ManifestDirectory{{file.Path, file.EntryAttributes}}
		requireStandardEncoding(t, Manifest{Files: []ManifestFile{file}, Directories: directories})
		encoded, err := file.appendEntry(nil)
		require.NoError(t, err)
		requireStandardParsing(t, encoded)
	})
}

// requireStandardParsing checks that entryParser either declines encoded, or agrees with encoding/json.
func requireStandardParsing(t require.TestingT, encoded []byte) (isParsed bool) {
	var parsed, expected ManifestFile
	byteCount := new(entryParser).parseEntry(encoded, &parsed)
	if byteCount > 0 {
		require.NoError(t, json.Unmarshal(encoded[:byteCount], &expected), "%q", encoded)
	}
	require.Equal(t, expected, parsed, "%q", encoded)
	return byteCount > 0
}

func TestParserAgreesWithTheStandardLibraryAfterAnyByteChanges(t *testing.T) {
	file := generateManifest(2).Files[1]
	file.Digests = objectio.Digests{MD5: "0f", SHA256: "1e"}
	file.IsEscaped = true
	encoded, err := file.appendEntry(nil)
	require.NoError(t, err)
	require.True(t, requireStandardParsing(t, encoded))
	for offset := range encoded {
		require.False(t, requireStandardParsing(t, encoded[:offset]))
		for _, character := range []byte("\x00\n \"\\,-.089Ae{}\xb5") {
			requireStandardParsing(t, slices.Insert(slices.Clone(encoded), offset, character))
			requireStandardParsing(t, slices.Replace(slices.Clone(encoded), offset, offset+1, character))
		}
	}
}
