package runs

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

func TestEncodedPathsAreDistinctAndReversible(t *testing.T) {
	pieces := []string{"", "%", "25", "FF", "ff", "\xff", "2E", ".", "manifest", "json", "\xc3", "\xbc"}
	localPaths := []string{""}
	for range 5 {
		var extended []string
		for _, localPath := range localPaths {
			for _, piece := range pieces {
				extended = append(extended, localPath+piece)
			}
		}
		localPaths = extended
	}
	requireDistinctPaths(t, localPaths, func(string) bool { return true })
	requireDistinctPaths(t, localPaths, func(localPath string) bool { return len(localPath)%3 != 0 })
}

func requireDistinctPaths(t *testing.T, localPaths []string, hasEntry func(string) bool) {
	owners := map[string]string{ManifestName: "the manifest"}
	for _, localPath := range localPaths {
		if !hasEntry(localPath) {
			continue
		}
		encoded, isEscaped := encodePath(localPath, hasEntry)
		owner, isTaken := owners[encoded]
		isReversible := unescapeText(encoded, isEscaped) == localPath
		if (isTaken && owner != localPath) || !utf8.ValidString(encoded) || !isReversible {
			t.Fatalf("%q is encoded as %q, whose owner is %q", localPath, encoded, owner)
		}
		owners[encoded] = localPath
	}
}

func TestGlobs(t *testing.T) {
	const localPath = "Data/L001/S\xb51.fastq.gz"
	for glob, expected := range map[string]bool{
		"*.gz": true, "*.{bam,fastq.gz}": true, "L00[12]": true, "L001/": true, "Data/*/*.gz": true, "/Data": true,
		"./Data/L001": true, "Data/**/*.gz": true, "**/L001/*": true,
		"*.fastq": false, "/L001": false, "L001/*": false, "Data/*.gz": false, "data": false,
		"Data[!_]*": false, "Data[.-0]L001": false, "Data/L001[^x]*": false, "{Data*,b}{,.gz}": true, "{,x}": false,
		"{x,Data/{L001,L002}}/*": true, "{x,Data/L002}/*": false, `L00[{1,]`: true, `\{Data,x\}`: false,
		"**/**/L001/**": true, "**/Data/**/Data": false, "**/{,.gz}": false, "Data/{,x}/L001": false,
		"{,x}/Data": false, "**/*.gz/**": false, "**": true,
		"S\xb51*": true, "S?1*": true, "S[\xb0-\xb9]1*": true, "S[!\xb6]1*": true,
		"S\xb61*": false, "S\ufffd1*": false, "S\U0010ffb51*": false,
	} {
		globs, err := parseGlobs([]string{glob})
		require.NoError(t, err)
		require.Equal(t, expected, globs.coversPath(localPath, false), glob)
	}
	for _, glob := range []string{"", "/", "[", "{a", strings.Repeat("{a,b}", 64)} {
		_, err := parseGlobs([]string{glob})
		require.ErrorIs(t, err, objectio.ErrInvalidArgument, glob)
	}
}
