package runs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// generateManifest returns a run with 1,000 files in each directory, and paths of 47 bytes.
func generateManifest(fileCount int) Manifest {
	attributes := EntryAttributes{Mode: "644", ModifiedAt: time.Unix(1_772_442_900, 123_456_789).UTC()}
	manifest := Manifest{FormatVersion: baseFormatVersion, Files: make([]ManifestFile, fileCount)}
	for index := range manifest.Files {
		directory := fmt.Sprintf("BaseCalls_L001_C%05d", index/1000)
		if index%1000 == 0 {
			manifest.Directories = append(manifest.Directories, ManifestDirectory{directory, attributes})
		}
		path := fmt.Sprintf("%s/s_1_tile_%08d.bcl.bgz", directory, index)
		manifest.Files[index] = ManifestFile{
			Path: path, Version: uint64(1000 + index), Size: int64(index % 70_000),
			Checksum: xxh3.HashString128(path).Bytes(), EntryAttributes: attributes,
		}
	}
	return manifest
}

func encodeManifest(tb testing.TB, manifest Manifest) []byte {
	encoded, err := io.ReadAll(&manifestEncoder{manifest: manifest})
	require.NoError(tb, err)
	return encoded
}

func requireStandardEncoding(t require.TestingT, manifest Manifest) {
	var expected bytes.Buffer
	require.NoError(t, json.NewEncoder(&expected).Encode(manifest))
	encoded, err := io.ReadAll(&manifestEncoder{manifest: manifest})
	require.NoError(t, err)
	require.Equal(t, expected.String(), string(encoded))
}

func TestEncoderWritesTheBytesOfTheStandardLibrary(t *testing.T) {
	large := generateManifest(20_000)
	large.Links = []ManifestLink{{Path: "reference", Target: "/data/<GRCh38>"}}
	for _, manifest := range []Manifest{
		large, {Files: large.Files[:1]}, {Files: large.Files[:2], Links: large.Links},
		{Files: []ManifestFile{}}, {Files: []ManifestFile{}, Directories: large.Directories},
	} {
		manifest.FormatVersion = extendedFormatVersion
		requireStandardEncoding(t, manifest)
		encoded := encodeManifest(t, manifest)
		decoded, err := decodeManifest(iotest.HalfReader(bytes.NewReader(encoded)), int64(len(encoded)), nil)
		require.NoError(t, err)
		require.Equal(t, manifest, decoded)
	}
}

func TestEncoderRewinds(t *testing.T) {
	manifest := generateManifest(1000)
	encoder := &manifestEncoder{manifest: manifest}
	_, err := io.CopyN(io.Discard, encoder, 3*manifestBlockBytes/2)
	require.NoError(t, err)
	_, err = encoder.Seek(0, io.SeekStart)
	require.NoError(t, err)
	encoded, err := io.ReadAll(encoder)
	require.NoError(t, err)
	require.Equal(t, encodeManifest(t, manifest), encoded)
}

func TestOnlyALargeManifestGetsTheLargeFormatVersion(t *testing.T) {
	manifest := generateManifest(1)
	require.Equal(t, baseFormatVersion, manifest.selectFormatVersion(maxSmallManifestBytes))
	require.Equal(t, largeFormatVersion, manifest.selectFormatVersion(maxSmallManifestBytes+1))
	manifest.Links = make([]ManifestLink, maxSmallEntryCount-1)
	require.Equal(t, largeFormatVersion, manifest.selectFormatVersion(0))
	manifest.Links = manifest.Links[1:]
	require.Equal(t, extendedFormatVersion, manifest.selectFormatVersion(0))
}

func TestDecoderAppliesTheLimitsOfTheFormatVersion(t *testing.T) {
	for _, test := range []struct {
		version, earlierFileCount int
		sizeBytes                 int64
		expectedMessage           string
	}{
		{extendedFormatVersion, maxSmallEntryCount - 2, maxSmallManifestBytes, ""},
		{extendedFormatVersion, maxSmallEntryCount - 1, maxSmallManifestBytes, "limit of 2000000 entries"},
		{extendedFormatVersion, 0, maxSmallManifestBytes + 1, "the limit is 268435456"},
		{largeFormatVersion, maxManifestEntryCount - 1, maxManifestBytes, ""},
		{largeFormatVersion, maxManifestEntryCount, maxManifestBytes, "limit of 10000000 files"},
		{largeFormatVersion, 0, maxManifestBytes + 1, "the limit is 8589934592"},
	} {
		manifest := generateManifest(1)
		manifest.FormatVersion = test.version
		decoder := newManifestDecoder(&manifestEncoder{manifest: manifest}, test.sizeBytes, nil)
		decoder.fileCount = test.earlierFileCount
		_, err := decoder.finishManifest(decoder.decodeDocument())
		if test.expectedMessage == "" {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, objectio.ErrInvalidManifest)
			require.ErrorContains(t, err, test.expectedMessage)
		}
	}
}

func TestWalkStopsAtTheFileLimit(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(directory+"/lane", 0o700))
	require.NoError(t, os.WriteFile(directory+"/lane/reads", nil, 0o600))
	walkAfter := func(fileCount int) error {
		w := &directoryWalk{localRun: localRun{directory: directory}, visitFile: func(string) {}, fileCount: fileCount}
		return w.walkRun(t.Context())
	}
	require.NoError(t, walkAfter(maxManifestEntryCount-1))
	err := walkAfter(maxManifestEntryCount)
	require.ErrorIs(t, err, objectio.ErrInvalidArgument)
	require.ErrorContains(t, err, "limit of 10000000 files")
}

func TestEntriesWithOneLocalPathAreRefused(t *testing.T) {
	const plain, escaped = `{"path":"a","version":1}`, `{"path":"%61","version":1,"is_escaped":true}`
	for _, lists := range []string{
		`"files":[` + escaped + `,` + plain + `]`,
		`"files":[{"path":"%4A","version":1,"is_escaped":true},{"path":"%4a","version":1,"is_escaped":true}]`,
		`"files":[` + plain + `],"directories":[` + plain + `]`,
		`"directories":[` + plain + `],"files":[` + escaped + `]`,
		`"files":[],"directories":[` + escaped + `],"links":[{"path":"a","target":"b"}]`,
	} {
		_, err := parseManifest([]byte(`{"format_version":2,` + lists + `}`))
		require.ErrorContains(t, err, "is repeated", lists)
	}
}
