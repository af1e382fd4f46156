package runs

import (
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// A manifest has the lowest format version that can represent it.
const (
	baseFormatVersion = 1
	// A reader of baseFormatVersion would lose a link or misname an escaped file.
	extendedFormatVersion = 2
	// A reader of extendedFormatVersion refuses more than maxSmallManifestBytes or maxSmallEntryCount.
	largeFormatVersion = 3
)

const (
	maxSmallManifestBytes = 256 << 20
	maxSmallEntryCount    = 2_000_000
	maxManifestBytes      = 8 << 30
	// maxManifestEntryCount bounds the files, and also the directories and links together.
	maxManifestEntryCount = 10_000_000
	maxLinkTargetBytes    = 4096
)

// fileWindowCount bounds the files for which a call holds keys, plans or results beside their entries.
const fileWindowCount = 250_000

// forEachWindow calls process for consecutive parts of files, with up to fileWindowCount each, until it fails.
func forEachWindow(files []ManifestFile, process func(window []ManifestFile) error) error {
	for window := range slices.Chunk(files, fileWindowCount) {
		err := process(window)
		if err != nil {
			return err
		}
	}
	return nil
}

// selectFormatVersion returns the lowest version that can represent m, whose JSON has sizeBytes.
func (m Manifest) selectFormatVersion(sizeBytes int64) int {
	switch {
	case (sizeBytes > maxSmallManifestBytes) || (m.countEntries() > maxSmallEntryCount):
		return largeFormatVersion
	case (len(m.Links) > 0) || slices.ContainsFunc(m.Files, func(file ManifestFile) bool { return file.IsEscaped }):
		return extendedFormatVersion
	}
	return baseFormatVersion
}

// checkEntryCounts fails if no format version permits these counts.
func checkEntryCounts(fileCount, otherEntryCount int) error {
	switch {
	case fileCount > maxManifestEntryCount:
		return fmt.Errorf("it exceeds the limit of %d files", maxManifestEntryCount)
	case otherEntryCount > maxManifestEntryCount:
		return fmt.Errorf("it exceeds the limit of %d directories and links", maxManifestEntryCount)
	}
	return nil
}

// planFormatVersion sets the FormatVersion that suffices for m with any versions and with these digests.
// It fails if that is none.
func (m *Manifest) planFormatVersion(digests objectio.DigestSelection) error {
	sizeBytes, err := m.computeEncodedBytes()
	if err != nil {
		return err
	}
	encodedDigests, err := appendJSON(nil, objectio.NewDigester(digests).GetDigests())
	if err != nil {
		return err
	}
	sizeBytes += int64(len(m.Files)) * int64(maxVersionDigitCount+len(encodedDigests)-len("{}"))
	if sizeBytes > maxManifestBytes {
		return fmt.Errorf("its manifest may need %d bytes, the limit is %d; publish fewer files",
			sizeBytes, int64(maxManifestBytes))
	}
	m.FormatVersion = m.selectFormatVersion(sizeBytes)
	return checkEntryCounts(len(m.Files), len(m.Directories)+len(m.Links))
}
